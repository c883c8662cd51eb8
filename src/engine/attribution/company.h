#pragma once

#include <array>

#include "engine/attribution/doors.h"

namespace ripplemap {

// Whether a service's requests come in step with the inputs of other work. That work then meets theirs at any
// lock, pool or processor that the two share, and a hold can move it with no message passing between them.
// Work that comes at unrelated times meets them too, but then a request adds no outputs.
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
    double count = 0;
    double sum = 0;
    double squares = 0;

    void Add(const Channel& channel, const Message& request, const Doors& doors);
  };

  // A short reach shows sooner on a busy host.
  std::array<Excess, 2> excesses_ = {{{.reach = 4 * kMillisecond}, {.reach = 64 * kMillisecond}}};
};

}  // namespace ripplemap
