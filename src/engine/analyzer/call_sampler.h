// Which calls a service's requests wait for, from the traces of the spans in which its threads were followed.
//
// A service's clients use different endpoints, so the requests are kept apart by their client's host. A call
// that has no trace may be for any request that was open from its start to its reply.
#pragma once

#include <map>
#include <span>

#include "engine/depends/sequels.h"
#include "engine/span/host_span.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

class CallSampler {
 public:
  // `passing` has what holds have shown for each of the span's traces, or is empty.
  void Add(const HostSpan& span, std::span<const Passing> passing);
  // Gives the instance what has been sampled of its service since the last time.
  void Take(pb::HostCalls::Instance& instance);

 private:
  struct Sample {
    float requests = 0;
    std::map<ServiceId, pb::HostCalls::Sample::Calls> calls;
  };

  // Of one service's calls to a callee, in the requests whose links were closed. They fade.
  struct Habit {
    float calls = 0;
    float linked = 0;
    float passed = 0;

    float share() const { return (passed + 1) / (calls + 1); }
  };
  class Window;

  void AddTraced(Window& window, std::span<const Passing> passing);
  void AddUntraced(const Window& window);

  std::map<ServiceId, std::map<HostId, Sample>> samples_;
  std::map<std::pair<ServiceId, ServiceId>, Habit> habits_;  // by an owner's first service, and the callee
  // When a request from each client last took so long that it may have been open all through a later window.
  std::map<std::pair<ServiceId, HostId>, SpanId> slow_;
  std::map<ServiceId, SpanId> servers_;  // when each last took a request
  std::map<ServiceId, SpanId> due_;      // by an owner's first service: when it is sampled next
};

}  // namespace ripplemap
