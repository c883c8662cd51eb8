#pragma once

#include "engine/pulse/slots.h"

namespace ripplemap {

// What all instances of a service are asked to do, from the start of a span.
struct PulseOrder {
  ServiceId service = kNoService;
  uint16_t odds = 0;
  uint32_t budget_ppm = 0;  // no slot is a trial once the instance's holds of all kinds are at this share

  friend bool operator==(const PulseOrder&, const PulseOrder&) = default;
};

// Decides how much one service pulses, from its own trials alone.
//
// Evidence grows with the number of marks, but with the square of the share of requests that each one holds.
// So the odds are kept low enough that all instances can nearly always pay, beside what the tests of calls
// spend.
class PulseSchedule {
 public:
  explicit PulseSchedule(ServiceId service);

  void Add(const PulseTrials& trials);
  const PulseOrder& order() const { return order_; }

 private:
  PulseOrder order_;
  int spans_ = 0;
  PulseCosts costs_;  // they fade
};

}  // namespace ripplemap
