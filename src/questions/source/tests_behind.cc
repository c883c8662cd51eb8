#include "questions/source/tests_behind.h"

namespace ripplemap {

std::vector<pb::TestRecord> TestsBehind(const pb::Map& map, Control& control) {
  std::vector<std::string> experiments;
  for (const pb::Edge& edge : map.edges()) {
    experiments.push_back(edge.experiment());
    if (edge.has_waits()) experiments.push_back(edge.waits().experiment());
  }
  for (const pb::Removal& removal : map.removed()) experiments.push_back(removal.experiment());
  return control.GetTests(experiments);
}

}  // namespace ripplemap
