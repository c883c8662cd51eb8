#include "plumbing/node/node.h"

#include <optional>

#include "plumbing/base/clock.h"
#include "plumbing/base/durable_file.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"
#include "plumbing/base/process.h"
#include "plumbing/base/stop_signal.h"
#include "plumbing/config/config.h"
#include "plumbing/metrics/metrics_server.h"
#include "plumbing/node/check_ins.h"
#include "plumbing/node/overdue_waits.h"
#include "plumbing/node/removed_keys.h"
#include "plumbing/pki/revocations.h"
#include "plumbing/rpc/notice_board.h"
#include "plumbing/tasks/repeater.h"

namespace ripplemap {
namespace {

constexpr Micros kTimerWatchPause = 250 * kMillisecond;

constexpr const char* kNodePart = "node";

std::string RoleSection(const pb::Config& config) {
  return pb::Config::descriptor()->FindFieldByNumber(config.role_case())->name();
}

Credentials OwnCredentials(const std::filesystem::path& file, const pb::Config& config,
                           const Keyring& keyring) {
  const pb::TlsFiles& files = config.has_etcd() ? config.etcd_tls() : config.tls();
  Credentials credentials = keyring.FollowChecked(files);
  const std::optional<Identity> named = IdentityIn(credentials.certificate);
  if (!named || named->name != config.name() || RoleName(named->role) != RoleSection(config)) {
    throw Error("{}: name: {} is not the certificate of {} {}", file.native(), files.certificate(),
                RoleSection(config), config.name());
  }
  return credentials;
}

void RequireUnrevoked(const Credentials& credentials) {
  const Holder holder = HolderOf(credentials.certificate).value_or(Holder());
  if (!KnownRevocations().Covers(holder)) return;
  const std::string& name = holder.identity.name;
  const std::string cure =
      holder.identity.role == Role::kAgent
          ? "to get a new key, run `ripplemap join --again TOKEN`"
          : fmt::format(
                "if `init` has removed or moved this node, disable it on this machine; otherwise, to "
                "get a new key, run `ripplemap init --new-key {}`",
                name);
  throw Error("the certificate of {} {} is revoked; {}", RoleName(holder.identity.role), name, cure);
}

// `told` has the last warnings, which are not repeated.
void ShowExpiries(const Expiries& expiries, Metrics& metrics, std::vector<std::string>& told) {
  for (const auto& [file, validity] : expiries) {
    metrics.Gauge("certificate_expiry_timestamp_seconds", "When a certificate expires.", {{"file", file}})
        .Set(static_cast<double>(validity.expires) / kSecond);
  }
  const std::vector<std::string> warnings = ExpiryWarnings(expiries, SystemClock().Now());
  if (std::exchange(told, warnings) == warnings) return;
  for (const std::string& warning : warnings) LogWarning(warning);
}

// A role whose saved state can't be read must not go on as if it had none.
void RunOnceReadable(const Node& node, const std::function<void(const Node&)>& role) {
  std::string told;
  do {
    try {
      return role(node);
    } catch (const Unreadable& error) {
      node.metrics.SetProblem(kNodePart, fmt::format("can't read its saved state: {}", error.what()));
      if (std::exchange(told, error.what()) != error.what())
        LogError("can't read the saved state; trying again", {{"cause", error.what()}});
    }
  } while (SleepFor(kSecond, node.stop));
}

}  // namespace

void Node::Started() const { metrics.SetProblem(kNodePart, ""); }

void RunNode(const std::filesystem::path& config_file, const std::function<void(const Node&)>& role) {
  std::stop_source stop;
  const std::stop_callback on_signal(StopOnSignal(), [&] { stop.request_stop(); });
  pb::Config config = LoadConfig(config_file);
  if (config.has_client()) throw Error("{}: client: a client's config starts no node", config_file.native());
  Keyring keyring(config);
  RecallRenewals(config, keyring);
  const Credentials credentials = OwnCredentials(config_file, config, keyring);
  // From the authority's certificate as it was given, and not from a renewal of it.
  const pb::TlsFiles& given = config.has_etcd() ? config.etcd_tls() : config.tls();
  config.set_cluster_id(ClusterId(config, {.authority = ReadFile(given.authority())}));
  const Descriptor lock = LockFolder(config.data_dir());
  AllowManyOpenFiles();
  SetUpLog(config.name(), config.log_level().empty() ? "info" : config.log_level());
  RecallBulletin(config, keyring);
  KnownRevocations().Add(ReadRemovedKeys(weakly_canonical(absolute(config_file)).parent_path()));
  RequireUnrevoked(credentials);
  PostControllers(config.controllers());

  Metrics metrics;
  metrics
      .Gauge("node_info", "Always 1.",
             {{"role", RoleSection(config)}, {"name", config.name()}, {"site", config.site()}})
      .Set(1);
  metrics.SetProblem(kNodePart, "starting");
  std::optional<MetricsServer> metrics_server;
  if (!config.metrics_listen().empty()) metrics_server.emplace(config.metrics_listen(), metrics);
  const Repeater timer_watch(kTimerWatchPause, [](const std::stop_token&) { WakeOverdueWaits(); });
  const Repeater task_watch(
      kSecond, [&](const std::stop_token&) { metrics.SetProblem("tasks", Repeater::LastingFailure()); });
  std::vector<std::string> warnings;
  ShowExpiries(keyring.expiries(), metrics, warnings);
  const Repeater expiry_watch(
      kMinute, [&](const std::stop_token&) { ShowExpiries(keyring.expiries(), metrics, warnings); });
  CheckIns check_ins(config, keyring, stop);
  LogInfo("starting", {{"role", RoleSection(config)}, {"site", config.site()}});
  RunOnceReadable({.config = config,
                   .credentials = credentials,
                   .keyring = keyring,
                   .check_ins = check_ins,
                   .metrics = metrics,
                   .stop = stop.get_token()},
                  role);
  RequireUnrevoked(credentials);
  LogInfo("stopped");
}

}  // namespace ripplemap
