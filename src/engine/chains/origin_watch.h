#pragma once

#include <absl/container/flat_hash_map.h>

#include "engine/chains/owner_span.h"
#include "engine/chains/recent_share.h"

namespace ripplemap {

// A server sees only which host a request came from. This finds, on that host, the callees whose calls are
// nearly all made by one service for its requests, and bounds the share that are not: the doubt.
//
// Other owners' calls are counted, and so are all that it makes during requests that come on a timer. The
// service's own background calls go on while it has no request in flight, so their rate is measured then.
class OriginWatch {
 public:
  // `calls_of_host` has the span's calls to each service, from all owners.
  void Add(const OwnerSpan& owner, const absl::flat_hash_map<ServiceId, uint32_t>& calls_of_host);
  void List(ServiceId caller, pb::Origins& origins) const;

 private:
  struct Callee {
    RecentShare others;
    RecentShare background;
    double doubt = 1;  // a power of 2
  };

  absl::btree_map<ServiceId, Callee> callees_;
};

}  // namespace ripplemap
