#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/synchronization/mutex.h>

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "plumbing/base/clock.h"

namespace ripplemap::controller {

// The default: the same number for each controller that runs any, and enough that none has over 5,000
// services. A shard uses one thread, so this keeps rounds short.
uint32_t ShardsFor(size_t controllers, size_t services);

// Which controller should run each shard: its home, or while that has lately failed, the least busy other
// one. Thread-safe.
class ShardPlacement {
 public:
  static constexpr Micros kDistrust = 30 * kSecond;

  // Homes are given out in the order of `controllers`, but the leader's last. From five controllers on, the
  // leader is left to pass on reports and plans.
  ShardPlacement(const Clock& clock, std::vector<std::string> controllers, const std::string& leader,
                 uint32_t shards);

  // Also counts the shard as being there.
  std::string Place(uint32_t shard);
  // The shard's home, if it is elsewhere and may go back; or "".
  std::string HomeToReturnTo(uint32_t shard) const;
  void NoteFailure(const std::string& controller);

 private:
  // 0 once it is trusted again.
  Micros DistrustOf(const std::string& controller) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  const std::string& HomeOf(uint32_t shard) const;

  const Clock& clock_;
  std::vector<std::string> controllers_;
  mutable absl::Mutex mutex_;
  std::map<uint32_t, std::string> places_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, Micros> trusted_from_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace ripplemap::controller
