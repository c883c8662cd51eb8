#include "mesh/failover/firewall.h"

#include <sched.h>

#include "plumbing/base/descriptor.h"
#include "plumbing/base/error.h"
#include "plumbing/base/process.h"

namespace ripplemesh::bench {

using ripplemap::RunProgram;

Firewall::Firewall() {
  ripplemap::CheckSystem(unshare(CLONE_NEWNET), "cuts need a network namespace, and so root");
  RunProgram({"ip", "link", "set", "lo", "up"});
  // The rule makes the kernel track connections from their start.
  RunProgram({"nft",
              "table inet bench { chain cut { type filter hook output priority 0; };"
              "chain track { type filter hook output priority 1; ct mark 0 accept; }; }"});
}

std::vector<std::string> Firewall::CommandAs(const std::string& node, std::vector<std::string> command) {
  constexpr size_t kFirstGroup = 50'000;
  const size_t group = groups_.try_emplace(node, kFirstGroup + groups_.size()).first->second;
  command.insert(command.begin(),
                 {"setpriv", fmt::format("--regid={}", group), "--clear-groups", "--pdeathsig=keep"});
  return command;
}

// Only a packet's sender is known, so the node's first packet marks the connection for the other direction.
void Firewall::Cut(std::span<const std::string> nodes) {
  std::vector<size_t> groups;
  for (const std::string& node : nodes) groups.push_back(groups_.at(node));
  RunProgram({"nft", fmt::format("add rule inet bench cut meta skgid {{ {0} }} ct mark set {1};"
                                 "add rule inet bench cut ct mark {1} drop",
                                 fmt::join(groups, ", "), ++cuts_)});
}

void Firewall::Heal() { RunProgram({"nft", "flush chain inet bench cut"}); }

}  // namespace ripplemesh::bench
