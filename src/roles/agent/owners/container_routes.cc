#include "roles/agent/owners/container_routes.h"

#include <map>
#include <set>

#include "roles/agent/kernel/links.h"

namespace ripplemap {

void MarkCallsToContainers(const std::set<int>& ways, OpenConnections& open) {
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
