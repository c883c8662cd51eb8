#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

#include "mesh/sim/traffic/task.h"

namespace ripplemesh::sim {

// Calls that have been started, each at its `time`, and not yet dialed. They wait in line for a moment, so
// that the memory which they will need is fetched while other work goes on.
class DialQueue {
 public:
  bool empty() const { return front_ == calls_.size(); }
  bool full() const { return calls_.size() - front_ > kLength; }
  void Push(Task* call) { calls_.push_back(call); }

  // No event from this time on may be handled until these calls are dialed.
  Nanos Earliest() const {
    Nanos earliest = kNever;
    for (size_t index = front_; index < calls_.size(); ++index)
      earliest = std::min(earliest, calls_[index]->time);
    return earliest;
  }

  // The oldest call. `aim` sees each call once, some way before its turn.
  Task* Pop(const auto& aim) {
    const size_t ahead = std::min(calls_.size(), front_ + kAimed);
    while (aimed_ < ahead) aim(calls_[aimed_++]);
    Task* call = calls_[front_++];
    if (front_ >= kForgotten && calls_.size() < 2 * front_) {
      calls_.erase(calls_.begin(), calls_.begin() + static_cast<ptrdiff_t>(front_));
      aimed_ -= std::exchange(front_, 0);
    }
    return call;
  }

 private:
  static constexpr size_t kLength = 5;
  static constexpr size_t kAimed = 3;
  static constexpr size_t kForgotten = 128;

  std::vector<Task*> calls_;
  size_t front_ = 0;
  size_t aimed_ = 0;
};

}  // namespace ripplemesh::sim
