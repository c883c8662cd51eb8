#include "questions/perimeter/network_policy.h"

#include <yaml-cpp/yaml.h>

#include <nlohmann/json.hpp>
#include <regex>

#include "plumbing/base/error.h"
#include "questions/perimeter/firewall.h"

namespace ripplemap::perimeter {
namespace {

using Json = nlohmann::ordered_json;
constexpr size_t kMaxLabelValue = 63;
constexpr uint32_t kMaxPort = 65535;

// Values are quoted, or a pod labelled "no" or "1.0" would not be matched.
void Emit(const Json& value, YAML::Emitter& out) {
  if (value.is_object()) {
    out << (value.empty() ? YAML::Flow : YAML::Block) << YAML::BeginMap;
    for (const auto& entry : value.items())
      Emit(entry.value(), out << YAML::Key << entry.key() << YAML::Value);
    out << YAML::EndMap;
  } else if (value.is_array()) {
    out << YAML::BeginSeq;
    for (const Json& item : value) Emit(item, out);
    out << YAML::EndSeq;
  } else if (value.is_string()) {
    out << YAML::DoubleQuoted << value.get<std::string>();
  } else {
    out << value.get<uint32_t>();
  }
}

Json TcpPort(uint32_t port) { return {{"protocol", "TCP"}, {"port", port}}; }

Json NotTcp() { return Json::array({{{"protocol", "UDP"}}, {{"protocol", "SCTP"}}}); }

// A policy closes all of a pod's ports, and the map speaks for only one.
Json AllPortsBut(uint32_t port) {
  Json ports = NotTcp();
  for (const auto& [first, last] : {std::pair(1u, port - 1), std::pair(port + 1, kMaxPort)}) {
    if (first <= last) ports.push_back({{"protocol", "TCP"}, {"port", first}, {"endPort", last}});
  }
  return ports;
}

Json AddressPeer(const Address& address) {
  return {{"ipBlock", {{"cidr", address.ToString() + (address.IsV4() ? "/32" : "/128")}}}};
}

class PolicyWriter {
 public:
  PolicyWriter(const Perimeter& perimeter, std::string pod_label)
      : perimeter_(perimeter), graph_(perimeter.graph()), pod_label_(std::move(pod_label)) {}

  Json Policy(ServiceId id, const std::string& name) const {
    Json metadata = {{"name", fmt::format("ripplemap-{}-{}", name, id)},
                     {"labels", {{"ripplemap-perimeter", name}}},
                     {"annotations", {{"ripplemap-service", graph_.name(id)}}}};
    if (const std::string space = Label(id, kNamespaceLabel, ""); !space.empty())
      metadata["namespace"] = space;
    Json spec = {
        {"podSelector", Selector({Pod(id)})}, {"policyTypes", {"Ingress"}}, {"ingress", Ingress(id)}};
    if (perimeter_.request().egress) {
      spec["policyTypes"].push_back("Egress");
      spec["egress"] = Egress();
    }
    return {{"apiVersion", "networking.k8s.io/v1"},
            {"kind", "NetworkPolicy"},
            {"metadata", metadata},
            {"spec", spec}};
  }

 private:
  std::string Label(ServiceId id, const std::string& key, const std::string& otherwise) const {
    const auto found = graph_.entry(id).labels().find(key);
    return found == graph_.entry(id).labels().end() ? otherwise : found->second;
  }

  std::string Pod(ServiceId id) const {
    static const std::regex kValue("[A-Za-z0-9]([-_.A-Za-z0-9]*[A-Za-z0-9])?");
    const std::string value = Label(id, pod_label_, graph_.name(id));
    if (value.size() <= kMaxLabelValue && std::regex_match(value, kValue)) return value;
    throw Error(
        "service \"{}\": \"{}\" can't be a Kubernetes label value; in the catalog, give it the label {} "
        "with its pods' value",
        graph_.name(id), value, pod_label_);
  }

  Json Selector(const std::set<std::string>& pods) const {
    return {{"matchExpressions", Json::array({{{"key", pod_label_}, {"operator", "In"}, {"values", pods}}})}};
  }

  // A service with no namespace in the catalog may be in any.
  Json Peers(const std::set<ServiceId>& services) const {
    std::map<std::string, std::set<std::string>> pods;
    for (const ServiceId id : services) pods[Label(id, kNamespaceLabel, "")].insert(Pod(id));
    Json peers = Json::array();
    for (const auto& [space, names] : pods) {
      const Json in =
          space.empty() ? Json::object() : Json{{"matchLabels", {{"kubernetes.io/metadata.name", space}}}};
      peers.push_back({{"namespaceSelector", in}, {"podSelector", Selector(names)}});
    }
    return peers;
  }

  std::set<ServiceId> WithMembers(std::set<ServiceId> services) const {
    for (const auto& member : perimeter_.ingress()) services.insert(member.first);
    return services;
  }

  Json Ingress(ServiceId id) const {
    const Clients& clients = perimeter_.ingress().at(id);
    std::set<ServiceId> services = WithMembers(clients.services);
    for (const HostId host : clients.hosts) {
      std::ranges::copy(graph_.catalog().ServicesOn(host), std::inserter(services, services.end()));
    }
    Json from = Peers(services);
    for (const Address& address : clients.addresses) from.push_back(AddressPeer(address));
    const uint32_t port = graph_.entry(id).port();
    return Json::array(
        {{{"from", from}, {"ports", Json::array({TcpPort(port)})}}, {{"ports", AllPortsBut(port)}}});
  }

  Json Egress() const {
    Json rules = Json::array({{{"to", Peers(WithMembers(perimeter_.callees()))}}, {{"ports", NotTcp()}}});
    for (const auto& [address, port] : perimeter_.other_servers()) {
      rules.push_back({{"to", Json::array({AddressPeer(address)})}, {"ports", Json::array({TcpPort(port)})}});
    }
    return rules;
  }

  const Perimeter& perimeter_;
  const query::Graph& graph_;
  const std::string pod_label_;
};

}  // namespace

std::string ToNetworkPolicies(const Perimeter& perimeter, const std::string& name,
                              const std::string& pod_label) {
  CheckRuleName(name);
  perimeter.RequireCatalog();
  std::string text;
  for (const std::string& line : perimeter.Preamble()) text += fmt::format("# {}\n", line);
  const PolicyWriter writer(perimeter, pod_label);
  for (const auto& member : perimeter.ingress()) {
    YAML::Emitter out;
    Emit(writer.Policy(member.first, name), out);
    text += fmt::format("---\n{}\n", out.c_str());
  }
  return text;
}

}  // namespace ripplemap::perimeter
