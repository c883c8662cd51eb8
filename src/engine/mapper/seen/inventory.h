// The table of seen calls: who has called whom in the last day, and how often. It has a row for each client,
// owner, server socket and protocol, and takes records in the order of their arrival. None of it is evidence
// of a call, but its silence is the evidence that a call has gone.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <span>
#include <utility>
#include <vector>

#include "engine/mapper/seen/former_nodes.h"
#include "engine/mapper/seen/host_traffic.h"
#include "engine/mapper/seen/unlisted_sources.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {

// A host that has sent no summary for this long counts as not reporting.
inline constexpr Micros kLongestUnsummarized = 5 * kMinute;

class Inventory {
 public:
  // When some traffic was recorded, and when its report came.
  struct Arrival {
    Micros at = 0;
    Micros arrived = 0;
    bool late = false;  // as in HostTraffic::Sighting
  };

  explicit Inventory(Shard shard) : shard_(shard) {}

  void Resize(size_t hosts) { hosts_.resize(std::max(hosts_.size(), hosts)); }
  const HostTraffic& host(HostId id) const { return hosts_[id]; }
  HostTraffic& host(HostId id) { return hosts_[id]; }
  size_t host_count() const { return hosts_.size(); }
  const UnlistedSources& unlisted_sources() const { return unlisted_sources_; }
  const FormerNodes& former_nodes() const { return former_nodes_; }
  FormerNodes& former_nodes() { return former_nodes_; }
  // The end of the latest span that any host has reported.
  Micros NewestRecord() const;
  // Whether an agent on each of these hosts would tell of what reaches it.
  bool IsWatched(std::span<const HostId> servers, Micros now) const;
  // Whether the host's own rows have confirmed calls to the service.
  bool RecordsCalls(HostId client, ServiceId service) const;
  // Whether they have calls to it, all of which are in doubt.
  bool HasOnlyDoubts(HostId client, ServiceId service) const;
  // The hosts that have rows for one of this shard's sections.
  std::vector<HostId> HostsIn(SectionKey section) const { return HostsUnder(section_hosts_, section); }

  void Absorb(const Catalog& catalog, HostId id, const pb::HostSummary& summary, Micros at);
  // Takes who called whom, and counts nothing, so it does no harm to repeat it.
  void AbsorbSightings(const Catalog& catalog, HostId id, const pb::HostSummary& sightings,
                       const Arrival& arrival);
  // For the news of a stranger at the service's socket. Its own clients' reports may have come first.
  void DoubtNewClients(ServiceId service, Micros now);
  void ForgetOld(const Catalog& catalog, Micros now);
  // Notes the calls whose server has got or lost a name, by other leases on the `changed` hosts.
  void FollowLeases(const Catalog& before, const Catalog& after, std::span<const HostId> changed);
  // Notes what depends on the hosts whose agents or counts have come or gone since the last call.
  void FollowHosts(const Catalog& catalog, Micros now);
  // This shard's sections whose rows have changed since the last call.
  absl::btree_set<SectionKey> TakeNews() { return std::exchange(news_, {}); }
  // Those whose rates have, each with its greatest change.
  absl::btree_map<SectionKey, Rate::Change> TakeMoves() { return std::exchange(moves_, {}); }

  // The state must have an entry for each host.
  void Store(pb::MapperState& state) const;
  // What a map may list by now, and did not at the last call.
  void StoreChanges(pb::MapperState& state);
  // Keeps what belongs to this shard. Several states may be loaded.
  void Load(const pb::MapperState& state);

 private:
  using HostIndex = absl::btree_set<std::pair<uint64_t, HostId>>;

  static std::vector<HostId> HostsUnder(const HostIndex& index, uint64_t key);
  void Note(SectionKey section);
  void NoteLead(HostId id, const FlowKey& key);
  void AddUnlistedServers(HostId id, const pb::HostSummary& summary, Micros at);
  void NoteMove(SectionKey section, Rate::Change change);
  void Index(HostId id, const FlowKey& key, const HostTraffic::Flow& flow);
  void AddTraffic(const Catalog& catalog, HostId id, const pb::HostSummary& traffic, const Arrival& arrival,
                  bool counted);
  HostTraffic::Flow& AddRow(HostId id, const FlowKey& key, const HostTraffic::Sighting& sighting);
  void KeepForSaving(HostId id, const FlowKey& key, const HostTraffic::Sighting& sighting);
  void Confirm(HostId client, ServiceId service);
  void DropAdopted(const Catalog& catalog, HostId id, const pb::HostSummary& summary, Micros at);
  using Witnesses = std::vector<std::pair<FlowKey, Doubt>>;
  void AddWitnesses(HostId client, ServiceId service, const Witnesses& witnesses, const Arrival& arrival);
  void JoinWitnesses(HostId client, ServiceId service, Micros at);
  // The client's own rows can be trusted to have the calls that a server saw up to this time.
  Micros RecordedUntil(HostId client, ServiceId service) const;

  Shard shard_;
  std::vector<HostTraffic> hosts_;
  FormerNodes former_nodes_;
  UnlistedSources unlisted_sources_;
  // These three may also have hosts whose rows have gone since ForgetOld() last ran.
  HostIndex section_hosts_;
  HostIndex doubters_;         // by the service to which their calls are in doubt
  HostIndex address_callers_;  // by the hash of an address at which they have called no service
  pb::MapperState unsaved_;    // sightings and sources
  absl::btree_set<SectionKey> news_;
  absl::btree_map<SectionKey, Rate::Change> moves_;
  // By host: whether it was watched, and current, and had current rates.
  std::vector<std::array<bool, 3>> followed_;
};

}  // namespace ripplemap
