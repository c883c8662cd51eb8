#include "mesh/cli/estate.h"

#include <mimalloc.h>

#include "mesh/estate/figures.h"
#include "mesh/model/mesh_file.h"
#include "plumbing/base/stop_signal.h"

namespace ripplemesh {
namespace {

namespace fs = std::filesystem;

void AddPreparing(CLI::App& parent) {
  struct Options {
    fs::path mesh;
    fs::path out;
    estate::Addresses servers;
    std::vector<std::string> senders;
    size_t portions = 1;
    int seconds = 120;
    estate::Plan plan = {.seed = 1};
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *parent.add_subcommand("prepare", "Write the plan, with the cluster's certificates");
  command.add_option("MESH", options->mesh, "A file from `generate`")->required();
  const auto add_list = [&](const char* name, std::vector<std::string>& list, const char* help) {
    command.add_option(name, list, help)->required()->delimiter(',')->check(CLI::ValidIPV4);
  };
  add_list("--collectors", options->servers.collectors, "An address for each; the sites take them in turn");
  add_list("--detectors", options->servers.detectors, "The same");
  add_list("--controllers", options->servers.controllers, "The same; the first three run etcd too");
  add_list("--senders", options->senders, "The machines that play the hosts");
  command.add_option("--portions", options->portions, "For each sender. Each is simulated on one thread")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  command.add_option("--seconds", options->seconds, "How long to send before any fault")
      ->check(CLI::Range(10, 86400))
      ->capture_default_str();
  command.add_flag("--faults", options->plan.times.faults,
                   "Then kill a collector, a detector and the leader, and a minute later a whole site");
  command.add_option("--seed", options->plan.seed, "Seeds the traffic");
  command.add_option("--out", options->out, "The plan's folder")->required();
  command.callback([options] {
    const Mesh mesh = LoadMesh(options->mesh);
    estate::Plan& plan = options->plan;
    plan.times.calm = ripplemap::SpanOf(options->seconds * ripplemap::kSecond);
    plan.sites = mesh.sites;
    plan.nodes = estate::PlaceNodes(options->servers, mesh.sites.size());
    for (size_t i = 0; i < options->portions; ++i)
      plan.senders.insert(plan.senders.end(), options->senders.begin(), options->senders.end());
    estate::WritePlan(plan, mesh, options->out);
  });
}

void AddStarting(CLI::App& parent) {
  const auto run = std::make_shared<estate::Run>();
  CLI::App& command = *parent.add_subcommand("start", "Run this machine's nodes and senders");
  command.add_option("PLAN", run->folder, "The plan's folder")->required();
  command.add_option("--address", run->addresses, "This machine's in the plan (default: all of them)")
      ->delimiter(',');
  const auto set_start = [run](uint32_t at) { run->first_span = ripplemap::SpanOf(at * ripplemap::kSecond); };
  command.add_option_function<uint32_t>("--at", set_start, "When the traffic starts, in Unix seconds")
      ->required();
  command.add_option("--data", run->data, "A new folder for the nodes' disks and the logs")->required();
  command.add_option("--out", run->out, "The folder for share.tar.zst")->required();
  command.callback([run] {
    mi_option_enable(mi_option_large_os_pages);  // as for `simulate`
    run->stop = ripplemap::StopOnSignal();
    run->plan = estate::ReadPlan(run->folder);
    estate::RunMachine(*run);
  });
}

void AddGathering(CLI::App& parent) {
  const auto folders = std::make_shared<std::pair<fs::path, fs::path>>();
  CLI::App& command = *parent.add_subcommand("gather", "Sum up the machines' results, and score the maps");
  command.add_option("PLAN", folders->first, "The plan's folder")->required();
  command.add_option("SHARES", folders->second, "A folder with each machine's results")
      ->required()
      ->check(CLI::ExistingDirectory);
  command.callback([folders] {
    const Json figures = estate::Gather(folders->first, folders->second);
    fmt::print("{}\n", figures.dump(1));
    if (!figures["failures"].empty())
      throw ripplemap::Error("the run failed: {}", figures["failures"][0].dump());
  });
}

}  // namespace

void AddEstateBenchmark(CLI::App& bench) {
  CLI::App& command = *bench.add_subcommand("estate", "Measure a whole cluster on several machines");
  command.require_subcommand(1);
  AddPreparing(command);
  AddStarting(command);
  AddGathering(command);
}

}  // namespace ripplemesh
