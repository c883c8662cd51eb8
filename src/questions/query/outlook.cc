#include "questions/query/outlook.h"

#include <algorithm>

#include "engine/catalog/transport.h"
#include "questions/query/pair_state.h"

namespace ripplemap::query {
namespace {

// An instance may get all of its service's requests, so only the whole rate can rule holds out.
bool CanHold(const Graph& graph, ServiceId id) {
  return !graph.IsUntested(id) &&
         (graph.map().requests_per_s().empty() || graph.requests_per_s(id) >= kFewestRequestsPerSecond);
}

}  // namespace

Outlook OutlookOf(const Graph& graph, const Channel& channel) {
  if (channel.to == kNoService) return {"the server is not in the catalog", "Add the server to the catalog."};
  if (channel.traffic->host().empty())
    return {"the client is not in the catalog", "Add the client to the catalog, and run an agent on it."};
  if (channel.host != kNoHost && graph.IsUnheard(channel.host))
    return {"the client's host sends no records", "Run an agent on the client's host."};
  if (channel.IsFromNoService())
    return {"the client is not a service", "If it should be one, add it with `ripplemap catalog discover`."};
  if (channel.doubt != pb::CONFIRMED)
    return {"the records leave the call in doubt", "See each entry's remedy."};
  if (channel.from == channel.to)
    return {"a service's calls to itself are not tested", "They are listed all the same."};
  if (channel.from == kNoService && !channel.traffic->owner().empty())
    return {"several services may be the caller", "Run them as separate processes."};
  if (channel.traffic->transport() == kUnix) {
    if (!graph.Callees(channel.to).empty()) return {.remedy = "Let testing go on."};
    return {"nothing can be held on a Unix socket, and the server makes no call that can be",
            "Have the client call a TCP port, even on loopback, and list that port."};
  }
  const auto can_hold = [&](ServiceId id) { return CanHold(graph, id); };
  if (!can_hold(channel.to) && std::ranges::none_of(channel.clients, can_hold)) {
    return {kNeitherEnd, "One end needs 50 requests a minute, an agent that can hold them, and a budget."};
  }
  return {.remedy = "Let testing go on."};
}

}  // namespace ripplemap::query
