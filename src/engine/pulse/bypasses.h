#pragma once

#include <span>
#include <vector>

#include "engine/pulse/remainders.h"

namespace ripplemap {

// Finds the calls whose replies no answer of one instance can have followed, however noisy its times are.
// When such a reply came, each open request was in another call, which went on for longer than any hold, and
// from whose end calls led without a gap to its answer. Give it the spans in order.
class Bypasses {
 public:
  // Returns the share of each entry's calls. The lists are complete up to `until`.
  std::vector<float> Find(const Channel& served, std::span<const Exchange> requests,
                          std::span<const CallsTo> calls, float until);

 private:
  float CarriedUntil(const Channel& served, std::span<const Exchange> requests);

  float carried_ = 0;  // requests of earlier spans that may still be open. It fades, as some get no answer
};

}  // namespace ripplemap
