#pragma once

#include <sched.h>

#include <functional>

namespace ripplemesh::bench {

// Divides the cores that this process may use between the cluster under test and the benchmark itself.
class Cores {
 public:
  // The cluster gets the last `count`. The calling thread moves to the others, and so will the threads that
  // it starts from now on. With 0, both share them all. Throws Error unless a core is left for the benchmark.
  explicit Cores(int count);

  // Processes that `start` starts are confined to the cluster's cores.
  void ForCluster(const std::function<void()>& start) const;

 private:
  cpu_set_t own_{};
  cpu_set_t cluster_{};
};

}  // namespace ripplemesh::bench
