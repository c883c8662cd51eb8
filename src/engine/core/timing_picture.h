#pragma once

#include "engine/core/stream.h"
#include "proto/evidence.pb.h"

namespace ripplemap {

// Counts the outputs at each lag after the span's first trials, as in engine/stats/timing.h. It is a picture
// for people, and no evidence.
void DrawTimingPicture(const Stream& input, const Stream& output, pb::Tally& out);

}  // namespace ripplemap
