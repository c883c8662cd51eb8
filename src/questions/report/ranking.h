#pragma once

#include "proto/ranking.pb.h"
#include "questions/report/report.h"

namespace ripplemap::report {

// With every column, as for CSV.
Report Describe(const pb::Ranking& answer);
// With the few columns that fit a screen.
Report DescribeForPeople(const pb::Ranking& answer);

}  // namespace ripplemap::report
