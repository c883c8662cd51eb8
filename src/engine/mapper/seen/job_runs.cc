#include "engine/mapper/seen/job_runs.h"

#include <algorithm>

namespace ripplemap {
namespace {

int64_t UnrecordedSpans(const HostTraffic& host) {
  return SpanOf(host.summarized) - static_cast<int64_t>(host.spans);
}

// A summary is dated by when it was heard of, which varies by this many spans.
constexpr int64_t kJitter = 3;

}  // namespace

void JobRuns::FollowLeases(const Catalog& before, const Catalog& after, std::span<const ServiceId> changed,
                           const Inventory& inventory) {
  for (const ServiceId service : changed) {
    if (!shard_.Has(service)) continue;
    const std::span<const HostId> hosts = after.HostsOf(service);
    if (before.HostsOf(service).empty() && !hosts.empty()) running_[service].clear();
    const auto run = running_.find(service);
    if (run == running_.end()) continue;
    for (const HostId host : hosts) run->second.try_emplace(host, UnrecordedSpans(inventory.host(host)));
    if (!hosts.empty()) continue;
    Micros now = 0;
    for (const auto& [host, gap] : run->second) now = std::max(now, inventory.host(host).heard);
    ended_.push_back({service, now, std::move(run->second)});
    running_.erase(run);
  }
}

absl::btree_multimap<ServiceId, JobRuns::Run> JobRuns::TakeEndedBefore(Micros time,
                                                                       const Inventory& inventory) {
  absl::btree_multimap<ServiceId, Run> runs;
  for (const Ended& run : ended_) {
    if (run.at >= time) continue;
    const bool recorded = std::ranges::all_of(run.gaps, [&](const auto& gap) {
      const HostTraffic& host = inventory.host(gap.first);
      return host.summarized > run.at && UnrecordedSpans(host) <= gap.second + kJitter;
    });
    runs.emplace(run.service, Run{.ended = run.at, .recorded = recorded});
  }
  std::erase_if(ended_, [&](const Ended& run) { return run.at < time; });
  return runs;
}

}  // namespace ripplemap
