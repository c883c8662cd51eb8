#include "engine/stats/effect.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

// The stakes halve from 1, in units of the effect.
constexpr int kStakes = 20;

}  // namespace

EffectSums::EffectSums(const pb::Effect& stored)
    : effect_(stored.effect()),
      exposure_(stored.exposure()),
      effect_squares_(stored.effect_squares()),
      products_(stored.products()),
      exposure_squares_(stored.exposure_squares()),
      exposed_(stored.exposed()),
      largest_effect_(stored.largest_effect()),
      largest_exposure_(stored.largest_exposure()) {
  for (const double sum : {std::abs(effect_), exposure_, effect_squares_, std::abs(products_),
                           exposure_squares_, exposed_, largest_effect_, largest_exposure_}) {
    if (!std::isfinite(sum) || sum < 0) throw Error("an effect has a sum of {}", sum);
  }
}

EffectSums& EffectSums::operator+=(const EffectSums& other) {
  effect_ += other.effect_;
  effect_squares_ += other.effect_squares_;
  exposure_ += other.exposure_;
  products_ += other.products_;
  exposure_squares_ += other.exposure_squares_;
  exposed_ += other.exposed_;
  Limit(other.largest_effect_);
  LimitExposure(other.largest_exposure_);
  return *this;
}

void EffectSums::Limit(double effect) { largest_effect_ = std::max(largest_effect_, effect); }
void EffectSums::LimitExposure(double exposure) { largest_exposure_ = std::max(largest_exposure_, exposure); }

void EffectSums::Store(pb::Effect& out) const {
  out.set_effect(effect_);
  out.set_exposure(exposure_);
  out.set_effect_squares(effect_squares_);
  out.set_products(products_);
  out.set_exposure_squares(exposure_squares_);
  out.set_exposed(exposed_);
  out.set_largest_effect(largest_effect_);
  out.set_largest_exposure(largest_exposure_);
}

double EffectSums::SquaresAround(double ratio) const {
  return std::max(0.0, effect_squares_ - 2 * ratio * products_ + ratio * ratio * exposure_squares_);
}

double EffectSums::Variance() const { return SquaresAround(ratio()) / (exposure_ * exposure_); }

// Each stake's wealth is at least this while no trial can take all of it. One that could is counted as lost.
double EffectSums::Evidence(double ratio, double side) const {
  const double lead = side * (effect_ - ratio * exposure_);
  const double squares = SquaresAround(ratio);
  const double worst_loss = largest_effect_ + std::max(0.0, side * ratio) * largest_exposure_;
  double best = -std::numeric_limits<double>::infinity();
  for (int halvings = 0; halvings < kStakes; ++halvings) {
    const double stake = std::ldexp(1, -halvings);
    const double risk = stake * worst_loss;
    if (risk <= 0 || risk >= 1) continue;
    best = std::max(best, stake * lead + (std::log1p(-risk) + risk) / (worst_loss * worst_loss) * squares);
  }
  return best - std::log(kStakes);
}

double EffectSums::Bound(double error, double side) const {
  constexpr int kMostDoublings = 12;
  constexpr int kBisections = 10;
  const auto excluded = [&](double reach) {
    return Evidence(ratio() - side * reach, side) >= -std::log(error);
  };
  const double unknown = -side * std::numeric_limits<double>::infinity();
  if (exposure_ <= 0) return unknown;
  double near = 0;
  double far = std::sqrt(Variance()) + largest_effect_ / exposure_;
  for (int doublings = 0; !excluded(far); ++doublings) {
    if (doublings == kMostDoublings) return unknown;
    near = std::exchange(far, 2 * far);
  }
  for (int step = 0; step < kBisections; ++step) {
    const double middle = (near + far) / 2;
    (excluded(middle) ? far : near) = middle;
  }
  return ratio() - side * far;
}

double EffectSums::Exceeds(double margin) const {
  const double squares = SquaresAround(margin);
  return squares > 0 ? (effect_ - margin * exposure_) / std::sqrt(squares) : 0;
}

}  // namespace ripplemap
