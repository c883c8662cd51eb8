#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "mesh/process/caller.h"
#include "mesh/process/script.h"
#include "mesh/process/server.h"

namespace ripplemesh {

struct ProcessCounts {
  uint64_t requests = 0;  // that its instances got
  CallTally calls;
};

// Plays a script.
class Player {
 public:
  // Its instances are listening when this returns. Throws if a port is taken.
  explicit Player(Script script);
  ~Player();

  // Plays on this thread, and on more if the script asks for them, until Stop or SIGTERM. Abandons the calls
  // then in progress, and returns the counts of all the threads.
  ProcessCounts Run(int64_t start_unix_us);
  // From any thread.
  void Stop();

 private:
  struct Lane;

  void StartSource(const ScriptSource& source, Lane& lane, uint32_t thread);

  Script script_;
  std::deque<WorkerPool> workers_;  // for each instance
  std::vector<std::unique_ptr<Lane>> lanes_;
};

}  // namespace ripplemesh
