#include <set>

#include "mesh/generate/draft.h"
#include "mesh/model/semantics.h"
#include "mesh/truth/traffic.h"

namespace ripplemesh {
namespace {

constexpr double kChoreChance = 0.3;         // that a service refreshes a cache or sends metrics, say
constexpr Range kChoresPerS{0.02, 2};        // at each instance
constexpr double kChoreShareOfCallee = 0.1;  // the most that it adds to an endpoint's rate
constexpr size_t kMostChoreCalls = 2;
constexpr double kCheckerChance = 0.3;  // that a service checks the health of all its callees
constexpr Range kChecksPerS{0.1, 0.5};  // at each instance
constexpr double kProbesPerS = 0.05;    // of each instance, by the monitoring system
constexpr WorkStep kShortWork{.median_ms = 0.1, .sigma = 0.4};
constexpr Range kPhaseMs{0, 10000};

std::vector<uint32_t> CalleesOf(const Service& service) {
  std::set<uint32_t> callees;
  for (const Endpoint& endpoint : service.endpoints)
    ForEachCall(endpoint.steps, [&](const Call& call) { callees.insert(call.service); });
  return {callees.begin(), callees.end()};
}

Client Timer(std::string name, std::vector<uint32_t> hosts, double rate, Dice& dice) {
  return {.name = std::move(name),
          .hosts = std::move(hosts),
          .arrivals = Client::Arrivals::kPeriodic,
          .rate = rate,
          .phase_ms = Tidy(dice.Within(kPhaseMs))};
}

Client TimerIn(const Service& service, std::string_view job, Range rate, Dice& dice) {
  Client timer = Timer(service.name + "-" + std::string(job), service.hosts,
                       dice.Spanning(rate) * static_cast<double>(service.hosts.size()), dice);
  timer.process = ProcessName(service);
  return timer;
}

// Half go to a service that the process calls anyway, and the others to a popular one.
void AddChores(Draft& draft, Dice& dice) {
  Mesh& mesh = draft.mesh;
  const EndpointGraph graph(mesh);
  const Traffic traffic(mesh);
  std::vector<uint32_t> popular;
  for (uint32_t service = 0; service < draft.roles.size(); ++service) {
    if (draft.roles[service].popular) popular.push_back(service);
  }
  for (const Service& service : mesh.services) {
    if (popular.empty() || !dice.Chance(kChoreChance)) continue;
    const std::vector<uint32_t> callees = CalleesOf(service);
    Client chore = TimerIn(service, "chore", kChoresPerS, dice);
    for (size_t calls = 1 + dice.Below(kMostChoreCalls); calls > 0; --calls) {
      const Call call{.service = dice.Pick(!callees.empty() && dice.Chance(0.5) ? callees : popular)};
      chore.rate = std::min(chore.rate, kChoreShareOfCallee * traffic.Requests(graph.Target(call)));
      chore.steps.insert(chore.steps.end(), {kShortWork, CallsStep{{call}}});
    }
    mesh.clients.push_back(std::move(chore));
  }
}

void AddHealthChecks(Draft& draft, Dice& dice) {
  Mesh& mesh = draft.mesh;
  std::vector<Call> checks;
  for (Service& service : mesh.services) {
    checks.push_back({.service = static_cast<uint32_t>(checks.size()),
                      .endpoint = static_cast<uint32_t>(service.endpoints.size())});
    service.endpoints.push_back({std::string(kHealthEndpoint), {kShortWork}});
  }
  for (uint32_t id = 0; id < mesh.services.size(); ++id) {
    const Service& service = mesh.services[id];
    mesh.clients.push_back(Timer(service.name + "-probe", {dice.Pick(draft.edge_hosts)},
                                 kProbesPerS * static_cast<double>(service.hosts.size()), dice));
    mesh.clients.back().process = "monitor";
    mesh.clients.back().steps = {CallsStep{{checks[id]}}};

    CallsStep all;
    for (const uint32_t callee : CalleesOf(service)) all.calls.push_back(checks[callee]);
    if (all.calls.empty() || !dice.Chance(kCheckerChance)) continue;
    mesh.clients.push_back(TimerIn(service, "checks", kChecksPerS, dice));
    mesh.clients.back().steps = {std::move(all)};
  }
}

}  // namespace

void AddBackgroundCalls(Draft& draft, Dice& dice) {
  AddChores(draft, dice);
  AddHealthChecks(draft, dice);
}

}  // namespace ripplemesh
