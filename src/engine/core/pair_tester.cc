#include "engine/core/pair_tester.h"

#include <cmath>

#include "engine/core/times.h"
#include "engine/stats/bets.h"

namespace ripplemap {
namespace {

// A right law loses this many nats in about 1 test of 20.
constexpr double kMostLoss = 3;
// The chance that a law is cause and effect, before any bet. It only steers the marks.
constexpr float kLikely = 0.8F;
constexpr float kUnlikely = 0.25F;
constexpr uint32_t kFirstRestSpans = kMinute / kSpanLength;
constexpr uint32_t kMostDoublings = 8;
// A law that rests on this many pairs changes slowly, so it learns from fewer spans.
constexpr uint64_t kManyPairs = 200'000;
constexpr uint32_t kSpansForEachLesson = 8;
constexpr uint32_t kHalfLifeSpans = 6 * kHour / kSpanLength;

}  // namespace

size_t LearningWork(size_t messages, size_t testers) {
  constexpr size_t kWorkForEachMessage = 32;
  constexpr size_t kLeastWork = 2000;
  return std::max(kLeastWork, kWorkForEachMessage * messages / std::max<size_t>(testers, 1));
}

Tally PairTester::Bet(const Stream& input, const Stream& output) {
  Tally tally;
  for (const Flip& flip : input.flips) {
    if (flip.at > scored_until_) break;
    const Offset hold = flip.coin.hold_us;
    const Offset end = flip.at + law_->end() + hold;
    if (flip.at < 0 || end > output.until || (flip.continued && output.channel->inbound)) continue;
    float score = 0;
    for (size_t i = CountBefore(output.outputs, flip.at + law_->first());
         i < output.outputs.size() && output.outputs[i] < end; ++i) {
      if (output.MayWaitFor(flip, i)) score += law_->Score(output.outputs[i] - flip.at, hold);
    }
    if (const int level = LevelOf(score); level != 0) tally.Add(flip.coin, level);
  }
  // A wide law on a busy channel has thousands of outputs for each trial. The next span then has only its
  // first trials scored, which is settled before its coins.
  constexpr double kMostOutputsRead = 500'000;
  const double outputs_read = static_cast<double>(input.flips.size() * output.outputs.size()) *
                              (law_->end() - law_->first()) / std::max(output.until, 1);
  scored_until_ = outputs_read > kMostOutputsRead
                      ? static_cast<Offset>(output.until * kMostOutputsRead / outputs_read)
                      : kWholeSpan;
  Review(tally);
  return tally;
}

void PairTester::Review(const Tally& tally) {
  if (tally.empty()) return;
  recent_.Add(tally);
  const double statistic = RippleStatistic(recent_);
  wealth_ = static_cast<float>(std::exp(std::min(statistic, 2 * kMostLoss)));
  if (statistic > -kMostLoss) return;
  recent_ = {};
  wealth_ = 1;
  pairs_at_fit_ = 0;
  resting_spans_ = kFirstRestSpans << std::min(rests_++, kMostDoublings);
}

void PairTester::Learn(const Stream& input, const Stream* output, size_t work) {
  if (resting_spans_ > 0) --resting_spans_;
  if (++spans_ % kHalfLifeSpans == 0) {
    histogram_.Fade();
    pairs_at_fit_ = 0;
  }
  if (histogram_.pairs() > kManyPairs && spans_ % kSpansForEachLesson != 0) return;
  if (output == nullptr) return histogram_.Add(input.inputs, {}, input.until, work);
  histogram_.Add(input.inputs, output->outputs, std::min(input.until, output->until), work);

  if (histogram_.pairs() > pairs_at_fit_ + pairs_at_fit_ / 2) Fit(!input.channel->inbound);
}

void PairTester::Fit(bool on_replies) {
  pairs_at_fit_ = histogram_.pairs();
  std::optional<LagLaw> law = LagLaw::Fit(histogram_);
  law_ = nullptr;
  if (!law) return;
  double information = law->Information(kUsualHold);
  prior_ = kLikely;
  if (on_replies) {
    // After each rest it tries the other reading of the law.
    const LagLaw prompt = law->Prompt();
    const double prompt_information = prompt.Information(kUsualHold);
    const bool likelier = prompt_information * kLikely > information * kUnlikely;
    if (prompt_information > 0 && likelier == (rests_ % 2 == 0)) {
      law = prompt;
      information = prompt_information;
    } else {
      prior_ = kUnlikely;
    }
  }
  information_ = {static_cast<float>(information), static_cast<float>(law->Information(kLongHold))};
  law_ = std::make_unique<const LagLaw>(*law);
}

double PairTester::Information(Offset hold) const {
  const double odds = prior_ / (1 - prior_) * wealth_ / (1 + rests_);
  return information_[hold == kLongHold] * odds / (1 + odds);
}

}  // namespace ripplemap
