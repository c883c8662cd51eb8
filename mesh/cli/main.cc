#include <mimalloc.h>

#include <string_view>

#include "plumbing/base/command_line.h"
#include "plumbing/base/end_program.h"

namespace ripplemesh {
void AddBenchCommand(CLI::App& app);
void AddExecCommand(CLI::App& app);
void AddFaultsCommand(CLI::App& app);
void AddGenerateCommand(CLI::App& app);
void AddMachinesCommand(CLI::App& app);
void AddRunCommand(CLI::App& app);
void AddScoreCommand(CLI::App& app);
void AddReplayCommand(CLI::App& app);
void AddSweepCommand(CLI::App& app);
void AddSimulateCommand(CLI::App& app);
}  // namespace ripplemesh

int main(int argc, char** argv) {
  // A large simulation waits mostly for memory, and huge pages save a third of its time
  // (journal/simulator.md).
  const std::string_view command = argc > 1 ? argv[1] : "";
  if (command == "simulate" || command == "sweep") mi_option_enable(mi_option_large_os_pages);
  CLI::App app("Runs, simulates and scores stand-in networks for Ripplemap.", "ripplemesh");
  app.set_version_flag("--version", RIPPLEMAP_VERSION);
  ripplemesh::AddBenchCommand(app);
  ripplemesh::AddExecCommand(app);
  ripplemesh::AddFaultsCommand(app);
  ripplemesh::AddGenerateCommand(app);
  ripplemesh::AddMachinesCommand(app);
  ripplemesh::AddRunCommand(app);
  ripplemesh::AddScoreCommand(app);
  ripplemesh::AddReplayCommand(app);
  ripplemesh::AddSweepCommand(app);
  ripplemesh::AddSimulateCommand(app);
  ripplemap::EndProgram(ripplemap::RunCommandLine(app, argc, argv));
}
