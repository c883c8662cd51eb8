#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "engine/catalog/catalog.h"
#include "engine/mapper/common/section.h"
#include "engine/mapper/plans/plan_shares.h"
#include "plumbing/base/time.h"
#include "proto/analysis.pb.h"
#include "proto/evidence.pb.h"
#include "proto/map.pb.h"
#include "proto/plan.pb.h"

namespace ripplemap {

struct MapperOptions {
  double false_rate = 1e-4;  // of published claims, for each kind, over all shards
  // This mapper keeps the claims of the services whose IDs leave `shard` when divided by `shards`. See
  // shards.h.
  uint32_t shard = 0;
  uint32_t shards = 1;
  std::vector<Destination> node_sockets;  // where the cluster's own nodes listen
};

// What one round decided.
struct RoundResult {
  bool version_due = false;
  bool rates_due = false;  // for DrawRates()
  // Round() then sets this. Its `version` is 0: the publisher numbers it.
  std::optional<pb::Map> map;
  // Tests that finished this round. Store them before publishing any map from this round or a later one.
  std::vector<pb::TestRecord> tests;
  // Only those that changed. The first round after construction or Restore() has every host's.
  std::vector<PlanShare> shares;
  std::vector<pb::HostPlan> plans;  // Round() makes these of the shares
  std::vector<pb::Briefing> briefings;
};

// What became of one report.
struct Absorption {
  bool counted = false;
  std::string flaw;  // empty unless it was malformed
};

// One service's experiment as it stands, for operators.
struct ExperimentStatus {
  ServiceId service = kNoService;
  uint32_t open_questions = 0;
  double requests_per_s = 0;
  double holds_per_s = 0;
};

// Adds up the evidence, draws conclusions and schedules the next experiments. The controller and the
// simulator both drive it: absorb each report, and call Round() once a span.
// Deterministic; not thread-safe; no clock, socket or disk.
class Mapper {
 public:
  Mapper(std::shared_ptr<const Catalog> catalog, const MapperOptions& options);
  ~Mapper();

  // `catalog` must keep the IDs of the previous one.
  void SetCatalog(std::shared_ptr<const Catalog> catalog);
  const std::shared_ptr<const Catalog>& catalog() const;
  void SetPolicy(const pb::Policy& policy);

  // Counts a report unless its span is at or before LastAbsorbed(host), so nothing counts twice.
  // Nor does it count if it is minutes ahead of the last Round(). If LastAbsorbed(host) is, the clocks
  // were set back, and the host's open tests begin again. Returns whether it counted.
  // Throws Error if it is malformed.
  bool Absorb(const pb::HostReport& report);
  // The same for many, in order. Returns an entry for each report.
  std::vector<Absorption> AbsorbAll(std::span<const pb::HostReport> reports);
  // -1 if nothing of this host has been counted.
  SpanId LastAbsorbed(HostId host) const;
  // When that span ended, allowing for how late the host usually is, as by a slow clock.
  Micros LastHeard(HostId host) const;

  // Draws conclusions, and schedules.
  RoundResult Decide(Micros now);
  // The same, with whole plans, and this shard's whole part of the map if a version is due.
  RoundResult Round(Micros now);
  // Draws the sections that have changed since the last call, in order, as of the last round. At first that
  // is all of them. `take` may alter each, but must not keep it.
  void DrawChanges(const std::function<void(SectionKey, pb::Map&)>& take);
  // The same for the other sections whose rates have moved. Those make no version, and are read beside one.
  void DrawRates(const std::function<void(SectionKey, pb::Map&)>& take);
  // Makes a version due at once if one would be in some seconds, and then returns true.
  bool HastenVersion();
  // Says that the part of the map which was drawn before the state was saved is still at hand, under the same
  // catalog. Call it after Restore(). A map of an earlier release's verdicts is drawn again all the same.
  void KeepDrawnMap();
  std::vector<ExperimentStatus> Experiments() const;

  // All evidence and conclusions, in a versioned format.
  std::string Save() const;
  // The conclusions that have changed since the last call. Restore() needs no more beside an earlier Save(),
  // but then must be given the reports since that one again.
  std::string SaveChanges();
  // Replaces them with saved ones. Throws Error if `saved` is damaged or in a newer format.
  void Restore(std::string_view saved) { Restore(std::span(&saved, 1)); }
  // The same from this shard's own state alone, or from the states of all shards of another split. Each is
  // followed by the changes that were saved after it.
  void Restore(std::span<const std::string_view> saved);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace ripplemap
