#include "mesh/generate/generate.h"

#include <fmt/format.h>

#include "mesh/generate/draft.h"
#include "mesh/model/semantics.h"
#include "mesh/truth/snapshot.h"
#include "mesh/truth/traffic.h"

namespace ripplemesh {
namespace {

constexpr double kJumpingHostShare = 0.2;
constexpr size_t kMostJumps = 3;
constexpr Range kJumpAtS{60, 86400};

void ScaleTo(double requests_per_s, Mesh& mesh) {
  const double factor = requests_per_s / Traffic(Snapshot(mesh, 0)).TotalRequests();
  for (Client& client : mesh.clients) client.rate = Tidy(client.rate * factor);
}

void SetClock(const ClockOptions& options, Host& host, Dice& dice) {
  const auto either_way = [&](double most) { return Tidy(most * dice.Within({-1, 1})); };
  host.timestamp_resolution_us = options.timestamp_resolution_us;
  host.clock = {.offset_ms = either_way(options.offset_ms), .drift_ppm = either_way(options.drift_ppm)};
  const size_t jumps = dice.Chance(kJumpingHostShare) ? 1 + dice.Below(kMostJumps) : 0;
  for (size_t i = 0; i < jumps; ++i) {
    const RecordClock::Jump jump{Tidy(dice.Spanning(kJumpAtS)), either_way(options.jump_ms)};
    if (jump.by_ms != 0) host.clock.steps.push_back(jump);
  }
  std::ranges::sort(host.clock.steps, {}, &RecordClock::Jump::at_s);
}

// The shares are guesses. A limit of workers means a pool of threads.
void ChooseRuntimes(Mesh& mesh, Dice& dice) {
  using enum Runtime;
  constexpr std::array kMix = {kThreads, kThreads, kThreads, kThreads, kThreads, kThreads, kThreads,
                               kThreads, kThreads, kThreads, kLoop,    kLoop,    kLoop,    kLoop,
                               kLoop,    kTasks,   kTasks,   kTasks,   kTasks,   kOpaque};
  for (Service& service : mesh.services) {
    if (!service.workers) service.runtime = dice.Pick(kMix);
  }
}

// A host with one service and no client is declared to be dedicated.
void ExportSomeHosts(const GenerateOptions& options, Mesh& mesh, Dice& dice) {
  std::vector<int> services(mesh.hosts.size());
  std::vector<int> clients(mesh.hosts.size());
  for (const Service& service : mesh.services) {
    for (const Stay& stay : StaysOf(service)) ++services[stay.host];
  }
  for (const Client& client : mesh.clients) {
    for (const uint32_t host : client.hosts) ++clients[host];
  }
  std::vector<uint32_t> order;
  for (uint32_t host = 0; host < mesh.hosts.size(); ++host) {
    if (services[host] > 0) order.push_back(host);
  }
  dice.Shuffle(order);
  const auto count = [&](double share) { return std::lround(share * std::ssize(mesh.hosts)); };
  for (int i = 0; i < std::min(count(options.agentless + options.inject_only), std::ssize(order)); ++i) {
    Host& host = mesh.hosts[order[i]];
    Export(host);
    host.agent = i >= count(options.agentless);
    host.dedicated = services[order[i]] == 1 && clients[order[i]] == 0;
  }
}

}  // namespace

Mesh GenerateMesh(const GenerateOptions& options) {
  Dice dice(options.seed);
  Draft draft = DraftServices(options.services, options.rate, dice);
  Mesh& mesh = draft.mesh;
  mesh.name = fmt::format("kestrel-{}-seed-{}", options.services, options.seed);
  PlaceServices(options.hosts, draft, dice);
  for (Host& host : mesh.hosts) SetClock(options.clocks, host, dice);
  WireCalls(draft, dice);
  ShareHostsAndProcesses(draft, dice);
  AddSignalsAndJobs(draft, dice);
  SequenceSteps(draft, dice);
  AddBackgroundCalls(draft, dice);
  ChooseConnections(options.pooling, mesh, dice);
  AddChurn(options.churn, draft, dice);
  ScaleTo(options.rate, mesh);
  LimitWorkers(mesh, dice);
  AddReplacements(options.churn, mesh, dice);
  ChooseRuntimes(mesh, dice);
  ExportSomeHosts(options, mesh, dice);
  return std::move(mesh);
}

}  // namespace ripplemesh
