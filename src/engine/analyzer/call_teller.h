#pragma once

#include <map>
#include <vector>

#include "engine/span/host_span.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// About the shares of an outbound channel's requests that would be held if their slots were marked.
struct HoldableShares {
  float of_all = 0;
  float of_worst_row = 1;  // in which each follows the last reply at once
};
HoldableShares HoldableSharesOf(const Channel& channel);

// Tells the mapper who on one host may call whom, and how.
class CallTeller {
 public:
  // Fills their fields of `pulses` when a call is new, and now and then. `span` must be complete, and later
  // than the last.
  void Add(const Catalog& catalog, const HostSpan& span, pb::HostPulses& pulses);
  bool MayCall(ServiceId service) const;

 private:
  // Flow records list a connection as open once it outlasts its span. A pool's does, but so does a slow call,
  // and so do two short ones that an exporter joins because they had the same port.
  struct Connections {
    // Each span, add to these and then call ShowPool().
    float begun = 0;
    float unended = 0;  // of those
    float open = 0;

    bool ShowPool();

    float unended_before = 0;
    float excess_open = 0;  // beyond what stray ones explain, like the next
    float excess_spans = 0;
  };
  struct Link {
    SpanId seen = 0;  // if only as an idle connection
    SpanId called = 0;
    Connections connections;
    // These are since it was last told.
    float count = 0;
    HoldableShares holdable;
    bool uncounted = false;
  };

  struct Client {
    uint32_t requests = 0;
    uint32_t held = 0;
  };

  void CountHeld(const Channel& inbound);
  // Returns whether any call is new.
  bool Note(const Catalog& catalog, const HostSpan& span);
  void Tell(SpanId span, pb::HostPulses& pulses);

  // By callers and callee, as in pb::HostPulses::Calls.
  std::map<std::vector<ServiceId>, std::map<ServiceId, Link>> links_;
  std::map<ServiceId, std::map<HostId, Client>> clients_;
  SpanId told_ = 0;
};

}  // namespace ripplemap
