// A service's gain on another is how many calls to that one its requests wait for, on average. This follows
// one service's requests down the call graph, and counts the calls that they cause at each step.
//
// At each step the requests that it follows are some of one client's. The samples show what that client's
// requests do, but not which of them are the followed ones. So the estimate takes them to be like the rest,
// the upper end takes them to be those that make the most calls, and the lower end those that make the
// fewest.
//
// Invariant: the upper end only ever falls by evidence. With no sample, every call may be a followed
// request's. Where a way is hidden, every request at its far end may be. Where calls are not counted at all,
// there is no upper end. docs/internals/dependencies.md lists what is assumed.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <span>
#include <vector>

#include "engine/mapper/gains/call_graph.h"
#include "proto/evidence.pb.h"

namespace ripplemap {

using Gain = pb::TestRecord::Gain;

// The arguments must outlive it.
class GainFlow {
 public:
  GainFlow(const CallGraph& graph, const Catalog& catalog, ServiceId from);

  Gain On(ServiceId dependency) const;
  // Whether calls that lead there go on, and the samples show that hardly any are waited for: fewer than
  // `most` for each request, and under a tenth of what the counts alone would suggest.
  bool IsUnawaited(ServiceId dependency, double most) const;

 private:
  // Calls, for each request of `from_`.
  struct Flow {
    double low = 0;
    double estimate = 0;
    double high = 0;
    bool seen = false;       // `high` is more than the allowance for a small sample
    double most_likely = 0;  // the estimate, with all that the samples are too small to have shown
    double counted = 0;      // if all requests were alike, and waited for all of their calls

    Flow& operator+=(const Flow& more);
  };
  // What reaches a service from one of its callers.
  struct Inflow {
    Flow flow;
    double all = 0;       // the caller's calls, whoever they are for
    double messages = 1;  // for each call
  };
  using Inflows = boost::container::flat_map<ServiceId, Inflow>;  // by caller

  struct Reached {
    Inflows inflows;
    uint32_t met = 0;     // how many services the search had met before
    bool placed = false;  // it is in one of `cycles_`
  };
  // The followed requests that one client brings are `some` of a group, of which there are `all` for each
  // request of `from_`.
  struct Group {
    Flow some;
    const CallGraph::Sample* sample = nullptr;
    double all = 0;
  };

  // Tarjan's search for strongly connected components. Returns the least `met` that leads back from here.
  uint32_t Search(ServiceId id, std::vector<ServiceId>& unplaced);
  void Settle(std::span<const ServiceId> cycle);
  // Returns whether any estimate has grown.
  bool Pass(ServiceId id);
  Flow Through(const CallGraph::Node& node, bool is_first, double all_requests, ServiceId callee,
               const CallGraph::Link& link) const;
  void FindHiddenWays(ServiceId id);
  void Hide(ServiceId first);
  double ForEachRequest(ServiceId id, double count) const;
  const char* WhyNoHigh(ServiceId dependency) const;

  const CallGraph& graph_;
  const Catalog& catalog_;
  const ServiceId from_;
  const double requests_per_span_;
  // The services that call each other in a circle, or else one service. Callers come before their callees.
  std::vector<std::vector<ServiceId>> cycles_;
  absl::flat_hash_map<ServiceId, Reached> into_;
  std::vector<Group> groups_;                 // of the service that is being passed
  absl::flat_hash_set<ServiceId> hidden_;     // a way that can't be followed may lead to these
  absl::flat_hash_set<ServiceId> uncounted_;  // and calls that no record counts
  bool all_hidden_ = false;                   // the ways are too many, or too long
};

}  // namespace ripplemap
