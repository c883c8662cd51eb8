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
    Lead added_ms;  // to the calls themselves, unless it is a route
    Lead rank;
    Lead arrival_rank;

    void serialize(auto& archive) { archive(is_route, late, added_ms, rank, arrival_rank); }
  };

  static bool AddsNoTime(const Signs& route, const RouteTester& tester);
  bool EntersElsewhere(const Signs& route, const RouteTester& tester) const;
  bool LeavesLatenciesAlone(const Signs& route, const RouteTester& tester) const;

  std::map<ServiceId, Signs> signs_;  // by callee
};

}  // namespace ripplemap
