#include "plumbing/node/node.h"

#include <cstdlib>
#include <optional>

#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/base/kernel_clocks.h"
#include "plumbing/base/log.h"
#include "plumbing/base/process.h"
#include "plumbing/base/stop_signal.h"
#include "plumbing/config/config.h"
#include "plumbing/metrics/metrics_server.h"
#include "plumbing/node/certificates.h"
#include "plumbing/node/step_back.h"
#include "plumbing/pki/authority.h"
#include "plumbing/tasks/repeater.h"

namespace ripplemap {
namespace {

constexpr const char* kNodePart = "node";

std::string RoleSection(const pb::Config& config) {
  return pb::Config::descriptor()->FindFieldByNumber(config.role_case())->name();
}

Credentials OwnCredentials(const std::filesystem::path& file, const pb::Config& config) {
  const pb::TlsFiles& files = config.has_etcd() ? config.etcd_tls() : config.tls();
  Credentials credentials = LoadCredentials(files);
  const std::optional<Identity> named = IdentityIn(credentials.certificate);
  if (!named || named->name != config.name() || RoleName(named->role) != RoleSection(config)) {
    throw Error("{}: name: {} is not the certificate of {} {}", file.native(), files.certificate(),
                RoleSection(config), config.name());
  }
  return credentials;
}

// Every role survives a crash, and a clean stop would wait on the same sleeping timers.
void ExitIfSetBack(StepBack& watch) {
  if (!watch.Seen(ReadClocks().wall_offset)) return;
  LogError("the clock was set back, which stops reconnections; exiting to be restarted");
  std::_Exit(EXIT_FAILURE);
}

void ShowExpiries(const Expiries& expiries, Metrics& metrics) {
  for (const auto& [file, expiry] : expiries) {
    metrics.Gauge("certificate_expiry_timestamp_seconds", "When a certificate expires.", {{"file", file}})
        .Set(static_cast<double>(expiry) / kSecond);
  }
  for (const std::string& warning : ExpiryWarnings(expiries, SystemClock().Now())) LogWarning(warning);
}

}  // namespace

void Node::Started() const { metrics.SetProblem(kNodePart, ""); }

void RunNode(const std::filesystem::path& config_file, const std::function<void(const Node&)>& role) {
  const std::stop_token stop = StopOnSignal();
  const pb::Config config = LoadConfig(config_file);
  if (config.has_client()) throw Error("{}: client: a client's config starts no node", config_file.native());
  const Credentials credentials = OwnCredentials(config_file, config);
  const Descriptor lock = LockFolder(config.data_dir());
  AllowManyOpenFiles();
  SetUpLog(config.name(), config.log_level().empty() ? "info" : config.log_level());

  Metrics metrics;
  metrics
      .Gauge("node_info", "Always 1.",
             {{"role", RoleSection(config)}, {"name", config.name()}, {"site", config.site()}})
      .Set(1);
  metrics.SetProblem(kNodePart, "starting");
  std::optional<MetricsServer> metrics_server;
  if (!config.metrics_listen().empty()) metrics_server.emplace(config.metrics_listen(), metrics);
  StepBack step_back;
  const Repeater clock_watch(kSecond, [&](const std::stop_token&) { ExitIfSetBack(step_back); });
  const Expiries expiries = ReadExpiries(config);
  const Repeater expiry_watch(kDay, [&](const std::stop_token&) { ShowExpiries(expiries, metrics); });
  LogInfo("starting", {{"role", RoleSection(config)}, {"site", config.site()}});
  role({.config = config, .credentials = credentials, .metrics = metrics, .stop = stop});
  LogInfo("stopped");
}

}  // namespace ripplemap
