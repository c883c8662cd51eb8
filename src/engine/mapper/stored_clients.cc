#include "engine/mapper/stored_clients.h"

#include <algorithm>

namespace ripplemap {

Address AddressIn(const std::string& bytes) {
  Address address;
  std::copy_n(bytes.begin(), std::min(bytes.size(), address.bytes.size()), address.bytes.begin());
  return address;
}

pb::MapperState::OutsideClient StoredClient(const Address& address, const OutsideClients::Entry& entry) {
  pb::MapperState::OutsideClient client;
  client.set_address(address.bytes.data(), address.bytes.size());
  client.set_free_bits(entry.free_bits);
  client.set_requests_per_s(entry.requests_per_s);
  client.set_open_connections(entry.open_connections);
  client.set_last_seen(entry.last_seen);
  return client;
}

OutsideClients::Entry EntryIn(const pb::MapperState::OutsideClient& client) {
  return {.free_bits = static_cast<int>(client.free_bits()),
          .requests_per_s = client.requests_per_s(),
          .open_connections = client.open_connections(),
          .last_seen = client.last_seen()};
}

void StoreSocket(HostId host, const Destination& socket, pb::MapperState::OutsideClient& client) {
  client.set_host(host);
  client.set_server_address(socket.address.bytes.data(), socket.address.bytes.size());
  client.set_port(socket.port);
  client.set_udp(socket.udp);
}

Destination SocketIn(const pb::MapperState::OutsideClient& client) {
  return {AddressIn(client.server_address()), static_cast<uint16_t>(client.port()), client.udp()};
}

}  // namespace ripplemap
