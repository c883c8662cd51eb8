#pragma once

#include <array>

#include "engine/core/lag_law.h"
#include "engine/core/stream.h"

namespace ripplemap {

// An answer that is due after a hold is over may move only because the reply's work is ahead of it at a
// queue, a lock or an event loop. No hold is long enough to tell. But a callee is sometimes late by more than
// the answer's whole lag, and then an answer that doesn't wait leaves first. This watches for such replies.
class SlowReplies {
 public:
  // `law` is that of the answers after the replies.
  void Learn(const Stream& replies, const Stream& answers, const LagLaw& law);
  // Halves the weight of all that was learned.
  void Fade();

  // Whether it is clear that most slow replies are followed by an answer.
  bool AreWaitedFor() const;

 private:
  Offset UsualLatency() const;

  std::array<float, kLagBins> latencies_{};
  // For each slow reply, the answers just after it less those just before.
  double count_ = 0;
  double sum_ = 0;
  double squares_ = 0;
};

}  // namespace ripplemap
