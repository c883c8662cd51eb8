#include "engine/analyzer/lag_table.h"

#include <utility>

namespace ripplemap {
namespace {

// The mean rate counts as a flank of this length beside each anchor.
constexpr float kFlank = 100 * kMillisecond;

}  // namespace

bool LagCounts::EndSpan(const Timeline& timeline) {
  const float added = std::exchange(added_, 0);
  if (added == 0) return false;
  seen_.resize(timeline.channel_count());
  for (int bin = 0; bin < bins_; ++bin) watched_.bins[bin] += added * LagBinWidth(bin);
  watched_.near_flank += added * kFlank;
  for (Slot channel = 0; channel < seen_.size(); ++channel) {
    const auto calls = static_cast<float>(timeline.CallsTo(channel).all().size());
    seen_[channel].near_flank += added * calls * kFlank / kSpanLength;
  }
  const bool due = clock_.RefitDue(added);
  if (clock_.HalvingDue()) {
    for (LagHistogram& histogram : seen_) histogram.Scale(0.5F);
    watched_.Scale(0.5F);
  }
  return due;
}

std::optional<LagLaw> LagCounts::Fit(Slot channel) const {
  const std::vector<LagLaw> laws = FitLagLaws(seen_[channel], watched_);
  if (laws.empty()) return std::nullopt;
  return *std::ranges::min_element(laws, {}, &LagLaw::first);
}

void LagCounts::Flatten(Slot channel) {
  const float background = seen_[channel].near_flank / watched_.near_flank;
  seen_[channel] = watched_;
  seen_[channel].Scale(background);
}

}  // namespace ripplemap
