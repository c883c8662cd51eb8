// The commands blast-radius, dependencies and outside.
#include "cli/list_options.h"

namespace ripplemap {

void AddBlastRadiusCommand(CLI::App& app) {
  struct Options : ListOptions {
    std::vector<std::string> names;
    std::string by;
    std::optional<std::string> slow;
    bool host = false;
    bool site = false;
  };
  auto options = std::make_shared<Options>();
  CLI::App* command =
      app.add_subcommand("blast-radius", "Show who is hit, and how badly, if something fails or slows");
  command
      ->add_option(
          "name", options->names,
          "Services, hosts, sites, labels (KEY=VALUE) or outside servers, each looked up in that order")
      ->required();
  CLI::Option* host = command->add_flag("--host", options->host, "The names are of hosts");
  command->add_flag("--site", options->site, "The names are of sites")->excludes(host);
  command->add_option("--slow", options->slow, "They don't fail, but answer later by this time, such as 50ms")
      ->type_name("TIME");
  command->add_option("--by", options->by, "Add the services up by this label, such as team")
      ->type_name("KEY");
  options->AddOptions(*command);
  AddReverseDnsOption(*command, options->reverse_dns);
  command->callback([options] {
    api::Query query = {LimitOf(options->limit()), {"by", options->by}};
    for (const std::string& name : options->names) query.emplace("name", name);
    if (options->host || options->site) query.emplace("scope", options->host ? "host" : "site");
    if (options->slow) query.emplace("slow", *options->slow);
    const auto answer = options->Ask<pb::BlastRadius>("blast-radius", query);
    if (options->by.empty()) return options->Show(answer);
    options->Show(answer, report::DescribeGroups(answer));
  });
}

void AddDependenciesCommand(CLI::App& app) {
  struct Options : ListOptions {
    std::string service;
  };
  auto options = std::make_shared<Options>();
  CLI::App* command =
      app.add_subcommand("dependencies", "Show what a service depends on, and where its time goes");
  command->add_option("service", options->service, "The service")->required();
  options->AddOptions(*command);
  AddReverseDnsOption(*command, options->reverse_dns);
  command->callback([options] {
    options->Show(options->Ask<pb::Dependencies>("dependencies",
                                                 {{"name", options->service}, LimitOf(options->limit())}));
  });
}

void AddOutsideCommand(CLI::App& app) {
  auto options = std::make_shared<ListOptions>();
  CLI::App* command =
      app.add_subcommand("outside", "Show the servers outside the catalog, and who calls them");
  options->AddOptions(*command);
  AddReverseDnsOption(*command, options->reverse_dns);
  command->callback([options] {
    const auto answer = options->Ask<pb::OutsideServers>("outside", {LimitOf(options->limit())});
    options->Show(answer, report::Describe(answer));
  });
}

}  // namespace ripplemap
