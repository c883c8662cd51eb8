#pragma once

#include <cstdint>
#include <optional>

#include "plumbing/base/process.h"

namespace ripplemesh {

struct Usage {
  double cpu_s = 0;
  double peak_mib = 0;  // resident, shared libraries included
};

// A program that can be killed, frozen and started again. Signals reach its children too.
// Start it from a thread that outlives it. Not thread-safe.
class Program {
 public:
  explicit Program(ripplemap::Process::Options options) : options_(std::move(options)) {}

  // Does nothing if it runs already. Throws Error if it cannot be started.
  void Start();
  // SIGKILL. Returns once it has ended.
  void Kill();
  void Freeze();
  void Thaw();
  // SIGTERM, without waiting, so that many programs can wind down together.
  void AskToStop();
  // SIGTERM, and SIGKILL if that does not do. Returns once it has ended.
  void Stop();

  // Changes each argument that is `from`, for the next start.
  void ReplaceArgument(const std::string& from, const std::string& to);

  // The exit code, if it has ended since Start without being told to.
  std::optional<int> Crashed();
  // Over all its lives. A life that ended in a crash is left out.
  Usage usage() const;
  // Counts CPU time from now on.
  void RestartCpuCount() { past_.cpu_s -= usage().cpu_s; }
  const std::filesystem::path& log() const { return options_.log; }

 private:
  void Signal(int signal);
  // Takes the last measure of this life.
  void Retire();

  ripplemap::Process::Options options_;
  std::optional<ripplemap::Process> process_;
  bool retired_ = true;
  Usage past_;
};

}  // namespace ripplemesh
