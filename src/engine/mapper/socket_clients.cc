#include "engine/mapper/socket_clients.h"

#include <algorithm>

namespace ripplemap {

bool SocketClients::Add(HostId host, const Destination& socket, const Address& client,
                        const OutsideClients::Entry& entry) {
  std::map<Destination, Socket>& sockets = hosts_[host];
  if (sockets.size() >= kMostSockets && !sockets.contains(socket))
    sockets.erase(
        std::ranges::min_element(sockets, {}, [](const auto& other) { return other.second.last_seen; }));
  Socket& called = sockets[socket];
  called.last_seen = std::max(called.last_seen, entry.last_seen);
  return called.clients.Add(client, entry);
}

void SocketClients::ForgetBefore(Micros instant) {
  for (auto& [host, sockets] : hosts_) {
    std::erase_if(sockets, [instant](const auto& socket) { return socket.second.last_seen < instant; });
    for (auto& [address, socket] : sockets) socket.clients.ForgetBefore(instant);
  }
}

}  // namespace ripplemap
