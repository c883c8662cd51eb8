#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <map>
#include <vector>

#include "engine/mapper/gains/client_favours.h"
#include "engine/pulse/dependent.h"
#include "engine/span/claim_key.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Which services may call which, in the whole estate, as the hosts have lately told. It chooses the pairs
// whose gains are measured, and proves nothing. It isn't saved, since the hosts tell it again and again.
class CallGraph {
 public:
  static constexpr size_t kMostCandidates = 1024;

  void Add(HostId host, const pb::HostPulses& pulses, Micros now);
  void ForgetOld(Micros now);

  // It rises with each change of the calls, and now and then for their counts.
  uint64_t version() const { return version_; }
  // One that calls nothing can wait for nothing.
  bool MayCall(ServiceId service) const { return service < callees_.size() && !callees_[service].empty(); }
  // The nearest first. A server outside the catalog, such as a balancer, may pass a call on to any service
  // that has a client which is no service.
  std::vector<Dependent::Candidate> Reach(ServiceId from) const;

  enum class Chain { kMade, kNone, kUnknown };
  // Whether calls that were made after `since` lead from one service to the other. Without them, that is
  // unknown if they lead to one whose own calls aren't all recorded.
  Chain ChainSince(ServiceId from, ServiceId to, Micros since,
                   absl::FunctionRef<bool(ServiceId)> is_recorded) const;

 private:
  // The counts fade.
  struct Counts {
    float calls = 0;
    float holdable = 0;  // as their callers' hosts forecast
    float favoured = 0;  // the calls, each times its favour
    float lately = 0;    // the calls, fading fast
  };
  struct Link : Counts {
    float worst_row = 1;  // its holdable share
    Micros told = 0;
    Micros made = 0;
    Micros uncounted = 0;  // when it last had calls that no record shows

    bool IsUncounted(Micros now) const;
  };
  using Callees = boost::container::flat_map<ServiceId, Link>;
  struct LastHops;
  // With one or two of the services at which its work may be waited for.
  struct Worker {
    ServiceId id = kNoService;
    std::array<ServiceId, 2> brokers = {kNoService, kNoService};
  };

  Callees& CalleesOf(ServiceId caller);
  const Callees& CalleesOf(ServiceId caller) const;
  std::map<ServiceId, float> FavoursOfHoldable(HostId host, const pb::HostPulses& pulses);
  // By rising id.
  std::vector<Worker> WorkersBehind(ServiceId from, const absl::flat_hash_set<ServiceId>& reached) const;
  void AddWays(ServiceId from, std::vector<Dependent::Candidate>& reached) const;

  std::vector<Callees> callees_;  // by caller
  Callees called_by_others_;
  absl::flat_hash_map<ServiceId, boost::container::flat_set<ServiceId>> callers_;  // by callee
  absl::flat_hash_map<ServiceId, Counts> into_;                                    // by callee
  ClientFavours favours_;
  uint64_t version_ = 0;
  uint64_t fades_ = 0;
  Micros faded_ = 0;
};

}  // namespace ripplemap
