#pragma once

#include <tbb/parallel_for.h>

#include <cstddef>

#include "engine/span/host_span.h"

namespace ripplemap {

inline size_t MessagesIn(const Channel& channel) { return channel.requests.size() + channel.replies.size(); }

// Calls job(0) to job(count - 1), which must not depend on one another. They are spread over threads only if
// the span has enough `messages` to be worth waking any, so the results are the same either way.
template <typename Job>
void SplitWork(size_t count, size_t messages, const Job& job) {
  constexpr size_t kWorthThreads = 200'000;
  if (messages >= kWorthThreads) return tbb::parallel_for(size_t{0}, count, job, tbb::simple_partitioner());
  for (size_t i = 0; i < count; ++i) job(i);
}

}  // namespace ripplemap
