#pragma once

#include <string>

#include "proto/cause.pb.h"
#include "questions/query/graph.h"
#include "questions/report/report.h"
#include "questions/source/control.h"

namespace ripplemap::monitor {

// The causes of what ails `service` now, or the whole estate if that is empty. cause_search.h has the method.
// `limit` bounds each list.
pb::Causes FindCauses(Control& control, const query::Graph& graph, const std::string& service,
                      uint32_t limit);

report::Report Describe(const pb::Causes& answer);

}  // namespace ripplemap::monitor
