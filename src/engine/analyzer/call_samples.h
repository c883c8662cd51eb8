#pragma once

#include "proto/analysis.pb.h"

namespace ripplemap {

// Gives the calls of each lone caller in `pulses` a sample of how many its requests make, from its sums.
void AddCallSamples(pb::HostPulses& pulses);

}  // namespace ripplemap
