#include "engine/drives/drive_tests.h"

#include <algorithm>

#include "engine/core/equal_range.h"
#include "engine/core/settled.h"

namespace ripplemap {

void DriveTests::Analyze(const Catalog& catalog, const pb::Briefing& briefing, HostSpan& span, Offset tick,
                         pb::HostReport& report) {
  if (span.sensor == Sensor::kOwners) return instances_.clear();
  InstanceTests::Calls calls;
  for (const Channel& channel : span.channels) {
    if (channel.inbound || channel.requests.empty() || !catalog.WhyUnvouched(channel.service).empty())
      continue;
    callees_[channel.service] = span.span;
    Stream& stream = calls[channel.service] = {
        .channel = &channel, .key = KeyOf(channel.service, false), .until = channel.recorded_until};
    stream.outputs.resize(channel.requests.size());
    std::ranges::transform(channel.requests, stream.outputs.begin(), &Message::at);
  }
  absl::erase_if(callees_, [&](const auto& entry) { return entry.second < span.span - kDay / kSpanLength; });
  clocks_.Place(span);
  std::ranges::stable_sort(span.swaps, {}, &Swap::service);
  const std::span<const ServiceId> here = catalog.ServicesOn(span.host);
  absl::erase_if(instances_, [&](const auto& entry) { return std::ranges::count(here, entry.first) == 0; });
  for (const ServiceId service : here) {
    InstanceTests& tests = instances_.try_emplace(service, service).first->second;
    const auto swaps = EqualRange(span.swaps, service, &Swap::service);
    tests.Update(span, swaps, calls, [&](ServiceId callee) {
      return callee != service && callees_.contains(callee) &&
             !IsSettled(briefing, ClaimOf(service, ClaimKind::kDrives, callee)) &&
             !IsSettled(briefing, ClaimOf(service, ClaimKind::kCalls, callee));
    });
    if (!swaps.empty() && catalog.WhyUnvouched(service).empty()) tests.Run(swaps, calls, tick, report);
  }
}

void DriveTests::AddWishes(pb::Wishes& wishes) const {
  for (const auto& [service, tests] : instances_) tests.AddWish(wishes);
}

}  // namespace ripplemap
