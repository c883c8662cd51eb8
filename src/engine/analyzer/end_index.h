#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <numeric>
#include <span>
#include <vector>

#include "engine/analyzer/offset.h"

namespace ripplemap {

// Finds events by when they ended. They are put in buckets of time and not sorted, which is much cheaper.
template <typename Event>
class EndIndex {
 public:
  // `end_of` gives kNever for an event to leave out. Keeps a reference to `events`.
  template <typename EndOf>
  void Build(std::span<const Event> events, EndOf end_of) {
    events_ = events;
    for (const Event& event : events) {
      const Offset end = end_of(event);
      if (end == kNever) continue;
      first_ = std::min(first_, end);
      last_ = std::max(last_, end);
    }
    if (last_ < first_) return;
    shift_ = std::bit_width(2 * static_cast<size_t>(last_ - first_) / events.size());
    // Each bucket's count goes two places on, so that filling leaves its start in its own place.
    starts_.assign(BucketOf(last_) + 3, 0);
    for (const Event& event : events) {
      if (const Offset end = end_of(event); end != kNever) ++starts_[BucketOf(end) + 2];
    }
    std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
    entries_.resize(starts_.back());
    for (uint32_t i = 0; i < events.size(); ++i) {
      if (const Offset end = end_of(events[i]); end != kNever)
        entries_[starts_[BucketOf(end) + 1]++] = {end, i};
    }
  }

  // Calls `visit(event, end)` for each that ended after `after` and no later than `until`, in no order.
  template <typename Visit>
  void ForEach(Offset after, Offset until, Visit visit) const {
    if (until < first_ || after >= last_ || until <= after) return;
    const uint32_t stop = starts_[BucketOf(std::min(until, last_)) + 1];
    for (uint32_t i = starts_[BucketOf(std::max(after, first_))]; i < stop; ++i) {
      const Entry entry = entries_[i];
      if (entry.end > after && entry.end <= until) visit(events_[entry.event], entry.end);
    }
  }

 private:
  struct Entry {
    Offset end;
    uint32_t event;
  };

  size_t BucketOf(Offset end) const { return static_cast<size_t>(end - first_) >> shift_; }

  std::span<const Event> events_;
  Offset first_ = kNever;
  Offset last_ = -kNever;
  int shift_ = 0;
  std::vector<uint32_t> starts_;
  std::vector<Entry> entries_;
};

}  // namespace ripplemap
