#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "engine/catalog/catalog.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Bounds the delay that pulses pile up on one request, over all the calls below it. It follows how many calls
// each service's requests make, in the whole estate. It isn't saved, since the hosts keep sending samples.
//
// It takes every call to be waited for in turn, and every service to pulse with its whole budget, which errs
// on the safe side. But it knows only means, so it takes a service's requests to be alike.
class PileUp {
 public:
  static constexpr int kMostHolds = 7;  // which last under 20 ms
  // A service's requests may meet more with this chance, or once in this long if that is more often.
  static constexpr double kChanceOfMore = 1e-3;
  static constexpr Micros kTimeBetweenMore = 10 * kMinute;

  struct Calls {
    double rows = 0;  // of calls that each follow the last at once
    double calls = 0;
  };
  using ByCallee = absl::btree_map<ServiceId, Calls>;

  void Add(const pb::HostPulses& pulses);

  // For one request, directly or not.
  ByCallee CallsBelow(ServiceId service) const;

  // The highest chance of a mark that each service may have, for the sake of this one's requests. Those that
  // their budgets limit anyway are left out.
  absl::btree_map<ServiceId, double> LimitsFor(ServiceId service) const;

 private:
  // The sums fade.
  struct Caller {
    double spans = 0;  // of one instance each
    double requests = 0;
    ByCallee callees;
  };

  absl::btree_map<ServiceId, Caller> callers_;
};

}  // namespace ripplemap
