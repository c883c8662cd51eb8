#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

namespace ripplemap {

// Parses the arguments and runs the chosen subcommand's callback. Returns the exit code. An exception
// from the callback becomes one line on stderr and exit code 1; CLI::RuntimeError sets a code silently.
// Output that could not be written, as to a full disk, is a failure too.
int RunCommandLine(CLI::App& app, int argc, char** argv);

}  // namespace ripplemap
