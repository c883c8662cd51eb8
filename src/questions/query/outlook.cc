#include "questions/query/outlook.h"

#include <algorithm>

#include "engine/catalog/transport.h"

namespace ripplemap::query {
namespace {

// Below 50 requests a minute, one hold would be over an instance's 2%.
constexpr double kFewestRequestsPerSecond = 50.0 / 60;

// An instance may get all of its service's requests, so only the whole rate can rule holds out.
bool CanHold(const Graph& graph, ServiceId id) {
  return !graph.IsUntested(id) &&
         (graph.map().requests_per_s().empty() || graph.requests_per_s(id) >= kFewestRequestsPerSecond);
}

}  // namespace

Outlook OutlookOf(const Graph& graph, const Channel& channel) {
  if (channel.to == kNoService) return {"the server is not in the catalog", "add the server to the catalog"};
  if (channel.traffic->host().empty())
    return {"the client is not in the catalog", "add the client to the catalog and run an agent on it"};
  if (channel.host != kNoHost && graph.IsUnheard(channel.host))
    return {"the client's host sends no records", "run an agent on the client's host"};
  if (channel.IsFromNoService())
    return {"the client is not a service", "if it should be one, add it with `ripplemap catalog discover`"};
  if (channel.doubt != pb::CONFIRMED)
    return {"the records leave the call in doubt", "see each entry's remedy; a doubt proves nothing"};
  if (channel.traffic->transport() == kUnix)
    return {"calls over Unix sockets are not tested", "none is needed to list them"};
  if (channel.from == channel.to)
    return {"a service's calls to itself are not tested", "none is needed to list them"};
  if (channel.from == kNoService && !channel.traffic->owner().empty())
    return {"several services may be the caller", "run them as separate processes"};
  const auto can_hold = [&](ServiceId id) { return CanHold(graph, id); };
  if (!can_hold(channel.to) && std::ranges::none_of(channel.clients, can_hold)) {
    return {"neither end can be tested",
            "one end needs 50 requests a minute, an agent that can hold them, and a budget"};
  }
  return {.remedy = "let testing go on"};
}

}  // namespace ripplemap::query
