// Every message that an agent ships costs the collectors and a detector about the same, but tests learn less
// from each further one of a channel. So a host has a ration of them. Where its channels would ship more,
// the busiest are all cut to one lower limit, and the quiet ones stay whole.
//
// Invariant: the limits follow from earlier spans' counts, and an agent has them before the span begins. So
// no coin can move the end of its own span's records.
#pragma once

#include <span>

#include "engine/span/message.h"
#include "proto/recording.pb.h"

namespace ripplemap {

class Ration {
 public:
  // The requests of one span, at either end. This and the limits in ration.cc are fitted:
  // journal/a-ration-of-messages.md has what each gains and costs.
  static constexpr uint32_t kRequests = 20000;

  // A channel, as Thinner would cut it.
  struct Use {
    enum class Kind : uint8_t { kResting, kCalls, kRequests, kWhole };
    Kind kind = Kind::kResting;
    uint32_t requests = 0;  // in a span, shipped or not
  };

  // Sets the recording's two limits. `share` is how much of the ration the detector can analyse.
  void Plan(std::span<const Use> uses, double share, pb::Recording& recording);

 private:
  size_t step_ = 0;
};

}  // namespace ripplemap
