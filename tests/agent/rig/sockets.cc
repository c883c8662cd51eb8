#include "tests/agent/rig/sockets.h"

#include <netinet/in.h>

#include <bit>

namespace ripplemap {
namespace {

constexpr timeval kPatience = {.tv_sec = 5};

// With port 0, the kernel picks one when the socket connects.
Descriptor NewSocket(int type, uint16_t port, const Address& address = {}) {
  Descriptor made(CheckSystem(socket(AF_INET6, type | SOCK_CLOEXEC, 0), "socket"));
  const sockaddr_in6 name{
      .sin6_family = AF_INET6, .sin6_port = htons(port), .sin6_addr = std::bit_cast<in6_addr>(address)};
  if (port != 0 || address != Address())
    CheckSystem(bind(made.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name), "bind");
  return made;
}

}  // namespace

Descriptor Listen(uint16_t port, int type) {
  Descriptor socket = NewSocket(type, port);
  if (type == SOCK_STREAM) CheckSystem(listen(socket.get(), SOMAXCONN), "listen");
  return socket;
}

Descriptor Connect(const std::string& address, uint16_t port, int type, uint16_t from_port,
                   const Address& from) {
  Descriptor socket = NewSocket(type, from_port, from);
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    setsockopt(socket.get(), SOL_SOCKET, option, &kPatience, sizeof kPatience);
  }
  const sockaddr_in6 name{.sin6_family = AF_INET6,
                          .sin6_port = htons(port),
                          .sin6_addr = std::bit_cast<in6_addr>(Address::Parse(address).value())};
  const int result = connect(socket.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name);
  if ((type & SOCK_NONBLOCK) == 0 || errno != EINPROGRESS) CheckSystem(result, "connect");
  return socket;
}

}  // namespace ripplemap
