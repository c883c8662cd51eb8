#include "plumbing/tasks/repeater.h"

#include <chrono>
#include <utility>

namespace ripplemap {

Repeater::Repeater(Micros pause, Step step)
    : thread_([this, pause, step = std::move(step)](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          step(stop);
          std::unique_lock lock(mutex_);
          changed_.wait_for(lock, stop, std::chrono::microseconds(pause), [this] { return woken_; });
          woken_ = false;
        }
      }) {}

void Repeater::Wake() {
  const std::scoped_lock lock(mutex_);
  woken_ = true;
  changed_.notify_one();
}

}  // namespace ripplemap
