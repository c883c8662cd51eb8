#pragma once

#include <google/protobuf/repeated_field.h>

#include <boost/icl/interval_set.hpp>

#include "plumbing/base/time.h"

namespace ripplemap {

using SpanRun = boost::icl::right_open_interval<SpanId>;
using SpanSet = boost::icl::interval_set<SpanId, std::less, SpanRun>;

// The bounds are as in pb::Stint.
inline SpanSet ReadSpans(const google::protobuf::RepeatedField<int64_t>& bounds) {
  SpanSet spans;
  for (int i = 0; i + 1 < bounds.size(); i += 2) spans += SpanRun(bounds[i], bounds[i + 1]);
  return spans;
}

inline void WriteSpans(const SpanSet& spans, google::protobuf::RepeatedField<int64_t>& bounds) {
  for (const SpanRun& run : spans) {
    bounds.Add(run.lower());
    bounds.Add(run.upper());
  }
}

}  // namespace ripplemap
