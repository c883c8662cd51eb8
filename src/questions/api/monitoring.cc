#include "questions/api/monitoring.h"

#include "plumbing/base/clock.h"
#include "questions/monitor/cause.h"
#include "questions/monitor/edge_metrics.h"
#include "questions/monitor/health.h"
#include "questions/monitor/rule_check.h"

namespace ripplemap::api {

pb::RuleCheck CheckOwnRules(Control& control, GraphCache& graphs, const query::Graph& graph, size_t limit) {
  const auto earlier = [&](const std::string& moment) {
    return graphs.GetAnother(monitor::VersionToCompare(control, moment, SystemClock().Now()));
  };
  return monitor::CheckRules(graph, graph.map().catalog().never(), earlier, limit);
}

Reply Scrape(Control& control, GraphCache& graphs, const query::Graph& graph, uint32_t most_edges) {
  pb::HealthRequest request;
  request.set_limit(most_edges);
  request.set_busiest(true);
  return {monitor::ToPrometheus(graph, monitor::NamedCounts(control, graph, request),
                                CheckOwnRules(control, graphs, graph, 0),
                                monitor::FindCauses(control, graph, "", monitor::kMetricCauses)),
          "text/plain; version=0.0.4"};
}

}  // namespace ripplemap::api
