#include "cli/question.h"

namespace ripplemap {

void AddWhyCommand(CLI::App& app) {
  struct Options : QuestionOptions {
    std::string from;
    std::string to;
  };
  auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand(
      "why", "Show whether one service waits for another, and the evidence or the obstacle");
  command->add_option("from", options->from, "The caller")->required();
  command->add_option("to", options->to, "The callee")->required();
  options->AddOptions(*command);
  command->callback([options] {
    options->Print(options->Ask<pb::Why>("why", {{"from", options->from}, {"to", options->to}}));
  });
}

}  // namespace ripplemap
