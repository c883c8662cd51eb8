// How strongly each service of a spread is tied to its origins.
#pragma once

#include <vector>

#include "questions/query/gaps.h"

namespace ripplemap::query {

// Over some of the paths. It assumes that a service treats all of its callers' requests alike, that paths are
// taken independently, and that callers spread evenly over instances.
struct Estimate {
  Interval share = Interval::Exactly(0);  // of the requests
  Interval gain = Interval::Exactly(0);
  Interval calls_per_s = Interval::Exactly(0);  // of its own calls, those that lead to an origin

  // Of calls that lead straight there.
  static Estimate OfCalls(Interval calls_per_s, Interval requests_per_s);
};

struct Amount {
  // A measured or inferred service counts the paths that wait, and any other all paths.
  Estimate counted;
  Estimate possible;  // with the paths that may wait, and the calls in doubt
  // The share, without the assumptions of an estimate.
  Interval proved = Interval::Exactly(0);

  // `subject` is the service whose requests these are.
  void Describe(const Graph& graph, ServiceId subject, pb::BlastRadius::Hit& hit) const;
  // On the counted paths.
  Interval HitPerSecond(const Graph& graph, ServiceId subject) const;
};

// By service.
std::vector<Amount> FindAmounts(const Spread& spread, const DoubtfulCalls& doubtful);

}  // namespace ripplemap::query
