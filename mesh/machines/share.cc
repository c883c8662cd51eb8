#include "mesh/machines/share.h"

#include <algorithm>
#include <future>
#include <optional>

#include "mesh/deploy/map_watcher.h"
#include "mesh/deploy/record_audit.h"
#include "mesh/machines/archive.h"
#include "mesh/machines/plan.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/base/process.h"
#include "plumbing/config/config.h"
#include "questions/client/control_client.h"
#include "roles/cluster/setup.h"

namespace ripplemesh {
namespace {

namespace fs = std::filesystem;
using ripplemap::Error;
using ripplemap::kSecond;
using ripplemap::Micros;

constexpr const char* kShareFile = "share.json";
// After the traffic, for the other machines to read their records back from this one's nodes.
constexpr Micros kLinger = 60 * kSecond;
constexpr Micros kLingerForChecker = 10 * ripplemap::kMinute;
constexpr Micros kRestartDelay = kSecond;  // as in the systemd units

fs::path ResultsOf(const ShareOptions& options) { return options.data / "results"; }
fs::path LogsOf(const ShareOptions& options) { return options.data / "logs"; }

// Keeps the nodes and the agent running until the steady time `until`, which no step of the clock moves.
void Supervise(Crew& crew, Micros until, const std::stop_token& stop) {
  while (ripplemap::SystemClock().Steady() < until && ripplemap::SleepFor(kRestartDelay, stop)) {
    crew.RestartEnded();
  }
}

void CopyConfigs(const Deployment& deployment, const ShareOptions& options) {
  const fs::path cluster = PlanCluster(options.plan);
  std::vector<fs::path> configs;
  for (const ClusterNode& node : deployment.nodes) {
    if (node.address == options.address) configs.push_back(ripplemap::NodeConfigFile(cluster, node.name));
  }
  for (size_t host = 0; host < deployment.host_addresses.size(); ++host) {
    if (deployment.host_addresses[host] != options.address || !deployment.mesh.hosts[host].agent) continue;
    configs.push_back(ripplemap::AgentConfigFile(cluster, deployment.mesh.hosts[host].name));
  }
  for (const fs::path& config : configs) {
    const fs::path copy = options.data / config.parent_path().lexically_relative(cluster);
    ripplemap::CreateFolderDurably(copy);  // a power loss must leave no empty files
    for (const auto& file : fs::directory_iterator(config.parent_path())) {
      const fs::path target = copy / file.path().filename();
      if (!fs::exists(target))
        ripplemap::WriteFileDurably(target, ripplemap::ReadFile(file), ripplemap::kSecretFile);
    }
  }
}

// This machine's part of the promise checker, if it has one.
std::optional<ripplemap::Process> StartRecorder(const Deployment& deployment, const ShareOptions& options) {
  const std::vector<std::string>& hosts = deployment.host_addresses;
  const auto host = std::ranges::find(hosts, options.address);
  const bool taps = host != hosts.end() && deployment.IsAudited(host - hosts.begin());
  if (deployment.watcher.empty() || (!taps && options.address != deployment.watcher)) return std::nullopt;
  Crew::Command command = {ripplemap::OwnProgram(), "faults", taps ? "tap" : "watch", options.plan, "--out",
                           ResultsOf(options)};
  if (taps) {
    command.insert(command.end(), {"--address", options.address, "--interface", deployment.tapped_interface});
  }
  return ripplemap::Process({.arguments = command});
}

// The controller that this machine should read the map through first, if it should read it at all.
std::optional<std::string> ControllerToWatch(const Deployment& deployment, const std::string& address) {
  for (const ClusterNode& node : deployment.nodes) {
    const std::string& reader = deployment.watcher.empty() ? node.address : deployment.watcher;
    if (node.role == "controller" && reader == address) return node.name;
  }
  return std::nullopt;
}

Json WatchMap(const Mesh& mesh, const std::string& controller, const ShareOptions& options,
              const std::stop_token& stop) {
  auto config = ripplemap::LoadConfig(ripplemap::ClientConfigFile(PlanCluster(options.plan), "reader"));
  auto& peers = *config.mutable_controllers();
  std::partition(peers.begin(), peers.end(), [&](const auto& peer) { return peer.name() == controller; });
  const auto control = ripplemap::ConnectToControllers(config, ripplemap::LoadCredentials(config.tls()));
  MapWatcher watcher(*control, mesh, ResultsOf(options), options.snapshots);
  watcher.Follow(options.start_unix_s * kSecond, options.seconds,
                 [&](double, const auto&) { return !stop.stop_requested(); });
  return watcher.history();
}

uint32_t NewestVersion(const Json& history) {
  return history.is_null() || history["versions"].empty()
             ? 0
             : history["versions"].back()["version"].get<uint32_t>();
}

void CopyMaps(const fs::path& from, const fs::path& to) {
  for (const auto& entry : fs::directory_iterator(from)) {
    if (!entry.path().filename().string().starts_with("map")) continue;
    fs::copy(entry.path(), to, fs::copy_options::overwrite_existing);
  }
}

}  // namespace

void RunShare(const ShareOptions& options, const std::stop_token& stop) {
  const Deployment deployment = ReadPlan(options.plan);
  if (!MachinesOf(deployment).contains(options.address)) {
    throw Error("{} has nothing for the address {}", options.plan.string(), options.address);
  }
  const Micros start = options.start_unix_s * kSecond;
  const Micros end = start + options.seconds * kSecond + kSettleTime;
  const Micros steady_end = end - ripplemap::SystemClock().Now() + ripplemap::SystemClock().Steady();
  CopyConfigs(deployment, options);
  fs::create_directories(ResultsOf(options));
  const ripplemap::TemporaryFolder scratch;
  Crew crew(deployment,
            {.cluster = options.data,
             .scratch = scratch.path(),
             .logs = LogsOf(options),
             .is_here = [&](const std::string& address) { return address == options.address; },
             .on_machine = [](const std::string&, Crew::Command command) { return command; },
             .on_host = [](const std::string&, const auto&, Crew::Command command) { return command; }});
  crew.StartSystem();
  crew.PrepareTraffic(options.seconds, [&] { return stop.stop_requested(); });
  // A tap must see the first request, and the watcher needs a cluster that is up.
  if (options.address == deployment.watcher)
    ripplemap::SleepFor(start - ripplemap::SystemClock().Now(), stop);
  std::optional<ripplemap::Process> recorder = StartRecorder(deployment, options);
  crew.StartTraffic(start, stop);

  std::future<Json> map;
  if (const auto controller = ControllerToWatch(deployment, options.address)) {
    map = std::async(std::launch::async, WatchMap, std::cref(deployment.mesh), *controller, options, stop);
  }
  Supervise(crew, steady_end, stop);
  if (stop.stop_requested()) throw Error("stopped before the traffic had ended");
  Json share = {{"address", options.address}, {"seconds", options.seconds}};
  if (map.valid()) share["map"] = map.get();
  share["programs"] =
      SurveyAndStopTraffic(crew, deployment.mesh, [](const auto&, const auto& act) { act(); });
  AuditRecords(deployment, ripplemap::ClientConfigFile(PlanCluster(options.plan), "operator"), start, end,
               share["programs"]);
  if (recorder && recorder->Stop(kLingerForChecker) != 0)
    throw Error("the promise checker's recorder failed");
  ripplemap::WriteFile(ResultsOf(options) / kShareFile, share.dump());
  PackShare(ResultsOf(options), LogsOf(options), options.out);
  if (std::ranges::count(deployment.nodes, options.address, &ClusterNode::address) > 0) {
    Supervise(crew, steady_end + (deployment.watcher.empty() ? kLinger : kLingerForChecker), stop);
  }
}

Json GatherShares(const Deployment& deployment, const fs::path& shares, const fs::path& out) {
  UnpackShares(shares);
  std::set<std::string> silent = MachinesOf(deployment);
  Json survey = Json::array();
  Json newest;
  Json counts;
  double seconds = 0;
  for (const auto& entry : fs::recursive_directory_iterator(shares)) {
    if (entry.path().filename() != kShareFile) continue;
    const Json share = Json::parse(ripplemap::ReadFile(entry.path()));
    if (silent.erase(share.at("address")) == 0) {
      throw Error("{}: its address is not in the plan, or is in another share too", entry.path().string());
    }
    seconds = share.at("seconds");
    survey.insert(survey.end(), share.at("programs").begin(), share.at("programs").end());
    if (!share.contains("map")) continue;
    for (const char* event : {"reads", "unanswered", "went_back"}) AddTo(counts[event], share["map"][event]);
    if (NewestVersion(share["map"]) < NewestVersion(newest)) continue;
    newest = share["map"];
    CopyMaps(entry.path().parent_path(), out);
  }
  if (newest.is_null()) throw Error("{} has no share from a machine that read the map", shares.string());
  newest.update(counts);
  Json report = Summarize(survey, seconds);
  report["silent_machines"] = silent;
  report["map"] = newest;
  return report;
}

}  // namespace ripplemesh
