#pragma once

#include <filesystem>
#include <optional>

#include "roles/agent/kernel/programs.h"

namespace ripplemap {

// The holds of over 5 ms that an agent must report: its own, and those of earlier agents that may have
// reached no collector. After a restart one may so be counted twice. Times are monotonic.
class OverrunCount {
 public:
  // Takes over what the last agent left in the file and in the programs, which must outlive this.
  OverrunCount(const Programs& programs, std::filesystem::path file);

  // Returns whether the total has grown. If so, the caller must report it at once.
  bool Poll(Micros now);
  // A collector has acknowledged a message that was sent at this time.
  void Acknowledge(Micros sent);
  uint64_t total() const { return total_; }

 private:
  uint64_t ReadKernel() const;
  void Save() const;

  const Programs& programs_;
  std::filesystem::path file_;
  uint64_t in_kernel_ = 0;  // when last read
  uint64_t total_ = 0;
  uint64_t delivered_ = 0;
  std::optional<Micros> reported_at_;
};

}  // namespace ripplemap
