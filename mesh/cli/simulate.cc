#include <oneapi/tbb/info.h>

#include <filesystem>
#include <iostream>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "engine/stats/recompute.h"
#include "mesh/baselines/methods.h"
#include "mesh/cli/number_range.h"
#include "mesh/cli/sensor_option.h"
#include "mesh/sim/loop/simulation.h"
#include "mesh/sim/method/engine_method.h"
#include "mesh/sim/report/reporter.h"
#include "plumbing/base/command_line.h"

namespace ripplemesh {
namespace {

constexpr uint32_t kLongestRunSeconds = 366 * ripplemap::kDay / ripplemap::kSecond;
constexpr unsigned kMostThreads = 1024;

struct Arguments {
  std::filesystem::path mesh;
  std::filesystem::path out;
  uint32_t seconds = 0;
  std::vector<uint32_t> snapshots;
  std::string method = "ripplemap";
  std::string sensor;
  bool event_loops = false;
  bool exporters = false;
  ripplemap::MapperOptions mapper;
  baselines::BaselineOptions baseline;
  sim::TrafficOptions traffic{.threads = static_cast<unsigned>(tbb::info::default_concurrency())};
};

std::unique_ptr<Method> MakeMethod(const Mesh& mesh, const Arguments& arguments) {
  if (arguments.method != "ripplemap") {
    return baselines::MakeBaselineMethod(arguments.method, mesh, arguments.baseline);
  }
  return std::make_unique<EngineMethod>(MeshSource(mesh), arguments.mapper);
}

void RunSimulation(const Arguments& arguments) {
  Mesh mesh = LoadMeshWithSensor(arguments.mesh, arguments.sensor);
  for (Service& service : mesh.services) {
    if (arguments.event_loops) service.runtime = Runtime::kLoop;
  }
  if (arguments.exporters) ExportAll(mesh);
  const sim::SimulationOptions options{.seconds = static_cast<double>(arguments.seconds),
                                       .traffic = arguments.traffic};
  const std::unique_ptr<Method> method = MakeMethod(mesh, arguments);
  sim::Reporter reporter(mesh, options, arguments.out,
                         {arguments.snapshots.begin(), arguments.snapshots.end()}, std::cout);
  reporter.Finish(sim::Simulate(mesh, *method, options,
                                [&](sim::Publication round) { reporter.Observe(std::move(round)); }));
}

void AddCloudOptions(CLI::App& command, sim::Physics& physics) {
  CLI::Option* cloud = command.add_flag("--cloud", physics.cloud, "Add the uneven round trips of a cloud");
  const auto set_jitter = [&physics](double ms) {
    physics.cloud_jitter = static_cast<uint32_t>(sim::FromMilliseconds(ms));
  };
  command
      .add_option_function<double>("--jitter-ms", set_jitter, "The most that it adds to a packet, if not 0.6")
      ->check(NumberRange(0, 1000))
      ->needs(cloud);
}

void AddRealismOptions(CLI::App& command, sim::Realism& realism) {
  command.add_flag("!--no-stalls", realism.stalls, "Make the hosts calm: no timer stalls");
  command.add_flag("!--no-governor", realism.governor, "Go on holding however late the timers are");
  command.add_flag("!--no-pool-ports", realism.pool_ports, "Give each pooled call a fresh port");
  command.add_flag("!--no-mixed-sizes", realism.mixed_sizes, "Give all requests one size");
}

}  // namespace

void AddSimulateCommand(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  CLI::App* command = app.add_subcommand("simulate", "Maps a mesh in simulated time, and scores the map.");
  command->add_option("MESH", arguments->mesh, "The mesh file")->required();
  command->add_option("--seconds", arguments->seconds, "Seconds of traffic")
      ->required()
      ->check(CLI::Range(1U, kLongestRunSeconds));
  command->add_option("--out", arguments->out, "Folder for the maps, the tests and the summary")->required();
  command->add_option("--seed", arguments->traffic.seed, "Decides all chance")->capture_default_str();
  command->add_option("--snapshots", arguments->snapshots, "Also write the map at these seconds: 900,3600")
      ->delimiter(',')
      ->allow_extra_args(false);
  command->add_flag("--placebo", arguments->traffic.placebo, "Log marks, but secretly hold nothing");
  AddSensorOption(*command, arguments->sensor);
  command->add_flag("--event-loops", arguments->event_loops,
                    "Make every service an event loop, as `run` does, whatever its runtime");
  command
      ->add_flag("--exporters", arguments->exporters, "Record flows to 1 ms, and let the agents only inject")
      ->excludes("--sensor");
  AddCloudOptions(*command, arguments->traffic.physics);
  AddRealismOptions(*command, arguments->traffic.realism);
  command->add_option("--method", arguments->method, "What makes the map")
      ->check(CLI::IsMember({"ripplemap"}) | CLI::IsMember(baselines::BaselineNames()))
      ->capture_default_str();
  command->add_option("--threshold", arguments->baseline.threshold, "The score at which a baseline publishes")
      ->check(NumberRange(-1e6, 1e6));
  command
      ->add_option("--width-ms", arguments->baseline.width_ms, "The window of windows, or the bin of orion")
      ->check(NumberRange(0.1, 1e4));
  command
      ->add_option("--false-rate", arguments->mapper.false_rate, "Allowed share of false claims of each kind")
      ->check(NumberRange(ripplemap::kLowestFalseRate, ripplemap::kHighestFalseRate))
      ->capture_default_str();
  command->add_option("--threads", arguments->traffic.threads, "Changes only the speed")
      ->check(CLI::Range(1U, kMostThreads))
      ->capture_default_str();
  command->callback([arguments] { RunSimulation(*arguments); });
}

}  // namespace ripplemesh
