#include "engine/core/pair_tester.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>
#include <optional>

#include "engine/core/hold_window.h"
#include "engine/core/times.h"

namespace ripplemap {
namespace {

// The chance that a law is cause and effect, before any bet. It only steers the marks. Of several calls that
// run side by side, every reply comes before what follows, but only the last one moves it, and promptly.
constexpr float kLikely = 0.8F;
constexpr float kUnlikely = 0.25F;
constexpr float kUsualStrength = 0.1F;
constexpr float kLeastTrust = 0.01F;
constexpr uint64_t kEnoughSamples = 32;
// A law that rests on this many pairs changes slowly, so it learns from fewer spans.
constexpr uint64_t kManyPairs = 200'000;
constexpr uint32_t kSpansForEachLesson = 8;
constexpr uint32_t kHalfLifeSpans = 6 * kHour / kSpanLength;

bool IsPrompt(pb::Reading reading) { return reading == pb::PROMPT || reading == pb::DURING_HOLD; }
Offset CutOf(pb::Reading reading, Offset hold) { return IsPrompt(reading) ? hold : LagLaw::kUncut; }

// Where more inputs than this come within a law's length, their mean rate says about all.
constexpr size_t kFewNeighbours = 8;
constexpr size_t kMostNeighbours = 4 * kFewNeighbours;
using Neighbours = absl::InlinedVector<Offset, kMostNeighbours>;

// How long before the flip the last inputs came. Their times are blurred, so it takes a margin to be sure
// that they came first, and that the coin can't have moved them.
Neighbours InputsBefore(const Stream& input, const Flip& flip, Offset longest) {
  const Offset surely_before = flip.at - kMillisecond - input.lead;
  const auto times = Between(input.inputs, surely_before - longest, surely_before);
  Neighbours earlier;
  for (const Offset at : times.last(std::min(times.size(), kMostNeighbours))) earlier.push_back(flip.at - at);
  return earlier;
}

}  // namespace

size_t LearningWork(size_t messages, size_t testers) {
  constexpr size_t kWorkForEachMessage = 8;
  constexpr size_t kLeastWork = 750;
  return std::max(kLeastWork, kWorkForEachMessage * messages / std::max<size_t>(testers, 1));
}

double PairTester::Score(const Stream& input, const Flip& flip, const Stream& output,
                         pb::Reading reading) const {
  const Offset hold = flip.coin.hold_us;
  if (reading == pb::DURING_HOLD) {
    if (!HoldWindow::Fits(hold) || output.FollowsUnshown(flip)) return 0;
    const auto [first, end] = HoldWindow::Of(input, flip);
    return HoldWindow(*law_, hold).Score(output.CountWaiting(flip, first, end));
  }
  const Offset cut = CutOf(reading, hold);
  const Offset end = flip.at + std::min(reach(), cut) + hold;
  float score = 0;
  const bool sparse = reading == pb::WHOLE && InputsPerUs() * law_->end() < kFewNeighbours;
  std::optional<Neighbours> earlier;
  for (size_t i = CountBefore(output.outputs, flip.at + (reading == pb::PROMPT ? 0 : law_->first()));
       i < output.outputs.size() && output.outputs[i] < end; ++i) {
    if (!output.MayWaitFor(flip, i)) continue;
    if (sparse && !earlier) earlier = InputsBefore(input, flip, law_->end());
    const Offset lag = output.outputs[i] - flip.at;
    score += earlier ? law_->ScoreAmong(lag, hold, *earlier, InputsPerUs()) : law_->Score(lag, hold, cut);
  }
  return score;
}

float PairTester::StrengthOfBest() const {
  float expected = 0;
  float full = 1e-9;
  for (const Bets& bets : bets_) {
    expected = std::max(expected, bets.information[1] * bets.strength);
    full = std::max(full, bets.information[1]);
  }
  return expected / full;
}

Tally PairTester::Bet(const Stream& input, const Stream& output, pb::Reading reading) {
  Bets& bets = bets_[reading];
  Tally tally;
  double outputs_read = 0;
  for (const Flip& flip : input.flips) {
    const Offset hold = flip.coin.hold_us;
    const Offset cut = CutOf(reading, hold);
    const Offset end =
        reading == pb::DURING_HOLD ? flip.ready + hold : flip.at + std::min(reach(), cut) + hold;
    if (flip.at < 0 || end > output.until) continue;
    outputs_read += static_cast<double>(output.outputs.size()) * (end - flip.at) / output.until;
    if (flip.at > bets.scored_until) continue;
    const double score = Score(input, flip, output, reading);
    if (const int level = LevelOf(surest_ == 0 ? score : surest_ * std::tanh(score / surest_)); level != 0)
      tally.Add(flip.coin, level);
  }
  // A wide law on a busy channel has thousands of outputs for each trial. The next span then has only its
  // first trials scored, which is settled before its coins.
  constexpr double kMostOutputsRead = 500'000;
  bets.scored_until = outputs_read > kMostOutputsRead
                          ? static_cast<Offset>(output.until * kMostOutputsRead / outputs_read)
                          : kWholeSpan;
  if (tally.empty()) return tally;
  bets.belief.Add(tally);
  bets.strength = static_cast<float>(bets.belief.Strength(bets.prior));
  trust_ = std::clamp(StrengthOfBest() / kUsualStrength, kLeastTrust, 1.F);
  return tally;
}

void PairTester::Learn(const Stream& input, const Stream* output, size_t work) {
  Count(input, output, work);
  FitIfDue(!IsInbound(input.key));
}

bool PairTester::well_sampled() const { return histogram_.samples() >= kEnoughSamples; }

void PairTester::Count(const Stream& input, const Stream* output, size_t work) {
  if (++spans_ % kHalfLifeSpans == 0) {
    histogram_.Fade();
    inputs_ /= 2;
    watched_us_ /= 2;
    pairs_at_fit_ = 0;
  }
  inputs_ += static_cast<double>(input.inputs.size());
  watched_us_ += input.until;
  if (histogram_.pairs() > kManyPairs && spans_ % kSpansForEachLesson != 0) return;
  if (output == nullptr) return histogram_.Add(input.inputs, {}, input.until, work);
  histogram_.Add(input.inputs, output->outputs, std::min(input.until, output->until), work);
  constexpr size_t kStepsToSearch = 8;
  if (!IsInbound(input.key) && IsInbound(output->key))
    calling_share_.Learn(input, *output, 1 + work / kStepsToSearch);
  promise_ = static_cast<float>(histogram_.Promise());
}

// A young histogram grows by a half with nearly every span, so it waits for more.
void PairTester::FitIfDue(bool on_replies) {
  const uint64_t eighths = spans_ < kMinute / kSpanLength ? 7 : 3;
  if (histogram_.pairs() > pairs_at_fit_ + pairs_at_fit_ * eighths / 8) Fit(on_replies);
}

// Bets that were made with an older law count for less, so a test that lost is tried again now and then.
void PairTester::Fit(bool on_replies) {
  pairs_at_fit_ = histogram_.pairs();
  const std::optional<LagLaw> law = LagLaw::Fit(histogram_);
  law_ = law ? std::make_unique<const LagLaw>(*law) : nullptr;
  if (!law) return;
  outputs_per_us_at_fit_ = histogram_.OutputsPerUs();
  for (const pb::Reading reading : {pb::WHOLE, pb::PROMPT, pb::DURING_HOLD}) {
    Bets& bets = bets_[reading];
    const auto information = [&](Offset hold) {
      if (reading != pb::DURING_HOLD) return static_cast<float>(law->Information(hold, CutOf(reading, hold)));
      // A usual hold leaves it next to no time, so it asks for long ones from the start.
      return hold == kLongHold ? static_cast<float>(HoldWindow(*law).Information()) : 0;
    };
    bets.belief.Fade();
    bets.prior = on_replies && !IsPrompt(reading) ? kUnlikely : kLikely;
    bets.strength = static_cast<float>(bets.belief.Strength(bets.prior));
    bets.information = {information(kUsualHold), information(kLongHold)};
    if (!on_replies) break;
  }
}

// A law is fitted again only after more outputs, so that of a burst of calls at the start stays for good.
double PairTester::Information(Offset hold, pb::Reading reading) const {
  if (law_ == nullptr) return 0;
  const double still_made = std::min(histogram_.OutputsPerUs() / outputs_per_us_at_fit_, 1.0);
  return still_made * bets_[reading].information[hold == kLongHold] * bets_[reading].strength;
}

}  // namespace ripplemap
