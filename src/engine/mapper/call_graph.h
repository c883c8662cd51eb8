#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <vector>

#include "engine/pulse/dependent.h"
#include "engine/span/claim_key.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Which services may call which, in the whole estate, as the hosts have lately told. It only chooses the
// pairs that pulses test, and proves nothing. It isn't saved, since the hosts tell it again and again.
class CallGraph {
 public:
  static constexpr size_t kMostCandidates = 1024;

  void Add(const pb::HostPulses& pulses, Micros now);
  void ForgetOld(Micros now);

  // It rises with each change.
  uint64_t version() const { return version_; }
  // One that calls nothing can wait for nothing.
  bool MayCall(ServiceId service) const { return service < callees_.size() && !callees_[service].empty(); }
  // Whether `callee` has an edge to `service` on which its callers may build.
  bool Vouches(ServiceId callee, ServiceId service) const {
    return vouched_.contains(ClaimOf(callee, ClaimKind::kDepends, service));
  }
  // The nearest first. A server outside the catalog, such as a balancer, may pass a call on to any service
  // that has a client which is no service.
  std::vector<Dependent::Candidate> Reach(ServiceId from) const;

 private:
  using Callees = absl::btree_map<ServiceId, Micros>;  // with when each was last told

  Callees& CalleesOf(ServiceId caller);

  std::vector<Callees> callees_;  // by caller
  Callees called_by_others_;
  absl::flat_hash_map<ClaimKey, Micros> vouched_;
  uint64_t version_ = 0;
};

}  // namespace ripplemap
