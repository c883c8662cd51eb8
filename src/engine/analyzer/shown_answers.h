#pragma once

#include <map>

#include "engine/pairing/pairing.h"
#include "proto/analysis.pb.h"

namespace ripplemap {

// Keeps one host's tests from reading a message as an answer unless it is shown to be one, and wishes for the
// holds that could show it.
class ShownAnswers {
 public:
  // Gives the others kNameOfUnshown.
  void Mark(HostSpan& span);
  // For the services whose callees' replies `wishes` already asks to have held.
  void AddWishes(pb::Wishes& wishes) const;

 private:
  struct Served {
    Pairing pairing;
    SpanId last_seen = 0;
    SpanId unshown_since = 0;
    // These two are for each second, and fade.
    double requests = 0;
    double unshown = 0;
  };

  std::map<ServiceId, Served> served_;
};

}  // namespace ripplemap
