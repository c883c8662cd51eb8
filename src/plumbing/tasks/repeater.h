#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <stop_token>
#include <thread>

#include "plumbing/base/time.h"

namespace ripplemap {

// A thread that runs one step again and again until it is destroyed. Declare it after all that the step uses.
class Repeater {
 public:
  // The step must not throw. A long one should watch the token.
  using Step = std::function<void(const std::stop_token&)>;

  Repeater(Micros pause, Step step);

  // Cuts the present or the next pause short. Any thread may call it.
  void Wake();

 private:
  std::mutex mutex_;
  std::condition_variable_any changed_;
  bool woken_ = false;
  std::jthread thread_;
};

}  // namespace ripplemap
