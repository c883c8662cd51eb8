#pragma once

#include "plumbing/base/time.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// A probe is followed in the report on just this span. The mapper takes one report for each, so no bet counts
// twice, however often a briefing is read.
inline SpanId DueSpan(const pb::Probe& probe) { return probe.span() + probe.path_size(); }

}  // namespace ripplemap
