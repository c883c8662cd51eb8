#include "questions/source/tests_behind.h"

#include <algorithm>
#include <utility>

namespace ripplemap {

std::map<std::string, pb::TestRecord> FetchTests(Control& control, std::vector<std::string> experiments) {
  std::map<std::string, pb::TestRecord> tests;
  while (!experiments.empty()) {
    for (pb::TestRecord& fetched : control.GetTests(std::exchange(experiments, {}))) {
      const auto [entry, added] = tests.emplace(fetched.experiment(), fetched);
      if (added) experiments.insert(experiments.end(), fetched.rests_on().begin(), fetched.rests_on().end());
    }
  }
  return tests;
}

std::vector<std::string> ExperimentsOf(const pb::Map& map) {
  std::vector<std::pair<int64_t, const std::string*>> dated;
  for (const pb::Edge& edge : map.edges()) {
    dated.emplace_back(edge.last_confirmed().seconds(), &edge.experiment());
    if (edge.has_waits())
      dated.emplace_back(edge.waits().last_confirmed().seconds(), &edge.waits().experiment());
  }
  for (const pb::Removal& removal : map.removed())
    dated.emplace_back(removal.at().seconds(), &removal.experiment());
  std::ranges::stable_sort(dated, {}, [](const auto& entry) { return entry.first; });
  std::vector<std::string> experiments;
  experiments.reserve(dated.size());
  for (const auto& [time, experiment] : dated) experiments.push_back(*experiment);
  return experiments;
}

std::vector<pb::TestRecord> TestsBehind(const pb::Map& map, Control& control) {
  std::vector<pb::TestRecord> tests;
  for (auto& [experiment, test] : FetchTests(control, ExperimentsOf(map))) tests.push_back(std::move(test));
  return tests;
}

}  // namespace ripplemap
