#include "mesh/baselines/sweep.h"

#include <oneapi/tbb/info.h>

#include <iostream>
#include <memory>

#include "mesh/baselines/methods.h"
#include "mesh/cli/number_range.h"
#include "mesh/cli/sensor_option.h"
#include "plumbing/base/command_line.h"

namespace ripplemesh {

void AddSweepCommand(CLI::App& app) {
  auto path = std::make_shared<std::string>();
  auto sensor = std::make_shared<std::string>();
  auto options = std::make_shared<baselines::SweepOptions>();
  options->methods = baselines::BaselineNames();
  options->traffic.threads = tbb::info::default_concurrency();
  CLI::App* command =
      app.add_subcommand("sweep", "Find the baselines' best settings on a mesh, as JSON lines");
  const auto add_list = [&](const char* name, auto& values, const char* help) {
    return command->add_option(name, values, help)->delimiter(',')->allow_extra_args(false);
  };
  command->add_option("mesh", *path, "Mesh file")->required();
  add_list("--seconds", options->seconds, "Seconds of traffic at which to judge: 900,3600")->required();
  add_list("--methods", options->methods, "Baselines to run (default: all)")
      ->check(CLI::IsMember(baselines::BaselineNames()));
  add_list("--windows-ms", options->widths_ms, "Windows to try (default: 5 ms to 1 s)")
      ->check(NumberRange(0.1, 1e4));
  command->add_option("--false-rate", options->false_rate, "Allowed share of false claims")
      ->check(NumberRange(1e-12, 0.5))
      ->capture_default_str();
  command->add_option("--seed", options->traffic.seed, "Decides the traffic")->capture_default_str();
  command->add_option("--threads", options->traffic.threads, "Changes only the speed")
      ->check(CLI::PositiveNumber);
  AddSensorOption(*command, *sensor);
  command->callback(
      [path, sensor, options] { baselines::Sweep(LoadMeshWithSensor(*path, *sensor), *options, std::cout); });
}

}  // namespace ripplemesh
