#pragma once

#include "engine/health/exchanges.h"
#include "engine/pairing/pairing.h"

namespace ripplemap {

// Times one channel's calls, span after span, from a request's first bytes to its reply's. It times only the
// exchanges that Pairing vouches for. All other requests are merely counted.
//
// It also gives the span's pb::Exchanges, which need no pairing. A request is waiting until its server speaks
// or its connection ends, so a frozen server's acknowledgements don't hide it, and nor does a span with no
// messages.
class CallTimer {
 public:
  // `ended` is null if the host's agent doesn't tell.
  pb::CallCounts Count(const Channel& channel, SpanId span, const EndedPorts* ended = nullptr);
  // For a span in which the channel had no messages.
  pb::Exchanges CountSilence(SpanId span, const EndedPorts* ended);

 private:
  void ReviewWaits(const EndedPorts* ended, pb::Exchanges& exchanges);

  Pairing pairing_;
  bool udp_ = false;
  bool has_waits_ = false;  // as of the last review
};

// Gives `counts` the channel's requests, with their margins.
void CountRequests(const Channel& channel, pb::CallCounts& counts);

// For a channel that no timer has read.
pb::Exchanges CountMessages(const Channel& channel);

}  // namespace ripplemap
