#include "engine/analyzer/host_summer.h"

#include <algorithm>

#include "engine/pulse/wire.h"

namespace ripplemap {
namespace {

bool MayBeCallOf(ServiceId service, const auto& traffic, const HostSpan& span) {
  return !traffic.inbound && (traffic.owner == kUnknownOwner ||
                              std::ranges::count(span.owners.at(traffic.owner).services, service) > 0);
}

Served ServedOn(const Channel& channel, const HostSpan& span, Offset first_slot_at) {
  Served served{.span = span.span, .channel = channel, .first_slot_at = first_slot_at};
  std::vector<Trial>& holds = served.channel.trials;
  holds.clear();
  std::ranges::merge(channel.trials, channel.pulsed, std::back_inserter(holds), {}, &Trial::at, &Trial::at);
  std::erase_if(holds, [](const Trial& trial) { return !trial.coin.marked; });
  for (const Channel::Peer& peer : channel.peers) served.log.requests += peer.requests - peer.extra_turns;
  for (const Channel& other : span.channels) {
    if (MayBeCallOf(channel.service, other, span)) served.calls.push_back(&other);
  }
  served.untimed_calls = HasUntimedCalls(channel.service, span);
  return served;
}

}  // namespace

bool HasUntimedCalls(ServiceId service, const HostSpan& span) {
  return std::ranges::any_of(span.other, [&](const OtherTraffic& other) {
    return other.kind != OtherTraffic::Kind::kOpen && MayBeCallOf(service, other, span);
  });
}

void HostSummer::Sum(const HostSpan& span, Offset first_slot_at, const std::set<ServiceId>& services,
                     pb::HostPulses& pulses) {
  std::erase_if(summers_, [&](const auto& entry) { return !services.contains(entry.first); });
  // While a process is replaced, its service has a channel for each owner.
  std::map<ServiceId, const Channel*> busiest;
  for (const Channel& channel : span.channels) {
    if (!channel.inbound || !services.contains(channel.service)) continue;
    const Channel*& best = busiest[channel.service];
    if (best == nullptr || channel.requests.size() > best->requests.size()) best = &channel;
  }
  for (const auto& [service, channel] : busiest) {
    pb::HostPulses::Instance& instance = *pulses.add_instances();
    instance.set_service(service);
    instance.set_sums(Pack(summers_[service].Sum(ServedOn(*channel, span, first_slot_at))));
  }
}

}  // namespace ripplemap
