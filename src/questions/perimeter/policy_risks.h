#pragma once

#include <set>

#include "questions/perimeter/pod_selectors.h"

namespace ripplemap::perimeter {

// Where a perimeter's policies admit more than has called, or may come to cut a caller.
std::set<Risk> RisksOfPolicies(const Perimeter& perimeter, const PodSelectors& selectors);

}  // namespace ripplemap::perimeter
