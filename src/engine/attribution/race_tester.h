#pragma once

#include "engine/attribution/doors.h"
#include "engine/core/pair_tester.h"
#include "engine/stats/bets.h"

namespace ripplemap {

// One span of a pair of channels: a service's requests and some calls, or some replies and its answers.
struct Race {
  const Stream& input;
  const Stream& output;
  const Doors& doors;

  Race Reversed() const { return {.input = output, .output = input, .doors = doors}; }
};

// Does holding this input keep that output back before any door opens? It counts the outputs that come while
// a hold lasts (see HoldWindow): for a sham those that win the race, and for a mark all, since a hold can
// also bring a door forward. If another program makes them, a mark can only raise that count, so it bets on a
// fall alone. Later outputs tell nothing: another program's timer can keep step with the inputs unseen, and a
// lock then passes the hold on to it. For each span, call Bet() and then Learn().
class RaceTester {
 public:
  // The tally of the race. It is empty while Information() is 0, or if untimed messages could explain a fall.
  Tally Bet(const Race& race);
  // `work` is as in LagHistogram::Add().
  void Learn(const Race& race, size_t work);
  // For a span with none of the outputs.
  void LearnSilence(const Stream& input, size_t work) { pair_.Learn(input, nullptr, work); }

  // Evidence to expect from one mark, in nats; 0 unless ordinary traffic shows outputs that win the race.
  double Information() const;
  // The same test without the doors. It shows a ripple, but not whose.
  const PairTester& unraced() const { return pair_; }
  double ripple() const { return RippleStatistic(ripple_); }

 private:
  // Weighted counts of the outputs after one input.
  struct Counts {
    double all = 0;
    double kept = 0;  // a sham's winners that the handicap leaves
    double won = 0;
    double sure_won = 0;  // with no connection open that could have been used again
  };
  // Sums over ordinary inputs, each counted as it was and as if it had been held.
  struct Rehearsals {
    double inputs = 0;
    double sham_wealth = 0;  // exp(-kept)
    double held = 0;
    double fall = 0;  // from `kept` to `all` if held
    double squared_fall = 0;
    // The fall with no handicap, with doors and without.
    double raced_fall = 0;
    double unraced_fall = 0;
    double sure_fall = 0;
    double squared_sure_fall = 0;

    void Fade();
    bool MayRestOnReuse() const;
  };

  std::optional<Counts> Count(const Race& race, const Flip& flip) const;
  void Rehearse(const Race& race);
  double ExpectedWinners(const Race& race) const;
  double NeutralCount() const;

  PairTester pair_;
  Tally ripple_;
  Rehearsals rehearsals_;
  BorrowedOutputs borrowed_;
  uint32_t spans_ = 0;
  double raced_share_ = 1;    // of the last span's inputs
  double rehearsed_law_ = 0;  // its outputs for each input, which tells one fit from the next
};

}  // namespace ripplemap
