// Edges and rules as Prometheus's text. Edges have the names of OpenTelemetry's service graph connector.
#pragma once

#include <string>

#include "proto/cause.pb.h"
#include "proto/monitoring.pb.h"
#include "questions/query/graph.h"

namespace ripplemap::monitor {

inline constexpr uint32_t kDefaultMetricEdges = 1000;
inline constexpr uint32_t kMetricCauses = 50;

// `counts` are from NamedCounts.
std::string ToPrometheus(const query::Graph& graph, const pb::HealthCounts& counts,
                         const pb::RuleCheck& check, const pb::Causes& causes);

}  // namespace ripplemap::monitor
