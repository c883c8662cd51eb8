#pragma once

#include <map>

#include "engine/pairing/pairing.h"

namespace ripplemap {

// Keeps one host's tests from reading a message as an answer unless it is shown to be one.
class ShownAnswers {
 public:
  // Sets Message::unshown on those that the packets don't show to be.
  void Mark(HostSpan& span);

 private:
  struct Served {
    Pairing pairing;
    SpanId last_seen = 0;
  };

  std::map<ServiceId, Served> served_;
};

}  // namespace ripplemap
