#pragma once

#include <bit>

#include "formats/records/batch.h"
#include "plumbing/base/address.h"
#include "roles/agent/kernel/bpf/shared.h"

namespace ripplemap {

inline WireAddress ToWire(const Address& address) { return std::bit_cast<WireAddress>(address); }
inline Address FromWire(const WireAddress& address) { return std::bit_cast<Address>(address); }

inline Tuple ToWire(const Endpoints& ends) {
  return {ToWire(ends.client), ToWire(ends.server), ends.client_port, ends.server_port};
}
inline Endpoints FromWire(const Tuple& tuple) {
  return {FromWire(tuple.client), FromWire(tuple.server), tuple.client_port, tuple.server_port};
}

inline Listener ToWire(const ListenerRecord& socket) {
  return {.address = ToWire(socket.address), .port = socket.port, .udp = socket.udp};
}
inline ListenerRecord FromWire(const Listener& socket) {
  return {.address = FromWire(socket.address), .port = socket.port, .udp = socket.udp != 0};
}

}  // namespace ripplemap
