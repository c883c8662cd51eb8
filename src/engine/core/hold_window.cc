#include "engine/core/hold_window.h"

#include <algorithm>
#include <cmath>

namespace ripplemap {
namespace {

constexpr double kMostCaused = 0.95;
constexpr double kLeastByChance = 0.02;
constexpr Offset kUsualBlur = 256;  // by which a law's lags begin before the reply

}  // namespace

// A held reply is placed a little late, so an output that left just before it would seem to be missing.
HoldWindow::Bounds HoldWindow::Of(const Stream& input, const Flip& flip) {
  const Offset end = flip.ready + std::min(flip.coin.hold_us - input.lead, kAfterMark);
  if (!flip.coin.marked) return {.first = flip.at, .end = end - kHastened};
  return {.first = flip.at - (input.channel->inbound ? 0 : kHoldError), .end = end};
}

HoldWindow::HoldWindow(const LagLaw& law, Offset hold)
    : caused_(std::min(law.OutputsBefore(std::min(hold - kHastened + kUsualBlur, kAfterSham)), kMostCaused)),
      by_chance_(std::max(law.usual_per_us() * std::min(hold, kAfterMark), kLeastByChance)) {}

double HoldWindow::Score(size_t outputs) const {
  return -std::log1p(caused_ * (static_cast<double>(outputs) / by_chance_ - 1));
}

double HoldWindow::Information() const {
  constexpr double kNearlyNormal = 16;
  if (by_chance_ > kNearlyNormal) return caused_ * caused_ / (2 * by_chance_);
  double sum = 0;
  double chance = std::exp(-by_chance_);
  for (size_t outputs = 0; outputs < 3 * static_cast<size_t>(kNearlyNormal); ++outputs) {
    sum += chance * std::pow(std::exp(-Score(outputs) / 2) - 1, 2);
    chance *= by_chance_ / static_cast<double>(outputs + 1);
  }
  return 2 * sum;
}

}  // namespace ripplemap
