#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <optional>
#include <vector>

#include "engine/mapper/claims/claims.h"
#include "engine/mapper/claims/doubt.h"
#include "engine/stats/tally.h"

namespace ripplemap {

// The tests that are under way: one question for each claim that is not settled. It adds up their evidence,
// and publishes a claim once its statistic passes the threshold.
class Ledger {
 public:
  // It is one of `shards` ledgers, which keep `false_rate` together.
  Ledger(double false_rate, uint32_t shards) : false_rate_(false_rate), shards_(shards) {}

  // `host` may be kNoHost. No trial may be added twice to the same claim, input, output and reading.
  void Add(const pb::Evidence& evidence, HostId host, Micros at, const Claims& claims);
  // The proof that a service depends directly on another also proves that `waits`, and the call if its test
  // is still open. `record` is that proof's.
  void AddProofOfWait(ClaimKey key, pb::TestRecord record, Micros at, const Claims& claims);
  void Conclude(const Catalog& catalog, Micros now, Claims& claims, std::vector<pb::TestRecord>& records);
  // Drops the questions that have had no evidence for a day, and those that have only lost for hours. If they
  // are asked again, that counts as a new test.
  void DropFruitless(Micros now);
  // The same for those that have evidence from the host.
  void DropTestsOf(HostId host);
  // The same for those that `select` picks by their claim, and by when they last had evidence.
  void DropTests(absl::FunctionRef<bool(ClaimKey, Micros)> select);

  // What the claim's test has had so far.
  Retest RetestOf(ClaimKey key) const;
  // Ends the claim's test, if there is one, and begins a record with what it had and what it needed.
  pb::TestRecord GiveUp(ClaimKey key, const Catalog& catalog, const Claims& claims);

  // What a test of this kind must reach now.
  double Threshold(ClaimKind kind, const Claims& claims) const;

  absl::btree_map<ServiceId, uint32_t> QuestionsByService() const;

  void Store(pb::MapperState& state) const;
  void StoreTestsOpened(pb::MapperState& state) const {
    state.mutable_tests_opened()->Assign(opened_.begin(), opened_.end());
  }
  void Load(const pb::MapperState::Question& stored);
  void AddTestsOpened(ClaimKind kind, uint64_t count) { opened_[static_cast<size_t>(kind)] += count; }

 private:
  struct Part {
    uint32_t input = 0;
    uint32_t output = 0;
    pb::Reading reading = pb::WHOLE;
    double weight = 0;
    Tally tally;
    double statistic = 0;
    bool changed = true;
  };
  struct Question {
    Micros opened = 0;
    Micros last_heard = 0;
    std::vector<Part> parts;  // by input, and then in the order in which they were opened
    Tally timing;
    std::vector<HostId> hosts;
    std::vector<std::pair<Micros, double>> progress;
    uint32_t lag_us = 0;
    float calls_per_request = 0;
    float all_calls_per_request = 0;
    std::optional<pb::TestRecord> proof;  // in place of the parts. It is not saved
    double statistic = 0;
    bool changed = true;
  };

  static Part& PartFor(const pb::Evidence& evidence, Question& question);
  static void Update(Question& question, Micros now);
  static pb::TestRecord RecordOf(ClaimKey key, const Question& question, const Catalog& catalog);
  void Publish(ClaimKey key, const Catalog& catalog, Micros now, Claims& claims,
               std::vector<pb::TestRecord>& records);

  double false_rate_;
  double shards_;
  absl::btree_map<ClaimKey, Question> questions_;
  std::array<uint64_t, kClaimKindNames.size()> opened_{};
};

}  // namespace ripplemap
