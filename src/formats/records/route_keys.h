// Agents and detectors must make the same keys, whatever their releases.
#pragma once

#include <span>
#include <vector>

#include "formats/records/batch.h"

namespace ripplemap {

// Null is the unknown owner.
uint32_t KeyOfOwner(const OwnerRecord* owner);
// Without its service and its owner's place.
KeyedRoute KeyedRouteOf(const ChannelRecord& record, uint32_t owner_key);

// False for pushed messages alone, and for datagrams whose direction is in doubt. No sums read those.
inline bool HasRoute(const ChannelRecord& record) {
  return record.recorded_until > 0 && (record.request_count > 0 || record.owner != 0);
}

// For the records that number these owners.
class RouteMaker {
 public:
  explicit RouteMaker(std::span<const OwnerRecord> owners);
  KeyedRoute Make(const ChannelRecord& record) const {
    return KeyedRouteOf(record, owner_keys_.at(record.owner));
  }

 private:
  std::vector<uint32_t> owner_keys_ = {0};
};

}  // namespace ripplemap
