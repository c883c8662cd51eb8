// The layout of each answer.
#pragma once

#include "proto/answers.pb.h"
#include "questions/report/report.h"

namespace ripplemap::report {

std::vector<std::string> Lines(const pb::Unknowns& unknowns);

Report Describe(const pb::Why& answer);
Report Describe(const pb::Diff& answer);
Report Describe(const pb::Coverage& answer);
Report Describe(const pb::Perimeter& answer);
Report Describe(const pb::PerimeterSuggestions& answer);

}  // namespace ripplemap::report
