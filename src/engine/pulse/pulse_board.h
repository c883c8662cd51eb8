#pragma once

#include <vector>

#include "engine/pulse/slots.h"

namespace ripplemap {

// All services' trials of one span.
class PulseBoard {
 public:
  explicit PulseBoard(std::vector<PulseTrials> by_service) : trials_(std::move(by_service)) {}

  const PulseTrials& TrialsOf(ServiceId service) const {
    return service < trials_.size() ? trials_[service] : none_;
  }

 private:
  std::vector<PulseTrials> trials_;
  PulseTrials none_;
};

}  // namespace ripplemap
