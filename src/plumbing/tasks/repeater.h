#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <stop_token>
#include <string>
#include <thread>

#include "plumbing/base/time.h"

namespace ripplemap {

// A thread that runs one step again and again until it is destroyed. Declare it after all that the step uses.
class Repeater {
 public:
  // A long one should watch the token. If it throws, that is logged, and it runs again a second later at the
  // soonest. One that can't be left half done is noexcept, so that the process starts afresh.
  using Step = std::function<void(const std::stop_token&)>;

  Repeater(Micros pause, Step step);

  // Cuts the present or the next pause short. Any thread may call it.
  void Wake();

  // Why some step of this process has failed twice in a row and not worked since. Empty if none has.
  static std::string LastingFailure();

 private:
  void Run(Micros pause, const Step& step, const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any changed_;
  bool woken_ = false;
  std::jthread thread_;
};

}  // namespace ripplemap
