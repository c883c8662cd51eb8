#include "plumbing/tasks/repeater.h"

#include <absl/synchronization/mutex.h>

#include <chrono>
#include <map>
#include <optional>
#include <utility>

#include "plumbing/base/clock.h"
#include "plumbing/base/log.h"
#include "plumbing/tasks/progress.h"

namespace ripplemap {
namespace {

struct Failures {
  absl::Mutex mutex;
  std::map<const Repeater*, std::string> lasting ABSL_GUARDED_BY(mutex);
};

Failures& AllFailures() {
  static Failures failures;
  return failures;
}

void NoteLastingFailure(const Repeater* repeater, const std::optional<std::string>& cause) {
  Failures& all = AllFailures();
  const absl::MutexLock lock(&all.mutex);
  all.lasting.erase(repeater);
  if (cause) all.lasting[repeater] = *cause;
}

// This thread's repeater, and why its step failed if it has not worked since.
thread_local const Repeater* running = nullptr;
thread_local std::optional<std::string> failure;

}  // namespace

void NoteStepWorks() {
  if (std::exchange(failure, std::nullopt)) NoteLastingFailure(running, std::nullopt);
}

Repeater::Repeater(Micros pause, Step step)
    : thread_(
          [this, pause, step = std::move(step)](const std::stop_token& stop) { Run(pause, step, stop); }) {}

void Repeater::Run(Micros pause, const Step& step, const std::stop_token& stop) {
  running = this;
  while (!stop.stop_requested()) {
    try {
      step(stop);
      NoteStepWorks();
    } catch (const std::exception& error) {
      if (failure) NoteLastingFailure(this, error.what());
      if (std::exchange(failure, error.what()) != error.what())
        LogError("a task failed, and runs again", {{"cause", error.what()}});
      SleepFor(kSecond, stop);
    }
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, stop, std::chrono::microseconds(pause), [this] { return woken_; });
    woken_ = false;
  }
  if (failure) NoteLastingFailure(this, std::nullopt);
}

std::string Repeater::LastingFailure() {
  Failures& all = AllFailures();
  const absl::MutexLock lock(&all.mutex);
  return all.lasting.empty() ? "" : "a task keeps failing: " + all.lasting.begin()->second;
}

void Repeater::Wake() {
  const std::scoped_lock lock(mutex_);
  woken_ = true;
  changed_.notify_one();
}

}  // namespace ripplemap
