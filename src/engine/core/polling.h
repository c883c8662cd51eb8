// A loop that looks at its timers only now and then also runs them whenever a message wakes it. Their outputs
// are then missing while that message is held, as if it caused them. No hold is long enough to tell, but
// ordinary traffic has two signs of it. Each only stops a test's bets, from the next span on.
#pragma once

#include <array>

#include "engine/core/fading_sum.h"
#include "engine/core/stream.h"

namespace ripplemap {

// An answer that waits for a reply can't leave ahead of it. One that waits for a wake-up leaves as soon as
// another request comes. This sign needs requests that overlap.
class EarlyAnswers {
 public:
  // It looks at about `samples` of the replies.
  void Learn(const Stream& replies, const Stream& answers, size_t samples);
  // Whether wake-ups may account for this many answers after each reply.
  bool CouldExplain(double answers_per_reply) const;

 private:
  // For each request that comes just ahead of a reply, the older requests' answers that follow it, less those
  // in as long a time before it.
  FadingSum released_;
};

// An input that causes an output adds it. One that wakes a loop takes it from the time that follows. This
// sign needs outputs that are not in step with the inputs.
class BorrowedOutputs {
 public:
  // The outputs follow the inputs after about `lag`.
  void Learn(const Stream& input, const Stream& output, Offset lag);
  // Whether those that are clearly missing later make up for most of them.
  bool Explain() const;

 private:
  // For each input, how many fewer outputs come within `reach` after its own.
  struct Missing {
    Offset reach = 0;
    FadingSum than_before;
    FadingSum than_usual;
  };

  FadingSum following_;  // for each input, above chance
  std::array<Missing, 3> missing_ = {
      {{.reach = 4 * kMillisecond}, {.reach = 16 * kMillisecond}, {.reach = 64 * kMillisecond}}};
};

}  // namespace ripplemap
