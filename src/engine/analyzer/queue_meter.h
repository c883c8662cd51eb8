#pragma once

#include <optional>
#include <span>

#include "engine/depends/exchanges.h"
#include "engine/span/latest.h"

namespace ripplemap {

// Finds how much one instance's requests wait for each other, at its own workers or at any queue below it.
// There a slower call also delays the requests behind its own.
//
// It measures how much longer a request takes for each other one that is open when it comes. That times the
// rate of requests is the share b of the latency that other requests cause, and a gain's upper end is
// multiplied by 1 / (1 - b)^2. If the number of open requests hardly varies, each is taken to wait for all.
class QueueMeter {
 public:
  // Takes one span's requests, by rising start, and the number of all its replies. Returns about the most by
  // which waiting multiplies a gain in that span, which is 1 if they are seen not to wait. That is unknown if
  // the span is too short to show its requests whole, or if what is known was learned at a far lighter load.
  std::optional<float> Add(std::span<const Exchange> requests, size_t replies, Offset recorded_until);
  // The part of that factor which latencies have shown, by rising with the requests that were open.
  float Measured() const;

 private:
  // Sums over the requests since the last sample, of their latencies and the requests open when they came.
  struct Sums {
    double requests = 0;
    double products = 0;  // times the rate of requests
    double squares = 0;
    double load = 0;  // about how many were usually open in its span
    // These three are over the requests that came after their span's first had ended.
    double later = 0;
    double open = 0;
    double spread = 0;
  };

  void EndSample();
  std::optional<float> FactorAt(double load) const;

  Sums sums_;
  Latest<float, 32> loads_;
  Latest<float, 32> shares_;    // of the latency, that other requests cause
  Latest<float, 32> standing_;  // the requests that each finds open, if that varies too little to tell
};

}  // namespace ripplemap
