#pragma once

#include <chrono>
#include <cstdint>
#include <vector>

namespace ripplemesh::sim {

// Finds, by trying, how many threads do a repeated job fastest. Threads that wait for each other every few
// microseconds are far slower than one thread when other programs take their cores away.
class Pacer {
 public:
  // The job has `parts` equal parts.
  Pacer(uint32_t parts, uint32_t most_threads);

  // How many to use for the next run.
  uint32_t threads() const { return choices_[probing_ ? probe_ : settled_]; }
  void Count(std::chrono::nanoseconds run);

 private:
  void EndPeriod(double seconds_per_run);

  std::vector<uint32_t> choices_;  // rising
  size_t settled_ = 0;
  size_t probe_ = 0;
  bool probing_ = false;
  double settled_seconds_per_run_ = 0;
  std::chrono::milliseconds settled_period_;
  std::chrono::nanoseconds elapsed_{0};
  uint64_t runs_ = 0;
};

}  // namespace ripplemesh::sim
