#pragma once

#include <array>

#include "engine/attribution/doors.h"
#include "engine/core/fading_sum.h"

namespace ripplemap {

// Whether some calls follow the answers of a service's neighbours. A worker that makes them after it has
// answered is freed by their replies, with no message to show it, and then turns to the service's requests.
class LeftoverWork {
 public:
  void Learn(ServiceId service, const Stream& calls, const Doors& doors);
  // Whether it clearly could account for a good part of this many of the service's answers for each reply.
  bool CouldExplain(double answers_per_reply) const;

 private:
  // For each call, the neighbours' answers within `reach` before it, less those in as long a time before
  // that.
  struct Excess {
    Offset reach = 0;
    FadingSum answers;
  };

  std::array<Excess, 3> excesses_ = {
      {{.reach = 4 * kMillisecond}, {.reach = 16 * kMillisecond}, {.reach = 64 * kMillisecond}}};
};

}  // namespace ripplemap
