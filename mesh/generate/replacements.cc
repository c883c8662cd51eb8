#include <algorithm>
#include <map>
#include <utility>

#include "mesh/generate/draft.h"
#include "mesh/model/semantics.h"

namespace ripplemesh {
namespace {

// The service and the present host of each instance that has a process to itself. To move any other would
// give it one, and so make its calls easier to prove.
std::vector<std::pair<uint32_t, uint32_t>> MovableInstances(const Mesh& mesh) {
  std::map<std::string, int> sharers;
  for (const Service& service : mesh.services) ++sharers[ProcessName(service)];
  for (const Client& client : mesh.clients) ++sharers[ProcessName(client)];
  std::vector<std::pair<uint32_t, uint32_t>> movable;
  for (uint32_t id = 0; id < mesh.services.size(); ++id) {
    if (sharers[ProcessName(mesh.services[id])] > 1) continue;
    for (const uint32_t host : mesh.services[id].hosts) movable.emplace_back(id, host);
  }
  return movable;
}

}  // namespace

void AddReplacements(const ChurnOptions& options, Mesh& mesh, Dice& dice) {
  if (options.replaced_a_minute == 0) return;
  size_t instances = 0;
  for (const Service& service : mesh.services) instances += service.hosts.size();
  const double gap_s = 60 / (options.replaced_a_minute * static_cast<double>(instances));
  std::vector<std::pair<uint32_t, uint32_t>> movable = MovableInstances(mesh);
  for (int made = 0; (made + 0.5) * gap_s < options.within_s && !movable.empty();) {
    const auto chosen = movable.begin() + static_cast<ptrdiff_t>(dice.Below(movable.size()));
    auto& [id, host] = *chosen;
    const std::vector<Stay> stays = StaysOf(mesh.services[id]);
    std::vector<uint32_t> free;
    for (uint32_t other = 0; other < mesh.hosts.size(); ++other) {
      if (mesh.hosts[other].site == mesh.hosts[host].site &&
          std::ranges::count(stays, other, &Stay::host) == 0)
        free.push_back(other);
    }
    if (free.empty()) {
      movable.erase(chosen);
      continue;
    }
    const uint32_t from = std::exchange(host, dice.Pick(free));
    mesh.services[id].moves.push_back({from, host, std::round((made++ + 0.5) * gap_s * 1000) / 1000});
  }
}

}  // namespace ripplemesh
