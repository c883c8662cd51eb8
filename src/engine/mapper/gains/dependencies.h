#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "engine/mapper/claims/claims.h"
#include "engine/mapper/claims/identities.h"
#include "engine/mapper/gains/call_graph.h"
#include "engine/mapper/gains/pulse_demands.h"
#include "engine/mapper/gains/pulse_orders.h"
#include "engine/mapper/gains/pulse_spans.h"
#include "engine/mapper/mapper.h"
#include "engine/mapper/seen/inventory.h"

namespace ripplemap {

// The mapper's part in pulses: it orders those of one shard's services, and tests and claims what these
// services depend on. For that it reads their sums, and every service's logs.
class Dependencies {
 public:
  struct Sources {
    const Catalog& catalog;
    const pb::Policy& policy;
    const Inventory& inventory;
    const Identities& identities;
    Micros now = 0;
  };

  explicit Dependencies(const MapperOptions& options);

  // For each report that counts.
  void Add(const pb::HostReport& report, Micros dated, Micros now);
  // For each piece of evidence on a `depends` that counts.
  void Add(const pb::Evidence& evidence, SpanId span);
  void FollowCatalog(const Catalog& before, const Catalog& after, Micros now);
  // As in Claims.
  void ForgetDroppedServices(const Catalog& catalog);
  // What has been learned of these services since then may have been of other workloads, until `until`.
  void Reconsider(const absl::btree_set<ServiceId>& services, Micros since, Micros until);
  // Bets on the spans that have become whole, draws conclusions, and gives the planner any new orders.
  void Decide(const Sources& sources, Planner& planner, std::vector<pb::TestRecord>& records);
  // As in Mapper.
  void BetBetweenRounds(const Catalog& catalog, const Identities& identities, Micros last_round);
  uint32_t TakeShedSpans() { return std::exchange(shed_spans_, 0); }
  std::vector<std::string> TakeTrials() { return std::exchange(trials_, {}); }

  // Adds what the analyzers of the service's hosts are to know.
  void Brief(ServiceId id, pb::Briefing& briefing) const;
  // The services for which that has changed since the last call.
  absl::btree_set<ServiceId> TakeNewlyBriefed() { return std::exchange(newly_briefed_, {}); }
  void ListBounds(const Catalog& catalog, ServiceId from, pb::Map& map) const;

  Claims& claims() { return claims_; }
  const Claims& claims() const { return claims_; }
  PulseSpans& spans() { return spans_; }
  const PulseSpans& spans() const { return spans_; }
  // The services whose edges have changed, or whose hosts' clocks have gone wrong or right, since the last
  // call.
  absl::btree_set<ServiceId> TakeChanged(const Catalog& catalog);

  void Store(pb::MapperState::Depends& state) const;
  // Only the claims that have changed since the last call.
  void StoreChanges(pb::MapperState::Depends& state);
  // `sharers` shards each take a share of its count of tests.
  void Load(const pb::MapperState::Depends& state, uint32_t sharers);

 private:
  struct Service {
    Dependent dependent;
    std::optional<uint64_t> calls_version;  // that its candidates are from
    bool loaded = false;
    std::optional<std::vector<ServiceId>> settled;  // as its hosts were last told
  };

  Service& ServiceAt(ServiceId id);
  void BetOnSpans(const Catalog& catalog, const Identities& identities, Micros now, Micros closed_for);
  void Bet(PulseSpans::Joined span);
  void CountRetestTime(const PulseSpans::Joined& span);
  void ReopenClaims(Micros now);
  std::vector<Dependent::Candidate> CandidatesOf(ServiceId id, const Sources& sources) const;
  void FollowCalls(const Sources& sources);
  void Schedule(const Sources& sources, Planner& planner);
  void ReviewTests(const Sources& sources, std::vector<pb::TestRecord>& records);
  void Publish(ServiceId from, Dependent::Finding finding, const Sources& sources,
               std::vector<pb::TestRecord>& records);
  CallGraph::Chain ChainOf(ClaimKey key, Micros since, const Sources& sources) const;
  Micros FollowSilence(ClaimKey key, const Sources& sources);
  void ReviewClaims(const Sources& sources, std::vector<pb::TestRecord>& records);

  Shard shard_;
  double false_rate_;
  PulseSpans spans_{shard_};
  bool sums_apart_;
  uint32_t shed_spans_ = 0;
  std::vector<std::string> trials_;
  absl::flat_hash_set<ServiceId> candidates_;  // of any of its services, ever
  CallGraph calls_;
  std::optional<PulseOrders> orders_;
  PulseDemands demands_;
  std::map<ServiceId, Service> services_;  // this shard's that have had sums or claims
  Claims claims_;
  uint64_t opened_ = 0;  // tests, ever
  absl::btree_set<ClaimKey> unsaved_;
  absl::btree_set<ServiceId> newly_briefed_;
  bool restored_ = false;  // some tests have candidates from before
  bool claims_lack_tests_ = false;
  ServiceId last_followed_ = kNoService;
  uint64_t rounds_ = 0;
  uint64_t next_review_ = 0;
};

}  // namespace ripplemap
