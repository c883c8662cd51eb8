#include <CLI/App.hpp>
#include <cstdio>
#include <memory>
#include <optional>

#include "cli/check_sites.h"
#include "cli/cluster_option.h"
#include "clients/collector/flow_lines.h"
#include "clients/collector/flow_query.h"
#include "formats/catalog_file/catalog_file.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/error.h"
#include "plumbing/base/moment.h"
#include "plumbing/config/config.h"
#include "questions/client/command_credentials.h"
#include "questions/client/control_client.h"
#include "questions/traffic/catalog_history.h"
#include "questions/traffic/named_flows.h"

namespace ripplemap {
namespace {

struct QueryOptions {
  std::string config;
  std::string catalog;
  std::string from = "1m";
  std::string until = "0s";
  std::string host;
  std::string service;
  bool names = false;
  bool partial = false;
  bool everything = false;
};

Micros ParseInstant(const std::string& option, const std::string& text, Micros now) {
  if (const std::optional<Micros> time = Moment::ParseTime(text, now)) return *time;
  throw Error("{}: {:?} is neither a time such as 2027-01-05T12:00:00Z nor an age such as 90s", option, text);
}

std::optional<traffic::CatalogHistory> CatalogsFor(const QueryOptions& options, Micros from) {
  if (!options.catalog.empty()) return traffic::CatalogHistory(LoadCatalogFile(options.catalog));
  if (options.service.empty() && !options.names) return std::nullopt;
  return traffic::CatalogHistory(*ConnectToCluster(options.config), from - kSpanLength);
}

void Query(const QueryOptions& options) {
  const Micros now = SystemClock().Now();
  FlowQuery query{.from = ParseInstant("--from", options.from, now),
                  .until = ParseInstant("--until", options.until, now),
                  .partial = options.partial};
  if (query.from >= query.until) throw Error("--from must be earlier than --until");
  if (!options.host.empty()) query.hosts = [&](const std::string& host) { return host == options.host; };

  const pb::Config config = LoadClientConfig(options.config);
  const std::optional<traffic::CatalogHistory> catalogs = CatalogsFor(options, query.from);
  FlowLineOptions lines{.everything = options.everything};
  if (!options.service.empty()) {
    lines.service = catalogs->newest().FindService(options.service);
    if (lines.service == kNoService)
      throw Error("--service: the catalog has no service {:?}", options.service);
  }
  std::optional<traffic::NamedFlows> named;
  if (catalogs) named.emplace(*catalogs, lines);
  if (named) query.sockets = named->Sieve(query.from - kSpanLength);
  const std::vector<std::string> site_notes = CheckSites(config, options.partial);
  const FlowQueryReport report = QueryFlows(
      DialCollectors(config, CommandCredentials(config)), query, [&](const Batch& batch, bool complete) {
        fmt::print("{}", named ? named->Lines(batch, complete) : FlowLines(batch, complete, lines));
      });
  std::fflush(stdout);
  for (const std::string& note : site_notes) fmt::print(stderr, "{}\n", note);
  for (const std::string& doubt : report.doubts) fmt::print(stderr, "{}\n", doubt);
  for (const std::string& note : report.notes) fmt::print(stderr, "{}\n", note);
  if (named) {
    for (const std::string& note : named->Notes()) fmt::print(stderr, "{}\n", note);
  }
  if (report.pieces == 0 && report.doubts.empty())
    fmt::print(stderr, "Nothing is stored for that host and period.\n");
}

}  // namespace

void AddFlowsQueryCommand(CLI::App& flows) {
  auto options = std::make_shared<QueryOptions>();
  CLI::App* command = flows.add_subcommand("query", "Print the collectors' records as lines of JSON");
  AddClusterOption(*command, options->config);
  command->add_option("--from", options->from, "The earliest start: an RFC 3339 time, or an age such as 2h")
      ->capture_default_str();
  command->add_option("--until", options->until, "The end of the period, likewise")->capture_default_str();
  command->add_option("--host", options->host, "Only what this host recorded");
  command->add_option("--service", options->service, "Only connections to this service");
  command->add_flag("--names", options->names, "Add the names of hosts and services");
  command->add_option("--catalog", options->catalog, "Take names from this file instead of the controllers");
  command->add_flag("--all", options->everything,
                    "Also print reply trials, and counts of open and UDP flows");
  command->add_flag("--partial", options->partial, "Print what can be read even if records may be missing");
  command->callback([options] { Query(*options); });
}

}  // namespace ripplemap
