#pragma once

#include <array>

#include "engine/attribution/doors.h"
#include "engine/attribution/race_rules.h"
#include "engine/core/fading_sum.h"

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
  // Whether it could if it keeps step from any time before. This counts only Doors::News(), so a "no" doesn't
  // rule it out.
  bool CouldExplainFromAfar(double outputs_per_request) const;

 private:
  // For each request, the other inputs within `reach` of it, less those in as long a time before.
  struct Excess {
    Offset reach = 0;
    FadingSum inputs;

    void Add(const Channel& channel, const Message& request, const Doors& doors);
  };

  // Of the spans, as far as they are recorded.
  struct Totals {
    double kept = 0;    // from one span to the next
    double errors = 0;  // that `news` is given the benefit of
    double news = 0;
    double bursts = 0;  // of requests, which one input may announce together
  };

  // A short reach shows sooner on a busy host.
  std::array<Excess, 2> excesses_ = {{{.reach = 4 * kMillisecond}, {.reach = kCompanyReach}}};
  // A neighbour that has just got busy must not hide behind its quiet past. Only a clear count shows that.
  std::array<Totals, 2> totals_ = {{{.kept = FadingSum::kKept}, {.kept = 0.7, .errors = kStandardErrors}}};
};

}  // namespace ripplemap
