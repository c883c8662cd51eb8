#pragma once

#include <map>
#include <mutex>

#include "roles/collector/store/segment.h"

namespace ripplemap {

// Until when a segment must be kept for a batch that arrives `now`, or 0 if its own time sees to that.
Micros ReprieveFor(SegmentId segment, Micros now, Micros retention);

// The segments that are kept past their own time, because batches came late. Each has an empty file whose
// name says until when, which no crash can leave half written. Thread-safe, but for one Extend at a time.
class Reprieves {
 public:
  // `disk` must outlive it. This and the changes throw Error if the disk fails.
  explicit Reprieves(Disk& disk);

  // Returns once it would survive a power loss. It never shortens one.
  void Extend(SegmentId segment, Micros until);
  void RemoveEnded(Micros now);
  // 0 if it has none.
  Micros EndOf(SegmentId segment) const;

 private:
  Disk& disk_;
  mutable std::mutex mutex_;
  std::map<SegmentId, int64_t> ends_;  // in minutes
};

}  // namespace ripplemap
