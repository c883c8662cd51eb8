#pragma once

#include <set>
#include <string_view>

#include "engine/catalog/catalog.h"

namespace ripplemap::controller {

// Whether a serialized HostPlan has a rule on replies to any of the hosts. It only skims the bytes, since the
// leader asks this of every plan.
bool HoldsRepliesTo(const std::set<HostId>& hosts, std::string_view plan);
// The same for any CallPlan.
bool HoldsCalls(std::string_view plan);

}  // namespace ripplemap::controller
