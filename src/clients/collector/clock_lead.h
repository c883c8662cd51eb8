#pragma once

#include <cstdint>
#include <optional>

#include "plumbing/base/time.h"

namespace ripplemap {

// Finds how far another machine's clock is ahead of this one's, from round trips, as NTP does. It goes by the
// quickest recent one, and is wrong by half the difference between the two ways.
class ClockLead {
 public:
  struct Trip {
    Micros sent = 0;
    Micros heard = 0;  // these two by the other clock
    Micros answered = 0;
    Micros received = 0;
  };

  // `clock` names the other clock. With a new one, the earlier trips no longer count.
  void Note(uint64_t clock, const Trip& trip) {
    const Micros doubt = (trip.received - trip.sent - (trip.answered - trip.heard)) / 2;
    if (lead_ && clock == clock_ && doubt > doubt_ + (trip.received - noted_at_) / kTimeForEachDrift) return;
    clock_ = clock;
    lead_ = trip.heard - trip.sent - doubt;
    doubt_ = doubt;
    noted_at_ = trip.received;
  }

  std::optional<Micros> lead() const { return lead_; }

 private:
  static constexpr Micros kTimeForEachDrift = 2000;  // a time daemon slews a clock by up to 500 in a million

  uint64_t clock_ = 0;
  std::optional<Micros> lead_;
  Micros doubt_ = 0;
  Micros noted_at_ = 0;
};

}  // namespace ripplemap
