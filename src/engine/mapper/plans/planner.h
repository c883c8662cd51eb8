#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "engine/catalog/catalog.h"
#include "engine/mapper/common/shard.h"
#include "engine/mapper/plans/plan_shares.h"
#include "engine/span/message.h"
#include "plumbing/base/time.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Turns the hosts' wishes into rules for the injectors. A wish for marks on replies goes into the plan of
// each server, or into the client's own if the server has no agent. Nothing needs weighing here, since the
// injectors hold no client's calls beyond its 2%.
//
// It also tells each instance which clients may be passing its service's own calls back: those that any of
// the service's hosts has found, and those of its hosts that report nothing.
//
// There are hundreds of rules for each service, and few change at a time. So each is serialized once.
class Planner {
 public:
  explicit Planner(Shard shard) : shard_(shard) {}

  // Makes every host's plan due.
  void SetCatalog(const Catalog& catalog);
  // Makes those due that depend on these services' and hosts' leases. Both are in rising order.
  void FollowLeases(const Catalog& catalog, std::span<const ServiceId> services,
                    std::span<const HostId> hosts);
  // Replaces the host's wishes with those in `wishes` that are this shard's.
  void SetWishes(HostId id, const pb::Wishes& wishes, const Catalog& catalog);
  void NoteHeard(HostId host) { hosts_[host].heard = hosts_[host].reports = true; }
  // A host that records only connections gets no rules but for swaps, since no other test could read its
  // holds.
  void SetSensor(HostId id, Sensor sensor);
  // A serialized Wishes.
  const std::string& wishes(HostId host) const { return hosts_[host].wishes; }
  // Whether the host has found clients that may be passing the service's own calls back.
  bool HasOwnClients(ServiceId service, HostId host) const;

  // Those that have changed since the last call. A host that has stopped reporting loses its wishes,
  // since marks for it would be wasted.
  std::vector<PlanShare> TakeShares(const Catalog& catalog, Micros now);

 private:
  struct Ask {
    std::pair<HostId, ServiceId> place;
    std::string rule;                // a TrialRule
    std::vector<ServiceId> callers;  // none if it is for all of the client's addresses

    friend auto operator<=>(const Ask&, const Ask&) = default;
  };
  using Asked = std::vector<Ask>;  // in order

  struct Host {
    std::string wishes;
    Asked asked;
    std::vector<ServiceId> follows;                     // whose hosts or ports its rules depend on
    size_t own_hash = 0;                                // of the wishes that are not for replies
    std::string whole_ports;                            // a HostPlan with these alone
    absl::btree_map<ServiceId, std::string> own_rules;  // InstancePlans, from its own wishes
    absl::btree_map<std::pair<ServiceId, HostId>, std::string> reply_rules;  // by service here, and client
    absl::btree_map<ServiceId, pb::OwnClients> own_clients;                  // as it has found them
    absl::btree_map<HostId, std::string> calls;  // HostPlans with CallPlans alone, by the host that wished
    std::vector<HostId> holders;                 // whose `calls` have an entry of its
    std::vector<ServiceId> swapped;              // those that have a rule for swaps
    bool holds = true;
    bool reports = false;
    std::optional<bool> reported;  // when the last shares were made
    bool heard = true;
    bool due = true;
    Micros last_heard = 0;
    std::optional<size_t> share_hash;
  };

  static Asked RepliesAskedFor(std::span<const pb::Wish* const> wishes, const Catalog& catalog);
  void SetOwnRules(HostId id, std::span<const pb::Wish* const> wishes, const Catalog& catalog);
  void SetReplyRules(HostId client, Asked asked, const Catalog& catalog);
  void SetCallRules(HostId id, std::span<const pb::Wish* const> wishes, const Catalog& catalog);
  void MakeSiblingsDue(HostId id, const Catalog& catalog);
  pb::OwnClients OwnClientsOf(ServiceId service, HostId server, const Catalog& catalog) const;
  std::string ShareOf(HostId id, const Catalog& catalog) const;

  Shard shard_;
  std::vector<Host> hosts_;
};

}  // namespace ripplemap
