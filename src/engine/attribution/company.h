#pragma once

#include "engine/attribution/doors.h"

namespace ripplemap {

// Whether a service's requests come in step with its neighbours'. A neighbour's work then meets theirs at any
// lock, pool or processor that the two share, and a hold can move it with no message passing between them.
// Work that comes at unrelated times meets them too, but then a request adds no outputs.
class Company {
 public:
  void Learn(const Stream& requests, const Doors& doors);
  // Whether it clearly could account for a good part of this many outputs for each request.
  bool CouldExplain(double outputs_per_request) const;

 private:
  // For each request, the neighbours' requests around it less those in as long a time before.
  double count_ = 0;
  double sum_ = 0;
  double squares_ = 0;
};

}  // namespace ripplemap
