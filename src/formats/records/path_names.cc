#include "formats/records/path_names.h"

#include <algorithm>

#include "engine/catalog/lease_index.h"
#include "engine/catalog/pods.h"
#include "engine/catalog/probes.h"
#include "engine/catalog/usual_socket.h"

namespace ripplemap {

// Whether the catalog has the address nowhere or as a container's, so that the records may show it here.
bool PathNames::MayBeHere(const Address& address, HostId listed_on) const {
  return listed_on == kNoHost || catalog_.IsContainers(address);
}

bool PathNames::IsToUnnamedPod(const Path& path, const Parties& parties) const {
  return parties.service == kNoService && IsPodAddress(catalog_, path.server, host_);
}

bool PathNames::MayBeUnknownPod(const Address& address) const {
  return catalog_.leases()->MayBeUnknownPod(address, {SpanStart(span_), SpanStart(span_ + 1)}) &&
         catalog_.FindHost(address, host_) == kNoHost;
}

// A server's own agent knows who answered. Its clients have only the lease.
Doubt PathNames::WithLeasesDoubt(Doubt doubt, const Path& path, const Parties& parties) const {
  if (!catalog_.leases() || doubt != Doubt::kConfirmed) return doubt;
  if ((parties.client == kNoHost && MayBeUnknownPod(path.client)) ||
      (parties.service == kNoService && MayBeUnknownPod(path.server)))
    return Doubt::kName;
  if (path.inbound) return doubt;
  const bool unvouched = !catalog_.WhyUnvouched(parties.service).empty() ||
                         catalog_.IsUnheardOn(parties.service, parties.server);
  return unvouched || IsToUnnamedPod(path, parties) ? Doubt::kName : doubt;
}

// Questions name an unlisted server by its address, so one that would stand for another host's container is
// left out.
Address PathNames::ServerAddress(const Path& path, const Parties& parties) const {
  const bool misleads = parties.service == kNoService && parties.server == host_ &&
                        catalog_.IsContainers(path.server) && catalog_.FindHost(path.server, host_) != host_;
  return misleads || IsToUnnamedPod(path, parties) ? Address() : path.server;
}

Destination PathNames::SocketOf(const Path& path, const Parties& parties) const {
  const Address address = path.inbound ? path.server : ServerAddress(path, parties);
  return UsualSocket(catalog_, parties.server, parties.service, {address, path.server_port, path.udp});
}

// Only the server's end records a container's idle connection.
Parties PathNames::PartiesOf(const Path& path, bool idle) const {
  const Destination to = {.address = path.server, .port = path.server_port, .udp = path.udp};
  const HostId host = host_;
  if (path.inbound) {
    const HostId client = catalog_.FindHost(path.client, host);
    const bool here =
        MayBeHere(path.client, client) && (owners_.CallsFromHere(path.client, to) ||
                                           (idle && client != kNoHost && owners_.IsSource(path.client)));
    Parties parties = {.client = here ? host : client, .server = host, .service = owners_.ServiceAt(to)};
    if (MayBeMasqueraded(path, parties)) parties.client = kNoHost;
    return parties;
  }
  const Catalog::Server server = catalog_.FindServer(host, to);
  const bool shared = server.service != kNoService && !catalog_.IsContainers(path.server);
  const bool unnamed_loopback = server.service == kNoService && path.server.IsLoopback();
  if (unnamed_loopback || (server.host != host && !shared && MayBeHere(path.server, server.host) &&
                           owners_.Serves(path.server))) {
    return {.client = host, .server = host, .service = owners_.ServiceAt(to)};
  }
  return {.client = host, .server = server.host, .service = server.service};
}

// Whether a call to another host's container may be one to an unlisted container here, at the same address.
// That would not come from one of the host's own addresses.
bool PathNames::MayStayOnBridge(const Path& path, const Parties& parties) const {
  return parties.server != host_ && parties.service != kNoService && catalog_.IsContainers(path.server) &&
         (catalog_.IsContainers(path.client) || catalog_.FindHost(path.client) == kNoHost);
}

// Collectors place exports without the leases. They would leave out a call to such an instance, whose own
// calls could then pass for its caller's.
bool PathNames::HostHasLessees() const {
  return IsNode(catalog_, host_) || !catalog_.InstancesOn(host_).empty();
}

bool PathNames::IsProbe(const Path& path, const Parties& parties) const {
  return parties.client == parties.server && IsProbed(catalog_, parties.service, path.server_port) &&
         !IsPodAddress(catalog_, path.client, host_);
}

// A node puts its own address on whatever comes in at a NodePort, so such a client may be anyone.
bool PathNames::MayBeMasqueraded(const Path& path, const Parties& parties) const {
  return IsNode(catalog_, parties.client) && !IsPodAddress(catalog_, path.client, host_) &&
         !IsProbe(path, parties) &&
         IsReachedThroughNodes(catalog_, parties.service, path.server_port, path.udp);
}

std::optional<PathNames::Holder> PathNames::HolderOfSource(const Path& path) const {
  if (path.inbound || catalog_.NodeOf(host_) == nullptr) return std::nullopt;
  const ServiceId lessee = catalog_.FindLessee(path.client, host_);
  if (lessee != kNoService) return Holder{{.services = {lessee}}, catalog_.WhyUnvouched(lessee).empty()};
  // Pods on the node's network have its address too, so they stay suspects of a call to a service.
  if (IsNode(catalog_, host_) && catalog_.listed().FindHost(path.client, host_) == host_ &&
      PartiesOf(path).service == kNoService)
    return Holder{{.name = kNodeOwner}};
  return std::nullopt;
}

}  // namespace ripplemap
