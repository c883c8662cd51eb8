#include "questions/query/unknowns.h"

#include <fmt/format.h>

#include <algorithm>

namespace ripplemap::query {
namespace {

std::string Remedy(const pb::Untested&) {
  return "send one of its instances at least 100 new connections a minute";
}

std::string Remedy(const pb::Unresolved&) {
  return "let testing go on, or run an instance on a host that it shares with no suspect";
}

std::string Remedy(const pb::Unexplained& traffic) {
  if (traffic.to().empty()) return "add the server to the catalog";
  if (traffic.host().empty()) return "add the client to the catalog and run an agent on it";
  if (traffic.transport() == "udp") return "experiments can't test UDP; ask the host's owner";
  if (traffic.transport() == "pooled") return "have the client open new connections for a while";
  return "let testing go on; if it stays, look for a client that is no service, such as a cron job";
}

template <typename Entry>
void List(const Entry& entry, google::protobuf::RepeatedPtrField<Entry>& out) {
  Entry& copy = *out.Add() = entry;
  if (copy.remedy().empty()) copy.set_remedy(Remedy(entry));
}

// Copies the weightiest relevant entries to `out`, and returns how many are relevant.
template <typename Entry>
uint32_t Select(const google::protobuf::RepeatedPtrField<Entry>& entries, const auto& relevant,
                const auto& weight, size_t limit, google::protobuf::RepeatedPtrField<Entry>& out) {
  std::vector<std::pair<double, int>> ranked;
  for (int i = 0; i < entries.size(); ++i) {
    if (relevant(entries[i])) ranked.emplace_back(-weight(entries[i]), i);
  }
  limit = std::min(limit, ranked.size());
  std::ranges::partial_sort(ranked, ranked.begin() + limit);
  for (size_t i = 0; i < limit; ++i) List(entries[ranked[i].second], out);
  return ranked.size();
}

void AddNotes(const Graph& graph, pb::Unknowns& unknowns) {
  const auto note = [&](size_t count, std::string_view noun, std::string_view consequence) {
    if (count > 0) unknowns.add_notes(fmt::format("{}: {}.", Count(count, noun), consequence));
  };
  note(unknowns.untested_count(), "untested service", "calls from there may be missing");
  note(unknowns.unresolved_count(), "unresolved ripple", "a real effect whose cause isn't yet proved");
  note(unknowns.unexplained_count(), "unexplained channel", "traffic that no edge accounts for");
  note(graph.map().unheard_hosts_size(), "unheard host", "no records for a day, so any call may be missing");
  if (graph.catalog().service_count() == 0) {
    unknowns.add_notes("This map has no catalog, so hosts, sites and labels are unknown.");
  }
  unknowns.add_notes(
      "A missing edge proves nothing: rare calls take time to find, and pooled or UDP ones "
      "can't be tested.");
}

void SetExplainedShare(const Graph& graph, pb::Coverage& coverage) {
  double total = 0;
  double unexplained = 0;
  for (const ServiceId id : graph.services()) total += graph.requests_per_s(id);
  for (const pb::Unexplained& traffic : graph.map().unexplained()) {
    if (!traffic.to().empty() && traffic.transport() == "tcp") unexplained += traffic.connections_per_s();
  }
  if (total > 0) coverage.set_explained_share(std::max(0.0, 1 - unexplained / total));
}

}  // namespace

Relevance Touching(const Graph& graph, const ServiceSet& services) {
  const auto in = [&](const std::string& name) { return graph.Contains(services, name); };
  const auto touches = [&](const Channel& channel) {
    return (channel.to != kNoService && services[channel.to]) ||
           std::ranges::any_of(channel.clients, [&](ServiceId id) { return services[id]; });
  };
  return {.untested = [in](const auto& entry) { return in(entry.service()); },
          .unresolved = [in](const auto& entry) { return in(entry.from()) || in(entry.to()); },
          .unexplained = touches};
}

pb::Unknowns FindUnknowns(const Graph& graph, const Relevance& relevance, size_t limit) {
  const pb::Map& map = graph.map();
  const auto traffic = [&](const pb::Untested& entry) {
    const ServiceId id = graph.Find(entry.service());
    return id == kNoService ? 0 : graph.requests_per_s(id);
  };
  pb::Unknowns unknowns;
  unknowns.set_untested_count(
      Select(map.untested(), relevance.untested, traffic, limit, *unknowns.mutable_untested()));
  unknowns.set_unresolved_count(Select(map.unresolved(), relevance.unresolved,
                                       std::mem_fn(&pb::Unresolved::statistic), limit,
                                       *unknowns.mutable_unresolved()));
  for (const Channel& channel : graph.unexplained()) {
    if (!relevance.unexplained(channel)) continue;
    if (unknowns.unexplained_count() < limit) List(*channel.traffic, *unknowns.mutable_unexplained());
    unknowns.set_unexplained_count(unknowns.unexplained_count() + 1);
  }
  AddNotes(graph, unknowns);
  return unknowns;
}

pb::Coverage FindCoverage(const Graph& graph, size_t limit) {
  pb::Unknowns unknowns = FindUnknowns(graph, {}, limit);
  pb::Coverage coverage;
  coverage.set_version(graph.map().version());
  coverage.set_services(graph.services().size());
  for (const ServiceId id : graph.services()) {
    for (const Arc& arc : graph.Outgoing(id)) {
      if (arc.kind != Kind::kCalls) continue;
      coverage.set_calls(coverage.calls() + 1);
      coverage.set_stale(coverage.stale() + arc.edge->stale());
    }
  }
  SetExplainedShare(graph, coverage);
  coverage.set_untested_count(unknowns.untested_count());
  coverage.set_unresolved_count(unknowns.unresolved_count());
  coverage.set_unexplained_count(unknowns.unexplained_count());
  coverage.mutable_untested()->Swap(unknowns.mutable_untested());
  coverage.mutable_unresolved()->Swap(unknowns.mutable_unresolved());
  coverage.mutable_unexplained()->Swap(unknowns.mutable_unexplained());
  coverage.mutable_notes()->Swap(unknowns.mutable_notes());
  return coverage;
}

std::string ClientOf(const pb::Unexplained& traffic) {
  return traffic.host().empty() ? traffic.client_address() : traffic.host();
}

std::string ServerOf(const pb::Unexplained& traffic) {
  if (!traffic.to().empty()) return traffic.to();
  return fmt::format("{} port {}", traffic.server_address(), traffic.port());
}

std::string Count(size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace ripplemap::query
