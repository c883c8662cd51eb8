// Writes the catalog's sockets and addresses into plans.
#pragma once

#include <span>

#include "engine/catalog/catalog.h"
#include "proto/plan.pb.h"

namespace ripplemap {

// For InstancePlan.listeners.
inline void AddSockets(const Catalog& catalog, std::span<const ServiceSocket> sockets,
                       google::protobuf::RepeatedPtrField<pb::InstancePlan::Socket>& list) {
  for (const ServiceSocket& socket : sockets) {
    pb::InstancePlan::Socket& entry = *list.Add();
    entry.set_address(socket.address.ToString());
    entry.set_port(socket.port);
    entry.set_protocol(socket.protocol);
    entry.set_shared(socket.shared);
    entry.set_container(!socket.shared && catalog.IsContainers(socket.address));
  }
}

// Names `client` in a rule for an instance on `server`.
inline void SetClient(const Catalog& catalog, HostId client, HostId server,
                      pb::InstancePlan::ReplyRule& rule) {
  rule.set_client_host(client);
  for (const Address& address : catalog.ClientAddresses(client, server)) {
    rule.add_client_addresses(address.ToString());
  }
}

}  // namespace ripplemap
