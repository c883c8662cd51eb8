#include "questions/perimeter/policy_reader.h"

#include <absl/strings/numbers.h>
#include <yaml-cpp/yaml.h>

#include <algorithm>

#include "plumbing/base/error.h"

namespace ripplemap::perimeter {
namespace {

constexpr size_t kMaxChoices = 100000;

// A missing key gives a null node, of which any key can be asked again.
YAML::Node At(const YAML::Node& node, const char* key) {
  return node.IsMap() && node[key] ? node[key] : YAML::Node();
}

void RequireOnly(const YAML::Node& node, std::initializer_list<std::string_view> keys) {
  if (!node.IsMap() && !node.IsNull()) throw Error("line {} should start a mapping", node.Mark().line + 1);
  for (const auto& entry : node) {
    if (std::ranges::count(keys, entry.first.Scalar()) == 0)
      throw Error("Ripplemap can't tell what {:?} does", entry.first.Scalar());
  }
}

// The selector matches what any one of these does. They say nothing of namespaces.
std::vector<Pods> ReadSelector(const YAML::Node& selector) {
  RequireOnly(selector, {"matchLabels", "matchExpressions"});
  std::vector<Pods> choices(1);
  for (const auto& label : At(selector, "matchLabels"))
    choices[0].labels[label.first.Scalar()] = label.second.Scalar();
  std::set<Label> without;
  for (const YAML::Node& expression : At(selector, "matchExpressions")) {
    const std::string key = At(expression, "key").Scalar();
    const std::string how = At(expression, "operator").Scalar();
    if (how == "NotIn") {
      for (const YAML::Node& value : At(expression, "values")) without.emplace(key, value.Scalar());
      continue;
    }
    if (how != "In") throw Error("Ripplemap can't compare selectors with the operator {:?}", how);
    std::vector<Pods> narrower;
    for (const YAML::Node& value : At(expression, "values")) {
      for (Pods pods : choices) {
        if (pods.labels.try_emplace(key, value.Scalar()).first->second == value.Scalar())
          narrower.push_back(std::move(pods));
      }
      if (narrower.size() > kMaxChoices) throw Error("a selector has over {} combinations", kMaxChoices);
    }
    choices = std::move(narrower);
  }
  if (choices.size() * without.size() > kMaxChoices)
    throw Error("a selector has over {} combinations", kMaxChoices);
  for (Pods& pods : choices) pods.without = without;
  return choices;
}

AddressSet ReadBlock(const YAML::Node& cidr) {
  const std::optional<AddressRange> range = AddressRange::Parse(cidr.Scalar());
  if (!range) throw Error("{:?} is no prefix", cidr.Scalar());
  return AddressSet(*range);
}

void ReadPeer(const YAML::Node& peer, const Labels& own_namespace, Grant& grant) {
  RequireOnly(peer, {"ipBlock", "namespaceSelector", "podSelector"});
  if (const YAML::Node block = At(peer, "ipBlock"); !block.IsNull()) {
    RequireOnly(block, {"cidr", "except"});
    AddressSet addresses = ReadBlock(At(block, "cidr"));
    for (const YAML::Node& hole : At(block, "except")) addresses = addresses.Without(ReadBlock(hole));
    return grant.addresses.Add(addresses);
  }
  const YAML::Node spaces = At(peer, "namespaceSelector");
  const std::vector<Pods> choices = ReadSelector(At(peer, "podSelector"));
  for (const Pods& space : spaces.IsNull() ? std::vector{Pods{own_namespace}} : ReadSelector(spaces)) {
    if (!space.without.empty()) throw Error("Ripplemap can't compare namespace selectors with \"NotIn\"");
    for (const Pods& pods : choices) grant.pods.push_back({pods.labels, space.labels, pods.without});
    if (grant.pods.size() > kMaxChoices) throw Error("a rule has over {} peers", kMaxChoices);
  }
}

Ports ReadPorts(const YAML::Node& port) {
  RequireOnly(port, {"protocol", "port", "endPort"});
  Ports ports = {.protocol = At(port, "protocol").IsNull() ? "TCP" : At(port, "protocol").Scalar()};
  if (At(port, "port").IsNull()) return ports;
  if (!absl::SimpleAtoi(At(port, "port").Scalar(), &ports.first)) ports.name = At(port, "port").Scalar();
  ports.last = At(port, "endPort").IsNull() ? ports.first : At(port, "endPort").as<int>();
  return ports;
}

std::vector<Grant> ReadGrants(const YAML::Node& rules, const char* peers_key, const Labels& own_namespace) {
  std::vector<Grant> grants;
  for (const YAML::Node& rule : rules) {
    RequireOnly(rule, {peers_key, "ports"});
    Grant grant;
    for (const YAML::Node& peer : At(rule, peers_key)) ReadPeer(peer, own_namespace, grant);
    if (At(rule, peers_key).size() == 0) {
      grant.pods.emplace_back();
      for (const Address& any : {Address::FromV4(0), Address()})
        grant.addresses.Add(AddressSet::FamilyOf(any));
    }
    if (At(rule, "ports").size() == 0) grants.push_back(grant);
    for (const YAML::Node& port : At(rule, "ports")) grants.emplace_back(grant).ports = ReadPorts(port);
  }
  return grants;
}

void ReadDocument(const YAML::Node& document, const std::string& name, const std::vector<Policy>& applied,
                  std::vector<Policy>& policies) {
  const YAML::Node metadata = At(document, "metadata");
  if (At(At(metadata, "labels"), "ripplemap-perimeter").Scalar() != name) return;
  const std::string service = At(At(metadata, "annotations"), "ripplemap-service").Scalar();
  Labels space = {{kNamespaceNameLabel, At(metadata, "namespace").Scalar()}};
  const auto twin = std::ranges::find(applied, service, &Policy::service);
  if (At(metadata, "namespace").IsNull() && twin != applied.end()) space = twin->target.namespace_labels;

  const YAML::Node spec = At(document, "spec");
  RequireOnly(spec, {"podSelector", "policyTypes", "ingress", "egress"});
  std::vector<bool> directions;
  for (const YAML::Node& type : At(spec, "policyTypes")) directions.push_back(type.Scalar() == "Egress");
  if (directions.empty())
    directions = At(spec, "egress").size() > 0 ? std::vector{false, true} : std::vector{false};
  for (const bool egress : directions) {
    const std::vector<Grant> grants =
        ReadGrants(At(spec, egress ? "egress" : "ingress"), egress ? "to" : "from", space);
    for (const Pods& pods : ReadSelector(At(spec, "podSelector")))
      policies.push_back({service, {pods.labels, space, pods.without}, egress, grants});
  }
}

}  // namespace

bool Ports::Include(const Ports& other) const {
  const bool all = first == 0 && last == UINT16_MAX;
  return (protocol.empty() || protocol == other.protocol) &&
         (all || (name == other.name && first <= other.first && other.last <= last));
}

std::string Ports::ToString() const {
  if (protocol.empty()) return "every port";
  if (!name.empty()) return fmt::format("{} port {}", protocol, name);
  return fmt::format("{} port {}{}", protocol, first, first == last ? "" : fmt::format("-{}", last));
}

std::vector<Policy> ReadPolicies(const std::string& text, const std::string& name,
                                 const std::vector<Policy>& applied) {
  std::vector<Policy> policies;
  try {
    for (const YAML::Node& document : YAML::LoadAll(text)) {
      ReadDocument(document, name, applied, policies);
      for (const YAML::Node& item : At(document, "items")) ReadDocument(item, name, applied, policies);
    }
  } catch (const YAML::Exception& error) {
    throw Error("they are not policies in YAML: {}", error.what());
  }
  return policies;
}

}  // namespace ripplemap::perimeter
