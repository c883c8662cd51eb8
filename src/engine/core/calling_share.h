#pragma once

#include <array>

#include "engine/core/lag_bins.h"
#include "engine/core/stream.h"

namespace ripplemap {

// The share of a service's requests that call one callee at least once. A count of calls can't tell a few
// requests with many from many with one. But a request that overlaps no other has its calls to itself, and
// stands for the others that take as long.
class CallingShare {
 public:
  // It looks at no more than `most` of the answers.
  void Learn(const Stream& calls, const Stream& answers, size_t most);
  // 0 if too few requests were alone to tell, too many calls are made with no request, or too many exchanges
  // may be handshakes.
  double Estimate() const;
  // How many calls each of those makes, on average.
  double CallsOfEach() const;

 private:
  // Of the requests that take about one length of time.
  struct Counts {
    float all = 0;
    float with_call = 0;  // which may be another's
    float alone = 0;
    float alone_with_call = 0;
  };
  static constexpr int kBinsForEachLength = kBinsPerOctave / 2;

  std::array<Counts, kLagBins / kBinsForEachLength> by_length_;
  double requests_ = 0;     // less the exchanges that only open or close a connection
  double extra_turns_ = 0;  // those exchanges
  double busy_us_ = 0;      // the sum of the lengths of both
  double alone_calls_ = 0;  // of the requests that were alone
  // While no request was in hand.
  double idle_us_ = 0;
  double idle_calls_ = 0;
};

}  // namespace ripplemap
