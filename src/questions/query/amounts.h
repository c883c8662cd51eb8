// How strongly each service of a spread is tied to its origins.
//
// No request is traced, so the map doesn't tell which requests take which path. Each amount therefore comes
// twice. The estimate assumes the even case. The bounds hold however the requests are divided among paths,
// callers and instances. They assume only that a call serves one request, unless a measured gain denies that.
#pragma once

#include <vector>

#include "questions/query/suspects.h"

namespace ripplemap::query {

// It assumes that a service treats all of its callers' requests alike, that paths are taken independently,
// and that callers spread evenly over instances. A measured or inferred service counts the paths that wait,
// and any other all paths.
struct Estimate {
  Interval share = Interval::Exactly(0);  // of the requests
  Interval gain = Interval::Exactly(0);
  Interval calls_per_s = Interval::Exactly(0);  // of its own calls, those that lead to an origin
  double most_abreast = Interval::kEndless;

  // The gain's lower end if the calls that have no measured gain run side by side.
  double abreast() const { return std::min(gain.low, most_abreast); }
  // Of calls that lead straight there.
  static Estimate OfCalls(Interval calls_per_s, Interval requests_per_s);
};

// Only a measured gain shows how many of a request's calls run one after another. No one estimate is given
// where the others could halve it by running side by side.
inline bool OrderMatters(double in_line, double abreast) { return in_line > 2 * abreast; }

// Over all paths that may wait, and the calls in doubt.
struct Bounds {
  Interval share = Interval::Exactly(0);
  double most_hit_per_s = 0;    // of its requests, or of its calls if it takes none
  double most_waits_per_s = 0;  // the round trips to an origin for which they wait
  double least_gain = 0;
  // The share's upper end if each measured share is still what it was. The same calls may since have spread
  // over more requests, so this is no ceiling.
  double most_as_measured = 1;
};

struct Amount {
  Estimate estimate;
  Bounds bounds;

  // `subject` is the service whose requests these are. `hit` must have its basis and its measured gain.
  void Describe(const Graph& graph, ServiceId subject, pb::BlastRadius::Hit& hit) const;
  Interval EstimatedPerSecond(const Graph& graph, ServiceId subject) const;
  Interval RangePerSecond(const Graph& graph, ServiceId subject, bool waits) const;
};

// By service.
std::vector<Amount> FindAmounts(const Spread& spread, const DoubtfulCalls& doubtful);

}  // namespace ripplemap::query
