// The commands that let hosts in and put keys out: token, join and revoke.
#include "roles/cluster/join.h"

#include <absl/time/time.h>
#include <sys/utsname.h>

#include <CLI/App.hpp>
#include <CLI/Validators.hpp>

#include "cli/cluster_option.h"
#include "plumbing/base/file.h"
#include "plumbing/base/process.h"
#include "plumbing/config/config.h"
#include "plumbing/pki/certificate.h"
#include "plumbing/pki/revocations.h"
#include "proto/membership.grpc.pb.h"
#include "questions/client/command_credentials.h"
#include "questions/client/failover.h"

namespace ripplemap {
namespace {
namespace fs = std::filesystem;
using Stub = pb::Membership::Stub;

constexpr const char* kPackagedFolder = "/etc/ripplemap/agent";
constexpr const char* kUnit = "ripplemap-agent";
constexpr Micros kPatience = 10 * kSecond;

struct Options {
  std::string config;
  std::string site;
  std::vector<std::string> hosts;
  uint32_t token_seconds = kHour / kSecond;
  uint32_t limit = 0;
  JoinOptions join{.folder = kPackagedFolder};
  uint32_t wait_seconds = kMinute / kSecond;
  bool serve = false;
  std::string role;
  std::string name;
  std::string certificate;
};

template <typename Request, typename Reply>
Reply Ask(const Options& options, grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Reply*),
          const Request& request) {
  const pb::Config config = LoadClientConfig(options.config);
  Reply reply;
  Failover(config.controllers(), CommandCredentials(config), kPatience)
      .Call([&](const auto& channel, auto* context) {
        return (Stub(channel).*method)(context, request, &reply);
      });
  return reply;
}

std::string DateOf(Micros instant) {
  return absl::FormatTime("%Y-%m-%d %H:%M:%S UTC", absl::FromUnixMicros(instant), absl::UTCTimeZone());
}

void MakeToken(const Options& options) {
  pb::InviteRequest request;
  request.set_site(options.site);
  request.set_lifetime_us(options.token_seconds * kSecond);
  request.set_limit(options.limit);
  request.mutable_hosts()->Add(options.hosts.begin(), options.hosts.end());
  const pb::JoinToken token = Ask(options, &Stub::Invite, request);
  pb::Invitation invitation;
  invitation.ParseFromString(token.invitation());
  fmt::print(stderr,
             "Until {}, `ripplemap join TOKEN` with this token adds a host to site {}. Keep it secret.\n",
             DateOf(invitation.expires_us()), invitation.site());
  fmt::print("{}\n", FormatJoinToken(token));
}

void Join(Options options) {
  JoinOptions& join = options.join;
  const fs::path file = join.folder / "config.yaml";
  if (join.token.empty() && join.service_account_token_file.empty())
    throw Error("give the token that `ripplemap token` prints");
  if (join.token == "-") join.token = ReadFile("/dev/stdin", kMebibyte);
  if (utsname host{}; join.name.empty() && uname(&host) == 0)
    join.name = fs::exists(file) ? LoadConfig(file).name() : host.nodename;
  join.patience = options.wait_seconds * kSecond;
  const bool is_new = JoinCluster(join);
  const pb::Config config = LoadConfig(file);
  fmt::print("{} as {}, in site {}.\n", is_new ? "Joined" : "This host has already joined", config.name(),
             config.site());
  std::fflush(stdout);
  if (options.serve)
    CheckSystem(execl(OwnProgram().c_str(), "ripplemap", "serve", file.c_str(), nullptr), "exec");
  if (join.folder != kPackagedFolder || !fs::exists("/run/systemd/system"))
    return fmt::print("To start its agent, run `ripplemap serve {}`.\n", file.native());
  RunProgram({"systemctl", "enable", kUnit});
  RunProgram({"systemctl", is_new ? "restart" : "start", kUnit});
  fmt::print("Started {}.service.\n", kUnit);
}

void ListRevocations(const Options& options) {
  const pb::CheckInReply reply = Ask(options, &Stub::CheckIn, pb::CheckInRequest());
  if (reply.bulletin().revocations().empty()) fmt::print("Nothing is revoked.\n");
  for (const pb::Revocation& one : reply.bulletin().revocations()) {
    if (one.role() == "tokens" && !one.name().empty()) continue;  // it goes with that agent's
    fmt::print("{}  {} {}\n", DateOf(one.through_us()), one.role(), one.name());
  }
}

void Revoke(const Options& options) {
  pb::Revocation wanted;
  if (!options.certificate.empty()) {
    const std::optional<Holder> holder = HolderOf(ReadFile(options.certificate, kMebibyte));
    if (!holder) throw Error("{} is not the certificate of a node or a client", options.certificate);
    wanted = RevocationOf(*holder);
  } else if (options.role.empty()) {
    return ListRevocations(options);
  } else {
    wanted.set_role(options.role);
    const bool is_client = options.role == "reader" || options.role == "operator";
    wanted.set_name(is_client && options.name.empty() ? options.role : options.name);
  }
  const pb::Revocation done = Ask(options, &Stub::Revoke, wanted);
  if (done.name().empty()) return fmt::print("Revoked every join token so far.\n");
  fmt::print("Revoked every key that {} {} was given up to {}.\n", done.role(), done.name(),
             DateOf(done.through_us()));
  if (done.role() == "agent" || done.role() == "collector" || done.role() == "detector") return;
  fmt::print("If its folder has leaked, that is not enough: see \"After a leak\" in docs/security.md.\n");
}

void AddJoinOptions(CLI::App& command, Options& options) {
  JoinOptions& join = options.join;
  CLI::Option* token = command.add_option("token", join.token, "From `ripplemap token`, or - to read it");
  command.add_option("--name", join.name, "The host's name on the map (default: its host name)")
      ->needs(token);
  command.add_option("--out", join.folder, "The agent's folder")->default_str(kPackagedFolder);
  command.add_flag("--serve", options.serve, "Then run the agent here, and not under systemd");
  command.add_flag("--again", join.again, "Get a new key, though the folder has joined");
  command.add_option("--wait", options.wait_seconds, "Seconds to wait for a controller")
      ->capture_default_str();
  CLI::Option* controllers =
      command.add_option("--controller", join.controllers, "Where to join (default: as the token says)")
          ->type_name("ADDRESS:PORT")
          ->delimiter(',')
          ->allow_extra_args(false);
  CLI::Option* authority =
      command.add_option("--authority", join.authority_file, "The cluster's authority.pem")->excludes(token);
  command
      .add_option("--service-account-token", join.service_account_token_file,
                  "On Kubernetes, the file with the pod's token, in place of a join token")
      ->needs(controllers, authority)
      ->excludes(token);
}

}  // namespace

void AddJoinCommands(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App* token = app.add_subcommand("token", "Make a token with which hosts can join");
  token->add_option("--site", options->site, "The hosts' site, if the cluster has several");
  token->add_option("--for", options->token_seconds, "How long it lasts, such as 15m or 7d (default: 1h)")
      ->transform(CLI::AsNumberWithUnit(
          std::map<std::string, uint32_t>{{"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86400}},
          CLI::AsNumberWithUnit::UNIT_REQUIRED));
  token->add_option("--host", options->hosts, "Let only these join, though the catalog may list them")
      ->type_name("NAME")
      ->delimiter(',');
  token
      ->add_option("--limit", options->limit,
                   "It ends once its site has gained this many hosts (default: 100)")
      ->check(CLI::PositiveNumber)
      ->excludes("--host");
  token->callback([options] { MakeToken(*options); });

  CLI::App* join = app.add_subcommand("join", "Add this host to a cluster, and start its agent");
  AddJoinOptions(*join, *options);
  join->callback([options] { Join(*options); });

  CLI::App* revoke =
      app.add_subcommand("revoke", "Shut out a key or all join tokens, or list those that are");
  CLI::Option* role = revoke->add_option("role", options->role, "Such as agent or collector; or tokens");
  revoke->add_option("name", options->name, "The host or node");
  revoke->add_option("--certificate", options->certificate, "Revoke this one, and spare its replacement")
      ->excludes(role);
  revoke->callback([options] { Revoke(*options); });
  for (CLI::App* command : {token, revoke}) AddClusterOption(*command, options->config);
}

}  // namespace ripplemap
