#include "questions/monitor/move.h"

#include "cli/question.h"

namespace ripplemap {

void AddMoveCommand(CLI::App& app) {
  static constexpr size_t kBriefRows = 8;
  struct Options : QuestionOptions {
    std::vector<std::string> names;
    std::string rtt;
  };
  auto options = std::make_shared<Options>();
  CLI::App* command =
      app.add_subcommand("move", "Show what each entry point loses if some services move away");
  command
      ->add_option("service", options->names, "The services that move, or labels (KEY=VALUE), hosts or sites")
      ->required();
  command->add_option("--rtt", options->rtt, "What a round trip to the rest gains, such as 20ms")
      ->type_name("TIME")
      ->required();
  options->AddOptions(*command);
  command->callback([options] {
    api::Query query = {{"rtt", options->rtt}, LimitOf(options->brief() ? kBriefRows : SIZE_MAX)};
    for (const std::string& name : options->names) query.emplace("name", name);
    const auto move = options->Ask<pb::Move>("move", query);
    options->Print(move, monitor::Describe(move));
  });
}

}  // namespace ripplemap
