// Ends the work for a request whose client has left, or that has taken too long.
#pragma once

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

  explicit RequestScope(std::function<bool()> has_left, const Clock& clock = SystemClock());
  RequestScope(const RequestScope&) = delete;
  RequestScope& operator=(const RequestScope&) = delete;
  ~RequestScope();

  // For loops whose length a request can choose. It is cheap, and does nothing outside a scope. Throws
  // Abandoned.
  static void Check();

 private:
  const std::function<bool()> has_left_;
  const Clock& clock_;
  const Micros began_;
  RequestScope* const outer_;
  unsigned checks_ = 0;
};

}  // namespace ripplemap
