// Shares out a site's pieces among the collectors that hold them, so that each record is summed once.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "formats/sums/span_set.h"
#include "proto/sums.pb.h"

namespace ripplemap {

inline constexpr SpanId kMaxSurveyedSpans = (7 * kDay + kHour) / kSpanLength;

struct SumPlan {
  std::vector<pb::SumRequest> requests;  // by collector
  // By host, the spans whose exported pieces may repeat each other's records. The requests only count those.
  std::map<std::string, SpanSet> overlaps;
  uint64_t pieces = 0;  // that are summed
  uint64_t incomplete_pieces = 0;
};

SumPlan PlanSums(std::span<const pb::Holdings> collectors);

}  // namespace ripplemap
