#pragma once

#include <map>
#include <optional>
#include <vector>

#include "engine/mapper/claims/claims.h"
#include "engine/mapper/claims/identities.h"
#include "engine/mapper/common/shard.h"
#include "engine/mapper/gains/call_graph.h"
#include "engine/mapper/gains/dependent.h"
#include "engine/mapper/gains/gain_flow.h"
#include "engine/mapper/gains/open_tests.h"
#include "engine/mapper/mapper.h"
#include "engine/mapper/seen/heirs.h"
#include "engine/mapper/seen/inventory.h"

namespace ripplemap {

// The `depends` claims of one shard's services: it concludes their tests, keeps their gains up to date, and
// removes those that have ended.
class Dependencies {
 public:
  struct Sources {
    const Catalog& catalog;
    const Heirs& heirs;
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
  // As in Claims.
  void ForgetDroppedServices(const Catalog& catalog);
  // What has been learned of these services since then may have been of other workloads, until `until`.
  void Reconsider(const absl::btree_set<ServiceId>& services, Micros since, Micros until);
  // Drops what was learned of the services that were taken for consumers and have since had requests, and
  // puts their claims in doubt. Returns those services.
  absl::btree_set<ServiceId> DoubtFormerConsumers(const Catalog& catalog, const Inventory& inventory,
                                                  Micros now);
  // Draws conclusions.
  void Decide(const Sources& sources, std::vector<pb::TestRecord>& records);

  OpenTests& open_tests() { return open_tests_; }
  const OpenTests& open_tests() const { return open_tests_; }

  void ListTraces(const Catalog& catalog, ServiceId from, pb::Map& map) const;
  // The proofs of direct calls since the last call, as in Ledger::AddProofOfWait().
  std::map<ClaimKey, pb::TestRecord> TakeProofsOfWaits() { return std::exchange(proofs_of_waits_, {}); }
  // The `waits` of the pairs that traces have shown to have no wait, since the last call. Few are published.
  absl::btree_set<ClaimKey> TakeEndedWaits() { return std::exchange(ended_waits_, {}); }

  Claims& claims() { return claims_; }
  const Claims& claims() const { return claims_; }
  // The services whose edges or traces have changed since the last call.
  absl::btree_set<ServiceId> TakeChanged();

  void Store(pb::MapperState::Depends& state) const;
  // Only the claims that have changed since the last call.
  void StoreChanges(pb::MapperState::Depends& state);
  // `sharers` shards each take a share of its count of tests.
  void Load(const pb::MapperState::Depends& state, uint32_t sharers);

 private:
  struct Service {
    Dependent dependent;
    std::vector<Steps::Trace> traces;  // as of its last review
    Micros measured = 0;               // its gains
  };

  void ReviewService(ServiceId id, Service& service, const Sources& sources,
                     std::vector<pb::TestRecord>& records);
  double Threshold() const;
  void FollowGain(ClaimKey key, const GainFlow& gains, const Sources& sources,
                  std::vector<pb::TestRecord>& records);
  void Publish(ClaimKey key, const Gain& gain, const Sources& sources, std::vector<pb::TestRecord>& records);
  void Remove(ClaimKey key, pb::TestRecord record, std::vector<pb::TestRecord>& records);
  pb::TestRecord RemovalOn(std::string_view grounds, ClaimKey key, Micros opened, const Sources& sources);
  Micros FollowSilence(ClaimKey key, const Sources& sources);
  bool MayBeRetested(ClaimKey key, const Sources& sources) const;
  void ReviewClaims(const Sources& sources, std::vector<pb::TestRecord>& records);

  Shard shard_;
  double false_rate_;
  CallGraph calls_;
  std::map<ServiceId, Service> services_;  // this shard's that have had evidence or claims
  Claims claims_;
  uint64_t opened_ = 0;    // tests, ever
  SpanId last_span_ = -1;  // that any test may have counted
  absl::btree_set<ClaimKey> unsaved_;
  OpenTests open_tests_{shard_};
  absl::btree_set<ServiceId> newly_traced_;
  std::map<ClaimKey, pb::TestRecord> proofs_of_waits_;
  absl::btree_set<ClaimKey> ended_waits_;
  bool claims_lack_tests_ = false;
  uint64_t rounds_ = 0;
  uint64_t next_review_ = 0;
  std::optional<Micros> reviewed_;
};

}  // namespace ripplemap
