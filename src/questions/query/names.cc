#include "questions/query/names.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <numeric>
#include <optional>
#include <tuple>

#include "plumbing/base/endpoint.h"

namespace ripplemap::query {
namespace {

constexpr size_t kMaxSuggestions = 3;
constexpr size_t kMaxTypos = 3;

// Insertions, deletions, substitutions and swaps of neighbours.
size_t EditDistance(std::string_view a, std::string_view b) {
  std::vector<size_t> before(b.size() + 1), last(b.size() + 1), row(b.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (size_t i = 1; i <= a.size(); ++i) {
    before.swap(last);
    last.swap(row);
    row[0] = i;
    for (size_t j = 1; j <= b.size(); ++j) {
      row[j] = std::min({last[j] + 1, row[j - 1] + 1, last[j - 1] + (a[i - 1] != b[j - 1])});
      const bool swapped = i > 1 && j > 1 && a[i - 1] == b[j - 2] && a[i - 2] == b[j - 1];
      if (swapped) row[j] = std::min(row[j], before[j - 2] + 1);
    }
  }
  return row.back();
}

// Lower is closer. `typed` is in lower case.
std::optional<size_t> Closeness(const std::string& typed, const std::string& known) {
  const std::string name = absl::AsciiStrToLower(known);
  if (name == typed) return 0;
  if (name.starts_with(typed)) return 1;
  if (name.find(typed) != std::string::npos) return 2;
  const size_t allowed = std::min(kMaxTypos, 1 + typed.size() / 5);
  if (name.size() > typed.size() + allowed || typed.size() > name.size() + allowed) return std::nullopt;
  const size_t typos = EditDistance(typed, name);
  return typos <= allowed ? std::optional(2 + typos) : std::nullopt;
}

struct Match {
  size_t closeness;
  NameType type;
  size_t length;
  std::string name;

  friend auto operator<=>(const Match&, const Match&) = default;
};

void AddMatches(std::string_view text, NameType type, std::span<const std::string> names,
                std::vector<Match>& matches) {
  const std::string typed = absl::AsciiStrToLower(std::string(text));
  for (const std::string& name : names) {
    if (const auto closeness = Closeness(typed, name))
      matches.push_back({*closeness, type, name.size(), name});
  }
}

// Also by the first part of one.
void AddHostsByAddress(const Graph& graph, std::string_view text, std::vector<Match>& matches) {
  if (text.find_first_of(".:") == std::string_view::npos) return;
  const Catalog& catalog = graph.catalog();
  const std::optional<Address> address = Address::Parse(text);
  const HostId owner = address ? catalog.FindHost(*address) : kNoHost;
  const auto fits = [text](const std::string& listed) { return listed.starts_with(text); };
  for (HostId id = 0; id < catalog.host_count(); ++id) {
    const pb::Catalog::Host& host = catalog.host(id);
    if (!host.retired() && !fits(host.name()) && (id == owner || std::ranges::any_of(host.addresses(), fits)))
      matches.push_back({id != owner, NameType::kHost, host.name().size(), host.name()});
  }
}

void KeepBest(std::vector<Match>& matches, size_t limit) {
  limit = std::min(limit, matches.size());
  std::ranges::partial_sort(matches, matches.begin() + limit);
  matches.resize(limit);
}

std::vector<std::string> Suggest(std::string_view name, std::span<const std::string> known) {
  std::vector<Match> matches;
  AddMatches(name, NameType::kService, known, matches);
  KeepBest(matches, kMaxSuggestions);
  std::vector<std::string> names;
  for (Match& match : matches) names.push_back(std::move(match.name));
  return names;
}

}  // namespace

std::string_view TypeName(NameType type) {
  constexpr std::string_view kNames[] = {"service", "host", "site", "label", "outside"};
  return kNames[static_cast<int>(type)];
}

std::vector<std::string> NamesOf(const Graph& graph, NameType type) {
  std::vector<std::string> names;
  for (const ServiceId id : graph.services()) {
    if (type == NameType::kService) names.push_back(graph.name(id));
    if (type != NameType::kLabel) continue;
    for (const auto& [key, value] : graph.entry(id).labels()) names.push_back(key + "=" + value);
  }
  for (const pb::Catalog::Host& host : graph.map().catalog().hosts()) {
    if (host.retired()) continue;
    if (type == NameType::kHost) names.push_back(host.name());
    if (type == NameType::kSite && !host.site().empty()) names.push_back(host.site());
  }
  if (type == NameType::kOutside) {
    for (const pb::Catalog::Outside& entry : graph.map().catalog().outside()) names.push_back(entry.name());
    for (const Channel* call : graph.outside_calls()) {
      if (call->server_host == kNoHost) names.push_back(call->traffic->server_address());
    }
  }
  if (!std::ranges::is_sorted(names)) std::ranges::sort(names);
  names.erase(std::unique(names.begin(), names.end()), names.end());
  return names;
}

UnknownName::UnknownName(std::string_view type, std::string_view name, std::span<const std::string> known)
    : UnknownName(Suggest(name, known), type, name) {}

UnknownName::UnknownName(std::vector<std::string> suggestions, std::string_view type, std::string_view name)
    : NotFound("the map has no {} \"{:.100}\"{}", type, name,
               suggestions.empty() ? "" : fmt::format("; did you mean {}?", fmt::join(suggestions, " or "))),
      suggestions_(std::move(suggestions)) {}

ServiceId ServiceAt(const Catalog& catalog, std::string_view socket) {
  const std::optional<Endpoint> endpoint = Endpoint::Parse(socket);
  const std::optional<Address> address = endpoint ? Address::Parse(endpoint->host) : std::nullopt;
  if (!address) return kNoService;
  const ServiceId by_tcp = catalog.FindServer(kNoHost, {*address, endpoint->port}).service;
  return by_tcp != kNoService ? by_tcp
                              : catalog.FindServer(kNoHost, {*address, endpoint->port, true}).service;
}

pb::SearchResults Search(const Graph& graph, std::string_view text, size_t limit) {
  std::vector<Match> matches;
  for (const NameType type : kNameTypes) AddMatches(text, type, NamesOf(graph, type), matches);
  AddHostsByAddress(graph, text, matches);
  if (const ServiceId id = ServiceAt(graph.catalog(), text); id != kNoService)
    matches.push_back({0, NameType::kService, 0, graph.name(id)});
  KeepBest(matches, limit);
  pb::SearchResults results;
  results.set_version(graph.map().version());
  for (const Match& match : matches) {
    pb::SearchResults::Match* result = results.add_matches();
    result->set_type(std::string(TypeName(match.type)));
    result->set_name(match.name);
  }
  return results;
}

}  // namespace ripplemap::query
