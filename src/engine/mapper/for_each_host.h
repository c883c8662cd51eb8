#pragma once

#include <algorithm>

#include "engine/catalog/catalog.h"
#include "plumbing/tasks/in_parallel.h"

namespace ripplemap {

// Calls job(host) for every host, on several threads. A job may change only what belongs to its own host, so
// that the result doesn't depend on their order.
template <typename Job>
void ForEachHost(size_t hosts, const Job& job) {
  constexpr size_t kMostThreads = 8;
  constexpr size_t kHostsWorthAThread = 40;
  InParallel(hosts, std::clamp<size_t>(hosts / kHostsWorthAThread, 1, kMostThreads),
             [&](size_t host) { job(static_cast<HostId>(host)); });
}

}  // namespace ripplemap
