#pragma once

#include <absl/synchronization/mutex.h>

#include <map>
#include <string>

namespace ripplemap {

// The bytes that a server keeps for slow clients. Thread-safe.
class Allowance {
 public:
  explicit Allowance(size_t most) : most_(most) {}

  // Fails if all of it is in use, or a quarter of it by this client.
  bool Take(const std::string& client, size_t bytes) {
    const absl::MutexLock lock(&mutex_);
    const auto own = by_client_.find(client);
    if (total_ > most_ || (own != by_client_.end() && own->second > most_ / 4)) return false;
    total_ += bytes;
    by_client_[client] += bytes;
    return true;
  }

  void GiveBack(const std::string& client, size_t bytes) {
    const absl::MutexLock lock(&mutex_);
    total_ -= bytes;
    if ((by_client_[client] -= bytes) == 0) by_client_.erase(client);
  }

 private:
  const size_t most_;
  absl::Mutex mutex_;
  size_t total_ ABSL_GUARDED_BY(mutex_) = 0;
  std::map<std::string, size_t> by_client_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace ripplemap
