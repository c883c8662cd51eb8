#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <vector>

#include "engine/analyzer/slots.h"
#include "engine/span/pair.h"

namespace ripplemap {

// doors.h says what these are.
using Door = int;
using DoorSet = uint64_t;
inline constexpr Door kSiblingDoor = 0;
inline constexpr int kMostDoors = 64;
inline constexpr DoorSet kAllDoors = ~DoorSet{0};

// On a host with more services than there are doors, the last ones share a door.
inline Door DoorInto(Slot service) { return static_cast<Door>(std::min<Slot>(service + 1, kMostDoors - 1)); }
inline DoorSet SetOf(Door door) { return DoorSet{1} << door; }
inline bool Contains(DoorSet doors, Door door) { return (doors >> door & 1) != 0; }

// What the links of all the services on a host say about who else could have made a call.
class Rivals {
 public:
  explicit Rivals(size_t channels = 0)
      : callers_(channels), waiters_(channels), leavers_(channels), steps_(channels) {}

  void AddCaller(Slot service, Slot channel) { callers_[channel] |= SetOf(DoorInto(service)); }
  void AddWaiter(Slot service, Slot channel) { waiters_[channel] |= SetOf(DoorInto(service)); }
  void AddLeaver(Slot service, Slot channel) { leavers_[channel] |= SetOf(DoorInto(service)); }
  // Steps must be added in order, by service and number.
  void AddOwnCall(Slot service, uint32_t step, Slot channel) {
    steps_[channel].push_back(PairOf(service, step));
  }
  void AddCallsAfter(ServiceId after, Slot channel, float calls) {
    float& most = most_after_[PairOf(after, channel)];
    most = std::max(most, calls);
  }

  // Whether any link of `service` leads to `channel`, and whether it is seen to wait for the replies.
  bool MayCall(Slot service, Slot channel) const { return Has(callers_, service, channel); }
  bool Waits(Slot service, Slot channel) const { return Has(waiters_, service, channel); }
  // Whether its calls on `channel` tend to outlast its requests, and whether any service's do.
  bool Leaves(Slot service, Slot channel) const { return Has(leavers_, service, channel); }
  bool AnyLeaves(Slot channel) const { return channel < leavers_.size() && leavers_[channel] != 0; }

  // Whether a service other than `service` may call on both channels.
  bool AnotherMayCallBoth(Slot service, Slot one, Slot other) const {
    return std::max(one, other) < callers_.size() &&
           (callers_[one] & callers_[other] & ~SetOf(DoorInto(service))) != 0;
  }
  bool AnotherMayCall(Slot service, Slot channel) const {
    return AnotherMayCallBoth(service, channel, channel);
  }
  // Whether one step of a service other than `service` makes its own calls on both channels.
  bool AnotherCallsTogether(Slot service, Slot one, Slot other) const {
    return std::max(one, other) < steps_.size() && std::ranges::any_of(steps_[one], [&](PairKey step) {
             return FirstOf(step) != service && std::ranges::binary_search(steps_[other], step);
           });
  }
  // The most calls on `channel` that any service makes for each reply of `after`.
  float MostCallsAfter(ServiceId after, Slot channel) const {
    const auto found = most_after_.find(PairOf(after, channel));
    return found == most_after_.end() ? 0 : found->second;
  }

 private:
  static bool Has(const std::vector<DoorSet>& sets, Slot service, Slot channel) {
    return channel < sets.size() && Contains(sets[channel], DoorInto(service));
  }

  std::vector<DoorSet> callers_;  // by channel
  std::vector<DoorSet> waiters_;
  std::vector<DoorSet> leavers_;
  std::vector<std::vector<PairKey>> steps_;
  absl::flat_hash_map<PairKey, float> most_after_;
};

// Of the calls that a request is traced through, at most this share are another's. What follows those, or
// goes with them, can look like a rare call of its own.
inline constexpr float kMostStrays = 0.5F;

}  // namespace ripplemap
