#include "engine/mapper/seen/former_nodes.h"

#include <algorithm>
#include <limits>

#include "engine/mapper/seen/flow_key.h"

namespace ripplemap {
namespace {

constexpr Micros kStillThere = std::numeric_limits<Micros>::max();
// Calls are dated by their summary, which may come a minute later, and an exporter's later still.
constexpr Micros kLongestDelay = 5 * kMinute;

}  // namespace

void FormerNodes::Follow(std::span<const Destination> current, Micros now) {
  for (auto& [socket, until] : until_) until = std::min(until, now);
  for (const Destination& socket : current) until_[socket] = kStillThere;
}

bool FormerNodes::Explains(const Destination& socket, Micros last_seen) const {
  const auto found = until_.find(socket);
  return found != until_.end() && found->second != kStillThere && last_seen - kLongestDelay <= found->second;
}

void FormerNodes::Store(pb::MapperState& state) const {
  for (const auto& [socket, until] : until_) {
    pb::MapperState::OutsideClient& stored = *state.add_node_sockets();
    stored.set_server_address(BytesOf(socket.address));
    stored.set_port(socket.port);
    stored.set_last_seen(until);
  }
}

void FormerNodes::Load(const pb::MapperState& state) {
  for (const pb::MapperState::OutsideClient& stored : state.node_sockets()) {
    Micros& until = until_[{AddressIn(stored.server_address()), static_cast<uint16_t>(stored.port())}];
    until = std::max(until, stored.last_seen());
  }
}

}  // namespace ripplemap
