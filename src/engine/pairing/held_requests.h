#pragma once

#include <absl/container/flat_hash_map.h>

#include "engine/span/host_span.h"
#include "engine/span/latest.h"

namespace ripplemap {

// For how long this host held each request that it marked, by the request's time and name.
using Holds = absl::flat_hash_map<std::pair<Offset, uint32_t>, uint16_t>;
Holds HoldsOn(const Channel& channel);

// Bets that the server's next message doesn't come early after a request that was held. If it doesn't wait
// for such requests, it is as often early after a held one as after any other, and the bet can't gain.
class HeldRequests {
 public:
  static constexpr float kShownAt = 5;  // nats

  // Give it exchanges that are alike, in the order of their ends. Returns the nats that this one won by not
  // being early.
  float Add(Micros asked, Micros answered, uint16_t held_us);
  bool CanBet() const;
  // It goes by how late each was, too.
  bool MoveAnswers() const { return nats_ >= kShownAt; }

 private:
  Latest<float, 256> unheld_;  // latencies
  Micros last_bet_ = 0;
  float nats_ = 0;
};

}  // namespace ripplemap
