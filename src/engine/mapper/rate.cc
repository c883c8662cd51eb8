#include "engine/mapper/rate.h"

#include <algorithm>
#include <cmath>

namespace ripplemap {
namespace {

// journal/request-rates.md has what these cost and gain.
constexpr float kLeastChange = 0.06F;  // rounding to two digits adds up to 5%
constexpr float kLeap = 1.5F;          // as a factor
constexpr float kDeviations = 3.5F;
constexpr float kCallsMissed = 7;  // by chance once in a thousand times
constexpr float kLeastCount = 30;
constexpr float kMemorySeconds = 900;
constexpr float kMemoryCount = 100;  // rare calls are remembered for longer
constexpr float kNewestScatterWeight = 0.25F;
constexpr double kMostUnsure = 0.05;

}  // namespace

void Rate::Restart(float count, float seconds, Stage stage) {
  count_ = count;
  seconds_ = seconds;
  stage_ = stage;
}

void Rate::Continue(float count, float seconds) {
  const float expected = count_ / seconds_ * seconds;
  const float variance = std::max(expected, 1.0F) * (1 + seconds / seconds_);
  const float miss = std::abs(count - expected);
  // Even a timer's calls fall on either side of a count's end.
  const float chance = 1 + kDeviations * std::sqrt(scatter_ * variance);
  // It grows slowly, or the count in which a change begins would hide the change.
  scatter_ = std::min(
      {std::lerp(scatter_, miss * miss / variance, kNewestScatterWeight), 2 * scatter_ + 0.01F, 1.0F});
  if (expected < 1) scatter_ = 1;
  if (miss > std::max(chance, kLeastChange * expected)) return Restart(count, seconds, kChanged);
  if (quiet_s_ * count_ / seconds_ > kCallsMissed) return Restart(0, quiet_s_, kSteady);
  const float kept =
      std::min(std::max(kMemorySeconds / seconds_, kMemoryCount / std::max(count_, 1.0F)), 1.0F);
  count_ = count_ * kept + count;
  seconds_ = seconds_ * kept + seconds;
}

bool Rate::Leaps() {
  if (count_ > 0 && (stage_ != kSteady || count_ < kLeastCount)) return false;
  const auto now = static_cast<float>(per_s());
  if (std::max(now, level_per_s_) <= kLeap * std::min(now, level_per_s_)) return false;
  level_per_s_ = now;
  return true;
}

Rate::Change Rate::Add(float count, float seconds, bool whole) {
  if (seconds <= 0) return Change::kNone;
  const bool was_measured = measured();
  const bool was_enough = count_ >= kLeastCount;
  quiet_s_ = count > 0 ? 0 : quiet_s_ + seconds;
  if (stage_ == kSteady) {
    Continue(count, seconds);
  } else {
    Restart(count, seconds, stage_ == kUncounted && !whole ? kBegun : kSteady);
  }
  const bool enough = count_ >= kLeastCount;
  const auto now = static_cast<float>(per_s());
  const float drift = std::max(kLeastChange, std::sqrt(scatter_ / std::max(count_, 1.0F)));
  const bool moved = (enough || was_enough) && std::abs(now - published_per_s_) > drift * published_per_s_;
  const bool leapt = Leaps();
  if (!leapt && !moved && enough == was_enough && measured() == was_measured) return Change::kNone;
  published_per_s_ = now;
  if (leapt) return Change::kLeapt;
  return measured() ? Change::kMoved : Change::kNone;
}

void Rate::Store(pb::MapperState::Average& stored) const {
  stored.set_count(count_);
  stored.set_seconds(seconds_);
  stored.set_scatter(scatter_);
  stored.set_quiet_s(quiet_s_);
  stored.set_published_per_s(published_per_s_);
  stored.set_stage(stage_);
}

Rate Rate::In(const pb::MapperState::Average& stored) {
  Rate rate;
  if (!(stored.seconds() > 0)) return rate;
  rate.Restart(stored.count(), stored.seconds(),
               static_cast<Stage>(std::min<uint32_t>(stored.stage(), kSteady)));
  rate.scatter_ = stored.scatter();
  rate.quiet_s_ = stored.quiet_s();
  rate.level_per_s_ = rate.published_per_s_ = stored.published_per_s();
  return rate;
}

void RateSum::Add(const Rate& rate, bool current) {
  if (!current) {
    unsure_per_s_ += rate.per_s();
  } else if (!rate.measured()) {
    begun_ |= rate.count() > 0;
  } else {
    count_ += rate.count();
    per_s_ += rate.per_s();
  }
}

double RateSum::per_s() const { return begun_ ? 0 : IfSure(count_, per_s_); }

double RateSum::IfSure(double count, double per_s) const {
  return count >= kLeastCount && unsure_per_s_ <= kMostUnsure * per_s ? per_s : 0;
}

}  // namespace ripplemap
