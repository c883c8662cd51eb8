#include "roles/cluster/layout.h"

#include <algorithm>
#include <limits>
#include <map>
#include <set>

#include "plumbing/base/address.h"
#include "plumbing/base/agent_port.h"
#include "plumbing/base/endpoint.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {
using Node = pb::Cluster::Node;

enum PortOffset { kGrpc = 0, kMetrics = 1, kHttpOrRaft = 2, kSupervisor = 3, kJoin = 3 };
constexpr uint32_t kPortStep = 100;
constexpr int kCopies = 2;
constexpr int kLocalReplicas = 3;
constexpr int kLocalDetectors = 2;
constexpr uint32_t kShortestCertificateSeconds = 60;
constexpr size_t kMaxNameLength = 63;
constexpr const char* kLoopback = "127.0.0.1";

const std::map<std::string, uint32_t>& DefaultPorts() {
  static const std::map<std::string, uint32_t> kPorts = {
      {"etcd", 7410}, {"collector", 7420}, {"detector", 7430}, {"controller", 7440}};
  return kPorts;
}

std::string At(const std::string& address, uint32_t port) {
  return Endpoint{address, static_cast<uint16_t>(port)}.ToString();
}

std::string Public(const Node& node, PortOffset offset) { return At(node.address(), node.port() + offset); }

std::string ListenHost(const std::string& address) { return Address::Parse(address) ? address : "0.0.0.0"; }

std::string ListenHost(const Node& node) { return ListenHost(node.behind_nat() ? "" : node.address()); }

std::string Listen(const Node& node, PortOffset offset) { return At(ListenHost(node), node.port() + offset); }

std::string MetricsListen(const pb::Cluster& cluster, uint32_t port) {
  return At(cluster.metrics_address().empty() ? kLoopback : cluster.metrics_address(), port);
}

void SetServerListeners(const Node& node, pb::Config& config) {
  config.set_listen(Listen(node, kGrpc));
  if (node.role() == "controller") config.mutable_controller()->set_http_listen(Listen(node, kHttpOrRaft));
  if (node.role() == "etcd") {
    config.mutable_etcd()->set_raft_listen(Listen(node, kHttpOrRaft));
    config.mutable_etcd()->set_supervisor_listen(Listen(node, kSupervisor));
  }
}

bool IsDnsLabel(const std::string& name) {
  return name.size() <= kMaxNameLength && name.front() != '-' &&
         name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-") == std::string::npos;
}

bool PortsTaken(const pb::Cluster& cluster, const Node& node) {
  return std::ranges::any_of(cluster.nodes(), [&](const Node& other) {
    return &other != &node && other.address() == node.address() &&
           other.port() < node.port() + kPortsPerNode && node.port() < other.port() + kPortsPerNode;
  });
}

bool NameTaken(const pb::Cluster& cluster, const Node& node) {
  return std::ranges::count(cluster.nodes(), node.name(), &Node::name) > 1;
}

void CompleteNode(const pb::Cluster& cluster, Node& node) {
  if (!DefaultPorts().contains(node.role())) {
    throw Error("role: expected etcd, collector, detector or controller, not {:?}", node.role());
  }
  if (node.site().empty()) throw Error("site: missing");
  if (!Endpoint::Parse(Public(node, kGrpc))) {
    throw Error("address: expected an IP address or a DNS name, with no port, not {:?}", node.address());
  }
  for (const Node& other : cluster.nodes()) {
    if (other.address() == node.address() && other.machine() != node.machine())
      throw Error("machine: all the nodes at {} must have the same", node.address());
  }
  if (node.name().empty()) {
    for (int number = 1; number == 1 || NameTaken(cluster, node); ++number) {
      node.set_name(fmt::format("{}-{}", node.role(), number));
    }
  }
  if (!IsDnsLabel(node.name())) throw Error("name: {:?} is not 1 to 63 of a-z, 0-9 and -", node.name());
  if (NameTaken(cluster, node)) throw Error("name: {} is used twice", node.name());
  if (node.port() == 0) {
    node.set_port(DefaultPorts().at(node.role()));
    while (PortsTaken(cluster, node)) node.set_port(node.port() + kPortStep);
  }
  if (node.port() > std::numeric_limits<uint16_t>::max() - kPortsPerNode) {
    throw Error("port: {} is too high", node.port());
  }
  if (PortsTaken(cluster, node)) throw Error("port: another node has one of the four from {}", node.port());
}

std::set<std::string> SitesOf(const pb::Catalog& catalog) {
  std::set<std::string> sites;
  for (const pb::Catalog::Host& host : catalog.hosts()) {
    if (!host.retired()) sites.insert(host.site());
  }
  return sites;
}

const std::string& MachineOf(const Node& node) {
  return node.machine().empty() ? node.address() : node.machine();
}

void CheckMachines(const pb::Cluster& cluster) {
  std::map<std::string, std::set<std::string>> collectors;  // machines, by site
  std::set<std::pair<std::string, std::string>> replicas;
  for (const Node& node : cluster.nodes()) {
    const std::string& machine = MachineOf(node);
    if (node.role() == "collector") collectors[node.site()].insert(machine);
    if ((node.role() == "controller" || node.role() == "etcd") &&
        !replicas.emplace(node.role(), machine).second) {
      throw Error("nodes: the machine {} has two {} nodes, and its loss would take both of their copies",
                  machine, node.role());
    }
  }
  for (const auto& [site, machines] : collectors) {
    if (machines.size() < kCopies) {
      throw Error(
          "nodes: the collectors of site {:?} are all on the machine {}, but each record is kept on two "
          "machines",
          site, *machines.begin());
    }
  }
}

pb::Peer PeerOf(const Node& node, bool joining = false) {
  pb::Peer peer;
  peer.set_name(node.name());
  peer.set_site(node.site());
  peer.set_machine(node.machine());
  peer.set_address(Public(node, kGrpc));
  if (node.role() == "controller") peer.set_http_address(Public(node, kHttpOrRaft));
  if (joining) peer.set_join_address(Public(node, kJoin));
  if (node.role() == "etcd") {
    peer.set_raft_address(Public(node, kHttpOrRaft));
    peer.set_supervisor_address(Public(node, kSupervisor));
  }
  return peer;
}

// Returns whether there were any.
template <typename Entry, typename Test>
bool EraseIf(google::protobuf::RepeatedPtrField<Entry>& entries, const Test& test) {
  const auto first = std::remove_if(entries.begin(), entries.end(), test);
  const bool any = first != entries.end();
  entries.erase(first, entries.end());
  return any;
}

}  // namespace

void RemoveNode(const std::string& name, pb::Cluster& cluster) {
  if (!EraseIf(*cluster.mutable_nodes(), [&](const Node& node) { return node.name() == name; }))
    throw Error("--remove: the cluster has no node {:?}", name);
}

void RemoveSite(const std::string& site, pb::Cluster& cluster, pb::Catalog& catalog) {
  if (!EraseIf(*cluster.mutable_nodes(), [&](const Node& node) { return node.site() == site; }))
    throw Error("--remove-site: the cluster has no node in {:?}", site);
  std::set<std::string> hosts;
  for (const pb::Catalog::Host& host : catalog.hosts()) {
    if (host.site() == site) hosts.insert(host.name());
  }
  EraseIf(*catalog.mutable_hosts(), [&](const auto& host) { return hosts.contains(host.name()); });
  for (pb::Catalog::Service& service : *catalog.mutable_services()) {
    EraseIf(*service.mutable_hosts(), [&](const std::string& host) { return hosts.contains(host); });
    EraseIf(*service.mutable_listeners(),
            [&](const auto& listener) { return hosts.contains(listener.host()); });
  }
  EraseIf(*catalog.mutable_services(), [](const pb::Catalog::Service& service) {
    return service.hosts().empty() ||
           (service.port() == 0 && service.listeners().empty() && !service.has_program());
  });
}

void NameMachine(const std::string& address, const std::string& machine, pb::Cluster& cluster) {
  if (std::ranges::count(cluster.nodes(), address, &Node::address) == 0)
    throw Error("--machine: the cluster has no node at {:?}", address);
  for (Node& node : *cluster.mutable_nodes()) {
    if (node.address() == address) node.set_machine(machine);
  }
}

void CompleteCluster(pb::Cluster& cluster, const pb::Catalog& catalog) {
  for (int i = 0; i < cluster.nodes_size(); ++i) {
    try {
      CompleteNode(cluster, *cluster.mutable_nodes(i));
    } catch (const Error& error) {
      throw Error("nodes[{}].{}", i, error.what());
    }
  }
  if (!Endpoint::Parse(MetricsListen(cluster, 1))) throw Error("metrics_address: expected an IP address");
  if (cluster.certificate_seconds() != 0 &&
      (cluster.certificate_seconds() < kShortestCertificateSeconds || !cluster.joining()))
    throw Error("certificate_seconds: expected at least {}, and `joining: true`, which renews them",
                kShortestCertificateSeconds);
  for (const auto& [role, port] : DefaultPorts()) {
    if (std::ranges::count(cluster.nodes(), role, &Node::role) == 0)
      throw Error("nodes: there is no {}", role);
  }
  for (const std::string& site : SitesOf(catalog)) {
    const auto count = std::ranges::count_if(
        cluster.nodes(), [&](const Node& node) { return node.role() == "collector" && node.site() == site; });
    if (count < kCopies) {
      throw Error("nodes: the catalog's site {:?} has {} collectors, but each record is kept on two", site,
                  count);
    }
  }
  if (!IsTrial(cluster)) CheckMachines(cluster);
}

bool IsTrial(const pb::Cluster& cluster) {
  return std::ranges::all_of(
      cluster.nodes(), [&](const Node& node) { return MachineOf(node) == MachineOf(cluster.nodes(0)); });
}

pb::Cluster LocalCluster(const pb::Catalog& catalog) {
  const std::set<std::string> known = SitesOf(catalog);
  const std::vector<std::string> sites = known.empty() ? std::vector<std::string>{"local"}
                                                       : std::vector<std::string>(known.begin(), known.end());
  pb::Cluster cluster;
  cluster.set_joining(true);
  const auto add = [&](const std::string& role, const std::string& site) {
    Node& node = *cluster.add_nodes();
    node.set_role(role);
    node.set_site(site);
    node.set_address(kLoopback);
  };
  for (int i = 0; i < kLocalReplicas; ++i) add("etcd", sites[i % sites.size()]);
  for (const std::string& site : sites) {
    for (int i = 0; i < kLocalReplicas; ++i) add("collector", site);
    for (int i = 0; i < kLocalDetectors; ++i) add("detector", site);
  }
  for (int i = 0; i < kLocalReplicas; ++i) add("controller", sites[i % sites.size()]);

  uint32_t port = FreePorts(size_t{kPortsPerNode} * cluster.nodes_size() + 1).front();
  for (Node& node : *cluster.mutable_nodes()) node.set_port(std::exchange(port, port + kPortsPerNode));
  cluster.set_agent_metrics_port(port);
  return cluster;
}

pb::Config NewNodeConfig(const pb::Cluster& cluster, const Node& node) {
  pb::Config config;
  config.set_name(node.name());
  config.set_metrics_listen(MetricsListen(cluster, node.port() + kMetrics));
  config.set_log_level(cluster.log_level());
  if (node.role() == "collector") *config.mutable_collector() = cluster.collector();
  if (node.role() == "detector") *config.mutable_detector() = cluster.detector();
  if (node.role() == "controller") *config.mutable_controller() = cluster.controller();
  SetServerListeners(node, config);
  return config;
}

pb::Config NewAgentConfig(const pb::Cluster& cluster, const std::string& host) {
  pb::Config config;
  config.set_name(host);
  config.set_metrics_listen(MetricsListen(
      cluster, cluster.agent_metrics_port() != 0 ? cluster.agent_metrics_port() : kAgentMetricsPort));
  config.set_log_level(cluster.log_level());
  *config.mutable_agent() = cluster.agent();
  return config;
}

pb::Joining NewJoining(const pb::Cluster& cluster, const Node& controller) {
  const pb::Config agent = NewAgentConfig(cluster, "");
  pb::Joining joining;
  joining.set_listen(Listen(controller, kJoin));
  joining.set_certificate_seconds(cluster.certificate_seconds());
  *joining.mutable_agent() = agent.agent();
  joining.set_agent_metrics_listen(agent.metrics_listen());
  joining.set_agent_log_level(agent.log_level());
  return joining;
}

void MoveListeners(const Endpoint& before, const Node& node, pb::Config& config) {
  // `usual` is what the old place gave the setting.
  const auto move = [&](std::string& setting, const Endpoint& usual) {
    const std::optional<Endpoint> old = Endpoint::Parse(setting);
    if (!old) return;
    setting = At(old->host == usual.host ? ListenHost(node) : old->host,
                 old->port == usual.port ? node.port() + usual.port - before.port : old->port);
  };
  const auto at = [&](const std::string& host, PortOffset offset) {
    return Endpoint{host, static_cast<uint16_t>(before.port + offset)};
  };
  const std::string server = ListenHost(before.host);
  move(*config.mutable_listen(), at(server, kGrpc));
  if (config.has_controller())
    move(*config.mutable_controller()->mutable_http_listen(), at(server, kHttpOrRaft));
  if (config.controller().has_joining())
    move(*config.mutable_controller()->mutable_joining()->mutable_listen(), at(server, kJoin));
  if (config.has_etcd()) {
    move(*config.mutable_etcd()->mutable_raft_listen(), at(server, kHttpOrRaft));
    move(*config.mutable_etcd()->mutable_supervisor_listen(), at(server, kSupervisor));
  }
  // These two are not at the node's address unless the operator put them there.
  const std::string own = before.host == kLoopback ? "" : before.host;
  move(*config.mutable_metrics_listen(), at(own, kMetrics));
  if (config.collector().has_flow_exports())
    move(*config.mutable_collector()->mutable_flow_exports()->mutable_listen(), {own, 0});
}

void SetPeers(const pb::Cluster& cluster, pb::Config& config) {
  config.clear_collectors();
  config.clear_detectors();
  config.clear_controllers();
  config.clear_etcd_members();
  for (const Node& node : cluster.nodes()) {
    if (node.role() == "etcd") {
      if (config.has_etcd() || config.has_controller()) *config.add_etcd_members() = PeerOf(node);
    } else if (node.role() == "controller") {
      if (cluster.joining() || (!config.has_agent() && !config.has_etcd()))
        *config.add_controllers() = PeerOf(node, cluster.joining());
    } else if (config.has_agent()) {
      if (node.role() == "collector" && node.site() == config.site()) *config.add_collectors() = PeerOf(node);
    } else if (!config.has_etcd()) {
      if (node.role() == "collector") *config.add_collectors() = PeerOf(node);
      if (node.role() == "detector") *config.add_detectors() = PeerOf(node);
    }
  }
}

}  // namespace ripplemap
