#include "questions/query/export.h"

#include <iostream>

#include "cli/question.h"

namespace ripplemap {

void AddExportCommand(CLI::App& app) {
  struct Options : QuestionOptions {
    std::vector<std::string> kinds = query::kDefaultExportKinds;
  };
  auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand("export", "Print the map for Graphviz, Gephi and other graph tools");
  command->add_option("--kind", options->kinds, "Any of calls, seen, depends, reaches and precedes")
      ->delimiter(',')
      ->capture_default_str();
  options->AddOptions(*command, {"dot", "graphml"});
  command->callback([options] {
    std::cout << (options->format == "dot" ? query::ToDot : query::ToGraphMl)(options->LoadGraph(),
                                                                              options->kinds);
  });
}

}  // namespace ripplemap
