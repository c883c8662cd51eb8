#include "mesh/lab/network.h"

#include <algorithm>
#include <fstream>
#include <regex>
#include <sstream>

#include "mesh/lab/sandbox.h"
#include "plumbing/base/address.h"
#include "plumbing/base/error.h"
#include "plumbing/base/file.h"
#include "plumbing/base/process.h"

namespace ripplemesh {
namespace {

using ripplemap::Error;

// Site n has 10.(n+1).0.0/16.
constexpr uint32_t kMaxSites = 250;
constexpr std::string_view kRouter = "10.0.0.1";
// The router's rules, in the order in which it tries them.
constexpr int kCutPriority = 100;
constexpr int kDelayedPriority = 200;
constexpr int kToDelayPriority = 300;
constexpr size_t kFirstLinkTable = 1000;

std::string SiteAddress(uint32_t site, uint32_t number) {
  return ripplemap::Address::FromV4((10U << 24) + ((site + 1) << 16) + number).ToString();
}

// On every node alike. Number 0 is the bridge.
constexpr uint32_t kBridge = 0xac110001;  // 172.17.0.1/16

std::string ContainerAddress(uint32_t number) {
  return ripplemap::Address::FromV4(kBridge + number).ToString();
}

// Runs `ip` commands, one a line, in this thread's network namespace.
void Ip(const std::string& commands) {
  const std::string file = "/run/ip-commands";
  ripplemap::WriteFile(file, commands);
  ripplemap::RunProgram({"ip", "-batch", file});
}

void SetKernelOption(const std::string& name, std::string_view value) {
  ripplemap::WriteFile("/proc/sys/net/" + name, value);
}

// A new namespace takes these over from the machine. The router answers ARP for an address on another device,
// and delayed packets come in by another device than the one that leads to their source.
void ResetInheritedOptions() {
  for (const char* option : {"arp_ignore", "arp_filter", "arp_announce", "rp_filter", "proxy_arp"}) {
    for (const char* devices : {"all", "default"})
      SetKernelOption(fmt::format("ipv4/conf/{}/{}", devices, option), "0");
  }
}

// In a node's or a container's namespace.
void SetUpInterfaces(const std::string& address, std::string_view gateway, std::span<const uint16_t> ports) {
  ResetInheritedOptions();
  SetKernelOption("ipv4/ip_local_reserved_ports", fmt::format("{}\n", fmt::join(ports, ",")));
  Ip(
      fmt::format("link set lo up\n"
                  "link set eth0 up\n"
                  "address add {}/32 dev eth0\n"
                  "route add default via {} dev eth0 onlink\n",
                  address, gateway));
}

// These two run in a node's namespace.
void AddContainerBridge() {
  SetKernelOption("ipv4/ip_forward", "1");
  Ip(fmt::format("link add docker0 up type bridge\naddress add {}/16 dev docker0\n", ContainerAddress(0)));
  constexpr std::string_view kPublish =
      "fib daddr type local meta l4proto { tcp, udp } dnat to th dport map @published";
  ripplemap::RunProgram(
      {"nft",
       fmt::format(
           "table ip nat {{ map published {{ type inet_service : ipv4_addr; }};"
           "chain prerouting {{ type nat hook prerouting priority -100; {0}; }};"
           "chain output {{ type nat hook output priority -100; {0}; }};"
           "chain postrouting {{ type nat hook postrouting priority 100; ip saddr {1}/16 masquerade; }};"
           "}}",
           kPublish, ContainerAddress(0))});
}

void Publish(uint16_t port, const std::string& container_address) {
  ripplemap::RunProgram(
      {"nft", fmt::format("add element ip nat published {{ {} : {} }}", port, container_address)});
}

// The file has pairs of lines: one of names, and one of their values.
uint64_t ReadCounter(const std::string& file_name, const std::string& wanted) {
  std::ifstream file("/proc/thread-self/net/" + file_name);
  for (std::string names, values; std::getline(file, names) && std::getline(file, values);) {
    std::istringstream name_stream(names);
    std::istringstream value_stream(values);
    for (std::string name, value; name_stream >> name && value_stream >> value;) {
      if (name == wanted) return std::stoull(value);
    }
  }
  throw Error("the kernel has no counter {}", wanted);
}

}  // namespace

bool IsContainerAddress(const ripplemap::Address& address) { return address.ToV4() >> 16 == kBridge >> 16; }

Network::Network(std::span<const Node> nodes, std::span<const Link> links) {
  SetKernelOption("ipv4/ip_forward", "1");
  ResetInheritedOptions();
  Ip(fmt::format("link set lo up\naddress add {}/32 dev lo\n", kRouter));
  std::map<uint32_t, uint32_t> nodes_in_site;
  for (const Node& node : nodes) AddNode(node, ++nodes_in_site[node.site]);
  for (const Link& link : links) {
    AddSlowLink(link.site_a, link.site_b, link.round_trip_ms / 2);
    AddSlowLink(link.site_b, link.site_a, link.round_trip_ms / 2);
  }
}

void Network::AddNode(const Node& node, uint32_t number_in_site) {
  if (node.site >= kMaxSites) throw Error("one machine can run at most {} sites", kMaxSites);
  if (!std::regex_match(node.name, std::regex(R"(\w[\w.-]*)"))) {
    throw Error("\"{}\" cannot name a network namespace: use letters, digits, '.', '_' and '-'", node.name);
  }
  const std::string address = SiteAddress(node.site, number_in_site);
  if (!addresses_.emplace(node.name, address).second) throw Error("two nodes are named {}", node.name);
  Ip(
      fmt::format("netns add {0}\n"
                  "link add port{1} up type veth peer name eth0 netns {0}\n"
                  "route add {2}/32 dev port{1}\n",
                  node.name, addresses_.size(), address));
  VisitNode(node.name, [&] { SetUpInterfaces(address, kRouter, node.ports); });
}

std::string Network::AddContainer(const std::string& node, std::span<const uint16_t> ports) {
  const uint32_t number = ++containers_[node];
  std::string name = fmt::format("{}+{}", node, number);
  Ip(fmt::format("netns add {}\n", name));
  VisitNode(node, [&] {
    if (number == 1) AddContainerBridge();
    Ip(
        fmt::format("link add veth{0} up master docker0 type veth peer name eth0 netns {1}\n"
                    "link set veth{0} type bridge_slave hairpin on\n",
                    number, name));
    for (const uint16_t port : ports) Publish(port, ContainerAddress(number));
  });
  VisitNode(name, [&] { SetUpInterfaces(ContainerAddress(number), ContainerAddress(0), ports); });
  return name;
}

void Network::AddSlowLink(uint32_t from_site, uint32_t to_site, double delay_ms) {
  const std::string device = fmt::format("slow{}", slow_links_.size());
  const std::chrono::duration<double, std::milli> delay(delay_ms);
  slow_links_.emplace_back(device, std::chrono::round<std::chrono::nanoseconds>(delay));
  Ip(
      fmt::format("link set {0} up txqueuelen 20000\n"
                  "route add default dev {0} table {1}\n"
                  "rule add iif {0} lookup main priority {2}\n"
                  "rule add from {3}/16 to {4}/16 lookup {1} priority {5}\n",
                  device, kFirstLinkTable + slow_links_.size(), kDelayedPriority, SiteAddress(from_site, 0),
                  SiteAddress(to_site, 0), kToDelayPriority));
}

std::string Network::CutRule(std::string_view verb, const std::string& sender,
                             const std::string& receiver) const {
  return fmt::format("rule {} from {} to {} blackhole priority {}\n", verb, AddressOf(sender),
                     AddressOf(receiver), kCutPriority);
}

void Network::Cut(std::span<const std::string> from, std::span<const std::string> to) {
  std::string commands;
  for (const std::string& sender : from) {
    for (const std::string& receiver : to) {
      if (++cuts_[{sender, receiver}] == 1) commands += CutRule("add", sender, receiver);
    }
  }
  Ip(commands);
}

void Network::Mend(std::span<const std::string> from, std::span<const std::string> to) {
  std::string commands;
  for (const std::string& sender : from) {
    for (const std::string& receiver : to) {
      if (--cuts_.at({sender, receiver}) == 0) commands += CutRule("delete", sender, receiver);
    }
  }
  Ip(commands);
}

std::vector<std::string> Network::OthersThan(std::span<const std::string> nodes) const {
  std::vector<std::string> others;
  for (const auto& [name, address] : addresses_) {
    if (std::ranges::find(nodes, name) == nodes.end()) others.push_back(name);
  }
  return others;
}

void Network::Isolate(std::span<const std::string> nodes) {
  Cut(nodes, OthersThan(nodes));
  Cut(OthersThan(nodes), nodes);
}

void Network::Reconnect(std::span<const std::string> nodes) {
  Mend(nodes, OthersThan(nodes));
  Mend(OthersThan(nodes), nodes);
}

void Network::Heal() {
  Ip(fmt::format("rule flush priority {}\n", kCutPriority));
  cuts_.clear();
}

Network::Retransmissions Network::RetransmissionsBy(const std::string& node) {
  Retransmissions counts;
  VisitNode(node, [&] {
    counts = {ReadCounter("snmp", "RetransSegs"), ReadCounter("netstat", "TCPSynRetrans")};
  });
  return counts;
}

}  // namespace ripplemesh
