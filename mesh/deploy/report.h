// What a run cost and did, as JSON.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>
#include <string>

#include "mesh/deploy/crew.h"

namespace ripplemesh {

using Json = nlohmann::ordered_json;

// A node's or agent's metrics by name, from a thread on its network. Empty if it does not answer.
Json ReadMetrics(const Crew::Member& member);

// Adds to a number, which may be missing so far.
void AddTo(Json& total, double value);

// Calls its second argument with this thread on the network of the named host or node.
using Visit = std::function<void(const std::string& machine, const std::function<void()>&)>;

// Stops the traffic, and returns a list with an entry for each program: its CPU time and memory, a node's
// or agent's metrics, and the calls that a service or client made.
Json SurveyAndStopTraffic(Crew& crew, const Mesh& mesh, const Visit& visit);

// Sums such entries, from any number of machines, by role and by pair of caller and callee.
Json Summarize(const Json& survey, double seconds);

// A few lines for people, from such a sum with a MapWatcher's history as its `map`.
std::string FormatSummary(const Json& summary);

}  // namespace ripplemesh
