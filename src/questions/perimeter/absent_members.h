// An adopted service's instance ends when its program stops, or its agent has long been silent. Neither shows
// that the service has left the host for good.
#pragma once

#include "questions/perimeter/perimeter.h"

namespace ripplemap::perimeter {

// The hosts on which a member has run and has no instance now, and where no other service has taken its
// place.
std::set<HostId> HostsOfAbsentMembers(const Perimeter& perimeter);

// The ports that absent members have had on the host, and that no other program is known to have taken.
std::map<uint16_t, ServiceId> PortsOfAbsentMembers(const Perimeter& perimeter, HostId host);

}  // namespace ripplemap::perimeter
