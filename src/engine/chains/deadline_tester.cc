#include "engine/chains/deadline_tester.h"

#include <algorithm>
#include <cmath>

#include "engine/core/lag_bins.h"
#include "engine/core/pair_tester.h"
#include "engine/span/scatter.h"
#include "engine/stats/bets.h"

namespace ripplemap {
namespace {

// The rehearsals must have given about this many nats, had they been marks.
constexpr double kClearFall = 8;
constexpr double kMostLoss = 3;
constexpr float kMostRehearsals = 1 << 16;
// A mark is scored as if it had moved nothing, this many times as often as its input is in doubt.
constexpr double kHandicap = 2;
// A hold is timed only so well. A mark's window opens this much earlier, so that no call slips out of its
// start.
constexpr Offset kTimingError = 128;

// A deadline ends every second lag bin.
constexpr Offset Deadline(int place) { return BinStart(2 * place + 2); }

}  // namespace

void DeadlineTester::Rehearse(std::span<const Offset> calls, Window sham, const std::array<Window, 2>& held) {
  static_assert(Deadline(kDeadlines - 1) == kLongestDeadline);
  ++inputs_;
  float count = 0;
  for (const Offset at : calls.subspan(CountBefore(calls, held.back().start - kTimingError))) {
    if (at >= std::min(sham.end, sham.start + kLongestDeadline)) break;
    for (size_t i = 0; i < held.size(); ++i) {
      const Offset lag = at - held[i].start;
      if (lag >= -kTimingError && lag < kLongestDeadline && at < held[i].end)
        ++held_[i][BinOf(std::max(lag, 0)) / 2];
    }
    if (at < sham.start) continue;
    const int place = BinOf(at - sham.start) / 2;
    ++sham_[place];
    sham_squares_[place] += 2 * count++ + 1;
  }
}

// The score is the log likelihood ratio of two normal laws. Their variance includes the gap between them,
// which keeps a perfect signal's score finite.
DeadlineTester::Stake DeadlineTester::BestStake(const Sums& held, double doubt) const {
  Stake best;
  double mean = 0;
  double square = 0;
  double held_mean = 0;
  for (int place = 0; place < kDeadlines; ++place) {
    mean += sham_[place] / inputs_;
    square += sham_squares_[place] / inputs_;
    held_mean += held[place] / inputs_;
    if (mean <= held_mean) continue;
    const double variance = std::max(0.0, square - mean * mean);
    const double cluster = std::max(1.0, variance / mean);
    const double fall = mean - held_mean - kHandicap * doubt * cluster;
    if (fall <= 0 || inputs_ * fall * fall < kClearFall * wariness_ * cluster * (mean + held_mean)) continue;
    const double slope = fall / (variance + fall * fall / 4);
    const double information = slope * fall / 2;
    if (information <= best.information) continue;
    best = {.deadline = Deadline(place),
            .slope = static_cast<float>(slope),
            .neutral = static_cast<float>(mean - fall / 2),
            .cluster = static_cast<float>(cluster),
            .information = static_cast<float>(information)};
  }
  return best;
}

void DeadlineTester::Choose(double doubt) {
  if (promising()) ++promising_spans_;
  if (inputs_ <= inputs_at_choice_ * 9 / 8) return;
  if (inputs_ > kMostRehearsals) {
    for (Sums* sums : {&sham_, &sham_squares_, &held_[0], &held_[1]}) {
      for (float& sum : *sums) sum /= 2;
    }
    inputs_ /= 2;
    wariness_ = std::max(1.0F, wariness_ / 2);
  }
  inputs_at_choice_ = inputs_;
  for (size_t i = 0; i < stakes_.size(); ++i) stakes_[i] = BestStake(held_[i], doubt);
}

void DeadlineTester::Bet(std::span<const Offset> calls, Window window, const Coin& coin, uint32_t name,
                         double doubt) {
  const Stake& stake = stakes_[coin.hold_us > kUsualHold ? 1 : 0];
  const Offset start = window.start - (coin.marked ? kTimingError : 0);
  auto count =
      static_cast<float>(Between(calls, start, std::min(window.end, window.start + stake.deadline)).size());
  if (coin.marked && std::ldexp(static_cast<double>(Scatter(name)), -64) < kHandicap * doubt)
    count += stake.cluster;
  if (const int level = LevelOf(stake.slope * (stake.neutral - count)); level != 0)
    new_bets_.Add(coin, level);
}

Tally DeadlineTester::TakeBets() {
  if (new_bets_.empty()) return {};
  bets_.Add(new_bets_);
  if (RippleStatistic(bets_) < -kMostLoss) {
    bets_ = {};
    stakes_ = {};
    wariness_ *= 4;
  }
  return std::exchange(new_bets_, {});
}

Need DeadlineTester::NeedOf(ClaimKey claim, double share) const {
  return {.claim = claim,
          .information = share * stakes_[0].information,
          .long_information = share * stakes_[1].information,
          .age = promising_spans_ * kSpanLength};
}

}  // namespace ripplemap
