// Ends the work for a request whose client has left, or that has taken too much time or memory.
#pragma once

#include <cstdint>
#include <functional>
#include <stdexcept>

#include "plumbing/base/clock.h"

namespace ripplemap {

// It is no Error, so that nothing takes it for a fault of the input.
class Abandoned : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// While it exists, its thread works for one request.
class RequestScope {
 public:
  static constexpr Micros kLongest = 2 * kMinute;
  // A client that has only ended its sending looks like one that has left, and still gets a quick answer.
  static constexpr Micros kAlwaysAllowed = 2 * kSecond;
  static constexpr int64_t kMostBytes = int64_t{1} << 30;
  // Of all requests together. One that has no more than kSmallBytes goes on, whatever the others have.
  static constexpr int64_t kMostBytesOfAll = 2 * kMostBytes;
  static constexpr int64_t kSmallBytes = int64_t{64} << 20;

  // While it exists, its thread works for all requests, as in filling a cache. That is not ended or counted.
  class SharedWork {
   public:
    SharedWork() { current_ = nullptr; }
    SharedWork(const SharedWork&) = delete;
    SharedWork& operator=(const SharedWork&) = delete;
    ~SharedWork() { current_ = request_; }

   private:
    RequestScope* const request_ = current_;
  };

  explicit RequestScope(std::function<bool()> has_left, const Clock& clock = SystemClock());
  RequestScope(const RequestScope&) = delete;
  RequestScope& operator=(const RequestScope&) = delete;
  ~RequestScope();

  // For loops whose length a request can choose. It is cheap, and does nothing outside a scope. Throws
  // Abandoned.
  static void Check() {
    if (current_ != nullptr && --current_->checks_until_look_ <= 0) current_->Look();
  }

  // For the program's allocator: this thread has taken that many bytes, or given them back if negative.
  static void NoteHeap(int64_t bytes) noexcept;
  static bool IsInside() noexcept { return current_ != nullptr; }

 private:
  void Look();

  static inline thread_local RequestScope* current_ = nullptr;

  const std::function<bool()> has_left_;
  const Clock& clock_;
  const Micros began_;
  RequestScope* const outer_;
  Micros next_asking_ = kAlwaysAllowed;  // whether the client has left, from `began_`
  int checks_until_look_ = 0;
  int64_t bytes_ = 0;
  int64_t pooled_bytes_ = 0;  // its part of the sum of all requests
};

}  // namespace ripplemap
