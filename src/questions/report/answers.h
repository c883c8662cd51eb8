// The layout of each answer.
#pragma once

#include "proto/answers.pb.h"
#include "questions/report/report.h"

namespace ripplemap::report {

std::vector<std::string> Lines(const pb::Unknowns& unknowns);

// For an answer that has its own first lines.
Report Frame(const auto& answer) {
  Report report = {.unknowns = Lines(answer.unknowns())};
  for (const std::string& line : answer.summary())
    report.summary.push_back(report.summary.empty() ? line : "  " + line);
  return report;
}

Report Describe(const pb::PairState& state);
Report Describe(const pb::Why& answer);
Report Describe(const pb::Diff& answer);
Report Describe(const pb::Coverage& answer);
Report Describe(const pb::Perimeter& answer);
Report Describe(const pb::PerimeterSuggestions& answer);

}  // namespace ripplemap::report
