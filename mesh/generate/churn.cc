#include <map>

#include "mesh/generate/draft.h"
#include "mesh/truth/traffic.h"

namespace ripplemesh {
namespace {

// Changes come in a few releases, as scoring derives the truth again for each instant of change.
constexpr size_t kReleases = 6;

struct Handover {
  uint32_t from = 0;
  Call call;
  double rate = 0;
};

bool Calls(const Service& caller, uint32_t callee) {
  bool found = false;
  for (const Endpoint& endpoint : caller.endpoints) {
    ForEachCall(endpoint.steps, [&](const Call& call) { found |= call.service == callee; });
  }
  return found;
}

// Gives the call to a team-mate on one of the same hosts, if there is one, at the same rate if it can.
void HandOver(Handover handover, const EndpointGraph& graph, const Traffic& traffic, Draft& draft) {
  const std::vector<uint32_t>& hosts = draft.mesh.services[handover.from].hosts;
  for (const uint32_t mate : draft.teams[draft.roles[handover.from].team]) {
    Service& heir = draft.mesh.services[mate];
    if (draft.roles[mate].level >= draft.roles[handover.call.service].level ||
        std::ranges::find_first_of(hosts, heir.hosts) == hosts.end() || Calls(heir, handover.call.service)) {
      continue;
    }
    handover.call.probability = Tidy(std::min(1.0, handover.rate / traffic.Requests(graph.Id(mate, 0))));
    std::vector<Step>& steps = heir.endpoints.front().steps;
    steps.insert(steps.begin() + 1, CallsStep{{handover.call}});
    return;
  }
}

}  // namespace

void AddChurn(const ChurnOptions& options, Draft& draft, Dice& dice) {
  enum Change { kAppears, kVanishes, kPasses, kChanges };
  const EndpointGraph graph(draft.mesh);
  const Traffic traffic(draft.mesh);
  std::vector<Handover> handovers;
  for (uint32_t service = 0; service < draft.roles.size(); ++service) {
    std::map<uint32_t, std::vector<std::pair<Call*, uint32_t>>> edges;
    uint32_t id = graph.Id(service, 0);
    for (Endpoint& endpoint : draft.mesh.services[service].endpoints) {
      ForEachCall(endpoint.steps, [&](Call& call) { edges[call.service].emplace_back(&call, id); });
      ++id;
    }
    for (const auto& [callee, calls] : edges) {
      if (!dice.Chance(options.share)) continue;
      const size_t change = dice.Below(kChanges);
      const double at_s = options.within_s * static_cast<double>(1 + dice.Below(kReleases)) / kReleases;
      Handover handover{service,
                        {.service = callee,
                         .endpoint = calls.front().first->endpoint,
                         .reuse = calls.front().first->reuse,
                         .from_s = at_s}};
      for (const auto& [call, endpoint] : calls) {
        (change == kAppears ? call->from_s : call->until_s) = at_s;
        handover.rate += traffic.Requests(endpoint) * call->probability * call->count;
      }
      if (change == kPasses) handovers.push_back(handover);
    }
  }
  for (const Handover& handover : handovers) HandOver(handover, graph, traffic, draft);
}

}  // namespace ripplemesh
