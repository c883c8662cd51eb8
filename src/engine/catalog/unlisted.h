#pragma once

#include "engine/catalog/catalog.h"

namespace ripplemap {

// The service that would take a call to an address that the catalog lacks, if that were the host's own. It is
// kNoService for any other address.
inline ServiceId ServiceIfOwn(const Catalog& catalog, HostId host, const Destination& to) {
  const Catalog::Server listed = catalog.FindServer(host, to);
  if (listed.host != kNoHost || listed.service != kNoService || to.address.IsGroup()) return kNoService;
  return catalog.FindService(host, {.port = to.port, .udp = to.udp});
}

}  // namespace ripplemap
