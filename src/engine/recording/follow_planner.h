// While any owner's threads are followed, every system call on its host costs a little more. So an agent
// follows only the owners that its analyzer names, and each only from the start of a span until a time that
// is fixed beforehand. No coin of the span can change which calls are listed.
#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "engine/span/host_span.h"
#include "proto/analysis.pb.h"
#include "proto/recording.pb.h"

namespace ripplemap {

// How much of that span the order covers, or 0.
inline Offset FollowedUntil(const pb::Recording::Follow& follow, SpanId span) {
  if (follow.period() > 1 && span % follow.period() != 0) return 0;
  return static_cast<Offset>(std::min<uint32_t>(follow.until_us(), kWholeSpan));
}

// Chooses the owners to follow on one host. Not thread-safe.
class FollowPlanner {
 public:
  // About the most requests and calls that are followed in a span, of one owner and of the host.
  static constexpr uint32_t kMostOfOwner = 4000;
  static constexpr uint32_t kMostOfHost = 10000;
  // Chains are found from rows. So a service whose tests need none is still followed: in every span while one
  // of its calls is this young, and then in one span of so many, which is the same on all hosts.
  static constexpr SpanId kYouthOfCall = 5 * kMinute / kSpanLength;
  static constexpr uint32_t kSpansForEachLook = 16;

  void Add(const HostSpan& span);
  // Adds the `follows`. `wishes` are those of the host's tests that read traces.
  void Plan(const pb::Briefing& briefing, const pb::Wishes& wishes, pb::Recording& recording);

 private:
  // An owner keeps this from span to span: its services, or else its name.
  using Identity = std::pair<std::vector<ServiceId>, std::string>;
  struct Seen {
    SpanId first = 0;
    SpanId last = 0;
  };
  struct Known {
    SpanId last_seen = 0;
    std::map<uint32_t, SpanId> keys;  // with when each was last seen
    std::map<ServiceId, Seen> callees;
    std::map<Identity, SpanId> unix_servers;
    double requests = 0;  // in a span, lately
    double calls = 0;
    Offset until = 0;  // as last planned
  };

  void AddUnixServer(const Identity& client, const Identity& server);
  void Forget();
  // 0 if it needs no following.
  uint32_t PeriodOf(const Identity& owner, const Known& known, const std::set<ServiceId>& tested) const;

  std::map<Identity, Known> owners_;
  SpanId now_ = 0;
};

}  // namespace ripplemap
