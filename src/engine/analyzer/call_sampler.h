// Which calls a service's requests wait for, from the traces of the spans in which its threads were followed.
//
// A service's clients use different endpoints, so the requests are kept apart by their client's host. A call
// that has no trace is in no sample. The mapper finds such calls by setting the samples against the counts.
#pragma once

#include <map>

#include "engine/span/host_span.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

class CallSampler {
 public:
  void Add(const HostSpan& span);
  // Gives the instance what has been sampled of its service since the last time.
  void Take(pb::HostCalls::Instance& instance);

 private:
  struct Sample {
    float requests = 0;
    std::map<ServiceId, pb::HostCalls::Sample::Calls> calls;
  };

  void AddOwner(const HostSpan& span, uint32_t owner);

  std::map<ServiceId, std::map<HostId, Sample>> samples_;
};

}  // namespace ripplemap
