#include "questions/query/export.h"

#include <iostream>

#include "cli/question.h"

namespace ripplemap {

void AddExportCommand(CLI::App& app) {
  struct Options : QuestionOptions {
    std::vector<std::string> kinds = query::kDefaultExportKinds;
  };
  auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand("export", "Print the map for Graphviz, Gephi, Backstage or a CMDB");
  command
      ->add_option("--kind", options->kinds, fmt::format("Any of {}", fmt::join(query::kExportKinds, ", ")))
      ->delimiter(',')
      ->capture_default_str();
  options->AddOptions(*command, query::kExportFormats);
  command->callback([options] {
    std::cout << query::ExportAs(options->format, options->LoadGraph(), options->kinds).text;
  });
}

}  // namespace ripplemap
