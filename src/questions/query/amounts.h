// How strongly each service of a spread is tied to its origins. These are estimates: they assume that a
// service treats all of its callers' requests alike.
#pragma once

#include <vector>

#include "questions/query/spread.h"

namespace ripplemap::query {

struct Amount {
  // The share of requests, if each step whose share isn't measured is taken by none, or by all that its rate
  // allows.
  double least = 0;
  double most = 0;
  double gain = 0;
  double calls_per_s = 0;  // of its own calls, those that lead to an origin

  // `requests_per_s` is that of the service whose requests these are.
  void Describe(double requests_per_s, pb::BlastRadius::Hit& hit) const;
  // A service that takes no requests has only its calls to go by.
  double HitPerSecond(double requests_per_s) const {
    return requests_per_s > 0 ? most * requests_per_s : calls_per_s;
  }
};

// By service. A measured or inferred one has the sum of the paths that wait, and any other that of all paths.
std::vector<Amount> FindAmounts(const Spread& spread);

}  // namespace ripplemap::query
