#pragma once

#include <memory>

#include "engine/core/calling_share.h"
#include "engine/core/lag_law.h"
#include "engine/core/stream.h"
#include "engine/stats/bets.h"

namespace ripplemap {

inline constexpr Offset kUsualHold = 1750;
inline constexpr Offset kLongHold = 2750;

// How many steps each of several testers may spend on learning from a span with this many messages.
size_t LearningWork(size_t messages, size_t testers);

// The engine's one test: does holding this input move that output? It learns the lag from ordinary traffic,
// and then guesses each coin from where the outputs fell. For each span, call Bet() and then Learn(), so that
// a span is scored with what earlier ones taught. Each reading of the law has bets of its own.
class PairTester {
 public:
  PairTester() = default;
  // Its bets bend each score to within this, which keeps their order.
  explicit PairTester(float surest) : surest_(surest) {}

  // From now on, an output is scored only if it comes within this and a hold of its input.
  void set_reach(Offset reach) { reach_ = reach; }
  Offset reach() const { return std::min(law_->end(), reach_); }

  // Tallies the input's trials. The test must be promising().
  Tally Bet(const Stream& input, const Stream& output, pb::Reading reading = pb::WHOLE);
  // The guess that Bet() makes of one of them: above 0 for a mark.
  double Score(const Stream& input, const Flip& flip, const Stream& output, pb::Reading reading) const;
  // `output` is null if the span had none. `work` is as in LagHistogram::Add().
  void Learn(const Stream& input, const Stream* output, size_t work);
  // The two halves of Learn(), for a caller that can't afford a law for every pair.
  void Count(const Stream& input, const Stream* output, size_t work);
  void FitIfDue(bool on_replies);
  // Ranks it among other pairs, with or without a law. It falls as its bets lose.
  double promise() const { return promise_ * trust_; }
  // Whether a plain law would have shown by now.
  bool well_sampled() const;

  bool promising() const { return law_ != nullptr; }
  const LagLaw& law() const { return *law_; }
  // Evidence to expect from one mark, in nats, given how its bets have gone.
  double Information(Offset hold, pb::Reading reading = pb::WHOLE) const;
  // It learns only if the input is a reply and the output is an answer.
  const CallingShare& calling_share() const { return calling_share_; }

 private:
  struct Bets {
    RippleBelief belief;
    float prior = 0;
    float strength = 0;
    std::array<float, 2> information{};  // of a full ripple, with a usual and with a long hold
    Offset scored_until = kWholeSpan;
  };

  double InputsPerUs() const { return inputs_ / (watched_us_ + 1); }
  float StrengthOfBest() const;
  void Fit(bool on_replies);

  LagHistogram histogram_;
  std::unique_ptr<const LagLaw> law_;
  std::array<Bets, pb::Reading_ARRAYSIZE> bets_;
  CallingShare calling_share_;
  double inputs_ = 0;
  double watched_us_ = 0;
  double outputs_per_us_at_fit_ = 0;
  uint64_t pairs_at_fit_ = 0;
  uint32_t spans_ = 0;
  float promise_ = 0;
  float trust_ = 1;
  float surest_ = 0;  // unless 0
  Offset reach_ = LagLaw::kUncut;
};

}  // namespace ripplemap
