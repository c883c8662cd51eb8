#include "plumbing/base/command_line.h"
#include "plumbing/base/end_program.h"

namespace ripplemap {
void AddBlastRadiusCommand(CLI::App& app);
void AddCriticalCommand(CLI::App& app);
void AddDependenciesCommand(CLI::App& app);
void AddMoveCommand(CLI::App& app);
void AddOutsideCommand(CLI::App& app);
void AddWhyCommand(CLI::App& app);
void AddTestCommand(CLI::App& app);
void AddDiffCommand(CLI::App& app);
void AddHealthCommand(CLI::App& app);
void AddCauseCommand(CLI::App& app);
void AddCheckCommand(CLI::App& app);
void AddCoverageCommand(CLI::App& app);
void AddPerimeterCommand(CLI::App& app);
void AddExportCommand(CLI::App& app);
void AddCatalogCommand(CLI::App& app);
void AddWebCommand(CLI::App& app);
void AddInitCommand(CLI::App& app);
void AddJoinCommands(CLI::App& app);
void AddDoctorCommand(CLI::App& app);
void AddUpCommand(CLI::App& app);
void AddServeCommand(CLI::App& app);
void AddChartCommand(CLI::App& app);
void AddStatusCommand(CLI::App& app);
void AddMapCommand(CLI::App& app);
void AddVerifyCommand(CLI::App& app);
void AddSettingsCommands(CLI::App& app);
void AddBackupCommands(CLI::App& app);
void AddFlowsDecodeCommand(CLI::App& flows);
void AddFlowsQueryCommand(CLI::App& flows);
}  // namespace ripplemap

int main(int argc, char** argv) {
  CLI::App app("Maps which services call which, by experiment.", "ripplemap");
  app.set_version_flag("--version", RIPPLEMAP_VERSION);
  ripplemap::AddInitCommand(app);
  ripplemap::AddDoctorCommand(app);
  ripplemap::AddUpCommand(app);
  ripplemap::AddJoinCommands(app);
  ripplemap::AddCriticalCommand(app);
  ripplemap::AddBlastRadiusCommand(app);
  ripplemap::AddDependenciesCommand(app);
  ripplemap::AddMoveCommand(app);
  ripplemap::AddOutsideCommand(app);
  ripplemap::AddWhyCommand(app);
  ripplemap::AddTestCommand(app);
  ripplemap::AddDiffCommand(app);
  ripplemap::AddHealthCommand(app);
  ripplemap::AddCauseCommand(app);
  ripplemap::AddCheckCommand(app);
  ripplemap::AddCoverageCommand(app);
  ripplemap::AddPerimeterCommand(app);
  ripplemap::AddExportCommand(app);
  ripplemap::AddCatalogCommand(app);
  ripplemap::AddWebCommand(app);
  ripplemap::AddServeCommand(app);
  ripplemap::AddStatusCommand(app);
  ripplemap::AddMapCommand(app);
  ripplemap::AddVerifyCommand(app);
  ripplemap::AddSettingsCommands(app);
  ripplemap::AddBackupCommands(app);
  ripplemap::AddChartCommand(app);
  CLI::App& flows = *app.add_subcommand("flows", "Read flow records")->require_subcommand(1);
  ripplemap::AddFlowsDecodeCommand(flows);
  ripplemap::AddFlowsQueryCommand(flows);
  ripplemap::EndProgram(ripplemap::RunCommandLine(app, argc, argv));
}
