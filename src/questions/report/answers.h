// The layout of each answer.
#pragma once

#include "proto/answers.pb.h"
#include "questions/report/report.h"

namespace ripplemap::report {

Report Describe(const pb::BlastRadius& answer);
Report Describe(const pb::Why& answer);
Report Describe(const pb::Diff& answer);
Report Describe(const pb::Coverage& answer);
Report Describe(const pb::Perimeter& answer);
Report Describe(const pb::PerimeterSuggestions& answer);

}  // namespace ripplemap::report
