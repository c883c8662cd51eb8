// One process of a running mesh, with its service instances and clients. Prints "ready" once it listens,
// learns when the traffic starts, and plays its script until SIGTERM. Then it prints how many requests it
// got, and a line for each callee: its position in the mesh, connections opened, calls answered, calls
// failed, seconds waited.
#include <fcntl.h>
#include <sched.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <unistd.h>

#include <iostream>

#include "mesh/process/player.h"

namespace {

void AllowAllFiles() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// The process stands for a machine of its own, whose timing other work would not disturb. But a mesh that
// needs most of the cores would starve the cluster at real-time priority.
void RunAheadOfOtherWork(double machine_requests_per_s) {
  constexpr double kRequestsPerHalfCorePerS = 2500;
  constexpr sched_param kLowestRealTime = {.sched_priority = 1};
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  if (machine_requests_per_s > kRequestsPerHalfCorePerS * CPU_COUNT(&cores)) return;
  sched_setscheduler(0, SCHED_FIFO, &kLowestRealTime);
}

// The run keeps the file locked until it holds that Unix time, in microseconds.
int64_t AwaitStart(const char* start_file) {
  const int file = open(start_file, O_RDONLY);
  int64_t start = 0;
  if (flock(file, LOCK_SH) != 0 || read(file, &start, sizeof start) != sizeof start) {
    throw std::system_error(errno, std::generic_category(), start_file);
  }
  close(file);
  return start;
}

void Play(const char* script_file, const char* start_file) {
  const ripplemesh::Script script = ripplemesh::ReadScript(script_file);
  RunAheadOfOtherWork(script.machine_requests_per_s);
  ripplemesh::Player player(script);
  std::cout << "ready" << std::endl;

  const ripplemesh::ProcessCounts total = player.Run(AwaitStart(start_file));
  std::cout << total.requests << '\n';
  for (const auto& [service, counts] : total.calls) {
    std::cout << service << ' ' << counts.connections << ' ' << counts.answered << ' ' << counts.failed << ' '
              << counts.waited_s << '\n';
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) {
    std::cerr << "usage: ripplemesh-process SCRIPT START_FILE (`ripplemesh run` starts this program)\n";
    return 2;
  }
  try {
    AllowAllFiles();
    Play(argv[1], argv[2]);
  } catch (const std::exception& error) {
    std::cerr << argv[1] << ": " << error.what() << '\n';
    return 1;
  }
}
