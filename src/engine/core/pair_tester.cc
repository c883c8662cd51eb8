#include "engine/core/pair_tester.h"

#include "engine/stats/bets.h"

namespace ripplemap {
namespace {

// A right law loses this many nats in about 1 test of 20.
constexpr double kMostLoss = 3;
constexpr uint32_t kFirstRestSpans = 2 * kMinute / kSpanLength;
constexpr uint32_t kMostDoublings = 8;
constexpr uint32_t kHalfLifeSpans = 6 * kHour / kSpanLength;

}  // namespace

void PairTester::Review(const Tally& tally) {
  if (tally.empty()) return;
  recent_.Add(tally);
  if (RippleStatistic(recent_) > -kMostLoss) return;
  recent_ = {};
  resting_spans_ = kFirstRestSpans << std::min(rests_++, kMostDoublings);
}

void PairTester::Learn(const Stream& input, const Stream* output, size_t work) {
  if (resting_spans_ > 0) --resting_spans_;
  if (++spans_ % kHalfLifeSpans == 0) {
    histogram_.Fade();
    pairs_at_fit_ = 0;
  }
  if (output == nullptr) return histogram_.Add(input.inputs, {}, input.until, work);
  histogram_.Add(input.inputs, output->outputs, std::min(input.until, output->until), work);

  if (histogram_.pairs() <= pairs_at_fit_ + pairs_at_fit_ / 8) return;
  pairs_at_fit_ = histogram_.pairs();
  const std::optional<LagLaw> law = LagLaw::Fit(histogram_);
  law_ = law ? std::make_unique<const LagLaw>(*law) : nullptr;
  if (law)
    information_ = {static_cast<float>(law->Information(kUsualHold)),
                    static_cast<float>(law->Information(kLongHold))};
}

}  // namespace ripplemap
