#pragma once

#include <map>
#include <span>
#include <string>

#include "engine/analyzer/timed_channel.h"
#include "engine/pulse/latest.h"

namespace ripplemap {

// A connection begins a round trip before its request, and ends one after its answer. Between sites that is
// far longer than a hold. This learns one host's round trips from the shams on its own calls.
class RoundTrips {
 public:
  // Learns from the calls among `channels`, and takes the round trips off the requests from other sites.
  // `tick` is as in TimedChannel.
  void TakeOff(const Catalog& catalog, HostId host, Offset tick, std::span<TimedChannel> channels);

 private:
  std::map<std::string, Latest<float, 64>, std::less<>> lags_;  // by site, and as in ConnectionEnds
};

}  // namespace ripplemap
