#pragma once

#include <vector>

#include "engine/span/host_span.h"

namespace ripplemap {

// One thread sends the calls of a step at most about this far apart.
inline constexpr float kCalledTogetherUs = 130;

// A request and its reply. Times are in microseconds, as in the channel.
struct Exchange {
  static constexpr float kNever = 2 * kSpanLength;
  static constexpr uint32_t kNoReply = UINT32_MAX;

  float start = 0;  // after any hold on this host
  float end = kNever;
  // Where requests overlap on a connection, a reply may answer any of them. By this time all had started.
  float sure_from = 0;
  float busy_since = 0;  // and this is when the first of them did
  HostId peer = kNoHost;
  uint32_t reply = kNoReply;  // its place in the channel
  bool moved = false;         // it was held on this host, or so was the handshake before it
  bool continues = false;     // it follows the last reply on its connection at once
  bool overlaps = false;      // another on its connection
};

// Pairs each reply with the latest request on its connection that has none. The result is by rising start.
// `tick` is that of the records' clock.
std::vector<Exchange> ExchangesOf(const Channel& channel, Offset tick);

}  // namespace ripplemap
