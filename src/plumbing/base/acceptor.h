#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "plumbing/base/endpoint.h"

namespace ripplemap {

// Widens 0.0.0.0 to IPv6 too, if the kernel has it. Nodes that are known by DNS names listen there.
Endpoint InBothFamilies(Endpoint listen);

// Has the kernel end the connection once the client's machine is gone.
void WatchClient(int socket);

// Takes TCP connections on a thread of its own until it is destroyed. A crowd of them can neither end that,
// nor take the last of the process's descriptors from its files.
class Acceptor {
 public:
  // Owns the socket, which is non-blocking and sends without delay. It must not throw.
  using Take = std::function<void(int socket)>;

  // Connections wait until Start. Throws Error if it can't listen.
  explicit Acceptor(const Endpoint& listen);
  ~Acceptor();

  void Start(Take take);
  uint16_t port() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace ripplemap
