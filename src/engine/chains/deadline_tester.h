#pragma once

#include <array>
#include <span>

#include "engine/core/market.h"
#include "engine/core/times.h"
#include "engine/stats/tally.h"

namespace ripplemap {

// Where one input's calls are counted: from when it would have come with no hold, until something happens
// that could let other work make them. A mark must not be able to bring `end` forward.
struct Window {
  Offset start = 0;
  Offset end = 0;
};

// Does holding this input make some calls miss a deadline? It counts the calls in the input's window that
// come before the deadline, and bets on a fall alone. Work that only competes with the held input gets ahead
// of it, which raises the count. In each span, call Bet() before Rehearse(), and Choose() last.
class DeadlineTester {
 public:
  // The middle ones of the usual and of the long holds.
  static constexpr std::array<Offset, 2> kHolds = {1500, 2500};
  static constexpr Offset kLongestDeadline = (1 << 16) - (1 << 9);

  // Whether records that are complete up to `until` cover the windows of an input at this time.
  static bool Covers(Offset at, Offset until) {
    return at >= kHolds.back() && at + kLongestDeadline <= until;
  }

  // An input that came on time looks like one that came a hold earlier, and was held. `held` has its windows
  // on that reading, for each of kHolds.
  void Rehearse(std::span<const Offset> calls, Window sham, const std::array<Window, 2>& held);
  // Picks the deadlines. Up to a share `doubt` of the inputs may move calls without making the claim true.
  void Choose(double doubt);
  // Tallies one trial, with a handicap that outweighs `doubt`. `name` is its message's.
  void Bet(std::span<const Offset> calls, Window window, const Coin& coin, uint32_t name, double doubt);
  // The bets since the last call. After losses, the test waits for four times as many rehearsals.
  Tally TakeBets();

  bool promising() const { return stakes_[0].information > 0 || stakes_[1].information > 0; }
  // What it would gain from marks, if `share` of them fall on its inputs.
  Need NeedOf(ClaimKey claim, double share) const;

 private:
  static constexpr int kDeadlines = 56;
  using Sums = std::array<float, kDeadlines>;  // what each deadline adds to the one before it
  struct Stake {
    Offset deadline = 0;
    float slope = 0;    // the score falls by this for each call
    float neutral = 0;  // the count that scores 0
    float cluster = 1;  // how many calls one input makes at once
    float information = 0;
  };

  Stake BestStake(const Sums& held, double doubt) const;

  Sums sham_{};
  Sums sham_squares_{};
  std::array<Sums, 2> held_{};
  float inputs_ = 0;
  float inputs_at_choice_ = 0;
  std::array<Stake, 2> stakes_;
  Tally new_bets_;
  Tally bets_;  // since it last gave up
  float wariness_ = 1;
  uint32_t promising_spans_ = 0;
};

// The step through a span's `inputs` at which to rehearse. A test that has `seen` many needs fewer.
constexpr size_t RehearsalStride(size_t inputs, double seen) {
  constexpr double kMany = 2000;
  const size_t rehearsals = seen < kMany ? 16 : 4;
  return 1 + inputs / rehearsals;
}

}  // namespace ripplemap
