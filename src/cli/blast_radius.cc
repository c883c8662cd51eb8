// The commands blast-radius, dependencies and outside.
#include "questions/query/blast_radius.h"

#include "cli/list_options.h"
#include "questions/query/dependencies.h"

namespace ripplemap {

void AddBlastRadiusCommand(CLI::App& app) {
  struct Options : ListOptions {
    query::BlastQuestion question;
    std::optional<std::string> slow;
    bool host = false;
    bool site = false;
  };
  auto options = std::make_shared<Options>();
  CLI::App* command =
      app.add_subcommand("blast-radius", "Show who is hit, and how badly, if something fails or slows");
  command
      ->add_option(
          "name", options->question.names,
          "Services, hosts, sites, labels (KEY=VALUE) or outside servers, each looked up in that order")
      ->required();
  CLI::Option* host = command->add_flag("--host", options->host, "The names are of hosts");
  command->add_flag("--site", options->site, "The names are of sites")->excludes(host);
  command->add_option("--slow", options->slow, "They don't fail, but answer later by this time, such as 50ms")
      ->type_name("TIME");
  command->add_option("--by", options->question.by, "Add the services up by this label, such as team")
      ->type_name("KEY");
  options->AddOptions(*command);
  command->callback([options] {
    query::BlastQuestion& question = options->question;
    if (options->host) question.type = query::NameType::kHost;
    if (options->site) question.type = query::NameType::kSite;
    if (options->slow) question.slow_ms = query::ParseDelayMs(*options->slow);
    question.limit = options->limit();
    const pb::BlastRadius answer =
        query::FindBlastRadius(options->LoadGraph(), question, ReverseDns(options->reverse_dns));
    if (question.by.empty()) return options->Show(answer);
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
  command->callback([options] {
    const std::unique_ptr<Control> control = options->source.Open();
    const query::Graph graph = options->LoadGraph(*control);
    pb::Dependencies answer =
        query::FindDependencies(graph, options->service, options->limit(), ReverseDns(options->reverse_dns));
    if (options->version == kNewestVersion) query::AddTimes(graph, *control, options->limit(), answer);
    options->Show(answer);
  });
}

void AddOutsideCommand(CLI::App& app) {
  auto options = std::make_shared<ListOptions>();
  CLI::App* command =
      app.add_subcommand("outside", "Show the servers outside the catalog, and who calls them");
  options->AddOptions(*command);
  command->callback([options] {
    const pb::OutsideServers answer =
        query::ListOutsideServers(options->LoadGraph(), ReverseDns(options->reverse_dns), options->limit());
    options->Show(answer, report::Describe(answer));
  });
}

}  // namespace ripplemap
