#pragma once

#include <memory>
#include <mutex>
#include <vector>

namespace ripplemap {

// Lends a T that is too large to make for each use. It is as its last borrower left it. There are only as
// many as have been in use at once, where a thread_local would be kept by every thread that a pool ever
// starts.
template <typename T>
class Scratch {
 public:
  Scratch() {
    const std::scoped_lock lock(mutex_);
    if (spare_.empty()) spare_.push_back(std::make_unique<T>());
    own_ = std::move(spare_.back());
    spare_.pop_back();
  }
  ~Scratch() {
    const std::scoped_lock lock(mutex_);
    spare_.push_back(std::move(own_));
  }
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;

  T& operator*() const { return *own_; }

 private:
  static inline std::mutex mutex_;
  static inline std::vector<std::unique_ptr<T>> spare_;
  std::unique_ptr<T> own_;
};

}  // namespace ripplemap
