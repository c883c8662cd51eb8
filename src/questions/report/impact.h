// The layout of a blast radius, of its reverse, and of the list of outside servers.
#pragma once

#include "proto/answers.pb.h"
#include "questions/report/report.h"

namespace ripplemap::report {

// With every column, as for CSV.
Report Describe(const pb::BlastRadius& answer);
Report Describe(const pb::Dependencies& answer);
Report Describe(const pb::OutsideServers& answer);
// Has a row for each group, and none for the services.
Report DescribeGroups(const pb::BlastRadius& answer);

// With the few columns that fit a screen, and what they mean.
Report DescribeForPeople(const pb::BlastRadius& answer);
Report DescribeForPeople(const pb::Dependencies& answer);

// Adds a table for each list of which the first lines may have only a part.
void AddWholeLists(const pb::BlastRadius& answer, Report& report);

}  // namespace ripplemap::report
