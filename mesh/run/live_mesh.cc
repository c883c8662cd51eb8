#include "mesh/run/live_mesh.h"

#include "mesh/deploy/record_audit.h"
#include "mesh/lab/sandbox.h"
#include "mesh/model/semantics.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/config/config.h"
#include "questions/client/control_client.h"
#include "roles/cluster/setup.h"

namespace ripplemesh {
namespace {

namespace fs = std::filesystem;
using ripplemap::Error;
using ripplemap::kMillisecond;
using ripplemap::kSecond;
using ripplemap::Micros;
using ripplemap::SystemClock;

constexpr const char* kDoor = "lab.pid";
constexpr Micros kStartLimit = 120 * kSecond;
constexpr Micros kPollPeriod = 200 * kMillisecond;
// Time for every process to learn when the traffic starts.
constexpr Micros kLeadTime = 500 * kMillisecond;

// Empty once the cluster is ready.
std::string WhatIsNotReady(ripplemap::Control& control, size_t hosts) {
  try {
    const ripplemap::pb::ClusterStatus status = control.GetStatus();
    if (status.leader().empty()) return "no controller leads";
    size_t reporting = 0;
    for (const auto& site : status.sites()) reporting += site.hosts_reporting();
    return reporting == hosts ? "" : fmt::format("{} of {} agents report", reporting, hosts);
  } catch (const ripplemap::Unavailable& error) {
    return error.what();
  }
}

// An agent reports before it has attached its programs, but has this metric only afterwards.
std::string WhichAgentIsStarting(Crew& crew) {
  for (const Crew::Member& member : crew.members()) {
    bool started = member.role != "agent";
    if (!started)
      VisitNode(member.machine, [&] { started = ReadMetrics(member).contains("ripplemap_agent_marking"); });
    if (!started) return fmt::format("the agent on {} is still starting", member.name);
  }
  return "";
}

}  // namespace

LiveMesh::LiveMesh(Mesh mesh, uint64_t seed, const fs::path& out, const Prepare& prepare,
                   const LabOptions& options)
    : deployment_{.mesh = std::move(mesh),
                  .seed = seed,
                  .older_program = options.older_program,
                  .request_logs = options.request_logs,
                  .udp_services = options.udp_services,
                  .disowned_agent = options.disowned_agent},
      cluster_(fs::absolute(out) / "cluster") {
  if (HasMoves(deployment_.mesh)) throw ripplemap::Error("a mesh with `moves` can only be simulated");
  BuildNetwork();
  InitCluster(deployment_, cluster_);
  cluster_remover_.reset(&cluster_);
  if (prepare) prepare(deployment_, cluster_);
  isolator_.emplace(options.isolation, *network_);
  crew_.emplace(deployment_, Crew::Options{.cluster = cluster_,
                                           .scratch = "/run/traffic",
                                           .logs = out / "logs",
                                           .is_here = [](const std::string&) { return true; },
                                           .on_machine = CommandOnNetworkOf,
                                           .on_host = std::bind_front(&Isolator::Place, &*isolator_)});
  crew_->StartSystem();
  const ripplemap::pb::Config client = ripplemap::LoadConfig(OperatorConfig());
  control_ = ripplemap::ConnectToControllers(client, ripplemap::LoadCredentials(client.tls()));
  AwaitCluster();
}

void LiveMesh::RemoveFolder::operator()(const fs::path* folder) const {
  std::error_code ignored;
  fs::remove_all(*folder, ignored);
}

void LiveMesh::BuildNetwork() {
  const Mesh& mesh = deployment_.mesh;
  deployment_.nodes = ClusterFor(mesh);
  std::vector<Network::Node> nodes;
  for (const Host& host : mesh.hosts) nodes.push_back({host.name, host.site});
  for (const Service& service : mesh.services) {
    for (const uint32_t host : service.hosts) nodes[host].ports.push_back(service.port);
  }
  for (const ClusterNode& node : deployment_.nodes) nodes.push_back({node.name, node.site});
  network_.emplace(nodes, mesh.links);
  for (const Host& host : mesh.hosts) deployment_.host_addresses.push_back(network_->AddressOf(host.name));
  for (ClusterNode& node : deployment_.nodes) node.address = network_->AddressOf(node.name);
}

void LiveMesh::AwaitCluster() {
  const Micros limit = SystemClock().Steady() + kStartLimit;
  const size_t agents = std::ranges::count_if(deployment_.mesh.hosts, [this](const Host& host) {
    return host.agent && host.name != deployment_.disowned_agent;
  });
  while (true) {
    std::string lack = WhatIsNotReady(*control_, agents);
    if (lack.empty()) lack = WhichAgentIsStarting(*crew_);
    crew_->RequireNoCrash();
    if (lack.empty()) return;
    if (Interrupted()) throw Error("interrupted");
    if (SystemClock().Steady() > limit) throw Error("the cluster did not start: {}", lack);
    ripplemap::SleepFor(kPollPeriod);
  }
}

void LiveMesh::NeutralizeInjectors() {
  for (const Host& host : deployment_.mesh.hosts) {
    const std::string listing = ripplemap::RunProgram(CommandInNode(host.name, {"tc", "-json", "qdisc"}));
    for (const Json& queue : Json::parse(listing)) {
      if (queue["kind"] != "tbf") continue;
      ripplemap::RunProgram(
          CommandInNode(host.name, {"tc", "qdisc", "replace", "dev", queue["dev"], "root", "pfifo"}));
    }
  }
}

Micros LiveMesh::StartTraffic(double seconds) {
  crew_->PrepareTraffic(seconds, Interrupted);
  if (Interrupted()) throw Error("interrupted");
  // The agents did not watch all of the span in which they started.
  start_ = ripplemap::SpanStart(ripplemap::SpanOf(SystemClock().Now() + kLeadTime) + 1);
  crew_->StartTraffic(start_);
  return start_;
}

fs::path LiveMesh::OperatorConfig() const { return ripplemap::ClientConfigFile(cluster_, "operator"); }

Json LiveMesh::Finish(double seconds) {
  const bool hurry = Interrupted();
  if (!hurry) ripplemap::SleepFor(kSettleTime);
  Json survey = SurveyAndStopTraffic(*crew_, deployment_.mesh, VisitNode);
  if (!hurry) AuditRecords(deployment_, OperatorConfig(), start_, SystemClock().Now(), survey);
  Json summary = Summarize(survey, seconds);
  for (const Host& host : deployment_.mesh.hosts) {
    const Network::Retransmissions resent = Network::RetransmissionsBy(host.name);
    AddTo(summary["traffic"]["retransmitted_segments"], static_cast<double>(resent.segments));
    AddTo(summary["traffic"]["retransmitted_handshakes"], static_cast<double>(resent.handshakes));
  }
  return summary;
}

void EnterLab(const fs::path& out) {
  static const ripplemap::Descriptor lock = ripplemap::LockFolder(out);
  if (fs::exists(out / kDoor)) fs::remove_all(out / "cluster");  // of a run that was killed
  EnterSandbox(out / kDoor);
}

Crew::Command CommandInLab(const fs::path& out, const std::string& node, Crew::Command command) {
  return CommandInSandbox(out / kDoor, node, std::move(command));
}

}  // namespace ripplemesh
