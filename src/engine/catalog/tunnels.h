#pragma once

#include <algorithm>
#include <array>

#include "engine/catalog/listed.h"

namespace ripplemap {

// VXLAN by IANA's number and by Linux's, Geneve, and WireGuard as flannel, Calico and Cilium set it up.
inline bool HasTunnelsPort(const Destination& socket) {
  constexpr std::array kPorts = {4789, 8472, 6081, 51820, 51821, 51871};
  return socket.udp && std::ranges::count(kPorts, socket.port) > 0;
}

}  // namespace ripplemap
