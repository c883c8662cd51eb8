#include "questions/perimeter/nft_hosts.h"

#include <fmt/format.h>

#include <algorithm>

#include "questions/perimeter/nft_egress.h"

namespace ripplemap::perimeter::nft {
namespace {

std::string JumpTo(ServiceId id) { return fmt::format("jump service_{}", id); }

// Returns those of the socket's destinations that are guarded.
std::vector<Destination> GuardSocket(Guards& guards, ServiceId id, const ServiceSocket& socket) {
  std::vector<Destination> guarded = GuardedAt(guards.perimeter, socket);
  for (const Destination& to : guarded) {
    guards.services.insert(id);
    if (to.udp) guards.udp_ports[id].insert(to.port);
    if (socket.shared) guards.shared[to] = id;
    if (!IsRouted(guards.catalog, socket)) guards.verdicts[to] = JumpTo(id);
  }
  return guarded;
}

void GuardContainers(Guards& guards, ServiceId id, HostId host) {
  for (const ServiceSocket& socket : guards.perimeter.ContainerSocketsOf(id, host)) {
    for (const Destination& to : GuardedAt(guards.perimeter, socket)) {
      guards.services.insert(id);
      if (to.udp) guards.udp_ports[id].insert(to.port);
      guards.parts[host].containers.try_emplace(to, id);
    }
  }
}

void GuardInstance(Guards& guards, ServiceId id, HostId host) {
  HostPart& part = guards.parts[host];
  std::set<std::pair<uint16_t, bool>> ports;
  for (const ServiceSocket& socket : guards.catalog.InstanceSockets(id, host)) {
    for (const Destination& to : GuardSocket(guards, id, socket)) {
      ports.emplace(to.port, to.udp);
      if (IsRouted(guards.catalog, socket)) part.containers.try_emplace(to, id);
    }
  }
  GuardContainers(guards, id, host);
  for (const Destination& to : WildcardsOf(guards.catalog, id, host)) {
    if (!ports.contains({to.port, to.udp})) continue;
    guards.wildcards.insert(to);
    part.ports.try_emplace(to, id);
  }
}

void GuardStoppedMembers(Guards& guards, HostId host) {
  const auto stopped = guards.perimeter.stopped().find(host);
  if (stopped == guards.perimeter.stopped().end()) return;
  for (const auto& member : guards.perimeter.members()) GuardContainers(guards, member.first, host);
  for (const auto& [socket, id] : stopped->second) {
    for (const Destination& to : GuardedAt(guards.perimeter, socket)) {
      guards.services.insert(id);
      if (to.udp) guards.udp_ports[id].insert(to.port);
      if (to.address != Address()) {
        guards.verdicts.try_emplace(to, JumpTo(id));
      } else {
        guards.wildcards.insert(to);
        guards.parts[host].ports.try_emplace(to, id);
      }
    }
  }
}

// Another service may have the same port at an address of its own.
void SpareOthers(Guards& guards, HostId host) {
  for (const ServiceId id : guards.catalog.ServicesOn(host)) {
    for (const ServiceSocket& socket : guards.catalog.InstanceSockets(id, host)) {
      if (socket.address.IsLoopback() || IsRouted(guards.catalog, socket)) continue;
      for (const Destination& to : DestinationsOf(socket)) {
        if (guards.IsWildcard(to)) guards.verdicts.try_emplace(to, "accept");
      }
    }
  }
}

}  // namespace

Guards::Guards(const Perimeter& boundary, Target file)
    : perimeter(boundary), catalog(boundary.graph().catalog()), target(std::move(file)) {
  for (const HostId host : target.host == kNoHost ? perimeter.hosts() : std::vector{target.host}) {
    for (const ServiceId id : catalog.ServicesOn(host)) {
      if (perimeter.IsInside(id)) GuardInstance(*this, id, host);
    }
    if (perimeter.HostsAMember(host) || !target.lifts_stopped) GuardStoppedMembers(*this, host);
    if (perimeter.IsSealed(host)) Seal(perimeter, host, parts[host]);
  }
  // Any host may hold or translate a shared address.
  for (const auto& [id, socket] : perimeter.shared_sockets()) GuardSocket(*this, id, socket);
  // A host that sends no records may be a second address of any machine.
  for (HostId host = 0; host < catalog.host_count(); ++host) {
    if (perimeter.graph().IsUnheard(host)) SpareOthers(*this, host);
  }
  for (const auto& part : parts) SpareOthers(*this, part.first);
}

void Guards::SpareAllHosts() {
  std::set<uint16_t> ports;
  for (const Destination& to : wildcards) ports.insert(to.port);
  std::set<HostId> hosts;
  for (ServiceId id = 0; id < catalog.service_count(); ++id) {
    if (std::ranges::any_of(catalog.PortsOf(id), [&](uint16_t port) { return ports.contains(port); }))
      hosts.insert(catalog.HostsOf(id).begin(), catalog.HostsOf(id).end());
  }
  for (const HostId host : hosts) SpareOthers(*this, host);
}

}  // namespace ripplemap::perimeter::nft
