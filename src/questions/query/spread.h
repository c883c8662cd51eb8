// Which services are tied to some others by calls, and how well each tie is known.
#pragma once

#include <functional>
#include <queue>
#include <span>
#include <tuple>
#include <vector>

#include "proto/answers.pb.h"
#include "questions/query/call_path.h"

namespace ripplemap::query {

// A traced tie rests on no proof. Answers count it among the inferred ones, and give it no lower bound.
enum class Basis : uint8_t { kMeasured, kInferred, kTraced, kPossible, kNoDelay };

struct Origins {
  std::span<const double> shares;         // for each service, of its instances
  std::span<const Channel* const> calls;  // to servers that are no service; only towards callers
  std::span<const HostId> hosts;          // that fail with all of their programs; only towards callers
  Towards towards = Towards::kCallers;
  bool fail = false;  // so the search stops at optional calls, which a delay would pass
};

// Dijkstra's search from the origins. The graph and the origins' lists must outlive it.
//
// That A waits for B and B for D doesn't show that A waits for D, since A may use a part of B that never
// calls D. So the search carries the share of each service's requests that must be tied to an origin, however
// they are divided among its parts, and infers a tie only while that is above 0.
class Spread {
 public:
  Spread(const Graph& graph, const Origins& origins);

  const Graph& graph() const { return graph_; }
  const Origins& origins() const { return origins_; }
  bool towards_callers() const { return origins_.towards == Towards::kCallers; }
  bool has_one_origin() const { return origin_count_ == 1; }
  // Each comes after the others on its path. An origin is among them only if a part of it remains.
  std::span<const ServiceId> reached() const { return reached_; }
  bool Reached(ServiceId id) const { return ties_[id].settled; }
  // Whether it was reached, and no test has ruled the tie out.
  bool MayWait(ServiceId id) const { return Reached(id) && BasisOf(id) != Basis::kNoDelay; }
  std::span<const Call> StepsOn(ServiceId id) const;
  std::span<const Call> StepsBack(ServiceId id) const;
  bool StopsAt(const Call& step) const { return origins_.fail && step.optional; }

  // These are for a service that was reached.
  Basis BasisOf(ServiceId id) const;
  // Of the weakest step on its best path.
  Standing StandingOf(ServiceId id) const { return ties_[id].route.standing; }
  int StepsTo(ServiceId id) const { return ties_[id].route.steps; }
  // Fills in all but the amounts.
  void Describe(ServiceId id, pb::BlastRadius::Hit& hit) const;
  // Says what a `drives` edge doesn't show, if one is the weakest step of any path.
  void WarnOfDrives(pb::Unknowns& unknowns) const;

 private:
  struct Route {
    bool no_delay = false;
    Standing standing = Standing::kWaits;
    bool stale = false;
    int leaps = 0;
    int steps = 0;
    ServiceId previous = kNoService;
    double sure = 1;  // the share that must be tied to an origin
    double gain = 1;  // at least, if every call on the way is waited for
    const Call* step = nullptr;
    const Channel* unlisted = nullptr;  // in the place of `step`, for a server that is no service

    Interval calls_per_s() const { return step != nullptr ? step->calls_per_s : unlisted->rate.per_s(); }
    using Cost = std::tuple<bool, Standing, double, int, int, double>;
    Cost cost() const { return {no_delay, standing, -sure, leaps, steps, -gain}; }
  };
  struct Tie {
    Route route;                   // has no steps until one is found
    const Call* direct = nullptr;  // the best step that joins it to an origin
    ServiceId origin = kNoService;
    const pb::GainBound* bound = nullptr;  // between it and the only origin
    bool settled = false;
    bool suspected = false;  // a path in doubt ties it too. It is set only if its route passes no delay
  };

  void FindNeeded();
  void FindSuspected();
  std::vector<ServiceId> SuspectedCallbacks() const;
  void NoteDirect(ServiceId origin);
  void Extend(ServiceId from, const Route& so_far);
  void Offer(ServiceId id, const Route& route);
  void DescribePath(ServiceId id, Route route, pb::BlastRadius::Hit& hit) const;

  const Graph& graph_;
  Origins origins_;
  size_t origin_count_;
  std::vector<Tie> ties_;
  std::vector<ServiceId> reached_;
  ServiceSet needed_;  // those with a path that has no optional call; empty if all have one
  using Entry = std::pair<Route::Cost, ServiceId>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue_;
};

// The measured and inferred services first, and those that no delay reached last. Within each of the three,
// the heaviest first.
std::vector<ServiceId> Ranked(const Spread& spread, const std::function<double(ServiceId)>& weight);

// Adds one row to an answer's counts.
void CountBasis(Basis basis, auto& counts) {
  if (basis == Basis::kMeasured) counts.set_measured_count(counts.measured_count() + 1);
  if (basis == Basis::kInferred || basis == Basis::kTraced)
    counts.set_inferred_count(counts.inferred_count() + 1);
  if (basis >= Basis::kPossible) counts.set_possible_count(counts.possible_count() + 1);
  if constexpr (requires { counts.no_delay_count(); }) {
    if (basis == Basis::kNoDelay) counts.set_no_delay_count(counts.no_delay_count() + 1);
  }
}

}  // namespace ripplemap::query
