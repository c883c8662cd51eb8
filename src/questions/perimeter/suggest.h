#pragma once

#include "proto/answers.pb.h"
#include "questions/query/graph.h"

namespace ripplemap::perimeter {

// Up to `limit` sets of services, those with the fewest crossing calls and unexplained channels for each call
// inside first. The candidates are the catalog's labels and the call graph's communities. None holds over
// half of the services.
pb::PerimeterSuggestions SuggestPerimeters(const query::Graph& graph, size_t limit);

}  // namespace ripplemap::perimeter
