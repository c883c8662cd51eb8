#include "formats/records/route_keys.h"

#include <xxhash.h>

#include <algorithm>

#include "engine/span/scatter.h"

namespace ripplemap {

// Two programs with one name are told apart by a port, but their other listeners may come and go.
uint32_t KeyOfOwner(const OwnerRecord* owner) {
  if (owner == nullptr) return 0;
  uint64_t hash =
      owner->listeners.empty() ? 0 : std::ranges::min(owner->listeners, {}, &ListenerRecord::port).port;
  for (const std::string* name : {&owner->unit, &owner->container, &owner->command, &owner->pod})
    hash = XXH3_64bits_withSeed(name->data(), std::min(name->size(), kMaxOwnerNameBytes), hash);
  return static_cast<uint32_t>(hash);
}

KeyedRoute KeyedRouteOf(const ChannelRecord& record, uint32_t owner_key) {
  const uint32_t owner = record.inbound ? 0 : owner_key;
  const uint64_t wide = Scatter(uint64_t{owner} << 32 | uint64_t{record.inbound} << 17 |
                                uint64_t{record.udp} << 16 | record.server_port);
  const auto narrow = static_cast<uint32_t>(XXH3_64bits_withSeed(&record.server, sizeof record.server, wide));
  return {.keys = {.owner = owner_key,
                   .wide = record.inbound ? narrow : static_cast<uint32_t>(wide),
                   .narrow = narrow},
          .requests = record.request_count,
          .port = record.server_port,
          .inbound = record.inbound,
          .udp = record.udp};
}

RouteMaker::RouteMaker(std::span<const OwnerRecord> owners) {
  for (const OwnerRecord& owner : owners) owner_keys_.push_back(KeyOfOwner(&owner));
}

}  // namespace ripplemap
