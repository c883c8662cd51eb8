// An adopted service's instance ends when its program stops, or its agent has long been silent. Neither shows
// that the service has left the host for good.
#pragma once

#include "questions/perimeter/perimeter.h"

namespace ripplemap::perimeter {

// The hosts on which a member has run and has no instance now, and where no other service has taken its
// place.
std::set<HostId> HostsOfAbsentMembers(const Perimeter& perimeter);

}  // namespace ripplemap::perimeter
