#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/container/flat_hash_set.h>
#include <absl/synchronization/mutex.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "plumbing/base/clock.h"
#include "proto/archive.pb.h"
#include "proto/collector.pb.h"
#include "roles/controller/leader/holder_changes.h"
#include "roles/controller/leader/namesakes.h"
#include "roles/controller/leader/plan_limits.h"
#include "roles/controller/leader/reply_clients.h"

namespace ripplemap::controller {

// The newest plan for each host, and the leader's licence to send it. Thread-safe.
//
// Plans are fresh only for kFreshness after the leader last asked the replicas and etcd, and learned that it
// leads and what the policy is. So whatever fails, no injector marks that long after a pause, and a successor
// knows how long to wait.
class PlanBoard {
 public:
  static constexpr Micros kFreshness = 1900 * kMillisecond;
  // Of plans in one message, which a collector must take in well under a second.
  static constexpr size_t kBytesPerMessage = 2 << 20;
  // Of found addresses in the head, which etcd must take in one request.
  static constexpr size_t kMostKeptBytes = 32 << 10;

  // An exempt host whose agent has not told its addresses for this long is unheard. The plans that say so
  // must arrive before a new client's wait ends: see the agent's bpf/new_clients.h.
  static constexpr Micros kLongestUntold = 15 * kSecond;

  using Plans = std::map<HostId, std::string>;  // as in pb::PlanPush

  explicit PlanBoard(const Clock& clock) : clock_(clock) {}

  void Post(uint64_t term, std::shared_ptr<const Catalog> catalog, Plans changed);
  // `asked_at` is by the steady clock, from before etcd was asked.
  void Vouch(const pb::Policy& policy, Micros asked_at);
  void SetPaused(const std::string& site, bool paused);
  // Spares the addresses that agents report for exempt hosts. A silent agent's stay as they were. `asked_at`
  // is by the steady clock, from before the collectors were asked.
  void NoteAddresses(const std::vector<pb::AgentState>& agents, Micros asked_at);
  // Tells each host which of its services share their command lines with others.
  void NoteCommands(const std::vector<pb::AgentState>& agents);
  // For the head, so that a successor spares them though their agents are down. As many hosts as fit.
  std::vector<pb::FoundAddresses> AddressesToKeep(const Catalog& catalog, const pb::Policy& policy) const;
  // What an agent has reported to this leader comes first.
  void InheritAddresses(const pb::Head& head);
  // These of the site's hosts hold nothing, and no reply to them is held. Nor is any to the `unserved`, which
  // stop their own holds by themselves.
  void SetUnread(const std::string& site, std::set<HostId> hosts, const std::set<HostId>& unserved = {});
  std::set<HostId> Unread(const std::string& site) const;

  // The site's plans, cut down to the policy and the pauses at once, without waiting for the mapper. Nothing
  // if there are no fresh plans.
  std::optional<pb::PlanPush> MakePush(const std::string& site);
  // What stands for that push: the plans that were posted since the site's last push or renewal. Nothing if
  // the catalog, the policy or the pauses have changed since then.
  std::optional<pb::PlanRenewal> MakeRenewal(const std::string& site);

  // Whether some plans did not fit, and wait for the next renewal. After a push, their hosts have none.
  bool HasUnsent(const std::string& site) const;

  // Null before the first Post.
  std::shared_ptr<const Catalog> catalog() const;

 private:
  struct Sent {
    uint64_t serial = 0;
    std::set<HostId> unsent;
  };

  struct Unheard {
    std::set<HostId> holders;             // that hold nothing
    absl::flat_hash_set<HostId> clients;  // whose replies are not held; all the holders are among them
  };

  struct Plan {
    std::string bytes;
    PlanPartners partners;
  };

  void Renew(HostId host) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void RenewAll() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  PlanLimits MakeLimits() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void ReviseLimits() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void ResetLimits() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Returns whether they have changed.
  bool SetAddresses(const std::string& host, const std::string& packed) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool Concerns(const Unheard& unread, HostId host) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void SpareUnread(pb::HostPlan& plan) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void MoveSome(std::set<HostId>& hosts, google::protobuf::Map<std::string, std::string>& plans) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const Clock& clock_;
  mutable absl::Mutex mutex_;
  uint64_t term_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t serial_ ABSL_GUARDED_BY(mutex_) = 0;
  std::shared_ptr<const Catalog> catalog_ ABSL_GUARDED_BY(mutex_);
  std::vector<Plan> plans_ ABSL_GUARDED_BY(mutex_);
  pb::Policy policy_ ABSL_GUARDED_BY(mutex_);
  std::set<std::string> paused_sites_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, Unheard> unread_ ABSL_GUARDED_BY(mutex_);  // by site; none is empty
  ToldByHost reported_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, Micros> told_at_
      ABSL_GUARDED_BY(mutex_);  // by the steady clock, of those that are heard
  Namesakes namesakes_ ABSL_GUARDED_BY(mutex_);
  HolderChanges holder_changes_ ABSL_GUARDED_BY(mutex_){kFreshness};
  PlanLimits limits_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, Sent> sent_ ABSL_GUARDED_BY(mutex_);  // by site, since the limits last changed
  Micros fresh_until_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace ripplemap::controller
