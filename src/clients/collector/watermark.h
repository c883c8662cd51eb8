// The rule by which a collector's watermark rises.
#pragma once

#include "proto/collector.pb.h"

namespace ripplemap {

bool IsLater(const pb::Watermark::Stamp& a, const pb::Watermark::Stamp& b);

// For a collector's pauses `beside` that stamp, and the cluster with that origin. See pb::Watermark.
bool HavePausesEnded(const pb::Watermark::Stamp& beside, uint64_t origin, uint64_t ended_before);

// Takes what is later in `news` into `mark`, and returns the answer to it. A cluster that has begun anew
// replaces no settings of the lost one until it has passed that one's version, since a restore needs them.
pb::Watermark RaiseWatermark(const pb::Watermark& news, pb::Watermark& mark);

}  // namespace ripplemap
