#include "roles/agent/owners/container_routes.h"

#include <map>
#include <set>

#include "roles/agent/kernel/bpf/owner_types.h"
#include "roles/agent/kernel/bpf_map.h"
#include "roles/agent/kernel/links.h"

namespace ripplemap {

std::set<int> WaysToContainers(const bpf_object* programs) {
  const BpfMap<uint32_t, ContainerLink> watched(programs, "container_links");
  std::set<int> ways;
  std::set<int> mixed_bridges;
  for (const auto& [ifindex, link] : ListLinks()) {
    if (watched.Find(ifindex)) {
      ways.insert(link.master != 0 ? link.master : ifindex);
    } else {
      mixed_bridges.insert(link.master);
    }
  }
  for (const int bridge : mixed_bridges) ways.erase(bridge);
  return ways;
}

void MarkCallsToContainers(const bpf_object* programs, OpenConnections& open) {
  const std::set<int> ways = WaysToContainers(programs);
  if (ways.empty()) return;
  std::map<Address, bool> is_container;
  for (auto& [cookie, connection] : open) {
    if (connection.direction != Direction::kOutbound) continue;
    const auto [server, added] = is_container.try_emplace(connection.ends.server);
    if (added) server->second = ways.contains(DirectWayTo(server->first));
    if (server->second) connection.direction = Direction::kLocal;
  }
}

}  // namespace ripplemap
