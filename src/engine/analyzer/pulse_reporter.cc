#include "engine/analyzer/pulse_reporter.h"

#include <algorithm>
#include <cstdlib>

#include "engine/analyzer/call_samples.h"
#include "engine/pulse/wire.h"

namespace ripplemap {
namespace {

// A shard that has started again learns the calls within this long.
constexpr SpanId kSpansBetweenCalls = 30 * kSecond / kSpanLength;
constexpr SpanId kLifeOfCall = kDay / kSpanLength;
// An exporter's clock drifts by a few milliseconds at most in this long.
constexpr SpanId kLifeOfFirstSlot = kMinute / kSpanLength;

Served ServedOn(const Channel& channel, const HostSpan& span, Offset first_slot_at) {
  Served served{.span = span.span, .sensor = span.sensor, .channel = channel, .first_slot_at = first_slot_at};
  std::vector<Trial>& holds = served.channel.trials;
  holds.clear();
  std::ranges::merge(channel.trials, channel.pulsed, std::back_inserter(holds), {}, &Trial::at, &Trial::at);
  std::erase_if(holds, [](const Trial& trial) { return !trial.coin.marked; });
  for (const Channel::Peer& peer : channel.peers) served.log.requests += peer.requests - peer.extra_turns;
  const auto may_be_its_call = [&](const auto& traffic) {
    return !traffic.inbound &&
           (traffic.owner == kUnknownOwner ||
            std::ranges::count(span.owners.at(traffic.owner).services, channel.service) > 0);
  };
  for (const Channel& other : span.channels) {
    if (may_be_its_call(other)) served.calls.push_back(&other);
  }
  served.untimed_calls = std::ranges::any_of(span.other, [&](const OtherTraffic& other) {
    const bool has_messages = other.kind == OtherTraffic::Kind::kOpen && span.sensor != Sensor::kConnections;
    return may_be_its_call(other) && !has_messages;
  });
  served.uncounted_requests =
      span.sensor == Sensor::kConnections && std::ranges::any_of(span.other, [&](const OtherTraffic& other) {
        return other.inbound && other.kind == OtherTraffic::Kind::kOpen && other.service == channel.service;
      });
  return served;
}

}  // namespace

pb::HostPulses PulseReporter::Report(const Catalog& catalog, const HostSpan& span) {
  pb::HostPulses pulses;
  if (!pulses.ParseFromString(span.pulses)) pulses.Clear();
  pulses.clear_calls();
  if (NoteCalls(catalog, span) || std::abs(span.span - calls_told_) >= kSpansBetweenCalls)
    TellCalls(span.span, pulses);

  const std::span<const ServiceId> here = catalog.ServicesOn(span.host);
  const auto is_here = [&](ServiceId service) { return std::ranges::find(here, service) != here.end(); };
  auto& instances = *pulses.mutable_instances();
  const auto is_unknown = [&](const auto& instance) { return instance.service() >= catalog.service_count(); };
  instances.erase(std::remove_if(instances.begin(), instances.end(), is_unknown), instances.end());
  for (pb::HostPulses::Instance& instance : instances) instance.clear_sums();
  std::erase_if(summers_, [&](const auto& entry) { return !is_here(entry.first); });
  if (pulses.has_clock_ahead_us()) SumLatencies(span, pulses);
  AddCallSamples(pulses);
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

void PulseReporter::SumLatencies(const HostSpan& span, pb::HostPulses& pulses) {
  if (span.first_slot_at) {
    first_slot_at_ = *span.first_slot_at;
    first_slot_found_ = span.span;
  }
  if (!first_slot_found_ || std::abs(span.span - *first_slot_found_) > kLifeOfFirstSlot) return;
  // While a process is replaced, its service has a channel for each owner.
  std::map<ServiceId, const Channel*> busiest;
  for (const Channel& channel : span.channels) {
    if (!channel.inbound || !MayCall(channel.service)) continue;
    const Channel*& best = busiest[channel.service];
    if (best == nullptr || channel.requests.size() > best->requests.size()) best = &channel;
  }
  for (const auto& [service, channel] : busiest) {
    pb::HostPulses::Instance& instance = *pulses.add_instances();
    instance.set_service(service);
    instance.set_sums(Pack(summers_[service].Sum(ServedOn(*channel, span, first_slot_at_))));
  }
}

}  // namespace ripplemap
