#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

namespace ripplemesh::bench {

// Cuts off nodes that all share loopback, by giving each a group ID of its own. Needs root, and throws Error.
class Firewall {
 public:
  // Moves the calling thread, and all that it starts from now on, into a new network namespace.
  Firewall();

  // `command`, changed so that Cut knows its packets by this name.
  std::vector<std::string> CommandAs(const std::string& node, std::vector<std::string> command);
  // Silently drops the packets of all connections that these nodes have or make, both ways, until Heal.
  void Cut(std::span<const std::string> nodes);
  static void Heal();

 private:
  std::map<std::string, size_t> groups_;
  int cuts_ = 0;
};

}  // namespace ripplemesh::bench
