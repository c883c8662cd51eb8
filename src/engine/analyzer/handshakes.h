// A request arrives one round trip after its connection starts, and that differs from peer to peer, even
// within a site.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "engine/span/host_span.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Learns how long handshakes take into one host. A peer has one figure for all of a span, taught by earlier
// spans, since a held request's own handshake is not timed and a score must not see the coin.
class Handshakes {
 public:
  // How much longer than from a near host a handshake takes from `peer`. If none has been timed, as with a
  // flow exporter's records, the briefing's round trip between the sites stands in.
  Micros From(HostId peer, const Catalog& catalog, const pb::Briefing& briefing);
  // Call it last for each span.
  void Learn(const HostSpan& span);

 private:
  struct Estimate {
    float us = 0;
    float samples = 0;
    int slow_in_a_row = 0;

    void Add(float sample_us);
  };

  absl::flat_hash_map<HostId, Estimate> timed_;
  absl::flat_hash_map<HostId, Micros> in_this_span_;
};

}  // namespace ripplemap
