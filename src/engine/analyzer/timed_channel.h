#pragma once

#include <vector>

#include "engine/core/stream.h"
#include "engine/depends/exchanges.h"

namespace ripplemap {

// A channel's exchanges, with the trials that its servers made on their replies.
struct TimedChannel {
  // `maker` is that of `span`.
  TimedChannel(const Channel& of, const HostSpan& span, const StreamMaker& maker);

  // A StreamMaker has sorted them.
  static bool HasTrials(const Channel& of, const HostSpan& span);

  const Flip* FlipOn(uint32_t reply) const;

  const Channel* channel;
  std::vector<Exchange> exchanges;
  std::vector<Flip> flips;  // by message
};

}  // namespace ripplemap
