#pragma once

#include <map>
#include <set>

#include "engine/analyzer/returning_calls.h"
#include "engine/span/host_span.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Finds the clients through which the calls of one host's services may come back to them. One request would
// then count as several, and could be held at each, so the planner has the injectors leave those clients
// alone. Where the records lose sight of a call, the clients at which it may reappear are only unsure.
class OwnCalls {
 public:
  static constexpr Micros kMemory = 10 * kMinute;
  // A service with more such addresses is not held at all.
  static constexpr size_t kMostAddresses = 256;

  // Returns whether it has found a new one.
  bool Add(const Catalog& catalog, const HostSpan& span);
  void AddWishes(pb::Wishes& wishes) const;
  // The services whose replies to the other programs of their own host are therefore never held.
  std::set<ServiceId> SparingNeighbours(HostId host) const;

 private:
  // A host, or else an address outside the catalog. With neither, it stands for every client.
  using Client = std::pair<HostId, Address>;

  // When each was last seen.
  struct Clients {
    std::map<Client, SpanId> own;
    std::map<Client, SpanId> unsure;
  };

  std::map<ServiceId, Clients> clients_;
  ReturningCalls returning_;
};

}  // namespace ripplemap
