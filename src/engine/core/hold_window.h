#pragma once

#include "engine/core/lag_law.h"

namespace ripplemap {

// The time for which a hold lasts, and how many outputs come in it. Held work has done nothing until the hold
// is over, so it can't have got in an output's way, at a lock, a queue or an event loop. Other work can only
// go sooner, and so stays in the window. Fewer outputs there mean that some were waiting for the input.
class HoldWindow {
 public:
  HoldWindow(const LagLaw& law, Offset hold);

  // The log likelihood ratio of "held" to "not held". It falls with each output, wherever that comes.
  double Score(size_t outputs) const;
  // As LagLaw::Information().
  double Information() const;

 private:
  double caused_;     // the chance of one that the input causes
  double by_chance_;  // the mean number of others
};

}  // namespace ripplemap
