#pragma once

#include <functional>
#include <span>
#include <vector>

#include "questions/query/graph.h"

namespace ripplemap::query {

enum class Towards : bool { kCallers, kCallees };

// `starts`, and all that the steps lead to from them. `passes` is asked only about steps to a service that is
// not yet reached, and that service is reached if it agrees.
ServiceSet Reach(const Graph& graph, std::span<const ServiceId> starts, Towards towards,
                 const std::function<bool(const Call&)>& passes);
std::vector<ServiceId> MembersOf(const Graph& graph, const ServiceSet& set);

// The shortest chain of calls that stand at least so well, with both its ends. Empty if there is none. If
// some chain has only services that call `to` or are shown to wait for it, it is the shortest of those.
std::vector<ServiceId> ShortestCallPath(const Graph& graph, ServiceId from, ServiceId to, Standing weakest);

}  // namespace ripplemap::query
