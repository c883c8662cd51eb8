#include "questions/perimeter/policy_writer.h"

#include <xxhash.h>
#include <yaml-cpp/yaml.h>

#include <nlohmann/json.hpp>

#include "plumbing/base/error.h"
#include "plumbing/base/printable.h"
#include "questions/perimeter/nftables.h"

namespace ripplemap::perimeter {
namespace {

using Json = nlohmann::ordered_json;
using Listener = pb::Catalog::Listener;
// `kubectl apply` copies an object into an annotation, and the API server takes 256 KiB of those.
constexpr size_t kLongestRules = 200000;
constexpr size_t kMostPeers = 1000;  // in one rule

// Values are quoted, or a pod labelled "no" or "1.0" would not be matched.
void Emit(const Json& value, YAML::Emitter& out) {
  if (value.is_object()) {
    out << (value.empty() ? YAML::Flow : YAML::Block) << YAML::BeginMap;
    for (const auto& entry : value.items())
      Emit(entry.value(), out << YAML::Key << entry.key() << YAML::Value);
    out << YAML::EndMap;
  } else if (value.is_array()) {
    out << (value.empty() ? YAML::Flow : YAML::Block) << YAML::BeginSeq;
    for (const Json& item : value) Emit(item, out);
    out << YAML::EndSeq;
  } else if (value.is_string()) {
    out << YAML::DoubleQuoted << value.get<std::string>();
  } else {
    out << value.get<uint32_t>();
  }
}

Json Port(uint32_t port, bool udp) { return {{"protocol", udp ? "UDP" : "TCP"}, {"port", port}}; }

Json DnsPorts() { return Json::array({Port(kDnsPort, true), Port(kDnsPort, false)}); }

// A policy sees a call once a cluster IP has been translated, so it must name the pods' own ports.
Json Ports(const Catalog& catalog, ServiceId id) {
  const pb::Catalog::Service& service = catalog.service(id);
  if (service.port() == 0 && !service.listeners().empty() &&
      std::ranges::all_of(service.listeners(), &Listener::shared)) {
    throw Error(
        "service {:?} is listed only at the shared address {}, but a policy must open the port on which its "
        "pods listen, which is the Service's targetPort; add that port to the catalog",
        service.name(), service.listeners(0).address());
  }
  const std::vector<uint16_t> own = catalog.PortsOf(id);
  std::set<std::pair<uint32_t, bool>> ports;
  const auto add = [&](uint32_t port, Listener::Protocol protocol) {
    if (std::ranges::count(own, port) == 0) return;
    if (protocol != Listener::UDP) ports.emplace(port, false);
    if (protocol != Listener::TCP) ports.emplace(port, true);
  };
  add(catalog.service(id).port(), Listener::BOTH);
  for (const Listener& listener : catalog.service(id).listeners()) add(listener.port(), listener.protocol());
  Json list = Json::array();
  for (const auto& [port, udp] : ports) list.push_back(Port(port, udp));
  return list;
}

Json AddressPeer(const AddressRange& prefix) {
  const char* length = prefix.first != prefix.last ? "" : prefix.first.IsV4() ? "/32" : "/128";
  return {{"ipBlock", {{"cidr", prefix.ToString() + length}}}};
}

Json AddressPeers(const AddressSet& addresses) {
  Json peers = Json::array();
  for (const AddressRange& range : addresses.Ranges())
    std::ranges::transform(range.PrefixesWithout({}), std::back_inserter(peers), AddressPeer);
  return peers;
}

Json Expression(const std::string& key, const char* how, const std::set<std::string>& values) {
  return {{"key", key}, {"operator", how}, {"values", values}};
}

// `values` stand in for that of the first label.
Json Selector(const Pods& pods, const std::set<std::string>& values = {}) {
  Json expressions = Json::array();
  for (const auto& [key, value] : pods.labels) expressions.push_back(Expression(key, "In", {value}));
  for (const auto& [key, value] : pods.without) expressions.push_back(Expression(key, "NotIn", {value}));
  for (const auto& [key, choices] : pods.one_of)
    expressions.push_back(choices.empty() ? Json{{"key", key}, {"operator", "Exists"}}
                                          : Expression(key, "In", choices));
  for (const std::string& key : pods.absent)
    expressions.push_back({{"key", key}, {"operator", "DoesNotExist"}});
  if (!values.empty()) expressions[0]["values"] = values;
  return {{"matchExpressions", expressions}};
}

// Those that differ only in their first label's value share a peer. Pods with no namespace may be in any.
Json PodPeers(const std::vector<Pods>& selectors) {
  std::map<Pods, std::set<std::string>> values;
  for (Pods pods : selectors) {
    if (pods.labels.empty()) {
      values[pods];
      continue;
    }
    const std::string value = std::exchange(pods.labels.begin()->second, "");
    values[pods].insert(value);
  }
  Json peers = Json::array();
  for (const auto& [pods, first] : values) {
    const Labels& space = pods.namespace_labels;
    peers.push_back({{"namespaceSelector", space.empty() ? Json::object() : Json{{"matchLabels", space}}},
                     {"podSelector", Selector(pods, first)}});
  }
  return peers;
}

Json DnsPeers(const Cluster& cluster) {
  Json peers = cluster.has_dns_cache ? PodPeers({kClusterDns, kDnsCache}) : PodPeers({kClusterDns});
  std::ranges::copy(AddressPeers(cluster.dns), std::back_inserter(peers));
  return peers;
}

// Null `ports` stand for all. So would an empty list of peers or of ports, so such a rule is left out.
void AddRule(const char* peers_key, const Json& peers, const Json& ports, Json& rules) {
  for (auto next = peers.begin(); next != peers.end() && ports != Json::array();) {
    const auto first = next;
    next += std::min<ptrdiff_t>(kMostPeers, peers.end() - next);
    rules.push_back({{peers_key, Json(first, next)}});
    if (!ports.is_null()) rules.back()["ports"] = ports;
  }
}

// Policies add up, so a long one can be applied as several. Each has all its types, with some of the rules.
std::vector<Json> Split(const Json& policy) {
  Json bare = policy;
  for (const char* list : {"ingress", "egress"}) {
    if (bare["spec"].contains(list)) bare["spec"][list].clear();
  }
  std::vector<Json> parts = {bare};
  size_t length = 0;
  for (const char* list : {"ingress", "egress"}) {
    for (const Json& rule : policy["spec"].value(list, Json::array())) {
      const size_t added = rule.dump().size() + 1;
      length += added;
      if (length > kLongestRules) {
        length = added;
        parts.push_back(bare);
        parts.back()["metadata"]["name"] =
            fmt::format("{}.{}", bare["metadata"]["name"].get<std::string>(), parts.size());
      }
      parts.back()["spec"][list].push_back(rule);
    }
  }
  return parts;
}

class PolicyWriter {
 public:
  PolicyWriter(const Perimeter& perimeter, const PodSelectors& selectors)
      : perimeter_(perimeter),
        graph_(perimeter.graph()),
        clusters_(perimeter.clusters()),
        selectors_(selectors) {}

  // A watched pod may listen on a port that it doesn't declare.
  bool TakesCalls(ServiceId id) const {
    return clusters_.RunsInPods(id) || !graph_.catalog().PortsOf(id).empty();
  }

  Json Policy(ServiceId id, const std::string& name) const {
    const Pods pods = Select(id);
    Json metadata = {{"name", fmt::format("ripplemap-{}-{}", name, id)},
                     {"labels", {{"ripplemap-perimeter", name}}},
                     {"annotations", {{"ripplemap-service", graph_.name(id)}}}};
    for (const auto& label : pods.namespace_labels) metadata["namespace"] = label.second;
    Json spec = {{"podSelector", Selector(pods)}, {"policyTypes", Json::array()}};
    if (TakesCalls(id)) {
      spec["policyTypes"].push_back("Ingress");
      spec["ingress"] = Ingress(id);
    }
    if (perimeter_.request().egress) {
      spec["policyTypes"].push_back("Egress");
      spec["egress"] = Egress(id);
    }
    return {{"apiVersion", "networking.k8s.io/v1"},
            {"kind", "NetworkPolicy"},
            {"metadata", metadata},
            {"spec", spec}};
  }

 private:
  Pods Select(ServiceId id) const {
    selectors_.RequireValid(id);
    return selectors_.SelectorOf(id);
  }

  Json PortsOf(ServiceId id) const { return clusters_.RunsInPods(id) ? Json() : Ports(graph_.catalog(), id); }

  // The next pod may get any pod's address.
  AddressSet WithoutPods(const AddressSet& addresses) const {
    const Cluster* cluster = selectors_.cluster();
    return cluster == nullptr ? addresses
                              : addresses.Without(addresses.Within(cluster->pods).Without(cluster->nodes));
  }

  Json Ingress(ServiceId id) const {
    const Clients& clients = perimeter_.members().at(id).clients;
    std::vector<Pods> pods;
    AddressSet addresses = clients.outsiders;
    for (const std::set<ServiceId>* callers : {&clients.services, &clients.candidates}) {
      for (const ServiceId caller : *callers) {
        if (selectors_.CanSelect(caller)) {
          pods.push_back(Select(caller));
        } else {
          addresses.Add(perimeter_.SourcesOfService(caller));
        }
      }
    }
    for (const HostId host : clients.hosts) addresses.Add(clusters_.OwnAddressesOf(host));
    addresses = addresses.Without(clients.denied);
    if (selectors_.IsCalledThroughNodes(id, clients)) addresses.Add(selectors_.cluster()->nodes);
    Json peers = PodPeers(pods);
    std::ranges::copy(AddressPeers(WithoutPods(addresses)), std::back_inserter(peers));

    Json rules = Json::array();
    AddRule("from", peers, PortsOf(id), rules);
    if (kClusterDns.Match(selectors_.PodsOf(id))) rules.push_back({{"ports", DnsPorts()}});
    return rules;
  }

  // No selector matches a callee that runs outside the cluster, or on its node's network.
  void AddSockets(ServiceId callee, Json& rules) const {
    std::map<std::pair<uint16_t, bool>, Json> peers;
    for (const ServiceSocket& socket : graph_.catalog().ServerSockets(callee, kNoHost)) {
      if (socket.address.IsLoopback() || IsRouted(graph_.catalog(), socket)) continue;
      for (const Destination& to : DestinationsOf(socket))
        peers[{to.port, to.udp}].push_back(AddressPeer(AddressRange::Of(to.address)));
    }
    for (const auto& [port, list] : peers)
      AddRule("to", list, Json::array({Port(port.first, port.second)}), rules);
  }

  // Another node translates such a call only after it has left its pod.
  void AddNodePorts(ServiceId callee, Json& rules) const {
    Json ports = Json::array();
    for (const pb::Workload::Shared& shared : graph_.catalog().WorkloadOf(callee)->shared()) {
      if (shared.address().empty() && shared.end_us() == 0)
        ports.push_back(Port(shared.port(), shared.udp()));
    }
    std::set<std::pair<uint32_t, bool>> host_ports;
    for (const auto& lease : graph_.catalog().InstancesOf(callee)) {
      if (!lease->term.open() || !clusters_.RunsInPods(callee)) continue;
      for (const pb::WorkloadPort& port : lease->data.host_ports())
        host_ports.emplace(port.port(), port.udp());
    }
    for (const auto& [port, udp] : host_ports) ports.push_back(Port(port, udp));
    AddRule("to", AddressPeers(clusters_.OfService(callee)->nodes), ports, rules);
  }

  Json Egress(ServiceId id) const {
    const Servers& servers = perimeter_.members().at(id).servers;
    Json rules = Json::array();
    for (const ServiceId callee : servers.services) {
      if (selectors_.CanSelect(callee)) AddRule("to", PodPeers({Select(callee)}), PortsOf(callee), rules);
    }
    for (const ServiceId callee : servers.services) {
      const bool watched = clusters_.OfService(callee) != nullptr;
      if (watched) AddNodePorts(callee, rules);
      if (watched && selectors_.CanSelect(callee)) continue;
      AddSockets(callee, rules);
      if (watched) AddRule("to", AddressPeers(perimeter_.SourcesOfService(callee)), PortsOf(callee), rules);
    }
    for (const Destination& to : servers.others) {
      AddRule("to", AddressPeers(WithoutPods(AddressSet(AddressRange::Of(to.address)))),
              Json::array({Port(to.port, to.udp)}), rules);
    }
    // A pod whose connections last may look up no name for days, and then need to.
    if (clusters_.RunsInPods(id)) AddRule("to", DnsPeers(*clusters_.OfService(id)), DnsPorts(), rules);
    return rules;
  }

  const Perimeter& perimeter_;
  const query::Graph& graph_;
  const Clusters& clusters_;
  const PodSelectors& selectors_;
};

}  // namespace

PolicyFile WritePolicies(const Perimeter& perimeter, const PodSelectors& selectors, const std::string& name) {
  const PolicyWriter writer(perimeter, selectors);
  std::vector<Json> policies;
  for (const auto& member : perimeter.members()) {
    if (!writer.TakesCalls(member.first) && !perimeter.request().egress) continue;
    std::ranges::move(Split(writer.Policy(member.first, name)), std::back_inserter(policies));
  }
  // `kubectl apply --prune` would miss a namespace that the file no longer names.
  std::string names;
  for (const Json& policy : policies) names += policy["metadata"].dump();
  const std::string set = fmt::format("{:016x}", XXH3_64bits(names.data(), names.size()));
  PolicyFile file = {.outdated = fmt::format("ripplemap-perimeter={},ripplemap-set!={}", name, set)};
  for (Json& policy : policies) {
    policy["metadata"]["labels"]["ripplemap-set"] = set;
    YAML::Emitter out;
    Emit(policy, out);
    file.yaml += fmt::format("---\n{}\n", EscapeOddLetters(out.c_str()));
  }
  return file;
}

}  // namespace ripplemap::perimeter
