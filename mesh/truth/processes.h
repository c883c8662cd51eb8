#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "mesh/model/mesh.h"
#include "mesh/model/semantics.h"

namespace ripplemesh {

// Which services run in each process of each host. The mesh must outlive it.
class Processes {
 public:
  explicit Processes(const Mesh& mesh) {
    for (uint32_t id = 0; id < mesh.services.size(); ++id) {
      for (const uint32_t host : mesh.services[id].hosts)
        services_[{host, ProcessName(mesh.services[id])}].push_back(id);
    }
  }

  // Empty if the process has no service, or several.
  std::optional<uint32_t> SoleService(uint32_t host, std::string_view process) const {
    const auto found = services_.find({host, process});
    if (found == services_.end() || found->second.size() > 1) return std::nullopt;
    return found->second.front();
  }

  // Whether it shares its process with no other service, on any host.
  bool HasOwnOwner(const Service& service) const {
    return std::ranges::all_of(
        service.hosts, [&](uint32_t host) { return SoleService(host, ProcessName(service)).has_value(); });
  }

 private:
  absl::flat_hash_map<std::pair<uint32_t, std::string_view>, std::vector<uint32_t>> services_;
};

}  // namespace ripplemesh
