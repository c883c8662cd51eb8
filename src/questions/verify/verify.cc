#include "questions/verify/verify.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <span>
#include <vector>

#include "engine/stats/recompute.h"

namespace ripplemap {
namespace {

using Claim = pb::Verification::Claim;

constexpr double kRelativeTolerance = 1e-6;
constexpr size_t kTestsAtOnce = 1000;

template <typename Entries>
void AddClaims(const Entries& entries, const char* outcome, const ClaimFilter& filter,
               pb::Verification& result) {
  for (const auto& entry : entries) {
    if (!filter.from.empty() && entry.from() != filter.from) continue;
    if (!filter.to.empty() && entry.to() != filter.to) continue;
    Claim& claim = *result.add_claims();
    claim.set_from(entry.from());
    claim.set_to(entry.to());
    claim.set_kind(entry.kind());
    claim.set_outcome(outcome);
    claim.set_experiment(entry.experiment());
    claim.set_statistic(entry.statistic());
    claim.set_threshold(entry.threshold());
    claim.set_failure("its test is not stored");
  }
}

void Check(const pb::TestRecord& test, Claim& claim) {
  // A caller reaches its callee, so one test can settle both edges.
  const bool bears_on_kind =
      test.kind() == claim.kind() || (test.kind() == "calls" && claim.kind() == "reaches");
  if (test.from() != claim.from() || test.to() != claim.to() || !bears_on_kind ||
      test.outcome() != claim.outcome()) {
    throw Error("its test {} {} {} {}", test.outcome(), test.from(), test.kind(), test.to());
  }
  claim.set_recomputed(RecomputeStatistic(test));
  const double tolerance = kRelativeTolerance * std::max(1.0, std::abs(claim.recomputed()));
  const bool agrees = std::abs(claim.recomputed() - claim.statistic()) <= tolerance;
  if (!agrees) throw Error("the evidence gives another statistic");
  if (claim.recomputed() + tolerance < claim.threshold()) throw Error("the statistic is below the threshold");
}

void CheckSome(Control& source, std::span<Claim* const> claims) {
  std::vector<std::string> experiments;
  for (const Claim* claim : claims) experiments.push_back(claim->experiment());
  const std::vector<pb::TestRecord> tests = source.GetTests(experiments);
  std::map<std::string, const pb::TestRecord*> by_experiment;
  for (const pb::TestRecord& test : tests) by_experiment[test.experiment()] = &test;
  for (Claim* claim : claims) {
    const auto found = by_experiment.find(claim->experiment());
    if (found == by_experiment.end()) continue;
    try {
      Check(*found->second, *claim);
      claim->clear_failure();
    } catch (const Error& error) {
      claim->set_failure(error.what());
    }
  }
}

}  // namespace

pb::Verification Verify(Control& source, const pb::Map& map, const ClaimFilter& filter) {
  pb::Verification result;
  result.set_version(map.version());
  AddClaims(map.edges(), "confirmed", filter, result);
  AddClaims(map.removed(), "removed", filter, result);
  std::vector<Claim*> claims;
  for (Claim& claim : *result.mutable_claims()) claims.push_back(&claim);
  for (size_t first = 0; first < claims.size(); first += kTestsAtOnce) {
    CheckSome(source, std::span(claims).subspan(first, std::min(kTestsAtOnce, claims.size() - first)));
  }
  result.set_failed(result.claims_size() - std::ranges::count(result.claims(), "", &Claim::failure));
  return result;
}

}  // namespace ripplemap
