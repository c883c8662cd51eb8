#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <limits>
#include <numeric>
#include <span>
#include <utility>
#include <vector>

#include "engine/analyzer/offset.h"

namespace ripplemap {

// Events in order of start. A search goes straight to a bucket of time, which holds one or two of them.
template <typename Event>
class Stream {
 public:
  Stream() = default;
  // `events` must be in order.
  explicit Stream(std::vector<Event> events) : events_(std::move(events)) {
    if (events_.empty()) return;
    first_ = events_.front().start;
    last_ = events_.back().start;
    shift_ = std::bit_width(static_cast<size_t>(last_ - first_) / events_.size());
    buckets_.resize(BucketOf(last_) + 2);
    starts_.resize(events_.size() + kScanned, std::numeric_limits<Offset>::max());
    for (size_t i = 0; i < events_.size(); ++i) {
      starts_[i] = events_[i].start;
      ++buckets_[BucketOf(starts_[i]) + 1];
    }
    std::partial_sum(buckets_.begin(), buckets_.end(), buckets_.begin());
  }

  std::span<const Event> all() const { return events_; }

  // The events that start at or after `time`.
  std::span<const Event> From(Offset time) const {
    if (time > last_ || events_.empty()) return all().last(0);
    const size_t bucket = BucketOf(std::max(time, first_));
    const Offset* first = starts_.data() + buckets_[bucket];
    int earlier = 0;  // counted without branches, which would be mispredicted
    for (int i = 0; i < kScanned; ++i) earlier += first[i] < time ? 1 : 0;
    first += earlier;
    if (earlier == kScanned) first = std::lower_bound(first, starts_.data() + buckets_[bucket + 1], time);
    return all().subspan(static_cast<size_t>(first - starts_.data()));
  }
  size_t Count(Offset from, Offset until) const { return From(from).size() - From(until).size(); }

 private:
  static constexpr int kScanned = 8;

  size_t BucketOf(Offset time) const { return static_cast<size_t>(time - first_) >> shift_; }

  std::vector<Event> events_;
  Offset first_ = 0;
  Offset last_ = 0;
  int shift_ = 0;
  std::vector<uint32_t> buckets_;  // where each begins in `starts_`
  std::vector<Offset> starts_;
};

}  // namespace ripplemap
