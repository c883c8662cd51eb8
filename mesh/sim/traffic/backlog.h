#pragma once

#include <cstdint>
#include <functional>
#include <queue>
#include <tuple>
#include <utility>
#include <vector>

#include "mesh/sim/traffic/task.h"

namespace ripplemesh::sim {

// Evens out a region's work from window to window, because the others wait for the slowest. One event can
// set off hundreds of calls: those that are not due soon are put off to a window with less to do.
class Backlog {
 public:
  // Calls before `urgent_until` are not put off any longer.
  void BeginWindow(Nanos urgent_until) {
    usual_ += (std::exchange(dialed_, 0) - usual_) * kLearningRate;
    urgent_until_ = urgent_until;
  }

  // Takes the call if it can wait, and this window has had its share. Otherwise the caller dials it.
  bool PutOff(Task* call) {
    if (dialed_ < usual_ || call->time < urgent_until_) return false;
    calls_.emplace(call->time, call->random.state(), call);
    return true;
  }
  void CountDial() { ++dialed_; }

  // The soonest call, if it is urgent or this window has room for it.
  Task* Next() {
    if (calls_.empty() || (dialed_ >= usual_ && std::get<Nanos>(calls_.top()) >= urgent_until_))
      return nullptr;
    Task* call = std::get<Task*>(calls_.top());
    calls_.pop();
    return call;
  }

 private:
  using Entry = std::tuple<Nanos, uint64_t, Task*>;  // ties go by the random streams
  static constexpr float kLearningRate = 1.0F / 64;

  Nanos urgent_until_ = 0;
  float dialed_ = 0;  // in this window
  float usual_ = 0;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> calls_;
};

}  // namespace ripplemesh::sim
