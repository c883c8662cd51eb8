#pragma once

#include <filesystem>
#include <memory>

#include "plumbing/base/endpoint.h"
#include "plumbing/pki/revocations.h"

namespace ripplemap {

// One of etcd's ports. etcd can refuse only serial numbers that it has been given, and only when it takes a
// connection. So the gate ends TLS for it, and passes bytes only while the caller's key is not revoked.
class Gate {
 public:
  enum class For { kClients, kMembers };

  // Connections wait until it opens. `revoked` must outlive it. Throws Error if it can't listen.
  Gate(For callers, const Endpoint& listen, const Credentials& credentials, const Revocations& revoked);
  // Ends all connections.
  ~Gate();

  // Opens if that Unix socket exists, and deletes its name, so that there is no other way to it. Does nothing
  // once it is open.
  void TryToOpen(const std::filesystem::path& socket);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace ripplemap
