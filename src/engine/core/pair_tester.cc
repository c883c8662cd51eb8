#include "engine/core/pair_tester.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "engine/core/hold_window.h"
#include "engine/core/times.h"

namespace ripplemap {
namespace {

// The chance that a law is cause and effect, before any bet. It only steers the marks. Of several calls that
// run side by side, every reply comes before what follows, but only the last one moves it, and promptly.
constexpr float kLikely = 0.8F;
constexpr float kUnlikely = 0.25F;
// A law that rests on this many pairs changes slowly, so it learns from fewer spans.
constexpr uint64_t kManyPairs = 200'000;
constexpr uint32_t kSpansForEachLesson = 8;
constexpr uint32_t kHalfLifeSpans = 6 * kHour / kSpanLength;

bool IsPrompt(pb::Reading reading) { return reading == pb::PROMPT || reading == pb::DURING_HOLD; }
Offset CutOf(pb::Reading reading, Offset hold) { return IsPrompt(reading) ? hold : LagLaw::kUncut; }

}  // namespace

size_t LearningWork(size_t messages, size_t testers) {
  constexpr size_t kWorkForEachMessage = 12;
  constexpr size_t kLeastWork = 750;
  return std::max(kLeastWork, kWorkForEachMessage * messages / std::max<size_t>(testers, 1));
}

double PairTester::Score(const Stream& input, const Flip& flip, const Stream& output,
                         pb::Reading reading) const {
  const Offset hold = flip.coin.hold_us;
  if (reading == pb::DURING_HOLD) {
    if (!HoldWindow::Fits(hold)) return 0;
    const auto [first, end] = HoldWindow::Of(input, flip);
    return HoldWindow(*law_).Score(output.CountWaiting(flip, first, end));
  }
  const Offset cut = CutOf(reading, hold);
  const Offset end = flip.at + std::min(law_->end(), cut) + hold;
  float score = 0;
  static const double kMostNeighbours = getenv("MN") ? atof(getenv("MN")) : 8;
  const double inputs_per_us = inputs_ / (watched_us_ + 1);
  if (reading == pb::WHOLE && inputs_per_us * law_->end() < kMostNeighbours) {
    const auto outputs = Between(output.outputs, flip.at + law_->first(), end);
    if (outputs.empty()) return 0;
    absl::InlinedVector<Offset, 32> earlier;
    auto before = Between(input.inputs, flip.at - law_->end() - 1000 - input.lead, flip.at - 1000 - input.lead);
    for (const Offset at : before.last(std::min<size_t>(before.size(), 32))) earlier.push_back(flip.at - at);
    for (const Offset& at : outputs) {
      if (output.MayWaitFor(flip, &at - output.outputs.data())) score += law_->ScoreAmong(at - flip.at, hold, earlier, inputs_per_us);
    }
    return score;
  }
  for (size_t i = CountBefore(output.outputs, flip.at + (reading == pb::PROMPT ? 0 : law_->first()));
       i < output.outputs.size() && output.outputs[i] < end; ++i) {
    if (output.MayWaitFor(flip, i)) score += law_->Score(output.outputs[i] - flip.at, hold, cut);
  }
  return score;
}

Tally PairTester::Bet(const Stream& input, const Stream& output, pb::Reading reading) {
  Bets& bets = bets_[reading];
  Tally tally;
  double outputs_read = 0;
  for (const Flip& flip : input.flips) {
    const Offset hold = flip.coin.hold_us;
    const Offset cut = CutOf(reading, hold);
    const Offset end =
        reading == pb::DURING_HOLD ? flip.ready + hold : flip.at + std::min(law_->end(), cut) + hold;
    if (flip.at < 0 || end > output.until) continue;
    outputs_read += static_cast<double>(output.outputs.size()) * (end - flip.at) / output.until;
    if (flip.at > bets.scored_until) continue;
    if (const int level = LevelOf(Score(input, flip, output, reading)); level != 0)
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
  return tally;
}

void PairTester::Learn(const Stream& input, const Stream* output, size_t work) {
  if (++spans_ % kHalfLifeSpans == 0) {
    histogram_.Fade();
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

  if (histogram_.pairs() > pairs_at_fit_ + pairs_at_fit_ / 2) Fit(!IsInbound(input.key));
}

// Bets that were made with an older law count for less, so a test that lost is tried again now and then.
void PairTester::Fit(bool on_replies) {
  pairs_at_fit_ = histogram_.pairs();
  const std::optional<LagLaw> law = LagLaw::Fit(histogram_);
  law_ = law ? std::make_unique<const LagLaw>(*law) : nullptr;
  if (!law) return;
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

double PairTester::Information(Offset hold, pb::Reading reading) const {
  return bets_[reading].information[hold == kLongHold] * bets_[reading].strength;
}

}  // namespace ripplemap
