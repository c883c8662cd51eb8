#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <vector>

#include "engine/mapper/claims.h"
#include "engine/mapper/pooled_doors.h"
#include "engine/mapper/question.h"
#include "engine/mapper/survey.h"

namespace ripplemap {

// The open questions. Adds evidence to them, and turns those that are answered into claims.
class Ledger {
 public:
  using Questions = absl::btree_map<PairKey, Question>;

  const Questions& questions() const { return questions_; }
  const Question* Find(PairKey pair) const;
  Thresholds ThresholdsFor(double false_rate, const Claims& claims, Kind kind) const {
    return Thresholds::For(false_rate, opened_, claims.published(kind));
  }

  void Absorb(HostReports reports, const Survey& survey, const Catalog& catalog, PooledDoors& pooled_doors);
  // Looks at the questions that have new evidence.
  void Conclude(const Survey& survey, const Catalog& catalog, double false_rate, Micros now, Claims& claims,
                std::vector<pb::TestRecord>& records);
  // Drops the questions that have evidence from `host`, since it rested on who else was there.
  void ForgetHost(HostId host);
  // Drops the questions that no link has asked for a long time, and what is left of those long answered.
  void DropIdle(const Survey& survey, const Claims& claims, Micros now);

  void Store(pb::MapperState& state) const;
  void Load(const pb::MapperState& state);

 private:
  void Add(const pb::HostReport& report, const std::vector<bool>& attributable);

  Questions questions_;
  absl::flat_hash_set<PairKey> changed_;
  uint64_t opened_ = 0;
};

}  // namespace ripplemap
