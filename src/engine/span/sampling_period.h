#pragma once

#include <algorithm>
#include <cstddef>

#include "plumbing/base/time.h"

namespace ripplemap {

// Leads, queues and gains are estimates, which come about as soon from one span of a busy process as from
// many of a quiet one. So each reads a process that has this many messages in only one span of so many. No
// test may choose its spans in this way, since a hold can change the count.
inline SpanId SamplingPeriod(size_t messages) {
  constexpr size_t kMessagesForEachSpan = 400;
  constexpr size_t kLongest = kMinute / kSpanLength;
  return static_cast<SpanId>(std::min(1 + messages / kMessagesForEachSpan, kLongest));
}

}  // namespace ripplemap
