#include "questions/perimeter/absent_members.h"

#include <algorithm>

namespace ripplemap::perimeter {
namespace {

bool IsVacant(const Catalog& catalog, ServiceId member, const pb::Catalog::Footprint& place, HostId host) {
  std::set<uint32_t> ports(place.traces().ports().begin(), place.traces().ports().end());
  for (const ServiceId present : catalog.ServicesOn(host)) {
    if (present == member) return false;
    for (const ServiceSocket& socket : catalog.InstanceSockets(present, host)) ports.erase(socket.port);
  }
  return !ports.empty() || place.traces().ports().empty();
}

}  // namespace

std::set<HostId> HostsOfAbsentMembers(const Perimeter& perimeter) {
  const Catalog& catalog = perimeter.graph().catalog();
  std::set<HostId> hosts;
  for (const auto& member : perimeter.members()) {
    for (const pb::Catalog::Footprint& place : perimeter.graph().entry(member.first).footprints()) {
      for (const std::string& name : place.hosts()) {
        const HostId host = catalog.FindHost(name);
        // One with no address has lost it to its successor.
        if (host != kNoHost && !catalog.host(host).addresses().empty() &&
            IsVacant(catalog, member.first, place, host))
          hosts.insert(host);
      }
    }
  }
  return hosts;
}

}  // namespace ripplemap::perimeter
