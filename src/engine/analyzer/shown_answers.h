#pragma once

#include <map>

#include "engine/pairing/pairing.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Keeps one host's tests from reading a message as an answer unless it is shown to be one.
class ShownAnswers {
 public:
  // Sets Message::unshown on the others.
  void Mark(HostSpan& span);
  // Asks for holds on the requests of a service that makes calls, while many of its answers need those to be
  // shown.
  void AddWishes(pb::Wishes& wishes) const;

 private:
  struct Served {
    Pairing pairing;
    SpanId last_seen = 0;
    // These are means over the latest spans, for each second.
    double messages = 0;  // of its clients
    double untried = 0;
    bool calls = false;
    Micros wanted_for = 0;

    bool WantsHolds() const;
  };

  std::map<ServiceId, Served> served_;
};

}  // namespace ripplemap
