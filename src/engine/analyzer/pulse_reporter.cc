#include "engine/analyzer/pulse_reporter.h"

#include <algorithm>
#include <cstdlib>

#include "engine/pulse/wire.h"

namespace ripplemap {
namespace {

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
  calls_.Add(catalog, span, pulses);

  const std::span<const ServiceId> here = catalog.ServicesOn(span.host);
  const auto is_here = [&](ServiceId service) { return std::ranges::find(here, service) != here.end(); };
  auto& instances = *pulses.mutable_instances();
  const auto is_unknown = [&](const auto& instance) { return instance.service() >= catalog.service_count(); };
  instances.erase(std::remove_if(instances.begin(), instances.end(), is_unknown), instances.end());
  for (pb::HostPulses::Instance& instance : instances) instance.clear_sums();
  std::erase_if(summers_, [&](const auto& entry) { return !is_here(entry.first); });
  if (pulses.has_clock_ahead_us()) SumLatencies(span, pulses);
  return pulses;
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
    if (!channel.inbound || !calls_.MayCall(channel.service)) continue;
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
