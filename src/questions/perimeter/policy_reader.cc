#include "questions/perimeter/policy_reader.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "plumbing/base/error.h"
#include "plumbing/base/request_scope.h"
#include "plumbing/yaml/documents.h"

namespace ripplemap::perimeter {
namespace {

constexpr size_t kMaxChoices = 100000;

// Selectors, peers and ports multiply each other, so every copy is paid for before it is made.
class Room {
 public:
  explicit Room(size_t text_bytes) : left_(kLeastBytes + kBytesPerByte * text_bytes) {}

  void Take(size_t bytes) {
    RequestScope::Check();
    if (bytes > left_) throw Error("their selectors, peers and ports have too many combinations");
    left_ -= bytes;
  }

  const Pods& Take(const Pods& pods) {
    Take(sizeof pods + BytesOf(pods.labels) + BytesOf(pods.namespace_labels) + BytesOf(pods.without));
    for (const auto& choice : pods.one_of) Take(sizeof choice + choice.first.size());
    for (const std::string& key : pods.absent) Take(sizeof(Label) + key.size());
    return pods;
  }

  const Grant& Take(const Grant& grant) {
    Take(sizeof grant + grant.ports.name.size() + grant.ports.protocol.size() +
         grant.addresses.Ranges().size() * sizeof(AddressRange));
    for (const Pods& pods : grant.pods) Take(pods);
    return grant;
  }

 private:
  static constexpr size_t kLeastBytes = 128 << 20;
  static constexpr size_t kBytesPerByte = 32;

  template <typename SomeLabels>
  static size_t BytesOf(const SomeLabels& labels) {
    size_t bytes = 0;
    for (const auto& [key, value] : labels) bytes += sizeof(Label) + key.size() + value.size();
    return bytes;
  }

  size_t left_;
};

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
std::vector<Pods> ReadSelector(const YAML::Node& selector, Room& room) {
  RequireOnly(selector, {"matchLabels", "matchExpressions"});
  std::vector<Pods> choices(1);
  for (const auto& label : At(selector, "matchLabels"))
    choices[0].labels[label.first.Scalar()] = label.second.Scalar();
  Pods rest;  // what all the choices ask besides
  for (const YAML::Node& expression : At(selector, "matchExpressions")) {
    const std::string key = At(expression, "key").Scalar();
    const std::string how = At(expression, "operator").Scalar();
    if (how == "NotIn") {
      for (const YAML::Node& value : At(expression, "values")) rest.without.emplace(key, value.Scalar());
      continue;
    }
    if (how == "Exists") {
      rest.one_of[key];
      continue;
    }
    if (how == "DoesNotExist") {
      rest.absent.insert(key);
      continue;
    }
    if (how != "In") throw Error("Ripplemap can't compare selectors with the operator {:?}", how);
    std::vector<Pods> narrower;
    for (const YAML::Node& value : At(expression, "values")) {
      for (const Pods& choice : choices) {
        Pods pods = room.Take(choice);
        if (pods.labels.try_emplace(key, value.Scalar()).first->second == value.Scalar())
          narrower.push_back(std::move(pods));
      }
      if (narrower.size() > kMaxChoices) throw Error("a selector has over {} combinations", kMaxChoices);
    }
    choices = std::move(narrower);
  }
  if (choices.size() * rest.without.size() > kMaxChoices)
    throw Error("a selector has over {} combinations", kMaxChoices);
  for (Pods& pods : choices) {
    rest.labels = pods.labels;
    pods = room.Take(rest);
  }
  return choices;
}

AddressRange ReadBlock(const YAML::Node& cidr) {
  const std::optional<AddressRange> range = AddressRange::Parse(cidr.Scalar());
  if (!range) throw Error("{:?} is no prefix", cidr.Scalar());
  return *range;
}

void ReadPeer(const YAML::Node& peer, const Labels& own_namespace, Grant& grant, Room& room) {
  RequireOnly(peer, {"ipBlock", "namespaceSelector", "podSelector"});
  if (const YAML::Node block = At(peer, "ipBlock"); !block.IsNull()) {
    RequireOnly(block, {"cidr", "except"});
    AddressSet holes;
    for (const YAML::Node& hole : At(block, "except")) holes.Add(ReadBlock(hole));
    for (const AddressRange& range : AddressSet(ReadBlock(At(block, "cidr"))).Without(holes).Ranges())
      grant.addresses.Add(range);
    return;
  }
  const YAML::Node spaces = At(peer, "namespaceSelector");
  const std::vector<Pods> choices = ReadSelector(At(peer, "podSelector"), room);
  for (const Pods& space : spaces.IsNull() ? std::vector{Pods{own_namespace}} : ReadSelector(spaces, room)) {
    if (space != Pods{space.labels})
      throw Error(
          "Ripplemap can't compare namespace selectors with \"NotIn\", \"Exists\" or \"DoesNotExist\"");
    for (const Pods& pods : choices) grant.pods.push_back(room.Take(pods.In(space.labels)));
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

std::vector<Grant> ReadGrants(const YAML::Node& rules, const char* peers_key, const Labels& own_namespace,
                              Room& room) {
  std::vector<Grant> grants;
  for (const YAML::Node& rule : rules) {
    RequireOnly(rule, {peers_key, "ports"});
    Grant grant;
    for (const YAML::Node& peer : At(rule, peers_key)) ReadPeer(peer, own_namespace, grant, room);
    if (At(rule, peers_key).size() == 0) {
      grant.pods.emplace_back();
      for (const Address& any : {Address::FromV4(0), Address()})
        grant.addresses.Add(AddressSet::FamilyOf(any));
    }
    if (At(rule, "ports").size() == 0) grants.push_back(room.Take(grant));
    for (const YAML::Node& port : At(rule, "ports"))
      grants.emplace_back(room.Take(grant)).ports = ReadPorts(port);
  }
  return grants;
}

void ReadDocument(const YAML::Node& document, const std::string& name, const std::vector<Policy>& applied,
                  std::vector<Policy>& policies, Room& room) {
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
        ReadGrants(At(spec, egress ? "egress" : "ingress"), egress ? "to" : "from", space, room);
    for (const Pods& pods : ReadSelector(At(spec, "podSelector"), room)) {
      for (const Grant& grant : grants) room.Take(grant);
      room.Take(service.size());
      policies.push_back({service, room.Take(pods.In(space)), egress, grants});
    }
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
  Room room(text.size());
  try {
    for (const YAML::Node& document : LoadYamlDocuments(text)) {
      ReadDocument(document, name, applied, policies, room);
      for (const YAML::Node& item : At(document, "items")) ReadDocument(item, name, applied, policies, room);
    }
  } catch (const YAML::Exception& error) {
    throw Error("they are not policies in YAML: {}", error.what());
  }
  return policies;
}

}  // namespace ripplemap::perimeter
