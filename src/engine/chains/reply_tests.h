#pragma once

#include <map>

#include "engine/chains/owner_span.h"
#include "engine/chains/recent_share.h"
#include "engine/core/channel_history.h"

namespace ripplemap {

// One owner's tests of whether holding B's reply delays its next calls to C. They use only trials at which no
// request can be waiting for a worker, and count calls until anything else comes in or is answered.
//
//   the owner is                       a delay proves
//   idle, or serving a lone request    B precedes C
//   serving a lone request from A      A reaches C, once it is known to reach B
class ReplyTests {
 public:
  void Analyze(const OwnerSpan& owner, const pb::Briefing& briefing, pb::HostReport& report);
  void AddWishes(const ChannelHistory& history, pb::Wishes& wishes) const;

 private:
  // The replies of one callee, during one caller's requests. kAnyCaller and kIdle stand for the two cases of
  // `precedes`.
  using Key = std::pair<ServiceId, ServiceId>;  // the caller and the callee
  struct Input {
    RecentShare doubtful;  // may belong to other work than the request in flight, or to another caller
    double used = 0;
    double all = 0;
    absl::btree_map<ServiceId, std::unique_ptr<DeadlineTester>> next_callees;
  };
  // One caller's part of a span.
  struct Scene {
    Periods periods;  // its lone requests, or the idle time
    double doubtful_requests = 0;
    std::vector<const pb::Origin*> origins;
  };
  class Pass;

  std::map<Key, Input> inputs_;
};

}  // namespace ripplemap
