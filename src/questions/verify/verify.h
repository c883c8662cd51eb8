#pragma once

#include <string>

#include "questions/source/control.h"

namespace ripplemap {

// Narrows a check to some of a map's claims. An empty field matches all.
struct ClaimFilter {
  std::string from;
  std::string to;
};

// Computes the statistic of each matching edge and removal again from its stored test. A claim fails if the
// test is missing, is of something else, misses its threshold, or gives another statistic or threshold. A
// removal that is no proof of absence needs only its record, and has its grounds for an outcome.
pb::Verification Verify(Control& source, const pb::Map& map, const ClaimFilter& filter = {});

}  // namespace ripplemap
