#include "questions/query/diff.h"

#include <absl/strings/numbers.h>

#include "cli/question.h"
#include "formats/mapfile/map_json.h"
#include "plumbing/base/clock.h"
#include "questions/query/moment.h"
#include "questions/query/saved_maps.h"

namespace ripplemap {
namespace {

struct Options : QuestionOptions {
  std::string before;
  std::string after;
  std::string change;
};

void RunDiff(const Options& options) {
  std::unique_ptr<Control> control;
  const auto load = [&](const std::string& side) -> std::shared_ptr<const pb::Map> {
    uint32_t version = 0;
    if (!absl::SimpleAtoi(side, &version) &&
        (std::filesystem::exists(side) || side.ends_with(".json") || side.find('/') != std::string::npos))
      return KeepUntilExit(std::make_shared<pb::Map>(ReadMapFile(side)));
    if (side == "0") return std::make_shared<pb::Map>();
    if (!control) control = options.source.Open();
    if (side.empty()) return control->GetMap(options.version);
    version = query::VersionAt(*control, side, SystemClock().Now());
    return version == 0 ? std::make_shared<pb::Map>() : control->GetMap(version);
  };
  const query::Graph before(load(options.before));
  const query::Graph after(load(options.after));
  // A map that was never published has no number.
  if (before.map().version() != kNewestVersion) query::RequireOneMapEach(before.map(), after.map());
  options.Print(query::FindDiff(before, after, query::kNoLimit, options.change));
}

}  // namespace

void AddDiffCommand(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App* command =
      app.add_subcommand("diff", "Show what changed since some time, or between two versions of the map");
  command
      ->add_option("before", options->before,
                   "A time such as 24h, yesterday or 2027-01-08, a version's number, or a saved map's file; "
                   "0 is the empty map")
      ->required();
  command->add_option("after", options->after, "Another (default: the newest)");
  command->add_option("--change", options->change, "List only this sort of change, such as added or seen");
  options->AddOptions(*command);
  command->callback([options] { RunDiff(*options); });
}

}  // namespace ripplemap
