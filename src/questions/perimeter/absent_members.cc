#include "questions/perimeter/absent_members.h"

#include <algorithm>

namespace ripplemap::perimeter {
namespace {

// A helper of a server that has stopped lingers as an instance with no port.
bool RunsOn(const Catalog& catalog, ServiceId member, const pb::Catalog::Instance& place, HostId host) {
  return std::ranges::count(catalog.ServicesOn(host), member) > 0 &&
         (place.traces().ports().empty() || !catalog.InstanceSockets(member, host).empty());
}

// Calls from before a program was adopted stay listed for a day, under its address.
bool GoesOn(const pb::Unexplained& call) {
  return call.connections_per_s() > 0 || call.requests_per_s() > 0 || call.open_connections() > 0 ||
         call.few_calls().count() > 0;
}

std::set<uint32_t> FreePorts(const Catalog& catalog, const pb::Catalog::Instance& place, HostId host) {
  std::set<uint32_t> ports(place.traces().ports().begin(), place.traces().ports().end());
  for (const ServiceId present : catalog.ServicesOn(host)) {
    for (const ServiceSocket& socket : catalog.InstanceSockets(present, host)) ports.erase(socket.port);
  }
  return ports;
}

bool IsVacant(const Catalog& catalog, ServiceId member, const pb::Catalog::Instance& place, HostId host) {
  return !RunsOn(catalog, member, place, host) &&
         (place.traces().ports().empty() || !FreePorts(catalog, place, host).empty());
}

}  // namespace

std::set<HostId> HostsOfAbsentMembers(const Perimeter& perimeter) {
  const Catalog& catalog = perimeter.graph().catalog();
  std::set<HostId> hosts;
  for (const auto& member : perimeter.members()) {
    for (const pb::Catalog::Instance& place : perimeter.graph().entry(member.first).instances()) {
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

std::map<uint16_t, ServiceId> PortsOfAbsentMembers(const Perimeter& perimeter, HostId host) {
  const query::Graph& graph = perimeter.graph();
  std::map<uint16_t, ServiceId> ports;
  for (const auto& member : perimeter.members()) {
    for (const pb::Catalog::Instance& place : graph.entry(member.first).instances()) {
      if (std::ranges::count(place.hosts(), graph.catalog().host(host).name()) == 0 ||
          RunsOn(graph.catalog(), member.first, place, host))
        continue;
      for (const uint32_t port : FreePorts(graph.catalog(), place, host))
        ports.try_emplace(port, member.first);
    }
  }
  if (ports.empty()) return ports;
  for (const query::Channel& call : graph.unexplained()) {
    if (call.server_host == host && call.doubt == pb::CONFIRMED && GoesOn(*call.traffic))
      ports.erase(call.traffic->port());
  }
  return ports;
}

}  // namespace ripplemap::perimeter
