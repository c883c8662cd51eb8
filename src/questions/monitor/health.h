#pragma once

#include <string>

#include "proto/monitoring.pb.h"
#include "questions/query/graph.h"
#include "questions/report/report.h"
#include "questions/source/control.h"

namespace ripplemap::monitor {

// The counts of the edges whose services `graph` can name. A service that is newer waits for the next
// version.
pb::HealthCounts NamedCounts(Control& control, const query::Graph& graph, const pb::HealthRequest& request);

// Of the calls by and to `service`, or of all calls if that is empty.
pb::Health FindHealth(Control& control, const query::Graph& graph, const std::string& service,
                      uint32_t limit);

report::Report Describe(const pb::Health& answer);

}  // namespace ripplemap::monitor
