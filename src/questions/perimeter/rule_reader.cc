#include "questions/perimeter/rule_reader.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <yaml-cpp/yaml.h>

#include "plumbing/base/error.h"
#include "questions/query/export.h"

namespace ripplemap::perimeter {
namespace {

constexpr char kChainPrefix[] = "service_";

class NftablesReader {
 public:
  NftablesReader(const std::string& name, const Catalog& catalog)
      : wanted_("ripplemap_" + name), catalog_(catalog) {}

  void ReadLine(absl::string_view line) {
    line = absl::StripAsciiWhitespace(line);
    if (absl::ConsumePrefix(&line, "# Service ")) {
      comment_ = std::string(line);
      return;
    }
    const Words words =
        absl::StrSplit(line.substr(0, line.find('#')), absl::ByAnyChar(" \t,{};"), absl::SkipEmpty());
    if (words.size() >= 3 && words[0] == "table") ours_ = words[2] == wanted_;
    found_ |= ours_;
    if (!ours_) return;
    if (words.size() >= 2 && (words[0] == "chain" || words[0] == "set" || words[0] == "map")) {
      block_ = words[1];
      if (block_.starts_with(kChainPrefix)) names_[block_] = NameOfChain();
    }
    for (size_t i = 0; i < words.size(); ++i) {
      if (const auto range = AddressRange::Parse(words[i])) ReadElement(*range, std::span(words).subspan(i));
    }
  }

  Rules Finish() {
    if (!found_)
      throw Error("the rules in force have no table {}; if they have another name, pass --name", wanted_);
    Rules rules;
    for (const auto& [chain, service] : names_) (rules[{service}] = chains_[chain]).addresses.Add(inside_);
    if (!egress_.guarded.empty()) rules[{.egress = true}] = egress_;
    return rules;
  }

 private:
  using Words = std::vector<std::string>;

  std::string NameOfChain() {
    ServiceId id = 0;
    if (!comment_.empty()) return std::exchange(comment_, "");
    const bool known =
        absl::SimpleAtoi(absl::StripPrefix(block_, kChainPrefix), &id) && id < catalog_.service_count();
    return known ? query::Printable(catalog_.service(id).name()) : block_;
  }

  // A socket is "ADDRESS . PORT", and in a map ": jump CHAIN" follows it.
  void ReadElement(const AddressRange& range, std::span<const std::string> words) {
    if (block_.starts_with(kChainPrefix)) chains_[block_].addresses.Add(range);
    if (block_.starts_with("inside_")) inside_.Add(range);
    if (words.size() < 3 || words[1] != ".") return;
    const std::string socket = fmt::format("{} port {}{}", range.ToString(), words[2],
                                           block_.starts_with("guarded_udp") ? " udp" : "");
    if (block_.starts_with("forbidden_")) egress_.guarded.insert(socket);
    if (block_.starts_with("guarded_") && words.size() >= 6) chains_[words[5]].guarded.insert(socket);
  }

  const std::string wanted_;
  const Catalog& catalog_;
  bool found_ = false;
  bool ours_ = false;
  std::string comment_;
  std::string block_;
  AddressSet inside_;
  Rule egress_;
  std::map<std::string, Rule> chains_;
  std::map<std::string, std::string> names_;  // of each chain's service
};

// A missing key gives a null node, of which any key can be asked again.
YAML::Node At(const YAML::Node& node, const char* key) {
  return node.IsMap() && node[key] ? node[key] : YAML::Node();
}

// The label values that it matches, or "*".
std::vector<std::string> Matches(const YAML::Node& selector) {
  std::vector<std::string> values;
  for (const auto& label : At(selector, "matchLabels")) values.push_back(label.second.Scalar());
  for (const YAML::Node& expression : At(selector, "matchExpressions")) {
    if (At(expression, "operator").Scalar() != "In") values.emplace_back("*");
    for (const YAML::Node& value : At(expression, "values")) values.push_back(value.Scalar());
  }
  if (values.empty()) values.emplace_back("*");
  return values;
}

void ReadPeer(const YAML::Node& peer, Rule& rule) {
  if (const auto range = AddressRange::Parse(At(At(peer, "ipBlock"), "cidr").Scalar()))
    return rule.addresses.Add(*range);
  for (const std::string& space : Matches(At(peer, "namespaceSelector"))) {
    for (const std::string& pod : Matches(At(peer, "podSelector")))
      rule.openings.insert(fmt::format("pods {}{}", pod, space == "*" ? "" : " in " + space));
  }
}

void ReadPolicyRules(const YAML::Node& list, const char* peers_key, Rule& rule) {
  for (const YAML::Node& entry : list) {
    const YAML::Node peers = At(entry, peers_key);
    for (const YAML::Node& peer : peers) ReadPeer(peer, rule);
    const char* who = peers.size() == 0 ? "everyone, on " : "";
    if (At(entry, "ports").size() == 0) rule.openings.insert(fmt::format("{}every port", who));
    for (const YAML::Node& port : At(entry, "ports")) {
      const std::string first = At(port, "port").Scalar();
      const std::string last = At(port, "endPort").Scalar();
      rule.openings.insert(fmt::format("{}{} port {}{}", who, At(port, "protocol").Scalar(),
                                       first.empty() ? "any" : first, last.empty() ? "" : "-" + last));
    }
  }
}

void ReadPolicy(const YAML::Node& policy, const std::string& name, Rules& rules) {
  for (const YAML::Node& item : At(policy, "items")) ReadPolicy(item, name, rules);
  const YAML::Node metadata = At(policy, "metadata");
  if (At(At(metadata, "labels"), "ripplemap-perimeter").Scalar() != name) return;
  const std::string service = At(At(metadata, "annotations"), "ripplemap-service").Scalar();
  const YAML::Node spec = At(policy, "spec");
  for (const YAML::Node& type : At(spec, "policyTypes")) {
    const bool egress = type.Scalar() == "Egress";
    ReadPolicyRules(At(spec, egress ? "egress" : "ingress"), egress ? "to" : "from",
                    rules[{service, egress}]);
  }
}

}  // namespace

Rules ReadNftables(const std::string& text, const std::string& name, const Catalog& catalog) {
  NftablesReader reader(name, catalog);
  for (const absl::string_view line : absl::StrSplit(text, '\n')) reader.ReadLine(line);
  return reader.Finish();
}

Rules ReadPolicies(const std::string& text, const std::string& name) {
  Rules rules;
  try {
    for (const YAML::Node& document : YAML::LoadAll(text)) ReadPolicy(document, name, rules);
  } catch (const YAML::Exception& error) {
    throw Error("the rules in force are not policies in YAML: {}", error.what());
  }
  if (rules.empty())
    throw Error(
        "the rules in force have no policy of the perimeter {:?}; if they have another name, pass --name",
        name);
  return rules;
}

}  // namespace ripplemap::perimeter
