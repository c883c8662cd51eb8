// Measures the agent on this machine, for the figures in docs/scale.md. Needs root.
#include <fmt/format.h>

#include "plumbing/base/command_line.h"
#include "plumbing/base/end_program.h"
#include "tests/agent/bench/costs.h"
#include "tests/agent/bench/protocols.h"
#include "tests/agent/rig/fault_audit.h"
#include "tests/agent/rig/network.h"

int main(int argc, char** argv) {
  CLI::App app("Measures the agent.", "agent_bench");
  app.parse_complete_callback(ripplemap::EnterTestSandbox);

  ripplemap::FaultAuditOptions audit;
  CLI::App* command = app.add_subcommand("audit", "Audit the wire while the agent is killed and frozen");
  command->add_option("--faults", audit.faults);
  command->add_option("--rate", audit.rate, "Requests a second");
  command->add_option("--cpus", audit.cpus);
  command->add_option("--prompt-clients", audit.prompt_clients);
  command->add_option("--keep-alive", audit.keep_alive);
  command->add_option("--seed", audit.seed);
  command->callback([&] {
    const ripplemap::FaultAuditResult result = ripplemap::RunFaultAudit(audit);
    fmt::print("{}", result.ToString());
    if (!result.Passed()) throw CLI::RuntimeError(1);
  });

  int connections = 1000;
  command = app.add_subcommand("packets", "Time the BPF programs");
  command->add_option("--connections", connections)->check(CLI::Range(1, 65535));
  command->callback([&] { ripplemap::MeasurePackets(connections); });

  double rate = 40000;
  int seconds = 30;
  bool one_shot = false;
  command = app.add_subcommand("process", "Measure CPU and memory, and count lost records");
  command->add_option("--rate", rate, "Requests a second");
  command->add_option("--seconds", seconds);
  command->add_flag("--one-shot", one_shot, "Open a connection for each request");
  command->callback([&] {
    if (!ripplemap::MeasureProcess(rate, seconds * ripplemap::kSecond, !one_shot)) throw CLI::RuntimeError(1);
  });

  int rounds = 21;
  command = app.add_subcommand("redis", "Measure what a saturated Redis loses");
  command->add_option("--rounds", rounds)->check(CLI::PositiveNumber);
  command->callback([&] { ripplemap::MeasureRedis(rounds); });

  std::string program;
  double hold_rate = 500;
  command = app.add_subcommand("holds", "Measure how late holds end, and how many the governor allows");
  command->add_option("--program", program, "Another build's ripplemap");
  command->add_option("--rate", hold_rate, "Requests a second");
  command->add_option("--seconds", seconds);
  command->callback([&] { ripplemap::MeasureHolds(program, hold_rate, seconds * ripplemap::kSecond); });

  ripplemap::ProtocolOptions protocols;
  command = app.add_subcommand("protocols", "Count delayed requests in real clients' logs");
  command->add_option("cases", protocols.cases, "Names from its table; all by default");
  // The count is checked from the run's start, which must be in the last 60 s.
  command->add_option("--seconds", protocols.seconds)->check(CLI::Range(1, 55));
  command->add_option("--hold-us", protocols.hold_us, "The longest hold, or 0 for none");
  command->callback([&] {
    if (!ripplemap::MeasureProtocols(protocols)) throw CLI::RuntimeError(1);
  });
  ripplemap::EndProgram(ripplemap::RunCommandLine(app, argc, argv));
}
