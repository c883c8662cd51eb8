#include "engine/chains/timer_watch.h"

#include <algorithm>
#include <cstdlib>
#include <span>

namespace ripplemap {

// Of gaps between random arrivals, about one in four is within a tenth of one of the three before it.
std::vector<bool> TimerWatch::Add(SpanId span, const Channel& channel) {
  constexpr size_t kMostRequests = 256;
  constexpr float kGapsAveraged = 16;
  for (const Message& request :
       std::span(channel.requests).first(std::min(channel.requests.size(), kMostRequests))) {
    Rhythm& rhythm = clients_[{channel.service, channel.peers[request.peer].host}];
    const Micros at = SpanStart(span) + request.at;
    const Micros gap = at - std::exchange(rhythm.last, at);
    const bool repeats =
        std::ranges::any_of(rhythm.gaps, [&](Micros one) { return 10 * std::abs(one - gap) <= gap; });
    rhythm.repeating += ((repeats ? 1.0F : 0.0F) - rhythm.repeating) / kGapsAveraged;
    rhythm.gaps = {gap, rhythm.gaps[0], rhythm.gaps[1]};
  }
  std::vector<bool> timed;
  for (const Channel::Peer& peer : channel.peers)
    timed.push_back(clients_[{channel.service, peer.host}].repeating > 0.5F);
  return timed;
}

}  // namespace ripplemap
