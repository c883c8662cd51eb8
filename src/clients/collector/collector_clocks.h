#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "plumbing/base/time.h"
#include "proto/collector.pb.h"

namespace ripplemap {

// Puts a deadline into the steady clocks of a site's collectors, so that it holds even if the message waits
// on its way, or in a frozen collector. Each errs early, by the time that its collector's last reply took to
// come. Thread-safe.
class CollectorClocks {
 public:
  // Notes a time from the reply to a call, which was `received` by this machine's steady
  // clock. Returns whether that run of the collector is new.
  bool Note(size_t collector, const pb::CollectorTime& time, Micros received);
  std::vector<pb::CollectorTime> Translate(Micros deadline) const;

 private:
  struct Reading {
    uint64_t run = 0;
    Micros ahead = 0;
  };

  mutable std::mutex mutex_;
  std::map<size_t, Reading> readings_;
};

}  // namespace ripplemap
