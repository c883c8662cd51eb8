#pragma once

#include <string_view>
#include <vector>

#include "engine/catalog/catalog.h"

namespace ripplemap::controller {

// The hosts on replies to which a serialized HostPlan has rules. It only skims the bytes, since the
// leader asks this of every plan.
std::vector<HostId> ReplyClientsOf(std::string_view plan);

}  // namespace ripplemap::controller
