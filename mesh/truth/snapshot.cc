#include "mesh/truth/snapshot.h"

#include <set>

#include "mesh/model/endpoint_graph.h"
#include "mesh/model/semantics.h"

namespace ripplemesh {

Mesh Snapshot(Mesh mesh, double at_s) {
  const EndpointGraph graph(mesh);
  std::vector<bool> requested(graph.size());
  const auto follow = [&](std::vector<Step>& steps) {
    for (Step& step : steps) {
      auto* group = std::get_if<CallsStep>(&step);
      if (group == nullptr) continue;
      std::erase_if(group->calls, [&](const Call& c) { return c.probability == 0 || !ExistsAt(c, at_s); });
      for (const Call& call : group->calls) requested[graph.Target(call)] = true;
    }
  };
  std::erase_if(mesh.clients, [](const Client& client) { return client.rate == 0 && client.users == 0; });
  for (Client& client : mesh.clients) follow(client.steps);
  for (const uint32_t id : graph.CallersFirst()) {
    const uint32_t service = graph.ServiceOf(id);
    std::vector<Step>& steps = mesh.services[service].endpoints[id - graph.Id(service, 0)].steps;
    if (!requested[id]) steps.clear();
    follow(steps);
  }
  return mesh;
}

std::deque<double> ChangeTimes(const Mesh& mesh) {
  std::set<double> times;
  const auto add = [&](const Call& call) { times.insert({call.from_s, call.until_s}); };
  for (const Client& client : mesh.clients) ForEachCall(client.steps, add);
  for (const Service& service : mesh.services) {
    for (const Endpoint& endpoint : service.endpoints) ForEachCall(endpoint.steps, add);
  }
  return {times.upper_bound(0), times.end()};
}

}  // namespace ripplemesh
