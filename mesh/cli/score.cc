#include "mesh/score/score.h"

#include <fmt/format.h>

#include <memory>

#include "formats/mapfile/map_json.h"
#include "mesh/cli/number_range.h"
#include "mesh/model/mesh_file.h"
#include "mesh/score/report.h"
#include "plumbing/base/command_line.h"

namespace ripplemesh {
namespace {

struct ScoreOptions {
  std::string mesh;
  std::string map;
  double at_s = kAfterAllChanges;
  std::string format = "text";
  bool details = false;
};

void PrintScore(const ScoreOptions& options) {
  const Mesh mesh = LoadMesh(options.mesh);
  const Scorer scorer(mesh, options.at_s);
  const MapScore score = scorer.Score(ripplemap::ReadMapFile(options.map));
  if (options.format == "json") {
    fmt::print("{}", FormatScoreJson(scorer, score, options.details));
    return;
  }
  if (options.details) fmt::print("{}\n", FormatDetails(scorer, score));
  fmt::print("{}", FormatScore(score));
}

}  // namespace

void AddScoreCommand(CLI::App& app) {
  auto options = std::make_shared<ScoreOptions>();
  CLI::App* command = app.add_subcommand("score", "Print a map's recall and false claims by kind");
  command->add_option("mesh", options->mesh, "Mesh file")->required();
  command->add_option("map", options->map, "Map file")->required();
  command
      ->add_option("--at", options->at_s, "Seconds of traffic at which to judge (default: after all changes)")
      ->check(NumberRange(0, 1e12));
  command->add_option("--format", options->format, "text or json")->check(CLI::IsMember({"text", "json"}));
  command->add_flag("--details", options->details,
                    "List each false claim and missed call, and what the missed ones have in common");
  command->callback([options] { PrintScore(*options); });
}

}  // namespace ripplemesh
