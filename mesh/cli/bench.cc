#include <absl/random/random.h>
#include <fmt/format.h>

#include <csignal>
#include <map>
#include <memory>

#include "mesh/bench/analysis.h"
#include "mesh/bench/exports.h"
#include "mesh/bench/ingest.h"
#include "mesh/bench/pipeline.h"
#include "mesh/bench/questions.h"
#include "mesh/bench/rounds.h"
#include "mesh/cli/estate.h"
#include "mesh/cli/number_range.h"
#include "mesh/failover/failover.h"
#include "mesh/generate/generate.h"
#include "mesh/model/semantics.h"
#include "plumbing/base/command_line.h"

namespace ripplemesh {
namespace {

constexpr int kMostSeconds = 3600;

void AddTrafficOptions(CLI::App& command, bench::Traffic::Options& traffic) {
  traffic.seed = absl::Uniform<uint32_t>(absl::BitGen());
  command.add_option("--seed", traffic.seed, "Seed of the mesh and its traffic (default: a fresh one)");
  command.option_defaults()->always_capture_default();
  command.add_option("--services", traffic.services, "Number of services")
      ->check(CLI::Range(kFewestServices, kMostServices));
  command.add_option("--hosts", traffic.hosts, "Number of hosts, each with a simulated agent")
      ->check(CLI::Range(2U, kMostServices));
  command.add_option("--rate", traffic.requests_per_s, "Requests a second")->check(NumberRange(1, 1e8));
  command.add_option("--pooling", traffic.pooling, "The share of links that keep their connections open")
      ->check(NumberRange(0, 1));
  command
      .add_option_function<std::string>(
          "--sensor", [&traffic](const std::string& name) { traffic.sensor = ParseSensor(name).value(); },
          "What the hosts record")
      ->check(CLI::IsMember({"connections", "requests", "owners"}));
  command.add_option("--channel-limit", traffic.channel_limit,
                     "Requests to record in each channel and span, whatever the plans say; 0 records all");
}

void AddCoresOption(CLI::App& command, int& cores) {
  command
      .add_option("--cores", cores, "Confine the cluster to this many cores, and the sender to the others")
      ->check(CLI::Range(0, CPU_SETSIZE));
}

void AddIngest(CLI::App& parent) {
  auto options = std::make_shared<bench::IngestOptions>();
  CLI::App& command = *parent.add_subcommand("ingest", "Measure durable ingest through real collectors");
  AddTrafficOptions(command, options->traffic);
  command.add_option("--seconds", options->paced_seconds, "How long to send at that rate")
      ->check(CLI::Range(5, kMostSeconds));
  command
      .add_option("--saturate-seconds", options->saturated_seconds, "How long to send flat out afterwards")
      ->check(CLI::Range(0, kMostSeconds));
  CLI::Option* cluster =
      command
          .add_option("--cluster", options->testbed.folder, "Load the running cluster of this `init` folder")
          ->check(CLI::ExistingDirectory);
  command.add_option("--host-prefix", options->host_prefix, "Tells apart the hosts of several senders");
  command.add_option("--at", options->start_unix_s,
                     "When to begin, in Unix seconds, so that senders overlap");
  command.add_option("--sites", options->testbed.sites, "Sites to start")
      ->check(CLI::IsMember({1, 3}))
      ->excludes(cluster);
  command.add_option("--collectors", options->testbed.collectors, "Collectors to start in each site")
      ->check(CLI::Range(2, 64))
      ->excludes(cluster);
  command.add_option("--fault", options->signal, "What to do to one collector while sending at the rate")
      ->transform(CLI::CheckedTransformer(
          std::map<std::string, int>{{"none", 0}, {"kill", SIGKILL}, {"freeze", SIGSTOP}}))
      ->excludes(cluster);
  AddCoresOption(command, options->cores);
  command.add_flag("--nfcapd", options->nfcapd, "Also measure nfcapd on the same flows");
  command.callback([options] { fmt::print("{}\n", bench::BenchIngest(*options).dump()); });
}

void AddPipeline(CLI::App& parent) {
  auto options = std::make_shared<bench::PipelineOptions>();
  CLI::App& command = *parent.add_subcommand("pipeline", "Measure a whole cluster on live simulated traffic");
  AddTrafficOptions(command, options->traffic);
  command.add_option("--seconds", options->seconds, "How long to send")->check(CLI::Range(30, kMostSeconds));
  AddCoresOption(command, options->cores);
  command.add_flag(
      "--beforehand", options->beforehand,
      "Simulate all the traffic first, under an engine of its own, so as to send it at full pace");
  command.add_option("--feed", options->feed, "Keep that traffic in this file, or read it from there")
      ->needs("--beforehand");
  command.add_option("--sites", options->cluster.sites, "Sites to start")->check(CLI::IsMember({1, 3}));
  command.add_flag("--kill", options->kill, "Kill a collector and a detector a third of the way through");
  command.callback([options] { fmt::print("{}\n", bench::BenchPipeline(*options).dump()); });
}

void AddAnalysis(CLI::App& parent) {
  auto options = std::make_shared<bench::PipelineOptions>();
  auto share = std::make_shared<double>(1);
  CLI::App& command = *parent.add_subcommand("analysis", "Measure the detectors' work, without a cluster");
  AddTrafficOptions(command, options->traffic);
  command.add_option("--seconds", options->seconds, "How much traffic")->check(CLI::Range(60, kMostSeconds));
  command.add_option("--feed", options->feed, "Keep the traffic in this file, or read it from there");
  command.add_option("--share", *share, "Do only this much of the tests' work, as under overload")
      ->check(NumberRange(0.01, 1));
  command.callback([options, share] { bench::BenchAnalysis(*options, *share); });
}

void AddRounds(CLI::App& parent) {
  auto options = std::make_shared<bench::RoundsOptions>();
  CLI::App& command = *parent.add_subcommand("rounds", "Measure the controllers on a large estate");
  AddTrafficOptions(command, options->traffic);
  command.add_option("--seconds", options->seconds, "How long to map")->check(CLI::Range(30, kMostSeconds));
  command
      .add_option("--copies", options->copies,
                  "The sizes to measure, in copies of the mesh that call one another")
      ->delimiter(',')
      ->check(CLI::Range(1, 100));
  command.add_option("--controllers", options->controllers, "The numbers of controllers to measure")
      ->delimiter(',')
      ->check(CLI::Range(1, 30));
  command.add_option("--shards", options->shards, "The numbers of shards to measure; 0 for the default")
      ->delimiter(',');
  command
      .add_option("--repeat-until", options->repeat_until,
                  "Then repeat the last minute's reports until this second")
      ->check(CLI::Range(0, kMostSeconds));
  command
      .add_option("--linger", options->linger,
                  "Then keep the cluster up for this many seconds, for questions")
      ->check(CLI::Range(0, kMostSeconds));
  command.add_option(
      "--reports", options->reports,
      "Keep the simulated reports in this file, or read them from it. Use the same mesh options");
  AddCoresOption(command, options->cores);
  command.callback([options] { fmt::print("{}\n", bench::BenchRounds(*options).dump()); });
}

void AddQuestions(CLI::App& parent) {
  auto options = std::make_shared<bench::Traffic::Options>();
  CLI::App& command =
      *parent.add_subcommand("questions", "Time discover and a dry run on a day of generated sums");
  AddTrafficOptions(command, *options);
  command.callback([options] { fmt::print("{}\n", bench::BenchQuestions(*options).dump()); });
}

void AddExports(CLI::App& parent) {
  auto options = std::make_shared<bench::ExportsOptions>();
  CLI::App& command = *parent.add_subcommand("exports", "Measure IPFIX ingest through real collectors");
  AddTrafficOptions(command, options->traffic);
  command.add_option("--spans", options->spans, "How many spans of 5 s to send")->check(CLI::Range(1, 100));
  command
      .add_option("--delay", options->delay_seconds, "The exporters' delay in seconds, which a run waits out")
      ->check(CLI::Range(3, 480));
  command.add_flag("--router", options->router, "Export from one router, and not from each host");
  command.add_flag("--nfcapd", options->nfcapd, "Also measure nfcapd on the same flows");
  command.add_flag("--detectors", options->detectors, "Have detectors analyse the flows too");
  command.callback([options] { fmt::print("{}\n", bench::BenchExports(*options).dump()); });
}

void AddFailover(CLI::App& parent) {
  auto options = std::make_shared<bench::FailoverOptions>();
  CLI::App& command =
      *parent.add_subcommand("failover", "Time how soon work resumes after a machine fails under load");
  AddTrafficOptions(command, options->pipeline.traffic);
  AddCoresOption(command, options->pipeline.cores);
  command.add_option("--faults", options->faults, "How many")
      ->check(CLI::Range(1, 10'000))
      ->capture_default_str();
  command.add_option("--sites", options->pipeline.cluster.sites, "Number of sites")->check(CLI::Range(1, 3));
  command.add_option("--controllers", options->pipeline.cluster.controllers, "Number of controllers")
      ->check(CLI::Range(3, 64));
  command.add_flag("--cuts", options->cuts,
                   "Cut machines off as well as killing and freezing them; needs root");
  command.add_flag("--collectors-only", options->collectors_only,
                   "Time only acknowledgements, on one span of traffic that is sent again and again");
  command.callback([options] { fmt::print("{}\n", bench::BenchFailover(*options).dump()); });
}

}  // namespace

void AddBenchCommand(CLI::App& app) {
  CLI::App* command = app.add_subcommand("bench", "Load real nodes with simulated agents");
  command->require_subcommand(1);
  AddIngest(*command);
  AddPipeline(*command);
  AddAnalysis(*command);
  AddRounds(*command);
  AddExports(*command);
  AddQuestions(*command);
  AddFailover(*command);
  AddEstateBenchmark(*command);
}

}  // namespace ripplemesh
