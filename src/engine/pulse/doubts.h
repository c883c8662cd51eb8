#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "engine/pulse/route_tester.h"

namespace ripplemap {

// Whether it is known why a callee's replies wait for the dependency.
using Leads = absl::FunctionRef<bool(ServiceId callee)>;

// Accounts for the time that one service's pulses add at another. It must enter in a call that leads to that
// service, and reach the answer. This can only hold an edge back.
class Doubts {
 public:
  // For each stream of each span. `tested` says whether a route's test reads it.
  void Add(const CallStream& stream, bool tested, const PulseTrials& at_d);

  bool StandAgainst(ServiceId via, const RouteTester& tester, Leads leads) const;

  void serialize(auto& archive) { archive(signs_); }

 private:
  struct Signs {
    Lead call_score;
    Lead added_ms;  // to the calls
    // Only while it is tested.
    Lead late;
    Lead rank;
    Lead younger;

    void serialize(auto& archive) { archive(call_score, added_ms, late, rank, younger); }
  };

  static bool AddsNoTime(const Signs& route, const RouteTester& tester);
  bool EntersElsewhere(const Signs& route, const RouteTester& tester, Leads leads) const;
  bool LeavesLatenciesAlone(const Signs& route, const RouteTester& tester) const;

  std::map<ServiceId, Signs> signs_;  // by callee
};

}  // namespace ripplemap
