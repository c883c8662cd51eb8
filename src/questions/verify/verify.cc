#include "questions/verify/verify.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "engine/stats/gain_terms.h"
#include "engine/stats/recompute.h"
#include "plumbing/tasks/in_parallel.h"
#include "questions/source/tests_behind.h"

namespace ripplemap {
namespace {

using Claim = pb::Verification::Claim;
using ClaimsByTime = std::map<std::pair<int64_t, int32_t>, std::vector<Claim*>>;

constexpr double kRelativeTolerance = 1e-6;
constexpr size_t kTestsAtOnce = 1000;
constexpr size_t kThreads = 4;

bool IsSame(double a, double b) { return std::abs(a - b) <= kRelativeTolerance * std::max(1.0, std::abs(a)); }

// `entry` is an edge or a removal, and `test` has the figures.
template <typename Entry, typename Test>
void AddClaim(const Entry& entry, const std::string& kind, const Test& test, const ClaimFilter& filter,
              pb::Verification& result, ClaimsByTime& by_time) {
  if (!filter.from.empty() && entry.from() != filter.from) return;
  if (!filter.to.empty() && entry.to() != filter.to) return;
  Claim& claim = *result.add_claims();
  claim.set_from(entry.from());
  claim.set_to(entry.to());
  claim.set_kind(kind);
  if constexpr (std::is_same_v<Test, pb::Removal>) {
    claim.set_outcome("removed");
    by_time[{test.at().seconds(), test.at().nanos()}].push_back(&claim);
  } else {
    claim.set_outcome("confirmed");
    by_time[{test.last_confirmed().seconds(), test.last_confirmed().nanos()}].push_back(&claim);
  }
  claim.set_experiment(test.experiment());
  claim.set_statistic(test.statistic());
  claim.set_threshold(test.threshold());
  claim.set_failure("its test is not stored");
}

void CheckFoundations(const pb::TestRecord& test, const std::map<std::string, pb::TestRecord>& tests) {
  std::set<std::string> met = {test.experiment()};
  for (std::vector<const pb::TestRecord*> due = {&test}; !due.empty();) {
    const pb::TestRecord& next = *due.back();
    due.pop_back();
    for (const std::string& experiment : next.rests_on()) {
      const auto found = tests.find(experiment);
      if (found == tests.end()) throw Error("it rests on the test {}, which is not stored", experiment);
      if (RecomputeStatistic(found->second) < found->second.threshold() - kRelativeTolerance)
        throw Error("it rests on the test {}, whose statistic is below the threshold", experiment);
      if (met.insert(experiment).second) due.push_back(&found->second);
    }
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
  const auto same = [&](double a, double b) { return std::abs(a - b) <= tolerance; };
  if (!same(claim.recomputed(), claim.statistic()) || !same(claim.recomputed(), test.statistic()))
    throw Error("the evidence gives another statistic");
  // Such a removal claims no proof.
  const bool on_grounds = test.outcome() == "removed" && !test.grounds().empty();
  if (!on_grounds && claim.recomputed() + tolerance < claim.threshold())
    throw Error("the statistic is below the threshold");
  if (!same(claim.threshold(), test.threshold())) throw Error("its test has another threshold");
  // The map's own false rate may have been lowered since the test.
  if (!(test.threshold() + tolerance >= LowestThreshold(kHighestFalseRate)))
    throw Error("no false rate allows so low a threshold");
  if (on_grounds) claim.set_outcome(test.grounds());
}

void CheckGain(const pb::TestRecord& test, const pb::Edge& edge) {
  if (!IsSame(edge.gain(), test.gain().why_no_estimate().empty() ? test.gain().estimate() : 0) ||
      !IsSame(edge.gain_low(), test.gain().low()) || !IsSame(edge.gain_high(), test.gain().high()))
    throw Error("its test has another gain");
  const pb::TestRecord::Gain& gain = test.gain();
  // Tests from before terms were kept have both ends, and none.
  if (gain.has_high() && gain.low_terms().empty() && gain.high_terms().empty() && !test.has_slot_times())
    return;
  if (!IsSame(gain.low(), LowEnd(gain.low_terms())) ||
      (gain.has_high() && !IsSame(gain.high(), HighEnd(gain.high_terms()))))
    throw Error("the evidence gives another interval for its gain");
}

// `gains` has the edges that have one, by experiment.
void CheckSome(Control& source, std::span<Claim* const> claims,
               const std::map<std::string, const pb::Edge*>& gains) {
  std::vector<std::string> experiments;
  for (const Claim* claim : claims) experiments.push_back(claim->experiment());
  const std::map<std::string, pb::TestRecord> tests = FetchTests(source, std::move(experiments));
  for (Claim* claim : claims) {
    const auto found = tests.find(claim->experiment());
    if (found == tests.end()) continue;
    try {
      Check(found->second, *claim);
      if (const auto edge = gains.find(claim->experiment()); edge != gains.end())
        CheckGain(found->second, *edge->second);
      CheckFoundations(found->second, tests);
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
  std::map<std::string, const pb::Edge*> gains;
  ClaimsByTime by_time;
  for (const pb::Edge& edge : map.edges()) {
    if (edge.kind() == "depends") gains[edge.experiment()] = &edge;
    // A declaration is no evidence, so what is checked of such an edge is the `drives` that it follows from.
    AddClaim(edge, edge.grounds() == kDedicated ? "drives" : edge.kind(), edge, filter, result, by_time);
    if (edge.has_waits()) AddClaim(edge, "waits", edge.waits(), filter, result, by_time);
  }
  for (const pb::Removal& removal : map.removed())
    AddClaim(removal, removal.kind(), removal, filter, result, by_time);
  // Tests are stored in packs, in the order of time. In any other order, each batch would open most packs.
  std::vector<Claim*> claims;
  for (const auto& [time, some] : by_time) claims.insert(claims.end(), some.begin(), some.end());
  InParallel((claims.size() + kTestsAtOnce - 1) / kTestsAtOnce, kThreads, [&](size_t batch) {
    const auto rest = std::span(claims).subspan(batch * kTestsAtOnce);
    CheckSome(source, rest.first(std::min(kTestsAtOnce, rest.size())), gains);
  });
  result.set_failed(result.claims_size() - std::ranges::count(result.claims(), "", &Claim::failure));
  return result;
}

}  // namespace ripplemap
