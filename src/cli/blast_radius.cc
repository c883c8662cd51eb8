#include "questions/query/blast_radius.h"

#include "cli/question.h"

namespace ripplemap {

void AddBlastRadiusCommand(CLI::App& app) {
  struct Options : QuestionOptions {
    std::string name;
    bool host = false;
    bool site = false;
  };
  auto options = std::make_shared<Options>();
  CLI::App* command =
      app.add_subcommand("blast-radius", "Show who is hit if a service, a host or a site fails");
  command->add_option("name", options->name, "A service, a host or a site, looked up in that order")
      ->required();
  CLI::Option* host = command->add_flag("--host", options->host, "The name is a host's");
  command->add_flag("--site", options->site, "The name is a site's")->excludes(host);
  options->AddOptions(*command);
  command->callback([options] {
    std::optional<query::NameType> scope;
    if (options->host) scope = query::NameType::kHost;
    if (options->site) scope = query::NameType::kSite;
    options->Print(query::FindBlastRadius(options->LoadGraph(), options->name, scope));
  });
}

}  // namespace ripplemap
