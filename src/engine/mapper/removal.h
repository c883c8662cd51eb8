#pragma once

#include <vector>

#include "engine/mapper/claims.h"
#include "engine/mapper/survey.h"

namespace ripplemap {

// Keeps published edges honest. A call whose links stop showing turns stale, and is both tested again and
// watched. It is removed only when a test on complete records shows that it is absent, and has been for
// longer than its pauses are known to last.
class Remover {
 public:
  // Call after the survey has taken in the report.
  void Absorb(const pb::HostReport& report, const Survey& survey, const Catalog& catalog,
              Claims& claims) const;
  void Review(const Survey& survey, const Catalog& catalog, double false_rate, Micros now, Claims& claims,
              std::vector<pb::TestRecord>& records);

  void Store(pb::MapperState& state) const { state.set_removal_tests_opened(opened_); }
  void Load(const pb::MapperState& state) { opened_ = state.removal_tests_opened(); }

 private:
  // Opens or ends the claim's watch. Returns whether it is watched, and its calls are missing on every host.
  bool KeepWatch(const Survey& survey, const Catalog& catalog, Micros now, Claim& claim);

  uint64_t opened_ = 0;
  Micros next_orphan_search_ = 0;
};

}  // namespace ripplemap
