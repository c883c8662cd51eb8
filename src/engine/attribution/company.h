#pragma once

#include <array>

#include "engine/attribution/doors.h"
#include "engine/attribution/race_rules.h"
#include "engine/core/fading_sum.h"

namespace ripplemap {

// Whether a service's requests come in step with its neighbours' inputs. Those can leave jobs that are
// overdue when a request wakes a loop that they share, and whose calls then leave as promptly as its own
// would. Jobs that come due at unrelated times are woken too, but then a request adds no outputs.
class Company {
 public:
  void Learn(const Stream& requests, const Doors& doors);
  // Whether it clearly could account for a good part of this many outputs for each request, or it is too
  // early to tell.
  bool CouldExplain(double outputs_per_request) const;

 private:
  // For each request, the other inputs within `reach` of it, less those in as long a time before.
  struct Excess {
    Offset reach = 0;
    FadingSum inputs;

    void Add(const Channel& channel, const Message& request, const Doors& doors);
  };

  // A short reach shows sooner on a busy host.
  std::array<Excess, 2> excesses_ = {{{.reach = 4 * kMillisecond}, {.reach = kCompanyReach}}};
};

}  // namespace ripplemap
