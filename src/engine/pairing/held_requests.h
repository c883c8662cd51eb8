#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "engine/span/host_span.h"

namespace ripplemap {

// For how long this host held each request that it marked, by the request's time and name.
using Holds = absl::flat_hash_map<std::pair<Offset, uint32_t>, uint16_t>;
Holds HoldsOn(const Channel& channel);

// Bets that holding a client's message delays the server's next one, on a single connection. If the server
// doesn't wait for such messages, a held one's latency is ranked like any other's, and the bet can't gain.
//
// A won bet shows only that the quickest exchanges of that time waited, and it can be won by chance. So the
// evidence covers no exchange that is far slower or quicker, and only a number of others in proportion to its
// odds. If the server doesn't wait, the expected number is then at most four.
class HeldRequests {
 public:
  // Takes the exchanges in their order. `doubt` is taken off the evidence, in nats.
  void Add(Micros asked, Micros answered, uint16_t held_us, float doubt);
  // Spends the evidence on one exchange. Returns whether it was enough.
  bool Cover(float latency);
  bool CanBet() const;
  bool is_ahead() const { return ahead_; }
  float nats() const { return nats_; }

 private:
  bool IsAlike(float latency) const;

  std::vector<float> unheld_;  // the latest latencies, in no order
  uint32_t added_ = 0;
  float nats_ = 0;
  bool ahead_ = false;      // of the doubt, as of the last bet, like the next two
  uint32_t to_cover_ = 0;   // exchanges
  float quickest_ = 0;      // a low quantile of `unheld_`
  Micros counted_at_ = 0;   // when `since_bet_` last rose
  uint32_t since_bet_ = 0;  // exchanges, of which the budget would count each
};

}  // namespace ripplemap
