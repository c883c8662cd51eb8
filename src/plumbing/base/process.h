#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "plumbing/base/descriptor.h"
#include "plumbing/base/time.h"

namespace ripplemap {

// A child process. The kernel kills it if the THREAD that started it ends, so start it from one that lasts.
// Not thread safe.
class Process {
 public:
  struct Options {
    std::vector<std::string> arguments;    // the first is looked up in PATH
    std::vector<std::string> environment;  // NAME=VALUE, on top of this process's
    std::filesystem::path log;             // stdout and stderr are appended here; empty to share ours
    bool own_group = true;         // so that Ctrl-C reaches only its parent, and Signal reaches its children
    std::filesystem::path folder;  // to work in; empty for ours
  };
  static constexpr Micros kDefaultGrace = 5 * kSecond;

  // Throws Error if the program can't be started.
  explicit Process(const Options& options);
  Process(Process&&) noexcept = default;
  // Stops the process.
  ~Process();

  pid_t pid() const { return pid_; }
  // Does nothing once the process has ended.
  void Signal(int number) const;
  // The exit code, 128 + the signal's number if it was killed, or nothing if it still runs after `timeout`.
  std::optional<int> Wait(Micros timeout = 0);
  // Sends SIGTERM, and SIGKILL after `grace`. Returns the exit code.
  int Stop(Micros grace = kDefaultGrace);

 private:
  pid_t pid_ = 0;
  bool own_group_;
  Descriptor handle_;
  std::optional<int> exit_code_;
};

// Runs a program to its end and returns its stdout and stderr. Throws Error, quoting them, if it fails.
std::string RunProgram(const std::vector<std::string>& arguments);

// Raises the soft limit on open files, usually 1,024, to the hard one.
void AllowManyOpenFiles();

// The running program's file.
std::filesystem::path OwnProgram();

}  // namespace ripplemap
