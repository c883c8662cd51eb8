#pragma once

#include "proto/monitoring.pb.h"
#include "questions/api/graph_cache.h"
#include "questions/api/route.h"

namespace ripplemap::api {

// Those in the catalog of `graph`.
pb::RuleCheck CheckOwnRules(Control& control, GraphCache& graphs, const query::Graph& graph, size_t limit);

Reply Scrape(Control& control, GraphCache& graphs, const query::Graph& graph, uint32_t most_edges);

}  // namespace ripplemap::api
