#pragma once

#include "plumbing/base/time.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// What one analyzer sends to another is used in the report on just this span. The mapper takes one report for
// each, so no trial counts twice, however often a briefing is read.
inline constexpr SpanId kSpansToRelay = 3;
inline SpanId DueSpan(const pb::Relay& relay) { return relay.span() + kSpansToRelay; }

}  // namespace ripplemap
