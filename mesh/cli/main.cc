#include "plumbing/base/command_line.h"

namespace ripplemesh {
void AddBenchCommand(CLI::App& app);
void AddExecCommand(CLI::App& app);
void AddFaultsCommand(CLI::App& app);
void AddGenerateCommand(CLI::App& app);
void AddMachinesCommand(CLI::App& app);
void AddRunCommand(CLI::App& app);
void AddScoreCommand(CLI::App& app);
void AddSweepCommand(CLI::App& app);
void AddSimulateCommand(CLI::App& app);
}  // namespace ripplemesh

int main(int argc, char** argv) {
  CLI::App app("Runs, simulates and scores stand-in networks for Ripplemap.", "ripplemesh");
  app.set_version_flag("--version", RIPPLEMAP_VERSION);
  ripplemesh::AddBenchCommand(app);
  ripplemesh::AddExecCommand(app);
  ripplemesh::AddFaultsCommand(app);
  ripplemesh::AddGenerateCommand(app);
  ripplemesh::AddMachinesCommand(app);
  ripplemesh::AddRunCommand(app);
  ripplemesh::AddScoreCommand(app);
  ripplemesh::AddSweepCommand(app);
  ripplemesh::AddSimulateCommand(app);
  return ripplemap::RunCommandLine(app, argc, argv);
}
