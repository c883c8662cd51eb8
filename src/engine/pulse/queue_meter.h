#pragma once

#include <span>

#include "engine/pulse/exchanges.h"
#include "engine/span/latest.h"

namespace ripplemap {

// Finds how much one instance's requests wait for each other, at its own workers or at any queue below it.
// There a slower call also delays the requests behind its own. docs/internals/gains.md gives the argument.
class QueueMeter {
 public:
  // One span's, by rising start.
  void Add(std::span<const Exchange> requests, Offset recorded_until);
  // About the most by which that multiplies a gain. It is 1 if they are seen not to wait.
  float Factor() const;

 private:
  // Sums over the requests since the last sample, of their latencies and the requests open when they came.
  struct Sums {
    double requests = 0;
    double products = 0;  // times the rate of requests
    double squares = 0;
    // These three are over the requests that came after their span's first had ended.
    double later = 0;
    double open = 0;
    double spread = 0;
  };

  Sums sums_;
  Latest<float, 32> shares_;    // of the latency, that other requests cause
  Latest<float, 32> standing_;  // the requests that each finds open, if that varies too little to tell
};

}  // namespace ripplemap
