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
    const std::string hash = fmt::format("-{:08x}", XXH32(graph.name(id).data(), graph.name(id).size(), 0));
    references[id].name = Plain(references[id].name, "-_.", kLongestName - hash.size()) + hash;
  }
  return references;
}

}  // namespace

std::string BackstageComponents(const Graph& graph, std::span<const std::pair<ServiceId, ServiceId>> pairs) {
  const std::vector<Reference> references = ReferencesOf(graph);
  std::vector<std::set<std::string>> depends_on(graph.size());
  for (const auto& [from, to] : pairs) {
    if (from != to && !graph.IsRetired(to)) depends_on[from].insert(references[to].Text());
  }
  std::vector<std::string> documents;
  for (const ServiceId id : graph.services()) {
    if (graph.IsRetired(id)) continue;
    const pb::Catalog::Service& service = graph.entry(id);
    const nlohmann::ordered_json entity = {
        {"apiVersion", "backstage.io/v1alpha1"},
        {"kind", "Component"},
        {"metadata",
         {{"name", references[id].name}, {"namespace", references[id].space}, {"title", service.name()}}},
        {"spec",
         {{"type", "service"},
          {"lifecycle", LabelOr(service, {"lifecycle"}, "production")},
          {"owner", "group:default/" + Plain(LabelOr(service, {"owner", "team"}, "unknown"), "-_.")},
          {"dependsOn", depends_on[id]}}}};
    // JSON is YAML too, and keeps a name such as 404 text.
    documents.push_back(EscapeOddLetters(entity.dump(2)) + "\n");
  }
  return absl::StrJoin(documents, "---\n");
}

}  // namespace ripplemap::query
