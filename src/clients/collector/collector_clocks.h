#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "clients/collector/clock_lead.h"
#include "plumbing/base/time.h"
#include "proto/collector.pb.h"

namespace ripplemap {

// Puts a deadline into the steady clocks of a site's collectors, so that it holds even if the message waits
// on its way, or in a frozen collector. Each errs early, by the time that its collector's last reply took to
// come. It also tells each collector this machine's own time, for its agents. Thread-safe.
class CollectorClocks {
 public:
  // Notes a time from the reply to a call that lasted from `sent` to `received`, on this machine's steady
  // clock. Returns whether that run of the collector is new.
  bool Note(size_t collector, const pb::CollectorTime& time, Micros sent, Micros received);
  std::vector<pb::CollectorTime> Translate(Micros deadline) const;

 private:
  struct Reading {
    uint64_t run = 0;
    Micros ahead = 0;
  };

  mutable std::mutex mutex_;
  std::map<size_t, Reading> readings_;
  std::map<size_t, ClockLead> leads_;
};

}  // namespace ripplemap
