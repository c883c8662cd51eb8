// How clients are written in reports and in the saved state.
#pragma once

#include <string>

#include "engine/catalog/catalog.h"
#include "engine/mapper/outside_clients.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {

Address AddressIn(const std::string& bytes);

pb::MapperState::OutsideClient StoredClient(const Address& address, const OutsideClients::Entry& entry);
OutsideClients::Entry EntryIn(const pb::MapperState::OutsideClient& client);

void StoreSocket(HostId host, const Destination& socket, pb::MapperState::OutsideClient& client);
Destination SocketIn(const pb::MapperState::OutsideClient& client);

}  // namespace ripplemap
