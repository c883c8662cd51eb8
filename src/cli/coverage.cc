#include "questions/query/coverage.h"
#include "cli/question.h"

namespace ripplemap {

void AddCoverageCommand(CLI::App& app) {
  auto question = std::make_shared<QuestionOptions>();
  CLI::App* command =
      app.add_subcommand("coverage", "Show what the map doesn't know, and what would settle it");
  question->AddOptions(*command);
  command->callback([question] { question->Print(query::FindCoverage(question->LoadGraph())); });
}

}  // namespace ripplemap
