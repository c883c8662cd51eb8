#include "engine/analyzer/agents_work.h"

#include <algorithm>

#include "engine/analyzer/host_summer.h"
#include "engine/pulse/wire.h"

namespace ripplemap {
namespace {

pb::HostPulses PulsesOf(const HostSpan& span) {
  pb::HostPulses pulses;
  if (!pulses.ParseFromString(span.pulses)) pulses.Clear();
  return pulses;
}

}  // namespace

AgentsWork::AgentsWork(const HostSpan& span)
    : span_(span), pulses_(PulsesOf(span)), names_(pulses_.recording()) {
  if (pulses_.has_recording()) lacking_ = names_.Check(span);
  pulses_.clear_recording();
  for (pb::HostPulses::Instance& instance : *pulses_.mutable_instances()) {
    if (!HasSummed(instance.service())) instance.clear_sums();
    if (!instance.sums().empty() && HasUntimedCalls(instance.service(), span))
      NoteUntimedCalls(*instance.mutable_sums());
  }
}

bool AgentsWork::HasSummed(ServiceId service) const {
  return lacking_ && !lacking_->contains(service) && names_.IsSummed(service);
}

const pb::CallCounts* AgentsWork::TimesOf(const Channel& channel) const {
  const std::vector<ServiceId>& callers = span_.owners.at(channel.owner).services;
  if (callers.empty() ? !CanSum() || channel.owner != kUnknownOwner : !HasSummed(callers[0])) return nullptr;
  const auto& named = names_.recording().channels();
  const auto one = std::ranges::find_if(named, [&](const pb::Recording::Channel& other) {
    return other.service() == channel.service && !other.inbound() &&
           std::ranges::equal(other.callers(), callers);
  });
  const auto found = names_.recording().timed().find(one - named.begin());
  return found == names_.recording().timed().end() ? nullptr : &found->second;
}

}  // namespace ripplemap
