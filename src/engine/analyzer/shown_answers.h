#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "engine/pairing/pairing.h"

namespace ripplemap {

// Keeps one host's tests from reading a message as an answer unless it is shown to be one.
class ShownAnswers {
 public:
  // Sets Message::unshown on those that the packets don't show to be, and on all of an owner that is not
  // tested in this span.
  void Mark(HostSpan& span, absl::FunctionRef<bool(const Owner&)> is_tested);

 private:
  struct Served {
    Pairing pairing;
    SpanId last_seen = 0;
  };

  std::map<ServiceId, Served> served_;
};

}  // namespace ripplemap
