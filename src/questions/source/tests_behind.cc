#include "questions/source/tests_behind.h"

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
  std::vector<std::string> experiments;
  for (const pb::Edge& edge : map.edges()) {
    experiments.push_back(edge.experiment());
    if (edge.has_waits()) experiments.push_back(edge.waits().experiment());
  }
  for (const pb::Removal& removal : map.removed()) experiments.push_back(removal.experiment());
  return experiments;
}

std::vector<pb::TestRecord> TestsBehind(const pb::Map& map, Control& control) {
  std::vector<pb::TestRecord> tests;
  for (auto& [experiment, test] : FetchTests(control, ExperimentsOf(map))) tests.push_back(std::move(test));
  return tests;
}

}  // namespace ripplemap
