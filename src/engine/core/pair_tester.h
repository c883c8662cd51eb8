#pragma once

#include <memory>

#include "engine/core/lag_law.h"
#include "engine/core/stream.h"
#include "engine/stats/tally.h"

namespace ripplemap {

inline constexpr Offset kUsualHold = 1750;
inline constexpr Offset kLongHold = 2750;

// How many steps each of several testers may spend on learning from a span with this many messages.
size_t LearningWork(size_t messages, size_t testers);

// The engine's one test: does holding this input move that output? It learns the lag from ordinary traffic,
// and then guesses each coin from where the outputs fell. For each span, call Bet() and then Learn(), so that
// a span is scored with what earlier ones taught.
class PairTester {
 public:
  // Tallies the input's trials. The test must be promising().
  Tally Bet(const Stream& input, const Stream& output);
  // `output` is null if the span had none. `work` is as in LagHistogram::Add().
  void Learn(const Stream& input, const Stream* output, size_t work);

  // Whether it has a law, and its bets haven't been losing. A test that loses rests, for longer each time.
  bool promising() const { return law_ && resting_spans_ == 0; }
  const LagLaw& law() const { return *law_; }
  // Evidence to expect from one mark, in nats, given how its bets have gone.
  double Information(Offset hold) const;

 private:
  void Fit(bool on_replies);
  void Review(const Tally& tally);

  LagHistogram histogram_;
  std::unique_ptr<const LagLaw> law_;
  std::array<float, 2> information_{};
  uint64_t pairs_at_fit_ = 0;
  uint32_t spans_ = 0;
  Offset scored_until_ = kWholeSpan;
  Tally recent_;  // since its last rest
  float prior_ = 0;
  float wealth_ = 1;  // of those bets
  uint32_t resting_spans_ = 0;
  uint32_t rests_ = 0;
};

}  // namespace ripplemap
