#include "questions/query/backstage.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "plumbing/base/printable.h"

namespace ripplemap::query {
namespace {

constexpr size_t kLongestName = 63;

struct Reference {
  std::string space;
  std::string name;

  std::string Text() const { return fmt::format("component:{}/{}", space, name); }
};

// Runs of ASCII letters and digits, each joined to the next by one of `joiners`, or else by a dash.
std::string Plain(std::string_view text, std::string_view joiners, size_t longest = kLongestName) {
  std::string plain;
  for (const char letter : text) {
    if (absl::ascii_isalnum(letter)) {
      plain += letter;
    } else if (!plain.empty() && absl::ascii_isalnum(plain.back())) {
      plain += joiners.find(letter) == std::string_view::npos ? '-' : letter;
    }
  }
  plain.resize(std::min(plain.size(), longest));
  if (!plain.empty() && !absl::ascii_isalnum(plain.back())) plain.pop_back();
  return plain.empty() ? "unnamed" : plain;
}

std::string LabelOr(const pb::Catalog::Service& service, std::initializer_list<const char*> keys,
                    const std::string& otherwise) {
  for (const char* key : keys) {
    const auto found = service.labels().find(key);
    if (found != service.labels().end() && !found->second.empty()) return found->second;
  }
  return otherwise;
}

// A workload's namespace becomes Backstage's.
Reference ReferenceTo(const std::string& service) {
  const size_t slash = service.rfind('/');
  if (slash == std::string::npos) return {"default", Plain(service, "-_.")};
  return {absl::AsciiStrToLower(Plain(service.substr(0, slash), "-")),
          Plain(service.substr(slash + 1), "-_.")};
}

std::string WithHash(const std::string& name, const std::string& of) {
  const std::string hash = fmt::format("-{:08x}", XXH32(of.data(), of.size(), 0));
  return Plain(name, "-_.", kLongestName - hash.size()) + hash;
}

// Backstage ignores case. Those that would share a reference each get a hash of their own name.
std::vector<Reference> ReferencesOf(const Graph& graph) {
  std::vector<Reference> references(graph.size());
  absl::flat_hash_map<std::string, int> uses;
  for (const ServiceId id : graph.services()) {
    references[id] = ReferenceTo(graph.name(id));
    ++uses[absl::AsciiStrToLower(references[id].Text())];
  }
  for (const ServiceId id : graph.services()) {
    if (uses[absl::AsciiStrToLower(references[id].Text())] == 1) continue;
    references[id].name = WithHash(references[id].name, graph.name(id));
  }
  return references;
}

// The whole reference, if the text is a group's or a user's, in the form [KIND:][NAMESPACE/]NAME.
std::optional<std::string> AsReference(const std::string& text) {
  const size_t colon = text.find(':');
  const std::string kind =
      colon == std::string::npos ? "group" : absl::AsciiStrToLower(text.substr(0, colon));
  if (kind != "group" && kind != "user") return std::nullopt;
  const std::string path = (text.find('/') == std::string::npos ? "default/" : "") + text.substr(colon + 1);
  const Reference valid = ReferenceTo(path);
  return path == valid.space + "/" + valid.name ? std::optional(kind + ":" + path) : std::nullopt;
}

std::string OwnerOf(const pb::Catalog::Service& service) {
  return LabelOr(service, {"owner", "team"}, "unknown");
}

// By their labels. A valid name stays, since that group is defined elsewhere. Any other gets a hash if it
// would share its group.
absl::flat_hash_map<std::string, std::string> OwnersOf(const Graph& graph) {
  constexpr char kGroup[] = "group:default/";
  absl::flat_hash_map<std::string, std::string> owners;
  absl::flat_hash_map<std::string, int> uses;
  for (const ServiceId id : graph.services()) {
    const std::string label = OwnerOf(graph.entry(id));
    if (owners.contains(label)) continue;
    owners[label] = AsReference(label).value_or(kGroup + Plain(label, "-_."));
    ++uses[absl::AsciiStrToLower(owners[label])];
  }
  for (auto& [label, owner] : owners) {
    if (uses[absl::AsciiStrToLower(owner)] > 1 && !AsReference(label))
      owner = kGroup + WithHash(label, label);
  }
  return owners;
}

}  // namespace

std::string BackstageComponents(const Graph& graph, std::span<const std::pair<ServiceId, ServiceId>> pairs,
                                const std::string& caveats) {
  const std::vector<Reference> references = ReferencesOf(graph);
  const auto owners = OwnersOf(graph);
  std::vector<std::set<std::string>> depends_on(graph.size());
  for (const auto& [from, to] : pairs) {
    if (from != to && !graph.IsRetired(to)) depends_on[from].insert(references[to].Text());
  }
  std::vector<std::string> documents;
  for (const ServiceId id : graph.services()) {
    if (graph.IsRetired(id)) continue;
    const pb::Catalog::Service& service = graph.entry(id);
    const nlohmann::ordered_json entity = {{"apiVersion", "backstage.io/v1alpha1"},
                                           {"kind", "Component"},
                                           {"metadata",
                                            {{"name", references[id].name},
                                             {"namespace", references[id].space},
                                             {"title", service.name()},
                                             {"annotations", {{"ripplemap.io/caveats", caveats}}}}},
                                           {"spec",
                                            {{"type", "service"},
                                             {"lifecycle", LabelOr(service, {"lifecycle"}, "production")},
                                             {"owner", owners.at(OwnerOf(service))},
                                             {"dependsOn", depends_on[id]}}}};
    // JSON is YAML too, and keeps a name such as 404 text.
    documents.push_back(EscapeOddLetters(entity.dump(2)) + "\n");
  }
  return absl::StrJoin(documents, "---\n");
}

}  // namespace ripplemap::query
