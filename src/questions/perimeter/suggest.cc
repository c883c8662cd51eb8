#include "questions/perimeter/suggest.h"

#include <algorithm>
#include <map>

#include "questions/query/communities.h"
#include "questions/query/unknowns.h"

namespace ripplemap::perimeter {
namespace {

using query::Call;
using query::Graph;
using Suggestion = pb::PerimeterSuggestions::Suggestion;

// Each candidate set, with the label that names it; empty for a community.
std::map<std::vector<ServiceId>, std::string> Candidates(const Graph& graph,
                                                         const std::vector<ServiceId>& leaders) {
  std::map<std::string, std::vector<ServiceId>> labelled;
  std::map<uint32_t, std::vector<ServiceId>> communities;

  for (const ServiceId id : graph.services()) {
    communities[leaders[id]].push_back(id);
    for (const auto& [key, value] : graph.entry(id).labels()) labelled[key + "=" + value].push_back(id);
  }
  std::map<std::vector<ServiceId>, std::string> candidates;
  for (const auto& [label, services] : labelled) candidates.emplace(services, label);
  for (const auto& [community, services] : communities) candidates.emplace(services, "");
  return candidates;
}

Suggestion Measure(const Graph& graph, const std::vector<ServiceId>& services,
                   const std::vector<uint32_t>& unexplained) {
  query::ServiceSet inside(graph.size());
  for (const ServiceId id : services) inside[id] = true;
  const auto calls = [&](std::span<const Call> all, bool within) {
    return std::ranges::count_if(all, [&](const Call& call) { return inside[call.other] == within; });
  };
  Suggestion suggestion;
  for (const ServiceId id : services) {
    suggestion.add_services(graph.name(id));
    suggestion.set_unexplained(suggestion.unexplained() + unexplained[id]);
    suggestion.set_internal_edges(suggestion.internal_edges() + calls(graph.Callees(id), true));
    suggestion.set_edges_in(suggestion.edges_in() + calls(graph.Callers(id), false));
    suggestion.set_edges_out(suggestion.edges_out() + calls(graph.Callees(id), false));
  }
  return suggestion;
}

}  // namespace

pb::PerimeterSuggestions SuggestPerimeters(const Graph& graph, size_t limit) {
  const std::vector<ServiceId> leaders = query::FindCommunities(graph);
  std::vector<uint32_t> unexplained(graph.size());
  for (const query::Channel& channel : graph.unexplained()) {
    if (channel.to != kNoService && channel.from == kNoService) ++unexplained[channel.to];
  }
  std::vector<Suggestion> suggestions;
  for (const auto& [services, label] : Candidates(graph, leaders)) {
    if (services.size() < 2 || services.size() > graph.services().size() / 2) continue;
    Suggestion suggestion = Measure(graph, services, unexplained);
    suggestion.set_label(label);
    if (label.empty()) suggestion.set_around(graph.name(leaders[services[0]]));
    if (suggestion.internal_edges() > 0) suggestions.push_back(std::move(suggestion));
  }
  std::ranges::stable_sort(suggestions, {}, [](const Suggestion& s) {
    // Without the unexplained channels, the least mapped corners would come first.
    return (1.0 + s.edges_in() + s.edges_out() + s.unexplained()) / s.internal_edges();
  });
  suggestions.resize(std::min(limit, suggestions.size()));
  pb::PerimeterSuggestions answer;
  answer.set_version(graph.map().version());
  answer.mutable_suggestions()->Add(suggestions.begin(), suggestions.end());
  *answer.mutable_unknowns() = query::FindUnknowns(graph, {});
  return answer;
}

}  // namespace ripplemap::perimeter
