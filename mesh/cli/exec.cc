#include <unistd.h>

#include "mesh/run/live_mesh.h"
#include "plumbing/base/command_line.h"

namespace ripplemesh {
namespace {

struct ExecOptions {
  std::string out;
  std::string node;
  std::vector<std::string> command;
};

void Exec(const ExecOptions& options) {
  std::vector<std::string> command = CommandInLab(options.out, options.node, options.command);
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (std::string& word : command) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  ripplemap::CheckSystem(execvp(arguments[0], arguments.data()), command[0]);
}

}  // namespace

void AddExecCommand(CLI::App& app) {
  const auto options = std::make_shared<ExecOptions>();
  CLI::App* command = app.add_subcommand("exec", "Run a command inside a host of a running mesh");
  command->add_option("DIR", options->out, "The run's --out folder")->required();
  command->add_option("HOST", options->node, "A host of the mesh, or a node of its cluster")->required();
  command->add_option("COMMAND", options->command, "The command, after --")->required();
  command->callback([options] { Exec(*options); });
}

}  // namespace ripplemesh
