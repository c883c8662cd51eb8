#pragma once

#include <absl/container/flat_hash_map.h>

#include "engine/span/host_span.h"
#include "proto/health.pb.h"

namespace ripplemap {

// Times one channel's calls, span after span, from a request's first bytes to its reply's. A reply may come
// in the next span. Requests that overlap on a connection are not timed, as nothing tells which reply is
// whose.
class CallTimer {
 public:
  pb::CallCounts Count(const Channel& channel, SpanId span);

 private:
  struct Open {
    Micros since = 0;
    Micros answered = 0;  // 0 unless the last message was a reply
    uint32_t requests = 0;
    bool overlapped = false;
  };

  absl::flat_hash_map<uint64_t, Open> open_;  // by the server's host and the client's port
  SpanId goes_on_in_ = -1;                    // the span in which those may still be answered
};

}  // namespace ripplemap
