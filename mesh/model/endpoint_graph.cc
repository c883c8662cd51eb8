#include "mesh/model/endpoint_graph.h"

#include <algorithm>
#include <string>

#include "plumbing/base/error.h"

namespace ripplemesh {

EndpointGraph::EndpointGraph(const Mesh& mesh) : mesh_(&mesh) {
  for (uint32_t service = 0; service < mesh.services.size(); ++service) {
    first_of_.push_back(size());
    service_of_.resize(size() + mesh.services[service].endpoints.size(), service);
  }
  std::vector<uint32_t> callers_left(size());
  for (uint32_t id = 0; id < size(); ++id) {
    ForEachCall(endpoint(id).steps, [&](const Call& call) { ++callers_left[Target(call)]; });
  }
  for (uint32_t id = 0; id < size(); ++id) {
    if (callers_left[id] == 0) order_.push_back(id);
  }
  for (size_t next = 0; next < order_.size(); ++next) {
    ForEachCall(endpoint(order_[next]).steps, [&](const Call& call) {
      if (--callers_left[Target(call)] == 0) order_.push_back(Target(call));
    });
  }
  if (order_.size() < size()) ReportCycle(callers_left);
}

// Each endpoint left unordered has an unordered caller, so a walk from caller to caller ends in a cycle.
void EndpointGraph::ReportCycle(const std::vector<uint32_t>& callers_left) const {
  std::vector<uint32_t> caller(size());
  uint32_t start = 0;
  for (uint32_t id = 0; id < size(); ++id) {
    if (callers_left[id] == 0) continue;
    start = id;
    ForEachCall(endpoint(id).steps, [&](const Call& call) { caller[Target(call)] = id; });
  }
  for (size_t step = 0; step < size(); ++step) start = caller[start];
  const auto name = [&](uint32_t id) {
    return mesh_->services[ServiceOf(id)].name + "/" + endpoint(id).name;
  };
  std::string cycle = name(start);
  for (uint32_t id = caller[start]; id != start; id = caller[id]) cycle.insert(0, name(id) + " -> ");
  throw ripplemap::Error("services[\"{}\"].endpoints.{}: endpoints form a cycle: {} -> {}",
                         mesh_->services[ServiceOf(start)].name, endpoint(start).name, name(start), cycle);
}

}  // namespace ripplemesh
