#pragma once

#include <netinet/in.h>

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "plumbing/base/address.h"
#include "plumbing/base/descriptor.h"

namespace ripplemap::netflow {

// A socket's address of either family. Only an IPv6 address gets an IPv6 socket, since a kernel may lack
// them.
union SocketAddress {
  sockaddr_in6 v6{};
  sockaddr_in v4;
  sockaddr any;

  bool is_v4() const { return v6.sin6_family == AF_INET; }
  Address address() const {
    return is_v4() ? Address::FromV4(ntohl(v4.sin_addr.s_addr))
                   : Address{std::to_array(v6.sin6_addr.s6_addr)};
  }
  uint16_t port() const { return ntohs(is_v4() ? v4.sin_port : v6.sin6_port); }
};

// `listen` is ADDRESS:PORT. Throws Error if it can't.
Descriptor ListenForTcp(const std::string& listen);

// One UDP port, whose datagrams the kernel spreads over many sockets. A single socket fills in a few
// milliseconds at Linux's default limit, which is less than a thread may wait for a busy CPU. Not thread
// safe.
class DatagramPort {
 public:
  static constexpr int kSockets = 32;
  static constexpr int kBytesEach = 4 << 20;  // the kernel gives at most net.core.rmem_max

  // `stamp_ns` is the time of day at which the kernel took the datagram.
  using Visitor = std::function<void(const SocketAddress& from, std::string_view bytes, int64_t stamp_ns)>;

  // Throws Error if it can't listen. The same user's processes could share the port, so take it for TCP
  // first.
  explicit DatagramPort(const std::string& listen);

  // Polls as readable while any datagram waits.
  int descriptor() const { return poller_.get(); }

  // How many datagrams the kernel has dropped. It wraps, and any thread may call it.
  uint32_t CountDrops() const;

  // Visits some datagrams, in no order. Once it finds none and returns false, every datagram that came before
  // a visited one has been visited too.
  bool ReadSome(const Visitor& visit);

 private:
  void ReadBurst(int socket, const Visitor& visit);

  std::vector<Descriptor> sockets_;
  Descriptor poller_;
  std::vector<char> buffer_;
};

}  // namespace ripplemap::netflow
