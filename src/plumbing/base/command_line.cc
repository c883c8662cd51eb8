#include "plumbing/base/command_line.h"

#include <fmt/format.h>

#include <cstdio>

#include "plumbing/base/printable.h"

namespace ripplemap {
namespace {

// The library would say only that a subcommand is required. Returns whether one is missing.
bool ExplainMissingCommand(const CLI::App& app) {
  const CLI::App* command = &app;
  while (!command->get_subcommands().empty()) command = command->get_subcommands().front();
  if (command->get_require_subcommand_min() == 0) return false;
  fmt::print(stderr, "{}", app.help());
  if (const std::vector<std::string> rest = command->remaining(); !rest.empty()) {
    fmt::print(stderr, "{}: {:?} is none of these subcommands\n", app.get_name(), rest.front());
  }
  return true;
}

int Parse(CLI::App& app, int argc, char** argv) {
  app.require_subcommand(1);
  try {
    app.parse(argc, argv);
    return 0;
  } catch (const CLI::RequiredError& error) {
    return ExplainMissingCommand(app) ? error.get_exit_code() : app.exit(error);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}: {}\n", app.get_name(), EscapeOddLetters(error.what()));
    return 1;
  }
}

}  // namespace

int RunCommandLine(CLI::App& app, int argc, char** argv) {
  const int exit_code = Parse(app, argc, argv);
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return exit_code;
  fmt::print(stderr, "{}: not all of the output could be written\n", app.get_name());
  return 1;
}

}  // namespace ripplemap
