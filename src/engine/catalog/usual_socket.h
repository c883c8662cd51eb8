#pragma once

#include <algorithm>

#include "engine/catalog/catalog.h"

namespace ripplemap {

// The socket under which a call to the instance on `host` is counted. A port that the service has on all of
// its hosts, at a host's first address, loses that address. So a client takes one row, however many instances
// it calls. A leased service has no lasting address at all.
inline Destination UsualSocket(const Catalog& catalog, HostId host, ServiceId service, Destination to) {
  if (service != kNoService && catalog.WorkloadOf(service) != nullptr)
    return {.port = catalog.TargetPort(service, to), .udp = to.udp};
  if (host == kNoHost || service == kNoService) return to;
  const auto is_everywhere = [&](const pb::Catalog::Listener& listener) {
    return listener.port() == to.port && listener.host().empty() && listener.address().empty();
  };
  const pb::Catalog::Service& entry = catalog.service(service);
  if ((entry.port() == to.port || std::ranges::any_of(entry.listeners(), is_everywhere)) &&
      to.address == catalog.OwnAddresses(host).front())
    to.address = {};
  return to;
}

}  // namespace ripplemap
