#include "mesh/sim/method/simulated_shipper.h"

#include "engine/span/cut_at.h"
#include "engine/span/limit_of_calls.h"
#include "engine/span/scatter.h"

namespace ripplemesh {
namespace {

using namespace ripplemap;

// An agent has room for about this many requests, with a call for each.
constexpr uint32_t kMostSummed = 200'000;

KeyedRoute KeyedRouteOf(const Channel& channel) {
  const auto key = static_cast<uint32_t>(
      Scatter(uint64_t{channel.service} << 32 | channel.owner << 1 | uint32_t{channel.inbound}));
  KeyedRoute route{.keys = {channel.owner, key, key},
                   .inbound = channel.inbound,
                   .udp = channel.udp,
                   .service = channel.service,
                   .owner = channel.owner};
  for (const Channel::Peer& peer : channel.peers) route.requests += peer.requests;
  return route;
}

}  // namespace

void SimulatedShipper::TakeRules(pb::HostPlan& plan) {
  thinner_.SetPlan(plan);
  if (sums_ && !thinner_.names()->recording().summed().empty()) plan.set_channel_limit(kMostSummed);
}

void SimulatedShipper::Sum(HostSpan& span) {
  pb::HostPulses pulses;
  pulses.set_recording(thinner_.names()->bytes());
  const auto& summed = thinner_.names()->recording().summed();
  summer_.Sum(span, span.first_slot_at, {summed.begin(), summed.end()}, pulses);
  pulses.AppendToString(&span.pulses);
}

void SimulatedShipper::Ship(const Catalog& catalog, HostSpan& span) {
  if (span.sensor == Sensor::kConnections) return;
  for (const Channel& channel : span.channels) {
    KeyedRoute& route = span.routes.emplace_back(KeyedRouteOf(channel));
    if (route.requests < LimitOfCalls(kChannelLimit) / 2) continue;
    for (const ServiceSocket& socket : catalog.ServerSockets(channel.service, span.host))
      route.port = socket.port;
  }
  sums_ = !span.pulses.empty();
  if (sums_) Sum(span);
  const std::vector<Offset> ends = thinner_.Cut(span.span, span.routes);
  for (size_t i = 0; i < ends.size(); ++i) CutAt(ends[i], span.channels[i]);
}

}  // namespace ripplemesh
