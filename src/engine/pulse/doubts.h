#pragma once

#include <map>

#include "engine/pulse/route_tester.h"

namespace ripplemap {

// Looks for signs that a stream's late remainders are no dependency, in their times and in the service's
// other streams. These can only hold an edge back.
class Doubts {
 public:
  // For each stream of each span. `is_route` says whether its callee may lead to the dependency.
  void Add(const CallStream& stream, bool is_route, const PulseTrials& at_d);

  bool StandAgainst(ServiceId via, const RouteTester& tester) const;

  void serialize(auto& archive) { archive(signs_); }

 private:
  struct Signs {
    bool is_route = false;
    Lead late;
    Lead added_ms;  // to a route's remainders, or else to the calls themselves
    Lead from_arrival_ms;

    void serialize(auto& archive) { archive(is_route, late, added_ms, from_arrival_ms); }
  };

  static bool AddsNoTime(const Signs& route);
  bool EntersElsewhere(const Signs& route) const;
  bool LeavesLatenciesAlone(const Signs& route, const RouteTester& tester) const;

  std::map<ServiceId, Signs> signs_;  // by callee
};

}  // namespace ripplemap
