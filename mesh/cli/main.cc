#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <string_view>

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

namespace {

// A large simulation waits mostly for memory, and huge pages save a third of its time (journal/simulator.md).
// The C library reads this setting only as a program starts. A user's own setting wins.
void RestartWithHugePages(char** argv) {
  constexpr const char* kTunables = "GLIBC_TUNABLES";
  // NOLINTBEGIN(concurrency-mt-unsafe): there is no other thread yet
  if (std::getenv(kTunables) != nullptr || setenv(kTunables, "glibc.malloc.hugetlb=1", 0) != 0) return;
  // NOLINTEND(concurrency-mt-unsafe)
  std::error_code error;
  execv(std::filesystem::read_symlink("/proc/self/exe", error).c_str(), argv);
}

}  // namespace

int main(int argc, char** argv) {
  const std::string_view command = argc > 1 ? argv[1] : "";
  if (command == "simulate" || command == "sweep") RestartWithHugePages(argv);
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
  const int exit_code = ripplemap::RunCommandLine(app, argc, argv);
  std::fflush(nullptr);
  std::quick_exit(exit_code);  // as ripplemap does, because gRPC's threads may still be using OpenSSL
}
