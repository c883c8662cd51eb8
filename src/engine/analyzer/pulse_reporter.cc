#include "engine/analyzer/pulse_reporter.h"

#include <algorithm>
#include <cstdlib>

namespace ripplemap {
namespace {

// A shard that has started again learns the calls within this long.
constexpr SpanId kSpansBetweenCalls = 30 * kSecond / kSpanLength;
constexpr SpanId kLifeOfCall = kDay / kSpanLength;
// An exporter's clock drifts by a few milliseconds at most in this long.
constexpr SpanId kLifeOfFirstSlot = kMinute / kSpanLength;

}  // namespace

pb::HostPulses PulseReporter::Report(const Catalog& catalog, const pb::Briefing& briefing,
                                     const HostSpan& span, const std::set<ServiceId>& busy,
                                     AgentsWork& agents) {
  pb::HostPulses pulses = agents.TakePulses();
  pulses.clear_calls();
  if (NoteCalls(catalog, span) || std::abs(span.span - calls_told_) >= kSpansBetweenCalls)
    TellCalls(span.span, pulses);

  auto& instances = *pulses.mutable_instances();
  const auto is_void = [&](const auto& instance) {
    return instance.service() >= catalog.service_count() ||
           (instance.log().empty() && instance.sums().empty());
  };
  instances.erase(std::remove_if(instances.begin(), instances.end(), is_void), instances.end());
  timed_.clear();
  for (const ServiceId service : catalog.ServicesOn(span.host)) {
    if (MayCall(service) && std::ranges::count(briefing.resting(), service) == 0) timed_.insert(service);
  }
  std::set<ServiceId> left = timed_;
  // An agent that can sum will soon be asked to, and would learn its laws anew.
  std::erase_if(left, [&](ServiceId service) {
    return agents.HasSummed(service) || (agents.CanSum() && busy.contains(service));
  });
  if (pulses.has_clock_ahead_us()) SumLatencies(span, left, pulses);
  return pulses;
}

bool PulseReporter::NoteCalls(const Catalog& catalog, const HostSpan& span) {
  const std::span<const ServiceId> here = catalog.ServicesOn(span.host);
  const std::vector<ServiceId> all(here.begin(), here.end());
  const std::vector<ServiceId> others = {kNoService};
  bool any_new = false;
  const auto note = [&](const std::vector<ServiceId>& callers, ServiceId callee) {
    any_new |= calls_[callers.empty() ? others : callers].insert_or_assign(callee, span.span).second;
  };
  const auto note_call = [&](const auto& call) {
    note(call.owner == kUnknownOwner ? all : span.owners.at(call.owner).services, call.service);
  };
  for (const Channel& channel : span.channels) {
    if (!channel.inbound) note_call(channel);
  }
  for (const OtherTraffic& other : span.other) {
    if (!other.inbound) note_call(other);
    if (other.inbound && other.peer == kNoHost) note(others, other.service);
  }
  return any_new;
}

void PulseReporter::TellCalls(SpanId span, pb::HostPulses& pulses) {
  calls_told_ = span;
  for (auto& [callers, callees] : calls_)
    std::erase_if(callees, [&](const auto& call) { return span - call.second > kLifeOfCall; });
  std::erase_if(calls_, [](const auto& entry) { return entry.second.empty(); });
  for (const auto& [callers, callees] : calls_) {
    pb::HostPulses::Calls& calls = *pulses.add_calls();
    calls.mutable_callers()->Assign(callers.begin(), callers.end());
    for (const auto& [callee, last] : callees) calls.add_callees(callee);
  }
}

bool PulseReporter::MayCall(ServiceId service) const {
  return std::ranges::any_of(calls_,
                             [&](const auto& entry) { return std::ranges::count(entry.first, service) > 0; });
}

void PulseReporter::SumLatencies(const HostSpan& span, const std::set<ServiceId>& services,
                                 pb::HostPulses& pulses) {
  if (span.first_slot_at) {
    first_slot_at_ = *span.first_slot_at;
    first_slot_found_ = span.span;
  }
  if (!first_slot_found_ || std::abs(span.span - *first_slot_found_) > kLifeOfFirstSlot) return;
  summer_.Sum(span, first_slot_at_, services, pulses);
}

}  // namespace ripplemap
