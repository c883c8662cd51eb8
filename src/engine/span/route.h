// Names for a host's traffic that its agent can make without the catalog, and its analyzer from the records.
#pragma once

#include <cstdint>

#include "engine/catalog/catalog.h"

namespace ripplemap {

// Hashes. Two that collide cost sums or bytes, and no wrong answer: the analyzer checks what the agent named.
struct RouteKeys {
  uint32_t owner = 0;   // 0 if it is unknown
  uint32_t wide = 0;    // of the caller and the server's port; or of the socket, if the traffic is inbound
  uint32_t narrow = 0;  // and of the server's address
};

// Some records that have the same keys.
struct KeyedRoute {
  RouteKeys keys;
  uint32_t requests = 0;
  uint16_t port = 0;
  bool inbound = false;
  bool udp = false;
  // The agent doesn't know these two, which are as in Channel.
  ServiceId service = kNoService;
  uint32_t owner = 0;
};

}  // namespace ripplemap
