#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "engine/catalog/catalog.h"
#include "engine/mapper/outside_clients.h"
#include "engine/mapper/shard.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {

// Who has called the sockets that were no service's at the time, by address, so that a service which is
// listed later has its clients.
class SocketClients {
 public:
  // Beyond so many of a kind on one host, the one that has gone longest without a call makes way. TCP and UDP
  // are kept apart, and so are ephemeral ports, which come and go and may only be guessed to be servers'.
  static constexpr size_t kMostSockets = 256;

  // Returns whether the client is new there.
  bool Add(HostId host, const Destination& socket, const Address& client, const OutsideClients::Entry& entry);
  // Null if the socket has none.
  const OutsideClients* Find(HostId host, const Destination& socket) const;
  void ForgetBefore(Micros instant);

  using Stored = google::protobuf::RepeatedPtrField<pb::MapperState::OutsideClient>;
  void Store(Stored& stored) const;
  void Load(const Stored& stored, Shard shard);

  // Calls visit(socket, address, entry) for each client of the host.
  template <typename Visit>
  void ForEach(HostId host, const Visit& visit) const {
    const auto found = hosts_.find(host);
    if (found == hosts_.end()) return;
    for (const auto& socket : found->second) {
      socket.second.clients.ForEach([&](const Address& address, const OutsideClients::Entry& entry) {
        visit(socket.first, address, entry);
      });
    }
  }

 private:
  struct Socket {
    OutsideClients clients;
    Micros last_seen = 0;
  };

  static void MakeWay(const Destination& socket, std::map<Destination, Socket>& sockets);

  absl::btree_map<HostId, std::map<Destination, Socket>> hosts_;
};

}  // namespace ripplemap
