#pragma once

#include <cstdint>

#include "engine/span/latest.h"

namespace ripplemap {

// Watches exchanges that look alike for some whose server doesn't wait. If all wait, a held one's time, less
// its hold, is among the lowest no more often than any other's.
class EarlyAnswers {
 public:
  // The time is any that a true request's hold adds to.
  void Add(float time_us, uint16_t held_us);
  bool found() const { return found_; }
  // Whether they would have been found by now, if they were common.
  bool AreRuledOut() const;

 private:
  Latest<float, 256> unheld_;
  float nats_against_ = 0;
  float nats_ = 0;
  bool found_ = false;  // until all of that evidence is used up
};

}  // namespace ripplemap
