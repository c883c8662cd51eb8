#pragma once

#include <span>

#include "engine/pulse/slots.h"

namespace ripplemap {

// For what share of its requests an instance has lately taken part in the pulses. A quiet one does so only
// now and then, so one span doesn't tell.
class Turnout {
 public:
  // Adds each instance's log to its turnout, and sets the fields of `trials` that sum those up.
  static void SumUp(std::span<const PulseLog* const> logs, std::span<Turnout* const> instances,
                    PulseTrials& trials);

 private:
  void Add(const PulseLog& log);
  double share() const { return requests_ > 0 ? took_part_ / requests_ : 0; }

  float requests_ = 0;  // these two fade
  float took_part_ = 0;
};

}  // namespace ripplemap
