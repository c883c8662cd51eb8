#include "mesh/faults/inflict/nemesis.h"

#include <httplib.h>

#include <algorithm>

#include "formats/catalog_file/catalog_file.h"
#include "mesh/faults/watch/recovery.h"
#include "mesh/lab/sandbox.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/endpoint.h"
#include "plumbing/config/config.h"
#include "roles/cluster/setup.h"

namespace ripplemesh {
namespace {

using ripplemap::Error;
using ripplemap::kSecond;

constexpr Micros kPoll = 50 * ripplemap::kMillisecond;
// A fault that is alone stays until publishing has resumed, within these bounds.
constexpr Micros kShortestAlone = 3 * kSecond;
constexpr Micros kLongestAlone = 20 * kSecond;
// A node that has just started may not have looked at all of its disk yet.
constexpr int kTimesWell = 4;
constexpr int kHealthy = 200;

// A machine without power is silent: it doesn't close its connections.
bool Silences(Fault::Kind kind) { return kind == Fault::CUT || kind == Fault::POWER_LOSS; }

void Strike(Disk& disk, const PlannedFault& fault) {
  if (Stops(fault.kind) && fault.kind != Fault::KILL) disk.LosePower();
  if (fault.kind == Fault::POWER_LOSS) disk.Remember();
  if (fault.kind == Fault::OLD_DISK) disk.RollBack();
  if (fault.kind == Fault::EMPTY_DISK) disk.Erase();
  if (fault.kind == Fault::DAMAGED_DISK) disk.Damage(fault.seed);
  if (fault.kind == Fault::FULL_DISK) disk.Fill();
}

// What the nodes' firewalls drop as it arrives, by node. A sender would notice if its own did.
std::map<std::string, std::string> FiltersFor(const Fault& fault, LiveMesh& live) {
  if (fault.kind() == Fault::TAKES_NO_CALLS) return {{fault.nodes(0), "tcp dport < 32768"}};
  if (fault.kind() != Fault::LOSES_LARGE_PACKETS) return {};
  std::map<std::string, std::string> filters;
  for (const ClusterNode& node : live.deployment().nodes)
    filters[node.name] =
        fmt::format("ip saddr {} meta length > 1400", live.network().AddressOf(fault.nodes(0)));
  return filters;
}

void RunNft(const std::string& node, const std::string& command) {
  VisitNode(node, [&] { ripplemap::RunProgram({"nft", command}); });
}

std::map<std::string, std::vector<std::string>> ReceiversBySender(const Fault& fault) {
  std::map<std::string, std::vector<std::string>> receivers;
  for (const Fault::Link& link : fault.links()) receivers[link.from()].push_back(link.to());
  return receivers;
}

// The lab has a /run of its own. The files of running agents are empty already.
void EmptySavedBudgets() {
  for (const auto& file : std::filesystem::directory_iterator("/run/ripplemap"))
    std::filesystem::resize_file(file, 0);
}

// What the node says is wrong with it. Empty if it is healthy.
std::string ComplaintOf(const Crew::Member& node) {
  std::string complaint;
  const auto listen =
      ripplemap::Endpoint::Parse(ripplemap::LoadConfig(node.folder / "config.yaml").metrics_listen());
  VisitNode(node.name, [&] {
    const httplib::Result answer = httplib::Client(listen.value().host, listen.value().port).Get("/healthz");
    if (!answer) throw Error("{} does not answer", node.name);
    if (answer->status != kHealthy) complaint = node.name + ": " + answer->body;
  });
  return complaint;
}

}  // namespace

Disks MakeDisks(const Deployment& deployment, const std::filesystem::path& cluster) {
  // Each node has a mount namespace of its own, where a disk that is taken away must go too.
  ripplemap::RunProgram({"mount", "--make-shared", "/run"});
  Disks disks;
  for (const ClusterNode& node : deployment.nodes) {
    if (!HasDisk(node.role)) continue;
    disks.try_emplace(node.name, "/run/disks/" + node.name,
                      ripplemap::NodeConfigFile(cluster, node.name).parent_path() / "data");
  }
  return disks;
}

void DeclareMachines(const Deployment& deployment, const std::filesystem::path& cluster,
                     HistoryWriter& history) {
  if (ShareMachines(deployment).empty()) return;
  ripplemap::pb::Cluster layout = ripplemap::LoadCluster(ripplemap::ClusterFile(cluster));
  for (const std::vector<std::string>& machine : ShareMachines(deployment)) {
    history.Add(
        [&](Event& event) { event.mutable_machine()->mutable_nodes()->Add(machine.begin(), machine.end()); });
    for (ripplemap::pb::Cluster::Node& node : *layout.mutable_nodes()) {
      if (std::ranges::count(machine, node.name()) > 0) node.set_machine(machine.front());
    }
  }
  ripplemap::WriteCluster(layout, ripplemap::LoadCatalogFile(ripplemap::CatalogCopy(cluster)), cluster);
}

Nemesis::Nemesis(LiveMesh& live, Disks& disks, Clients& clients, HistoryWriter& history)
    : live_(live), disks_(disks), clients_(clients), history_(history) {
  for (auto& [node, disk] : disks_) {
    ProgramOf(node).Freeze();
    ripplemap::SleepFor(kPoll);
    disk.Remember();
    ProgramOf(node).Thaw();
  }
}

bool Nemesis::Play(const Round& round) {
  std::vector<Fault> faults(round.faults.size());
  std::multimap<Micros, size_t> steps;  // a fault's first step begins it, and its second ends it
  for (size_t i = 0; i < faults.size(); ++i) {
    steps.emplace(round.faults[i].after, i);
    steps.emplace(round.faults[i].after + round.faults[i].lasts, i);
  }
  const Micros start = Now();
  for (const auto& [after, i] : steps) {
    SleepUntil(start + after);
    if (faults[i].began() != 0) {
      End(faults[i]);
      continue;
    }
    faults[i] = Begin(round.faults[i]);
    faults[i].set_alone(round.alone);
    if (!round.alone) continue;
    clients_.AskToPublish();
    AwaitPublication(faults[i].began());
  }
  return AwaitWell();
}

bool Nemesis::AwaitWell() {
  return AwaitRecovery(
      history_, [this] { RequireWell(); }, kTimesWell);
}

bool Nemesis::EraseControllersAndEtcd() {
  std::vector<std::string> nodes;
  for (const ClusterNode& node : live_.deployment().nodes) {
    if (node.role == "controller" || node.role == "etcd") nodes.push_back(node.name);
  }
  for (const std::string& node : nodes) ProgramOf(node).Kill();
  for (const std::string& node : nodes) Strike(disks_.at(node), {.kind = Fault::EMPTY_DISK});
  for (const std::string& node : nodes) ProgramOf(node).Start();
  const auto asks_for_backup = [this](const std::string& node) {
    return ComplaintOf(live_.crew().Find(node)).find("ripplemap restore") != std::string::npos;
  };
  const auto require_refusal = [&] {
    RestartCrashed();
    if (std::ranges::none_of(nodes, asks_for_backup)) throw Error("no controller says that the map is lost");
  };
  return AwaitRecovery(history_, require_refusal, kTimesWell);
}

Fault Nemesis::Begin(const PlannedFault& planned) {
  Fault fault;
  fault.set_kind(planned.kind);
  fault.mutable_nodes()->Add(planned.nodes.begin(), planned.nodes.end());
  if (!planned.leader_of.empty()) fault.add_nodes(clients_.LeaderOf(planned.leader_of));
  fault.set_began(Now());
  for (const auto& [node, filter] : FiltersFor(fault, live_))
    RunNft(node, "table ip fault { chain faulty { type filter hook input priority 0; iif eth0 " + filter +
                     " drop; }; }");
  for (const auto& [from, to] : planned.links) {
    Fault::Link& link = *fault.add_links();
    link.set_from(from);
    link.set_to(to);
  }
  for (const auto& [from, to] : ReceiversBySender(fault)) live_.network().Cut({&from, 1}, to);
  if (Silences(planned.kind)) live_.network().Isolate(planned.nodes);
  if (planned.kind == Fault::PAUSE) {
    maybe_paused_ = true;
    if (!clients_.SetPaused(true)) return fault;
  }
  for (const std::string& node : planned.nodes) {
    if (planned.kind == Fault::FREEZE) ProgramOf(node).Freeze();
    if (StopsCleanly(planned.kind)) {
      ProgramOf(node).Stop();
    } else if (Stops(planned.kind)) {
      ProgramOf(node).Kill();
    }
  }
  // An agent that was too slow to stop has been killed, and has left its counts in the kernel.
  if (planned.kind != Fault::UPGRADE && StopsCleanly(planned.kind) &&
      Now() - fault.began() >= ripplemap::Process::kDefaultGrace)
    fault.set_kind(Fault::KILL);
  if (fault.kind() == Fault::FORGET) EmptySavedBudgets();
  fault.set_in_force(Now());
  for (const std::string& node : planned.nodes) {
    if (disks_.contains(node)) Strike(disks_.at(node), planned);
  }
  return fault;
}

void Nemesis::End(Fault& fault) {
  fault.set_until(Now());
  history_.Add([&](Event& event) { *event.mutable_fault() = fault; });
  for (const auto& [node, filter] : FiltersFor(fault, live_)) RunNft(node, "delete table ip fault");
  if (fault.kind() == Fault::PAUSE) maybe_paused_ = !clients_.SetPaused(false);
  for (const auto& [from, to] : ReceiversBySender(fault)) live_.network().Mend({&from, 1}, to);
  if (Silences(fault.kind()))
    live_.network().Reconnect(std::vector(fault.nodes().begin(), fault.nodes().end()));
  for (const std::string& node : fault.nodes()) {
    if (fault.kind() == Fault::FREEZE) ProgramOf(node).Thaw();
    if (fault.kind() == Fault::FULL_DISK) disks_.at(node).Unfill();
    if (fault.kind() == Fault::UPGRADE) live_.crew().Upgrade(live_.crew().Find(node));
    if (Stops(fault.kind())) ProgramOf(node).Start();
  }
}

void Nemesis::AwaitPublication(Micros since) {
  SleepUntil(since + kShortestAlone);
  while (clients_.published_until() < since && Now() < since + kLongestAlone) SleepUntil(Now() + kPoll);
}

void Nemesis::SleepUntil(Micros time) {
  while (Now() < time) {
    if (Interrupted()) throw Error("interrupted");
    RestartCrashed();
    ripplemap::SleepFor(std::min(time - Now(), kPoll));
  }
}

void Nemesis::RestartCrashed() {
  for (Crew::Member& member : live_.crew().members()) {
    const std::optional<int> code = member.folder.empty() ? std::nullopt : member.program.Crashed();
    if (!code) continue;
    history_.Add([&](Event& event) { event.set_crash(fmt::format("{}, with code {}", member.name, *code)); });
    member.program.Start();
  }
}

void Nemesis::RequireWell() {
  RestartCrashed();
  for (const auto& [node, disk] : disks_) {
    if (const std::string complaint = ComplaintOf(live_.crew().Find(node)); !complaint.empty())
      throw Error("{}", complaint);
  }
  clients_.RequireWell();
  if (maybe_paused_) maybe_paused_ = !clients_.SetPaused(false);
  if (maybe_paused_) throw Error("the cluster can't be resumed");
}

}  // namespace ripplemesh
