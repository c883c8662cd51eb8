#include "mesh/faults/trial/trial.h"

#include <algorithm>
#include <iostream>

#include "base/clock.h"
#include "base/file.h"
#include "mesh/faults/inflict/nemesis.h"
#include "mesh/faults/watch/wire_tap.h"
#include "mesh/lab/sandbox.h"
#include "mesh/machines/plan.h"
#include "mesh/model/mesh_file.h"

namespace ripplemesh {
namespace {

namespace fs = std::filesystem;
using ripplemap::kSecond;

constexpr const char* kMeshFile = "mesh.json";
// Seldom enough to leave evidence unsaved for a while, as a quiet cluster does.
constexpr Micros kLabPublishPeriod = 20 * kSecond;
// Between changes of the catalog on real machines. Each makes the cluster store a whole map.
constexpr Micros kPauseForEachService = 5 * ripplemap::kMillisecond;
// Without faults, for the first experiments to start.
constexpr Micros kWarmUp = 10 * kSecond;
// The traffic outlasts the last round and any recovery.
constexpr double kSpareTrafficS = 600;

void PlayRounds(Nemesis& nemesis, Schedule schedule, Micros end) {
  size_t faults = 0;
  do {
    const Round round = schedule.Next();
    if (!nemesis.Play(round) || Interrupted()) return;
    faults += round.faults.size();
    if (round.alone)
      std::cout << fmt::format("{} faults, {} s to go\n", faults, std::max<Micros>(0, end - Now()) / kSecond)
                << std::flush;
  } while (Now() < end);
}

void AwaitStop(const std::stop_token& stop) {
  while (ripplemap::SleepFor(ripplemap::kHour, stop)) continue;
}

}  // namespace

void RunUnderFaults(const Mesh& mesh, uint32_t seconds, uint64_t seed, const fs::path& out) {
  EnterLab(out);
  ripplemap::WriteFile(out / kMeshFile, FormatMesh(mesh));
  HistoryWriter history(out / "lab.history");
  Disks disks;
  LiveMesh live(mesh, seed, out, [&](const Deployment& deployment, const fs::path& cluster) {
    disks = MakeDisks(deployment, cluster);
  });
  TimerProbe probe;
  std::list<WireTap> taps;
  for (size_t host = 0; host < mesh.hosts.size(); ++host) {
    VisitNode(mesh.hosts[host].name, [&] { taps.emplace_back(live.deployment(), host, "eth0"); });
  }
  Clients clients(live.deployment(), live.cluster(), kLabPublishPeriod, history);
  const Micros start = live.StartTraffic(seconds + kSpareTrafficS);
  ripplemap::SleepFor(kWarmUp);
  Nemesis nemesis(live, disks, clients, history);
  PlayRounds(nemesis, Schedule(live.deployment(), seed), start + seconds * kSecond);
  clients.Finish();
  live.crew().StopTraffic();
  const std::vector<Stall> stalls = probe.Finish();
  for (WireTap& tap : taps) tap.Finish(stalls, Access(live.cluster()), history);
}

void WatchCluster(const fs::path& plan, const fs::path& out, const std::stop_token& stop) {
  const Deployment deployment = ReadPlan(plan);
  fs::create_directories(out);
  HistoryWriter history(out / "clients.history");
  // It isn't told when a fault begins, so in a small mesh it always has a change under way.
  Clients clients(deployment, PlanCluster(plan), std::ssize(deployment.mesh.services) * kPauseForEachService,
                  history);
  AwaitStop(stop);
  clients.Finish();
}

void TapHost(const fs::path& plan, const std::string& address, const std::string& interface,
             const fs::path& out, const std::stop_token& stop) {
  const Deployment deployment = ReadPlan(plan);
  const std::vector<std::string>& hosts = deployment.host_addresses;
  const auto host = std::ranges::find(hosts, address);
  if (host == hosts.end())
    throw ripplemap::Error("{} has no host with the address {}", plan.string(), address);
  fs::create_directories(out);
  HistoryWriter history(out / "wire.history");
  TimerProbe probe;
  WireTap tap(deployment, host - hosts.begin(), interface);
  AwaitStop(stop);
  tap.Finish(probe.Finish(), Access(PlanCluster(plan)), history);
}

Verdict CheckFolder(const fs::path& folder) {
  return Check(ReadHistory(folder), LoadMesh(folder / kMeshFile));
}

}  // namespace ripplemesh
