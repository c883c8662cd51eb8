#pragma once

#include "engine/stats/interval.h"
#include "proto/answers.pb.h"

namespace ripplemap::query {

// For a pb::Interval or a pb::RateRange.
Interval IntervalIn(const auto& stored) {
  return {stored.low(), stored.has_high() ? stored.high() : Interval::kEndless};
}

// The rate of some of the map's edges and entries together. Their counts are added before it is judged
// whether they are enough.
class CallRate {
 public:
  // Of no calls.
  CallRate() = default;
  // As the map gives them: `per_s` is 0 if it is unknown, and maps of 0.5.0 have no `range`.
  CallRate(double per_s, const pb::FewCalls& few, const pb::RateRange* range)
      : per_s_(per_s),
        few_(per_s > 0 ? 0 : std::max(few.count(), 0.0)),
        has_few_(!(per_s > 0)),
        whole_(per_s > 0 || few.whole()),
        range_(range != nullptr ? IntervalIn(*range) : this->per_s()) {}

  CallRate& operator+=(const CallRate& more) {
    per_s_ += more.per_s_;
    few_ += more.few_;
    has_few_ |= more.has_few_;
    whole_ &= more.whole_;
    range_ += more.range_;
    return *this;
  }
  // Notes that a pool carries further calls, which nobody has counted.
  void LeaveOpen() { whole_ = false; }

  // The best guess, for estimates.
  Interval per_s() const {
    Interval rate = Interval::Exactly(per_s_);
    if (has_few_) rate += Interval::OfCount(few_, 60);
    return whole_ ? rate : Interval{.low = rate.low};
  }
  // This holds the true rate. Its upper end also holds the round trips, with those of handshakes and logins.
  Interval range() const { return range_; }
  // Whether it was watched for a minute without a call.
  bool stopped() const { return whole_ && per_s_ == 0 && few_ == 0; }

 private:
  double per_s_ = 0;
  double few_ = 0;
  bool has_few_ = false;
  bool whole_ = true;
  Interval range_ = Interval::Exactly(0);
};

inline pb::Interval Stored(Interval interval) {
  pb::Interval stored;
  stored.set_low(interval.low);
  if (interval.bounded()) stored.set_high(interval.high);
  return stored;
}

}  // namespace ripplemap::query
