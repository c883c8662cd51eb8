#include "questions/query/gaps.h"

#include <fmt/format.h>

#include <algorithm>

#include "engine/catalog/pods.h"
#include "questions/query/unknowns.h"

namespace ripplemap::query {
namespace {

std::vector<std::pair<ServiceId, std::string>> FindUnnamed(const Graph& graph) {
  std::vector<std::pair<ServiceId, std::string>> unnamed;
  for (const pb::Untested& entry : graph.map().untested()) {
    if (entry.unwatched() && !entry.service().empty())
      unnamed.emplace_back(graph.Find(entry.service()), entry.reason());
  }
  if (graph.map().silent_hosts().empty() && graph.map().unheard_hosts().empty()) return unnamed;
  for (const ServiceId id : graph.services()) {
    if (graph.entry(id).leased() && graph.HostsOf(id).empty() && !RunsInPods(graph.catalog(), id))
      unnamed.emplace_back(id, "no agent reports an instance of it, but a silent host may have one");
  }
  return unnamed;
}

}  // namespace

Gaps::Gaps(const Graph& graph) : graph_(graph), unnamed_(FindUnnamed(graph)) {}

size_t Gaps::FindUnwatched(const Watch& watch, size_t limit,
                           google::protobuf::RepeatedPtrField<std::string>& reasons) const {
  size_t count = 0;
  const auto has_room = [&] { return count++ < limit; };
  if (graph_.map().has_unread_since() && has_room()) reasons.Add(kUnreadRecords);
  const Catalog& catalog = graph_.catalog();
  // A callee's own host records each client, and it doesn't matter whose it is.
  const bool callees_suffice = watch.from_anywhere && !watch.to_anywhere;
  for (const auto& [id, reason] : unnamed_) {
    if (((watch.callers[id] && !callees_suffice) || watch.callees[id]) && has_room())
      reasons.Add(fmt::format("Calls of {} may be missing: {}.", graph_.name(id), reason));
  }
  for (HostId host = 0; host < catalog.host_count(); ++host) {
    const bool watched = !graph_.IsSilent(host) && !graph_.IsPartlyWatched(host);
    if (watched && graph_.SeesUnixSockets(host)) continue;
    const char* const state = graph_.IsSilent(host) ? "is silent" : "has ignored interfaces";
    const std::span<const ServiceId> here = catalog.ServicesOn(host);
    const auto caller = std::ranges::find_if(here, [&](ServiceId id) { return watch.callers[id]; });
    const auto callee = std::ranges::find_if(
        here, [&](ServiceId id) { return watch.callees[id] && (caller == here.end() || id != *caller); });
    const std::string& name = catalog.host(host).name();
    if (watched) {
      if (caller != here.end() && callee != here.end() && has_room()) {
        reasons.Add(fmt::format("Unix sockets are not watched on {}, where {} and {} both run.", name,
                                graph_.name(*caller), graph_.name(*callee)));
      } else if (caller == here.end() && watch.from_anywhere && callee != here.end() && has_room()) {
        reasons.Add(
            fmt::format("Not all calls within {} are watched, so a local caller of {} may be missing.", name,
                        graph_.name(*callee)));
      }
    } else if (caller != here.end() && (!callees_suffice || watch.callees[*caller])) {
      if (has_room())
        reasons.Add(
            fmt::format("{} {}, so calls from {} may be missing.", name, state, graph_.name(*caller)));
    } else if (watch.from_anywhere && (watch.to_anywhere || callee != here.end()) && has_room()) {
      reasons.Add(fmt::format("{} {}, so its traffic may be missing.", name, state));
    }
  }
  return count;
}

}  // namespace ripplemap::query
