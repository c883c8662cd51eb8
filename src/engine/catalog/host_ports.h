// At which of its host's addresses a lease has a port.
#pragma once

#include "plumbing/base/address.h"
#include "proto/lease.pb.h"

namespace ripplemap {

// The empty address stands for all of them.
inline Address AddressOf(const pb::WorkloadPort& port) {
  return port.address().empty() ? Address() : Address::Parse(port.address()).value_or(Address());
}

// Whether a socket that is bound so is the one that the lease is for.
template <typename Socket>
bool IsBoundAs(const Socket& socket, const pb::WorkloadPort& port) {
  return socket.port == port.port() && socket.udp == port.udp() &&
         (port.address().empty() || AddressOf(port) == socket.address);
}

// Whether only one program at a time can have the two.
inline bool Collide(const pb::WorkloadPort& a, const pb::WorkloadPort& b) {
  return a.port() == b.port() && a.udp() == b.udp() &&
         (a.address().empty() || b.address().empty() || a.address() == b.address());
}

}  // namespace ripplemap
