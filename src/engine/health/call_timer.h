#pragma once

#include "engine/pairing/pairing.h"
#include "proto/health.pb.h"

namespace ripplemap {

// Times one channel's calls, span after span, from a request's first bytes to its reply's. It times only the
// exchanges that Pairing vouches for. All other requests are merely counted.
class CallTimer {
 public:
  pb::CallCounts Count(const Channel& channel, SpanId span);

 private:
  Pairing pairing_;
};

// Gives `counts` the channel's requests, with their margins.
void CountRequests(const Channel& channel, pb::CallCounts& counts);

}  // namespace ripplemap
