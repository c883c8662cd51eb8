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
  // Whether there have been holds enough to find them, if they are common.
  bool HasLooked() const;

 private:
  Latest<float, 256> unheld_;
  uint32_t bets_ = 0;
  float nats_ = 0;
  bool found_ = false;  // until all of that evidence is used up
};

}  // namespace ripplemap
