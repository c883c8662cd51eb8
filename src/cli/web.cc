#include <iostream>

#include "cli/list_options.h"
#include "plumbing/base/file.h"
#include "plumbing/base/stop_signal.h"
#include "plumbing/config/config.h"
#include "plumbing/node/renewals.h"
#include "plumbing/pki/token.h"
#include "plumbing/tasks/repeater.h"
#include "questions/api/server.h"
#include "questions/client/control_client.h"

namespace ripplemap {
namespace {

constexpr Micros kRenewalPause = 5 * kSecond;

struct Options {
  MapSource source;
  std::string listen = "127.0.0.1:0";
  std::string certificate;
  std::string key;
  std::string reverse_dns;
  bool operate = false;
};

void RunWeb(const Options& options) {
  const auto listen = Endpoint::Parse(options.listen);
  if (!listen) throw Error("--listen: \"{}\" is not ADDRESS:PORT", options.listen);
  api::ServerOptions serving = {
      .listen = *listen, .live = options.source.maps.empty(), .reverse_dns = options.reverse_dns};
  if (!options.key.empty())
    serving.tls = Credentials{.certificate = ReadFile(options.certificate), .key = ReadFile(options.key)};
  const std::string token = NewToken();
  (options.operate ? serving.operator_token : serving.reader_token) = token;
  const std::unique_ptr<Control> control =
      serving.live ? ConnectToCluster(options.source.config, /*follows_files=*/true) : options.source.Open();
  const std::stop_token stop = StopOnSignal();
  // Other commands renew the certificate as they start, but this one may outlast it.
  std::optional<Repeater> renewer;
  if (serving.live) {
    renewer.emplace(kRenewalPause, [config = LoadClientConfig(options.source.config)](
                                       const std::stop_token&) { RenewInPlace(config); });
  }
  const api::Server server(*control, serving);
  std::cout << fmt::format("{}/#token={}", server.url(), token) << std::endl;
  WaitForStop(stop);
}

}  // namespace

void AddWebCommand(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand(
      "web", "Serve the web page and the API here, for a cluster or saved maps, and print a link");
  options->source.AddOptions(*command);
  command->add_option("--listen", options->listen, "ADDRESS:PORT; any but loopback needs --certificate")
      ->capture_default_str();
  CLI::Option* certificate =
      command->add_option("--certificate", options->certificate, "Serve HTTPS with this PEM chain");
  certificate->needs(command->add_option("--key", options->key, "Its private key")->needs(certificate));
  command->add_flag("--operate", options->operate,
                    "Let the link pause experiments too, if the client config may");
  AddReverseDnsOption(*command, options->reverse_dns);
  command->callback([options] { RunWeb(*options); });
}

}  // namespace ripplemap
