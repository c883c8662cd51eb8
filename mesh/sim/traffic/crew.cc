#include "mesh/sim/traffic/crew.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace ripplemesh::sim {
namespace {

// A few times what it costs to sleep and be woken.
constexpr std::chrono::microseconds kLongestSpin(200);
// A few microseconds, in which most waits end. Yielding takes a system call.
constexpr int kLooksBeforeYielding = 20'000;

void Await(const std::atomic<uint32_t>& counter, uint32_t wanted) {
  for (int look = 0; look < kLooksBeforeYielding; ++look) {
    if (counter == wanted) return;
  }
  const auto spin_until = std::chrono::steady_clock::now() + kLongestSpin;
  for (uint32_t seen = counter; seen != wanted; seen = counter) {
    if (std::chrono::steady_clock::now() > spin_until) counter.wait(seen);
    std::this_thread::yield();
  }
}

}  // namespace

Crew::Crew(uint32_t parts, uint32_t threads, std::function<void(uint32_t)> job)
    : parts_(parts),
      threads_(std::clamp(threads, 1U, parts)),
      job_(std::move(job)),
      errors_(threads_),
      finished_(threads_) {
  for (uint32_t thread = 1; thread < threads_; ++thread) helpers_.emplace_back(&Crew::Work, this, thread);
}

Crew::~Crew() {
  stopping_ = true;
  ++started_.count;
  started_.count.notify_all();
}

void Crew::Run() {
  const uint32_t run = ++started_.count;
  started_.count.notify_all();
  RunParts(0);
  for (uint32_t thread = 1; thread < threads_; ++thread) Await(finished_[thread].count, run);
  for (const std::exception_ptr& error : errors_) {
    if (error) std::rethrow_exception(error);
  }
}

void Crew::Work(uint32_t thread) {
  for (uint32_t run = 1;; ++run) {
    Await(started_.count, run);
    if (stopping_) return;
    RunParts(thread);
    finished_[thread].count = run;
    finished_[thread].count.notify_one();
  }
}

void Crew::RunParts(uint32_t thread) {
  try {
    for (uint32_t part = thread; part < parts_; part += threads_) job_(part);
  } catch (...) {
    errors_[thread] = std::current_exception();
  }
}

}  // namespace ripplemesh::sim
