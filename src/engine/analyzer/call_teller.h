#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "engine/analyzer/call_sampler.h"
#include "engine/analyzer/queue_meter.h"
#include "engine/span/host_span.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Tells the mapper who on one host calls whom, how often, and for which requests. Gains are made of that.
class CallTeller {
 public:
  // Returns something when a call is new, and now and then. `span` must be complete, and later than the last.
  // `passing` is as in CallSampler.
  std::optional<pb::HostCalls> Add(const Catalog& catalog, const HostSpan& span,
                                   std::span<const Passing> passing = {});

 private:
  struct Link {
    SpanId seen = 0;  // if only as an idle connection
    SpanId called = 0;
    // Of the spans in which sharing was looked for. Both fade.
    float judged = 0;
    float waits = 0;
    // These are since it was last told.
    float count = 0;
    float messages = 0;
    bool uncounted = false;
    bool tried = false;
    bool summoned = false;
  };
  struct Instance {
    QueueMeter queue;
    SpanId meter_due = 0;  // when its queue and shared calls are next looked for
    pb::HostCalls::Instance untold;
    std::set<HostId> clients;
  };

  Link& Note(const std::vector<ServiceId>& callers, ServiceId callee, SpanId span);
  void AddCalls(const HostSpan& span, const std::vector<ServiceId>& here);
  void AddRequests(const HostSpan& span, const Channel& served, const std::vector<ServiceId>& here);
  pb::HostCalls Tell(SpanId span);

  // By callers and callee, as in pb::HostCalls::Calls.
  std::map<std::vector<ServiceId>, std::map<ServiceId, Link>> links_;
  std::map<ServiceId, Instance> instances_;
  CallSampler sampler_;
  bool has_new_call_ = false;
  uint32_t spans_ = 0;  // that showed requests, since `told_`
  SpanId told_ = 0;
};

}  // namespace ripplemap
