// Measures the agent on this machine, for the figures in docs/agent.md. Needs root.
#include <fmt/format.h>

#include "plumbing/base/command_line.h"
#include "tests/agent/bench/costs.h"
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
  command->add_option("--sensor", audit.sensor);
  command->add_option("--seed", audit.seed);
  command->callback([&] {
    const ripplemap::FaultAuditResult result = ripplemap::RunFaultAudit(audit);
    fmt::print("{}", result.ToString());
    if (!result.Passed()) throw CLI::RuntimeError(1);
  });

  app.add_subcommand("packets", "Time the BPF programs")->callback(ripplemap::MeasurePackets);

  double rate = 2000;
  int seconds = 30;
  command = app.add_subcommand("process", "Measure CPU and memory, and count lost records");
  command->add_option("--rate", rate, "Connections a second");
  command->add_option("--seconds", seconds);
  command->callback([&] {
    if (!ripplemap::MeasureProcess(rate, seconds * ripplemap::kSecond)) throw CLI::RuntimeError(1);
  });
  return ripplemap::RunCommandLine(app, argc, argv);
}
