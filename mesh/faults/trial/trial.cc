#include "mesh/faults/trial/trial.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <iostream>
#include <span>

#include "mesh/faults/inflict/drills.h"
#include "mesh/faults/inflict/nemesis.h"
#include "mesh/faults/watch/api_reader.h"
#include "mesh/faults/watch/backups.h"
#include "mesh/faults/watch/budget_changer.h"
#include "mesh/faults/watch/log_audit.h"
#include "mesh/faults/watch/read_back.h"
#include "mesh/faults/watch/recovery.h"
#include "mesh/faults/watch/wire_tap.h"
#include "mesh/lab/sandbox.h"
#include "mesh/machines/plan.h"
#include "mesh/model/mesh_file.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/config/config.h"
#include "plumbing/config/yaml.h"
#include "roles/cluster/setup.h"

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
constexpr Micros kTimeForOlderEdges = 45 * kSecond;
// The traffic outlasts the last round and any recovery.
constexpr double kSpareTrafficS = 600;

std::vector<Round> DrillsNamed(const std::vector<std::string>& names, const Mesh& mesh) {
  const std::map<std::string, Round> known = Drills({.mesh = mesh, .nodes = ClusterFor(mesh)});
  const auto add_name = [](std::string* text, const auto& drill) { *text += drill.first; };
  std::vector<Round> drills;
  for (const std::string& name : names) {
    if (!known.contains(name))
      throw ripplemap::Error("--drills: \"{}\" is not one of {}", name, absl::StrJoin(known, ", ", add_name));
    drills.push_back(known.at(name));
  }
  return drills;
}

void PlayRounds(Nemesis& nemesis, std::span<const Round> drills, Schedule& schedule, Micros end) {
  size_t faults = 0;
  for (size_t i = 0; i < drills.size() || Now() < end; ++i) {
    const Round round = i < drills.size() ? drills[i] : schedule.Next();
    if (!nemesis.Play(round) || Interrupted()) return;
    faults += round.faults.size();
    if (round.alone)
      std::cout << fmt::format("{} faults, {} s to go\n", faults, std::max<Micros>(0, end - Now()) / kSecond)
                << std::flush;
  }
}

void SetRetention(const Deployment& deployment, const fs::path& cluster, const TrialOptions& options) {
  for (const ClusterNode& node : deployment.nodes) {
    if (node.role != "collector") continue;
    const fs::path file = ripplemap::NodeConfigFile(cluster, node.name);
    ripplemap::pb::Config config = ripplemap::LoadConfig(file);
    config.mutable_collector()->set_retention_minutes(options.retention_minutes);
    if (options.older_program.empty())  // 0.5.0 refuses this setting
      config.mutable_collector()->set_message_retention_minutes(options.message_minutes);
    ripplemap::WriteFile(file, ripplemap::ToYaml(config));
  }
}

// The backup that was kept up through the faults must bring back every version and test that was ever read.
// Until then the cluster must refuse, and not start again from version 1.
void RestoreAfterLosingAll(Nemesis& nemesis, Clients& clients, Backups& backups, HistoryWriter& history) {
  clients.StopReading();
  if (!AwaitRecovery(history, [&] { backups.Update(); }) || !nemesis.EraseControllersAndEtcd()) return;
  if (AwaitRecovery(history, [&] { backups.Replace(); }) && nemesis.AwaitWell()) clients.ReadAllVersions();
}

void AwaitStop(const std::stop_token& stop) {
  while (ripplemap::SleepFor(ripplemap::kHour, stop)) continue;
}

}  // namespace

void RunUnderFaults(const Mesh& mesh, const TrialOptions& options) {
  const fs::path& out = options.out;
  const std::vector<Round> drills = DrillsNamed(options.drills, mesh);
  if (!std::ranges::all_of(mesh.hosts, &Host::agent))
    throw ripplemap::Error("the faults need an agent on each of the mesh's hosts; see --no-agent");
  if (!options.no_agent.empty() && std::ranges::count(mesh.hosts, options.no_agent, &Host::name) == 0)
    throw ripplemap::Error("--no-agent: the mesh has no host \"{}\"", options.no_agent);
  EnterLab(out);
  ripplemap::WriteFile(out / kMeshFile, FormatMesh(mesh));
  HistoryWriter history(out / "lab.history");
  Disks disks;
  const auto prepare = [&](const Deployment& deployment, const fs::path& cluster) {
    DeclareMachines(deployment, cluster, history);
    disks = MakeDisks(deployment, cluster);
    SetRetention(deployment, cluster, options);
  };
  LiveMesh live(mesh, options.seed, out, prepare,
                {.isolation = options.isolation,
                 .older_program = options.older_program,
                 .request_logs = "/run/requests",
                 .udp_services = options.udp_services,
                 .disowned_agent = options.no_agent});
  history.Add([&](Event& event) { event.set_retention(options.retention_minutes * ripplemap::kMinute); });
  history.Add(
      [&](Event& event) { event.set_message_retention(options.message_minutes * ripplemap::kMinute); });
  history.Add([&](Event& event) { event.set_removal_silence(options.removal_seconds * kSecond); });
  TimerProbe probe;
  std::list<WireTap> taps;
  for (size_t host = 0; host < mesh.hosts.size(); ++host) {
    VisitNode(mesh.hosts[host].name, [&] {
      taps.emplace_back(live.deployment(), host, "eth0", options.isolation == Isolation::kContainers,
                        options.no_agent);
    });
  }
  Clients clients(live.deployment(), live.cluster(), kLabPublishPeriod, history,
                  {options.no_agent, options.holder_seconds * kSecond});
  const Micros start = live.StartTraffic(options.seconds + kSpareTrafficS);
  history.Add([&](Event& event) { event.set_traffic_start(start); });
  Schedule schedule(live.deployment(), options.seed);
  const bool upgrades = schedule.upgrading();
  if (!upgrades) clients.StartWitnesses();
  ripplemap::SleepFor(upgrades ? kTimeForOlderEdges : kWarmUp);
  const Access access(live.cluster());
  AwaitRecovery(history, [&] { RecordEarlySpans(access, mesh, start, history); });
  Nemesis nemesis(live, disks, clients, history);
  std::list<ApiReader> api_readers;
  for (const auto& controller : access.config.controllers())
    api_readers.emplace_back(access, controller, history);
  while (schedule.upgrading()) {
    if (!nemesis.Play(schedule.Next())) return;
  }
  if (upgrades) clients.StartWitnesses();
  Backups backups(live.OperatorConfig(), live.cluster() / "backup", history);
  {
    const BudgetChanger budgets(access, history);
    PlayRounds(nemesis, drills, schedule, start + options.seconds * kSecond);
  }
  backups.Stop();
  clients.Finish();
  live.crew().StopTraffic();
  const std::vector<Stall> stalls = probe.Finish();
  std::vector<TappedHold> holds;
  for (WireTap& tap : taps) std::ranges::move(tap.Finish(stalls, access, history), std::back_inserter(holds));
  const history::LogTotals totals =
      AuditByLogs(live.deployment(), ReadExchanges(live.deployment()), stalls, holds);
  history.Add([&](Event& event) { *event.mutable_log_totals() = totals; });
  RecordHolds(holds, history);
  RestoreAfterLosingAll(nemesis, clients, backups, history);
}

void WatchCluster(const fs::path& plan, const fs::path& out, const std::stop_token& stop) {
  const Deployment deployment = ReadPlan(plan);
  fs::create_directories(out);
  HistoryWriter history(out / "clients.history");
  // It isn't told when a fault begins, so in a small mesh it always has a change under way.
  Clients clients(deployment, PlanCluster(plan), std::ssize(deployment.mesh.services) * kPauseForEachService,
                  history);
  clients.StartWitnesses();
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
  RecordHolds(tap.Finish(probe.Finish(), Access(PlanCluster(plan)), history), history);
}

Verdict CheckFolder(const fs::path& folder) {
  return Check(ReadHistory(folder), LoadMesh(folder / kMeshFile));
}

}  // namespace ripplemesh
