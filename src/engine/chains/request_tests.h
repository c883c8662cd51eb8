#pragma once

#include "engine/chains/owner_span.h"
#include "engine/core/channel_history.h"

namespace ripplemap {

// One owner's tests of `reaches` through its services: does holding a request that A sent to X delay X's
// calls to B? The briefing says which client hosts' requests are A's.
class RequestTests {
 public:
  void Analyze(SpanId span, const OwnerSpan& owner, const pb::Briefing& briefing, pb::HostReport& report);
  void AddWishes(const ChannelHistory& history, pb::Wishes& wishes) const;

 private:
  // One caller's requests to one of the owner's services.
  struct Link {
    SpanId last_seen = 0;
    double requests = 0;
    double all_requests = 0;  // from any client, since the link was first seen
    absl::btree_map<ServiceId, std::unique_ptr<DeadlineTester>> callees;
  };
  struct Requests;

  static void Test(const OwnerSpan& owner, const Stream& stream, const Requests& requests,
                   const pb::Briefing& briefing, Link& link, pb::HostReport& report);

  absl::btree_map<std::pair<ServiceId, ServiceId>, Link> links_;  // by the service, then its caller
};

}  // namespace ripplemap
