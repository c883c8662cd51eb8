// What the catalog declares of calls, and what follows from it.
//
// An optional call is one that its caller can do without, so a failure stops there. A delay passes all the
// same. No test reads a declaration, and no rule is kept because of one.
#pragma once

#include <utility>
#include <vector>

#include "proto/answers.pb.h"
#include "questions/query/spread.h"

namespace ripplemap::query {

// The leaps that calls explain, but only by way of an optional one: each as its caller and its callee. A
// measured wait across such a call would otherwise carry a failure past it.
std::vector<std::pair<ServiceId, ServiceId>> FindOptionalLeaps(const Graph& graph);

// The step must have a declaration.
pb::Declaration DescribeDeclared(const Graph& graph, const Call& step);

// For a blast radius, or a list of dependencies: the optional calls on which its spread went on, or stopped.
void ListOptionalCalls(const Spread& spread, size_t limit, auto& answer) {
  if (spread.graph().map().catalog().declared().empty()) return;
  const std::span<const double> shares = spread.origins().shares;
  for (const ServiceId id : spread.graph().services()) {
    if (shares[id] == 0 && !spread.MayWait(id)) continue;
    for (const Call& step : spread.StepsOn(id)) {
      if (step.declared == nullptr || !step.optional || shares[step.other] == 1) continue;
      if (answer.optional_call_count() < limit)
        *answer.add_optional_calls() = DescribeDeclared(spread.graph(), step);
      answer.set_optional_call_count(answer.optional_call_count() + 1);
    }
  }
}

// Null if the catalog doesn't declare it. Either may be kNoService.
const pb::Catalog::DeclaredCall* FindDeclared(const Graph& graph, ServiceId from, ServiceId to);

}  // namespace ripplemap::query
