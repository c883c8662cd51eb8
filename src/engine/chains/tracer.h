#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "engine/chains/timeline.h"

namespace ripplemap {

// Tells for which request an owner made a call: the lone one that it was serving, unless the call was
// background work. Such work falls in idle time at least as often, so the tracer gives up on a kind of call
// that it has met there a few times.
class Tracer {
 public:
  // A probe passes this many hosts at most, after its own.
  static constexpr int kMostHops = 4;

  // Call it once for each span, in order.
  void Add(SpanId span, Timeline timeline, std::span<const Channel* const> channels);
  const Timeline& timeline() const { return spans_.back().timeline; }

  // The call went to `callee` at this time of the newest span, and has led to one to `target`. The result is
  // null if the request is unknown, and is valid until the next Add().
  const LoneRequest* Trace(Offset at, ServiceId callee, ServiceId target) {
    return Trace(spans_.back(), at, callee, target);
  }
  // The same for the call with this name in a recent span. Calls to a callee are kept only once one of them
  // has been asked for, because most go to services that call nothing.
  const LoneRequest* Trace(SpanId span, uint32_t name, ServiceId callee, ServiceId target);

 private:
  struct Past {
    SpanId span = 0;
    Timeline timeline;
    absl::flat_hash_map<ServiceId, std::vector<Message>> calls;
  };
  struct IdleCalls {
    uint64_t count = 0;
    SpanId last = 0;
  };

  const LoneRequest* Trace(const Past& past, Offset at, ServiceId callee, ServiceId target);

  std::deque<Past> spans_;
  absl::flat_hash_map<std::pair<ServiceId, ServiceId>, IdleCalls> idle_calls_;  // by callee and target
  absl::flat_hash_set<ServiceId> asked_for_;
};

}  // namespace ripplemap
