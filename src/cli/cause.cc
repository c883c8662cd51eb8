#include "questions/monitor/cause.h"

#include "cli/cluster_option.h"
#include "cli/question.h"

namespace ripplemap {

void AddCauseCommand(CLI::App& app) {
  static constexpr size_t kBriefRows = 5;
  struct Options : QuestionOptions {
    std::string service;
  };
  auto options = std::make_shared<Options>();
  CLI::App* command =
      app.add_subcommand("cause", "Find the services at the bottom of what is failing or slow now");
  command->add_option("service", options->service, "Only what this service may wait for (default: all)");
  AddClusterOption(*command, options->source.config);
  options->AddFormats(*command);
  command->callback([options] {
    const auto causes = options->Ask<pb::Causes>(
        "cause", {{"service", options->service}, LimitOf(options->brief() ? kBriefRows : kMaxHealthEdges)});
    options->Print(causes, monitor::Describe(causes));
  });
}

}  // namespace ripplemap
