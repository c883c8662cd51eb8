#include "mesh/sim/method/simulated_shipper.h"

#include "engine/span/cut_at.h"
#include "engine/span/limit_of_calls.h"
#include "engine/span/scatter.h"

namespace ripplemesh {
namespace {

using namespace ripplemap;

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

void SimulatedShipper::TakeRules(const pb::HostPlan& plan) { thinner_.SetPlan(plan); }

void SimulatedShipper::Ship(const Catalog& catalog, HostSpan& span) {
  if (span.sensor == Sensor::kConnections) return;
  for (const Channel& channel : span.channels) {
    KeyedRoute& route = span.routes.emplace_back(KeyedRouteOf(channel));
    if (route.requests < LimitOfCalls(kChannelLimit) / 2) continue;
    for (const ServiceSocket& socket : catalog.ServerSockets(channel.service, span.host))
      route.port = socket.port;
  }
  const std::vector<Offset> ends = thinner_.Cut(span.span, span.routes);
  for (size_t i = 0; i < ends.size(); ++i) CutAt(ends[i], span.channels[i]);
}

}  // namespace ripplemesh
