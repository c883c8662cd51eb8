#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "mesh/lab/slow_link.h"
#include "mesh/model/mesh.h"
#include "plumbing/base/address.h"

namespace ripplemesh {

// Nodes in network namespaces of their own, each with `lo` and `eth0`, joined by a router in the sandbox's
// namespace. The sandbox's own processes reach every node without delay, whatever is cut.
// Make it inside a sandbox, which also takes it down. Methods throw Error. Not thread-safe.
class Network {
 public:
  struct Node {
    std::string name;
    uint32_t site = 0;
    std::vector<uint16_t> ports;  // kept free for its servers
  };

  // Packets between the sites of a link take half of its round trip each way.
  Network(std::span<const Node> nodes, std::span<const Link> links);

  const std::string& AddressOf(const std::string& node) const { return addresses_.at(node); }

  // Gives a node a container's network, as Docker does: behind the node's bridge and NAT, with `ports`
  // published on the node's address. Returns a name that works like a node's in sandbox.h.
  std::string AddContainer(const std::string& node, std::span<const uint16_t> ports);

  // Silently drops what the nodes in `from` send to those in `to`. Cuts add up until Heal.
  void Cut(std::span<const std::string> from, std::span<const std::string> to);
  // Cuts these nodes off from all the others, both ways.
  void Isolate(std::span<const std::string> nodes);
  void Heal();
  // Undoes one earlier Cut or Isolate, and leaves in force without a break what others have cut too.
  void Mend(std::span<const std::string> from, std::span<const std::string> to);
  void Reconnect(std::span<const std::string> nodes);

  struct Retransmissions {
    uint64_t segments = 0;
    uint64_t handshakes = 0;  // the SYNs and SYN-ACKs among them
  };
  static Retransmissions RetransmissionsBy(const std::string& node);

 private:
  void AddNode(const Node& node, uint32_t number_in_site);
  std::vector<std::string> OthersThan(std::span<const std::string> nodes) const;
  std::string CutRule(std::string_view verb, const std::string& sender, const std::string& receiver) const;
  void AddSlowLink(uint32_t from_site, uint32_t to_site, double delay_ms);

  std::map<std::string, std::string> addresses_;
  std::map<std::string, uint32_t> containers_;  // how many, by node
  std::list<SlowLink> slow_links_;
  std::map<std::pair<std::string, std::string>, int> cuts_;  // how many times each has been made
};

// Whether it belongs to a container, or to the bridge behind which they are.
bool IsContainerAddress(const ripplemap::Address& address);

}  // namespace ripplemesh
