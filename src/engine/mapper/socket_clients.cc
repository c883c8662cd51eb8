#include "engine/mapper/socket_clients.h"

#include <algorithm>

#include "engine/mapper/stored_clients.h"
#include "plumbing/base/port.h"

namespace ripplemap {
namespace {

// A port with more addresses than this is most likely that of calls which the host forwards.
constexpr size_t kFewAddresses = 8;

}  // namespace

void SocketClients::MakeWay(const Destination& socket, std::map<Destination, Socket>& sockets) {
  std::vector<std::map<Destination, Socket>::iterator> of_its_kind;
  absl::flat_hash_map<uint16_t, size_t> addresses;  // by port
  for (auto other = sockets.begin(); other != sockets.end(); ++other) {
    const Destination& to = other->first;
    if (to.udp != socket.udp || IsEphemeralPort(to.port) != IsEphemeralPort(socket.port)) continue;
    of_its_kind.push_back(other);
    ++addresses[to.port];
  }
  if (of_its_kind.size() < kMostSockets) return;
  sockets.erase(*std::ranges::min_element(of_its_kind, {}, [&](const auto& other) {
    return std::pair(addresses[other->first.port] <= kFewAddresses, other->second.last_seen);
  }));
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
