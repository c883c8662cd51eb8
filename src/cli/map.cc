#include <iostream>

#include "cli/question.h"
#include "formats/mapfile/map_json.h"
#include "questions/source/tests_behind.h"

namespace ripplemap {
namespace {

struct MapOptions {
  QuestionOptions question;
  bool with_evidence = false;
  bool current_rates = false;
};

void PrintMap(const MapOptions& options) {
  const std::unique_ptr<Control> source = options.question.source.Open();
  const std::shared_ptr<const pb::Map> map =
      options.current_rates ? source->GetCurrentMap() : source->GetMap(options.question.version);
  if (!options.with_evidence) {
    std::cout << ToJson(*map) << '\n';
    return;
  }
  std::cout << ToJson(SavedMap{*map, TestsBehind(*map, *source)}) << '\n';
}

}  // namespace

void AddMapCommand(CLI::App& app) {
  auto options = std::make_shared<MapOptions>();
  CLI::App* command = app.add_subcommand("map", "Print a version of the map as JSON");
  options->question.AddOptions(*command, {"json"});
  command->add_flag("--with-evidence", options->with_evidence,
                    "Include each claim's test, so that `why` and `verify` work on the saved file");
  command
      ->add_flag("--current-rates", options->current_rates,
                 "Give the rates of now, not those that the version was published with")
      ->excludes("--at");
  command->callback([options] { PrintMap(*options); });
}

}  // namespace ripplemap
