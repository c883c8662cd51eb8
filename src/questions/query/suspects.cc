#include "questions/query/suspects.h"

#include <algorithm>

namespace ripplemap::query {
namespace {

// Whether nothing on the map comes from it or goes to it, so that its process may never have been found.
ServiceSet FindSilent(const Graph& graph) {
  ServiceSet silent(graph.size());
  for (const ServiceId id : graph.services()) {
    silent[id] = graph.requests_per_s(id) == 0 && graph.Incoming(id).empty() && graph.Outgoing(id).empty() &&
                 graph.UnexplainedInto(id).empty();
  }
  for (const Channel& channel : graph.unexplained()) {
    if (channel.from != kNoService) silent[channel.from] = false;
  }
  return silent;
}

// An agent can miss the owner of a few connections, as while it starts, and their entry stays for a day. If
// it has no traffic now, a known caller on that host accounts for it.
bool IsLeftOver(const Graph& graph, const Channel& channel) {
  if (channel.from != kNoService || channel.calls_per_s > 0 || channel.traffic->transport() == "pooled")
    return false;
  return std::ranges::any_of(channel.clients, [&](ServiceId id) {
    return std::ranges::count(graph.Callees(id), channel.to, &Call::other) > 0;
  });
}

}  // namespace

std::vector<ServiceId> FindSuspects(const Graph& graph, const Failure& failure,
                                    std::span<const ServiceId> affected) {
  const std::vector<double>& lost = failure.lost;
  std::vector<std::vector<ServiceId>> ripples(graph.size());
  for (const pb::Unresolved& ripple : graph.map().unresolved()) {
    if (const ServiceId to = graph.Find(ripple.to()); to != kNoService)
      ripples[to].push_back(graph.Find(ripple.from()));
  }
  std::vector<ServiceId> queue;
  std::ranges::copy_if(graph.services(), std::back_inserter(queue),
                       [&](ServiceId id) { return lost[id] > 0; });
  ServiceSet named(graph.size());
  for (const ServiceId id : queue) named[id] = lost[id] == 1;
  for (const ServiceId id : affected) named[id] = true;
  queue.insert(queue.end(), affected.begin(), affected.end());

  const size_t known = queue.size();
  size_t unnamed = graph.services().size() - std::count(named.begin(), named.end(), true);
  const auto suspect = [&](ServiceId id) {
    if (id == kNoService || named[id]) return;
    named[id] = true;
    --unnamed;
    queue.push_back(id);
  };
  const ServiceSet silent = FindSilent(graph);
  const auto suspect_clients = [&](const Channel* channel) {
    if (channel->doubt == pb::DIRECTION || IsLeftOver(graph, *channel)) return;
    std::ranges::for_each(channel->clients, suspect);
    if (!channel->IsFromNoService() || channel->host == kNoHost) return;
    for (const ServiceId id : graph.catalog().ServicesOn(channel->host)) {
      if (silent[id]) suspect(id);
    }
  };
  std::ranges::for_each(failure.calls, suspect_clients);
  for (size_t i = 0; i < queue.size() && unnamed > 0; ++i) {
    const ServiceId to = queue[i];
    std::ranges::for_each(graph.UnexplainedInto(to), suspect_clients);
    std::ranges::for_each(ripples[to], suspect);
    if (lost[to] > 0) std::ranges::for_each(graph.MaybeInto(to), suspect_clients);
    if (i < known) continue;
    for (const Arc& arc : graph.Incoming(to)) {
      if (arc.kind != Kind::kPrecedes) suspect(arc.other);
    }
  }
  return {queue.begin() + known, queue.end()};
}

}  // namespace ripplemap::query
