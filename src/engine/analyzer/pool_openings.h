#pragma once

#include <absl/container/flat_hash_map.h>

#include "engine/span/host_span.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// No record says which process owns a pooled connection. But a pool grows when a request needs it, so the
// owner had a request in flight when the connection opened. This notes which services did.
class OpeningWatch {
 public:
  // Adds to the report the lasting connections that the host opened in the span. Spans must come in order.
  void Read(const HostSpan& span, pb::HostReport& report);

 private:
  // For each service, as of the span before:
  absl::flat_hash_map<ServiceId, Micros> last_answer_;
  absl::flat_hash_map<ServiceId, Micros> hidden_since_;  // it may get requests that leave no record
};

}  // namespace ripplemap
