// Checks the rules of what should never happen. docs/monitoring.md describes them.
#pragma once

#include <functional>

#include "proto/monitoring.pb.h"
#include "questions/query/graph.h"
#include "questions/report/report.h"
#include "questions/source/control.h"

namespace ripplemap::monitor {

inline constexpr const char* kKept = "kept";
inline constexpr const char* kBroken = "broken";
inline constexpr const char* kInDoubt = "in doubt";
inline constexpr const char* kUnchecked = "unchecked";

using NeverRules = google::protobuf::RepeatedPtrField<pb::Catalog::NeverRule>;
// The map as of a time or a version. Throws Error if there was none.
using EarlierGraph = std::function<std::shared_ptr<const query::Graph>(const std::string&)>;

// The version that a rule's `new_since` names. Throws Error if there was none, or if the time is yet to come.
uint32_t VersionToCompare(Control& control, const std::string& new_since, Micros now);

// Lists at most `limit` breaches, and as many doubts and gaps, of each rule. A rule with a name or a label
// that fits no service is unchecked, since a slip must not pass for a rule that is kept.
pb::RuleCheck CheckRules(const query::Graph& graph, const NeverRules& rules, const EarlierGraph& earlier,
                         size_t limit);

report::Report Describe(const pb::RuleCheck& answer);

}  // namespace ripplemap::monitor
