#include "questions/monitor/health.h"

#include "cli/cluster_option.h"
#include "cli/question.h"

namespace ripplemap {

void AddHealthCommand(CLI::App& app) {
  struct Options : QuestionOptions {
    std::string service;
    uint32_t limit = 30;
  };
  auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand("health", "Show each call's rate, failures and latency");
  command->add_option("service", options->service, "Only the calls by and to this service (default: all)");
  command->add_option("--limit", options->limit, "The most edges to list")->capture_default_str();
  AddClusterOption(*command, options->source.config);
  options->AddFormats(*command);
  command->callback([options] {
    const auto health =
        options->Ask<pb::Health>("health", {{"service", options->service}, LimitOf(options->limit)});
    options->Print(health, monitor::Describe(health));
  });
}

}  // namespace ripplemap
