#include "plumbing/node/node.h"

#include <optional>

#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"
#include "plumbing/base/process.h"
#include "plumbing/base/stop_signal.h"
#include "plumbing/config/config.h"
#include "plumbing/metrics/metrics_server.h"
#include "plumbing/node/certificates.h"
#include "plumbing/node/overdue_waits.h"
#include "plumbing/pki/authority.h"
#include "plumbing/tasks/repeater.h"

namespace ripplemap {
namespace {

constexpr Micros kTimerWatchPause = 250 * kMillisecond;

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
  const Repeater timer_watch(kTimerWatchPause, [](const std::stop_token&) { WakeOverdueWaits(); });
  const Expiries expiries = ReadExpiries(config);
  const Repeater expiry_watch(kDay, [&](const std::stop_token&) { ShowExpiries(expiries, metrics); });
  LogInfo("starting", {{"role", RoleSection(config)}, {"site", config.site()}});
  role({.config = config, .credentials = credentials, .metrics = metrics, .stop = stop});
  LogInfo("stopped");
}

}  // namespace ripplemap
