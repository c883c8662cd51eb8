#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <span>
#include <tuple>

#include "engine/depends/tracer.h"

namespace ripplemap {

// A held reply stops only the next step of its request. The rest of the way to the answer is a trace, and a
// call on it may merely end at the tick of a timer that sends the answer. So each later call must have
// stopped the work when it was held itself, in requests that had made the earlier call. Keep one for each
// process.
class LaterCalls {
 public:
  // For a real hold on the reply of a call that has a request.
  void AddHold(std::span<const Traced> traced, std::span<const Sequel> sequels, size_t call, bool stopped);
  // Sets Sequel::unproved where a reply is prompt.
  void Judge(std::span<const Traced> traced, std::span<Sequel> sequels);
  // Whether an earlier call's test has lacked holds on this callee's replies, since the last such hold.
  bool WantsHoldsOn(ServiceId callee) const { return wanted_.contains(callee); }

 private:
  // The caller, the earlier callee, the later one, and whether the answer follows that.
  using Key = std::tuple<ServiceId, ServiceId, ServiceId, bool>;

  absl::flat_hash_map<Key, int> stopped_;  // holds that stopped the work, less those that didn't
  absl::flat_hash_set<ServiceId> wanted_;
};

}  // namespace ripplemap
