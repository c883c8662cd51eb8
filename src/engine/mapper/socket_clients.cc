#include "engine/mapper/socket_clients.h"

#include <algorithm>

#include "engine/mapper/stored_clients.h"
#include "plumbing/base/port.h"

namespace ripplemap {

void SocketClients::MakeWay(const Destination& socket, std::map<Destination, Socket>& sockets) {
  size_t of_its_kind = 0;
  auto oldest = sockets.end();
  for (auto other = sockets.begin(); other != sockets.end(); ++other) {
    const Destination& to = other->first;
    if (to.udp != socket.udp || IsEphemeralPort(to.port) != IsEphemeralPort(socket.port)) continue;
    if (of_its_kind++ == 0 || other->second.last_seen < oldest->second.last_seen) oldest = other;
  }
  if (of_its_kind >= kMostSockets) sockets.erase(oldest);
}

bool SocketClients::Add(HostId host, const Destination& socket, const Address& client,
                        const OutsideClients::Entry& entry) {
  std::map<Destination, Socket>& sockets = hosts_[host];
  if (sockets.size() >= kMostSockets && !sockets.contains(socket)) MakeWay(socket, sockets);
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

const OutsideClients* SocketClients::Find(HostId host, const Destination& socket) const {
  const auto sockets = hosts_.find(host);
  if (sockets == hosts_.end()) return nullptr;
  const auto called = sockets->second.find(socket);
  return called == sockets->second.end() ? nullptr : &called->second.clients;
}

void SocketClients::Store(Stored& stored) const {
  for (const auto& host : hosts_) {
    ForEach(host.first,
            [&](const Destination& socket, const Address& address, const OutsideClients::Entry& client) {
              StoreSocket(host.first, socket, *stored.Add() = StoredClient(address, client));
            });
  }
}

void SocketClients::Load(const Stored& stored, Shard shard) {
  for (const auto& client : stored) {
    if (shard.Has(client.host()))
      Add(client.host(), SocketIn(client), AddressIn(client.address()), EntryIn(client));
  }
}

}  // namespace ripplemap
