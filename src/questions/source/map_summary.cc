#include "questions/source/map_summary.h"

#include <algorithm>

namespace ripplemap {

pb::ClusterStatus::MapSummary SummarizeMap(const pb::Map& map) {
  const auto count = [&](const char* kind) { return std::ranges::count(map.edges(), kind, &pb::Edge::kind); };
  pb::ClusterStatus::MapSummary summary;
  summary.set_version(map.version());
  if (map.has_published()) *summary.mutable_published() = map.published();
  summary.set_services(std::ranges::count(map.catalog().services(), false, &pb::Catalog::Service::retired));
  summary.set_calls(count("calls"));
  summary.set_reaches(count("reaches"));
  summary.set_precedes(count("precedes"));
  summary.set_stale(std::ranges::count(map.edges(), true, &pb::Edge::stale));
  summary.set_unresolved(map.unresolved_size());
  summary.set_unexplained(map.unexplained_size());
  summary.set_untested(map.untested_size());
  summary.set_false_rate(map.false_rate());
  return summary;
}

}  // namespace ripplemap
