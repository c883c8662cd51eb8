#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "engine/mapper/pooled_calls.h"

namespace ripplemap {

// Finds the neighbours that a mark may get into with no record to show it, because it leaves and enters
// the host over pooled connections. No timing can tell such a neighbour's call from the marked service's own,
// so a host's evidence for a pair counts only if there are none that may call the callee.
//
// The search is costly, so answers are kept until the host's own pools change, or for a little while.
// Rates and links waver, and a moment's lapse would let a proof through. So suspects stay after they were
// last found, for half as long as they had stood, up to an hour.
class PooledDoors {
 public:
  explicit PooledDoors(size_t hosts) : hosts_(hosts) {}

  // The catalog has changed, and has this many hosts. Suspects linger as they would have.
  void Expire(size_t hosts) {
    hosts_.resize(std::max(hosts, hosts_.size()));
    for (Answers& answers : hosts_) answers.expires = 0;
  }

  // The result lasts until the next call for that host. Calls for different hosts may run at once.
  const std::vector<ServiceId>& Suspects(const Survey& survey, const Catalog& catalog, HostId host,
                                         PairKey pair);

 private:
  struct Answer {
    std::vector<ServiceId> suspects;
    Micros first_found = 0;
    Micros last_found = 0;
    bool current = false;  // searched for since the host's answers last expired
  };
  struct Answers {
    Micros expires = 0;
    size_t pools = 0;
    absl::flat_hash_map<PairKey, Answer> by_pair;
    std::optional<PooledCalls> calls;  // of the survey at `revision`
    uint64_t revision = 0;
  };

  std::vector<Answers> hosts_;
  std::vector<ServiceId> none_;
};

}  // namespace ripplemap
