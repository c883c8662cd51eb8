#include "mesh/generate/generate.h"

#include <fmt/format.h>

#include <iostream>
#include <memory>

#include "mesh/cli/number_range.h"
#include "mesh/generate/shape.h"
#include "mesh/model/mesh_file.h"
#include "plumbing/base/command_line.h"
#include "plumbing/base/error.h"

namespace ripplemesh {
namespace {

void AddClockOptions(CLI::App& command, ClockOptions& clocks) {
  const CLI::Validator error_ms = NumberRange(0, 1e9);
  command.add_option("--clock-offset-ms", clocks.offset_ms, "Largest clock offset")->check(error_ms);
  command.add_option("--clock-drift-ppm", clocks.drift_ppm, "Largest clock drift")
      ->check(NumberRange(0.0, 1e4));
  command.add_option("--clock-jump-ms", clocks.jump_ms, "Largest clock jump")->check(error_ms);
  command.add_option("--timestamp-resolution-us", clocks.timestamp_resolution_us, "Tick of record times")
      ->check(CLI::Range(1, 1'000'000));
}

void AddShapeCommand(CLI::App& app) {
  auto path = std::make_shared<std::string>();
  CLI::App* command = app.add_subcommand("shape", "Print any mesh's statistics beside Kestrel's");
  command->add_option("mesh", *path, "Mesh file")->required();
  command->callback([path] { fmt::print("{}", FormatShape(MeasureShape(LoadMesh(*path)))); });
}

}  // namespace

void AddGenerateCommand(CLI::App& app) {
  AddShapeCommand(app);
  auto options = std::make_shared<GenerateOptions>();
  CLI::App* command =
      app.add_subcommand("generate", "Print a Kestrel-shaped mesh, and its statistics on stderr");
  command->option_defaults()->always_capture_default();
  command->add_option("--services", options->services, "Number of services")
      ->check(CLI::Range(kFewestServices, kMostServices));
  command->add_option("--hosts", options->hosts, "Number of hosts")->check(CLI::Range(2U, kMostServices));
  command->add_option("--rate", options->rate, "Requests a second, in all")->check(NumberRange(1.0, 1e9));
  command->add_option("--pooling", options->pooling, "Share of links that keep their connections open")
      ->check(NumberRange(0.0, 1.0));
  command
      ->add_option("--inject-only", options->inject_only,
                   "Share of hosts with a flow exporter, and an agent that only injects")
      ->check(NumberRange(0.0, 1.0));
  command->add_option("--agentless", options->agentless, "Share of hosts with a flow exporter, and no agent")
      ->check(NumberRange(0.0, 1.0));
  command->add_option("--seed", options->seed, "The same seed gives the same mesh");
  AddClockOptions(*command, options->clocks);
  command
      ->add_option("--churn", options->churn.share,
                   "Share of edges that appear, vanish or pass to a neighbour")
      ->check(NumberRange(0.0, 0.5));
  command
      ->add_option("--replace", options->churn.replaced_a_minute,
                   "Share of the instances that move to another host each minute")
      ->check(NumberRange(0.0, 1.0));
  command
      ->add_option("--churn-seconds", options->churn.within_s,
                   "Time by which all those changes have happened")
      ->check(NumberRange(1.0, 1e9));
  command->callback([options] {
    if (options->inject_only + options->agentless > 1)
      throw ripplemap::Error("--inject-only and --agentless add up to more than 1");
    const Mesh mesh = GenerateMesh(*options);
    if (!(std::cout << FormatMesh(mesh) << std::flush)) throw ripplemap::Error("cannot write to stdout");
    fmt::print(stderr, "{}", FormatShape(MeasureShape(mesh)));
  });
}

}  // namespace ripplemesh
