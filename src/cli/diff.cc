#include "questions/query/diff.h"

#include <absl/strings/numbers.h>

#include "cli/list_options.h"
#include "formats/mapfile/map_json.h"
#include "plumbing/base/clock.h"
#include "questions/query/moment.h"
#include "questions/query/saved_maps.h"
#include "questions/source/side_by_side.h"

namespace ripplemap {
namespace {

struct Options : ListOptions {
  std::string before;
  std::string after;
  std::string change;
};

bool IsFile(const std::string& side) {
  uint32_t version = 0;
  return !absl::SimpleAtoi(side, &version) &&
         (std::filesystem::exists(side) || side.ends_with(".json") || side.find('/') != std::string::npos);
}

void Show(const Options& options, const pb::Diff& diff) {
  report::Report report = report::Describe(diff);
  const auto& counts = diff.counts();
  NoteCut(options.change.empty()            ? diff.change_count()
          : counts.contains(options.change) ? counts.at(options.change)
                                            : 0,
          report.tables[0]);
  options.Print(diff, report);
}

// Returns false if the later side is the empty map. It names that side's version, since the newest would have
// the rates of now.
bool AskCluster(Options options) {
  const std::unique_ptr<Control> control = options.source.Open();
  if (!options.after.empty()) {
    options.version = query::VersionAt(*control, options.after, SystemClock().Now());
  } else if (options.version == kNewestVersion) {
    const pb::VersionList newest = control->ListVersions(kNewestVersion, 1);
    if (newest.versions_size() > 0) options.version = newest.versions(0).version();
  }
  if (options.version == kNewestVersion) return false;
  Show(options,
       options.Ask<pb::Diff>(
           "diff", {{"since", options.before}, {"change", options.change}, LimitOf(options.limit())}));
  return true;
}

void RunDiff(const Options& options) {
  if (options.source.maps.empty() && !IsFile(options.before) && !IsFile(options.after) && AskCluster(options))
    return;
  std::unique_ptr<Control> control;
  const auto load = [&](const std::string& side) -> std::shared_ptr<const pb::Map> {
    if (IsFile(side)) return std::make_shared<pb::Map>(ReadMapFile(side));
    if (side == "0") return std::make_shared<pb::Map>();
    if (!control) control = options.source.Open();
    if (side.empty()) return options.MapFrom(*control);
    const uint32_t version = query::VersionAt(*control, side, SystemClock().Now());
    return version == 0 ? std::make_shared<pb::Map>() : control->GetMap(version);
  };
  std::array<std::shared_ptr<const pb::Map>, 2> maps;
  std::optional<query::Graph> before;
  std::optional<query::Graph> after;
  // Only one side may open the source.
  SideBySide(IsFile(options.before) || IsFile(options.after),
             {[&] { before.emplace(maps[0] = load(options.before)); },
              [&] { after.emplace(maps[1] = load(options.after)); }});
  std::ranges::for_each(maps, KeepUntilExit);
  // A map that was never published has no number.
  if (before->map().version() != kNewestVersion) query::RequireOneMapEach(before->map(), after->map());
  Show(options, query::FindDiff(*before, *after, options.limit(), options.change));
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
  options->rows_on_a_screen = 20;
  options->AddOptions(*command);
  command->callback([options] { RunDiff(*options); });
}

}  // namespace ripplemap
