#pragma once

#include <vector>

#include "engine/core/stream.h"
#include "engine/pulse/exchanges.h"

namespace ripplemap {

// A channel's exchanges, with the trials that its servers made on their replies.
struct TimedChannel {
  struct Tried : Flip {
    Offset after = 0;  // as in ReplyTrial
  };

  // `maker` is that of `span`, and `tick` that of its clock, or 0 if it is too fine to matter.
  TimedChannel(const Channel& of, const HostSpan& span, const StreamMaker& maker, Offset tick);

  // A StreamMaker has sorted them.
  static bool HasTrials(const Channel& of, const HostSpan& span);

  const Tried* FlipOn(uint32_t reply) const;

  const Channel* channel;
  std::vector<Exchange> exchanges;
  std::vector<Tried> flips;  // by message
};

}  // namespace ripplemap
