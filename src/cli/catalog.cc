#include <iostream>

#include "cli/cluster_option.h"
#include "cli/question.h"
#include "formats/catalog_file/catalog_file.h"
#include "plumbing/base/clock.h"
#include "questions/client/control_client.h"
#include "questions/query/unknowns.h"
#include "questions/traffic/catalog_history.h"
#include "questions/traffic/discover.h"
#include "roles/controller/limits/rules.h"

namespace ripplemap {
namespace {

struct Options {
  std::string file;
  std::string config;
  std::string format = "yaml";
  bool retire = false;
  bool ahead = false;
  std::vector<std::string> heirs;  // OLD=NEW
  std::vector<std::string> heirless;
  TrafficSource traffic;
};

void Print(const pb::Catalog& catalog, const std::string& format) {
  using enum CatalogFormat;
  std::cout << FormatCatalog(catalog, format == "yaml" ? kYaml : format == "json" ? kJson : kCsv);
  const auto adopted = std::ranges::count_if(catalog.services(), [](const auto& service) {
    return !service.retired() && !service.source().empty();
  });
  if (adopted > 0)
    std::cerr << fmt::format("This leaves out {} from Kubernetes or the agents. `ripplemap map` has all.\n",
                             query::Count(adopted, "service"));
}

std::string Size(const pb::Catalog& catalog) {
  return fmt::format(
      "{} on {}{}", query::Count(catalog.services_size(), "service"),
      query::Count(catalog.hosts_size(), "host"),
      catalog.adopt().empty() ? "" : ", and " + query::Count(catalog.adopt_size(), "rule") + " for adoption");
}

void Check(const Options& options) {
  const pb::Catalog catalog = LoadCatalogFile(options.file);
  std::cout << Size(catalog) << '\n';
  absl::flat_hash_set<std::string_view> busy;
  for (const auto& service : catalog.services()) busy.insert(service.hosts().begin(), service.hosts().end());
  std::vector<std::string> idle;
  std::vector<std::string> siteless;
  for (const auto& host : catalog.hosts()) {
    if (!busy.contains(host.name())) idle.push_back(host.name());
    if (host.site().empty()) siteless.push_back(host.name());
  }
  // Merged cells are saved as empty ones, which leaves all but a service's first host without it.
  if (!idle.empty()) std::cerr << fmt::format("No service runs on {}.\n", report::Names(idle).text);
  if (!siteless.empty())
    std::cerr << fmt::format("No site is given for {}. A cluster needs one.\n", report::Names(siteless).text);
}

void Show(const Options& options) {
  Print(options.file.empty() ? ConnectToCluster(options.config)->GetCatalog() : LoadCatalogFile(options.file),
        options.format);
}

std::vector<Bequest> BequestsOf(const Options& options) {
  std::vector<Bequest> bequests;
  for (const std::string& heir : options.heirs) {
    const size_t equals = heir.find('=');
    if (equals == 0 || equals == std::string::npos || equals + 1 == heir.size())
      throw Error("--heir: expected OLD=NEW, not {:?}", heir);
    bequests.push_back({heir.substr(0, equals), heir.substr(equals + 1)});
  }
  for (const std::string& service : options.heirless) bequests.push_back({service, ""});
  return bequests;
}

// A slip in an exemption would have another rule hold the service.
void CheckExemptions(const pb::Catalog& wanted, const pb::Catalog& current, Control& control) {
  using Rule = pb::Catalog::AdoptionRule;
  if (std::ranges::count(wanted.adopt(), Rule::EXEMPT, &Rule::holds) == 0) return;
  std::set<std::string> idle;
  const std::shared_ptr<const pb::Map> map = control.GetMap(kNewestVersion);
  for (const Rule& rule : controller::AdoptionRules(wanted).IdleExemptions(map->catalog()))
    idle.insert(controller::SubjectOf(rule));
  for (const Rule& rule : current.adopt()) {
    if (rule.holds() == Rule::EXEMPT) idle.erase(controller::SubjectOf(rule));
  }
  if (idle.empty()) return;
  throw Error(
      "no adopted service fits the exemption of {}; compare it with `ripplemap coverage`, or add --ahead if "
      "the service is yet to come",
      report::Names(std::vector(idle.begin(), idle.end())).text);
}

void Apply(const Options& options) {
  const std::vector<Bequest> bequests = BequestsOf(options);
  const pb::Catalog data = LoadCatalogFile(options.file);
  const Catalog wanted(data);
  const std::unique_ptr<Control> control = ConnectToCluster(options.config);
  const uint64_t revision = control->BeginCommand();  // first, so that the rest is no older
  const pb::Catalog current = control->GetCatalog();
  std::vector<std::string> dropped;
  for (const auto& host : current.hosts()) {
    if (!host.retired() && host.source().empty() && wanted.FindHost(host.name()) == kNoHost)
      dropped.push_back(host.name());
  }
  for (const auto& service : current.services()) {
    if (!service.retired() && service.source().empty() && wanted.FindService(service.name()) == kNoService)
      dropped.push_back(service.name());
  }
  if (data.adopt().empty() && !current.adopt().empty()) dropped.emplace_back("the rules for adoption");
  if (data.never().empty() && !current.never().empty()) dropped.emplace_back("the rules under `never`");
  if (data.declared().empty() && !current.declared().empty()) dropped.emplace_back("the declared calls");
  if (data.outside().empty() && !current.outside().empty()) dropped.emplace_back("the names under `outside`");
  if (!dropped.empty() && !options.retire) {
    throw Error("{} lacks {}; add --retire to retire them", options.file, fmt::join(dropped, ", "));
  }
  if (!options.ahead) CheckExemptions(data, current, *control);
  const pb::Catalog applied = control->ApplyCatalogOn({.revision = revision, .bequests = bequests}, data);
  std::cout << fmt::format("Catalog version {}: {}\n", applied.version(), Size(data));
}

void Discover(const Options& options) {
  pb::Catalog known;
  if (!options.file.empty()) {
    known = LoadCatalogFile(options.file);
  } else if (options.traffic.flows.empty()) {
    known = traffic::CatalogHistory(*ConnectToCluster(options.config), SystemClock().Now()).newest().data();
  }
  const traffic::Traffic traffic = options.traffic.Read(options.config, Catalog(known));
  const pb::Catalog draft = traffic::DiscoverCatalog(traffic, known);
  Print(draft, options.format);
  std::cerr << fmt::format("Found {}. Check their names, and delete those that you don't want mapped.\n",
                           query::Count(draft.services_size() - known.services_size(), "new service"));
  for (const std::string& gap : traffic.gaps) std::cerr << gap << '\n';
}

}  // namespace

void AddCatalogCommand(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App* catalog =
      app.add_subcommand("catalog", "Check, apply, show or draft the list of hosts and services");
  catalog->require_subcommand(1);
  const auto add = [&](const char* name, const char* description, void (*run)(const Options&),
                       const char* file) {
    CLI::App* command =
        catalog->add_subcommand(name, description)->callback([options, run] { run(*options); });
    command->add_option("file", options->file, file);
    return command;
  };
  CLI::App* check = add("check", "Check a catalog file", Check, "A YAML, JSON or CSV file");
  CLI::App* apply = add("apply", "Make a file the cluster's catalog", Apply, "A YAML, JSON or CSV file");
  CLI::App* show =
      add("show", "Print the cluster's catalog, or convert a file", Show, "Print this file instead");
  CLI::App* discover = add("discover", "Draft hosts and services from the agents' records", Discover,
                           "The catalog to add to (default: the cluster's, or none with --flows)");
  for (CLI::App* command : {check, apply}) command->get_option("file")->required();
  for (CLI::App* command : {apply, show, discover}) AddClusterOption(*command, options->config);
  for (CLI::App* command : {show, discover}) {
    command->add_option("--format", options->format)
        ->check(CLI::IsMember({"yaml", "json", "csv"}))
        ->capture_default_str();
  }
  apply->add_flag("--ahead", options->ahead, "Accept new exemptions that no adopted service fits yet");
  apply->add_flag("--retire", options->retire, "Retire the hosts and services that the file lacks");
  apply
      ->add_option("--heir", options->heirs,
                   "A service that takes over from one with a lower budget, and keeps that")
      ->type_name("OLD=NEW")
      ->allow_extra_args(false);
  apply
      ->add_option("--no-heir", options->heirless, "A service with a lower budget from which none takes over")
      ->type_name("OLD")
      ->allow_extra_args(false);
  options->traffic.AddOptions(*discover);
}

}  // namespace ripplemap
