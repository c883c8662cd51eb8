#include "cli/question.h"
#include "questions/query/unknowns.h"

namespace ripplemap {

constexpr size_t kRowsForPeople = 200;

void AddCoverageCommand(CLI::App& app) {
  auto question = std::make_shared<QuestionOptions>();
  CLI::App* command =
      app.add_subcommand("coverage", "Show what the map doesn't know, and what would settle it");
  question->AddOptions(*command);
  command->callback([question] {
    const size_t limit = question->format == "table" ? kRowsForPeople : query::kNoLimit;
    question->Print(question->Ask<pb::Coverage>("coverage", {LimitOf(limit)}));
  });
}

}  // namespace ripplemap
