#include "engine/mapper/former_sockets.h"

#include <algorithm>

#include "engine/mapper/heirs.h"
#include "engine/mapper/stored_clients.h"

namespace ripplemap {

OutsideClients* FormerSockets::NoteLosses(ServiceId service, const Catalog& before, const Catalog& after) {
  OutsideClients* clients = nullptr;
  for (const HostId host : before.HostsOf(service)) {
    const bool has_left = std::ranges::count(after.HostsOf(service), host) == 0;
    for (const ServiceSocket& socket : before.InstanceSockets(service, host)) {
      if (has_left && !socket.shared) continue;
      for (const Destination& to : DestinationsOf(socket)) {
        if (HeirOfSocket(after, host, to) == service) continue;
        services_[service].sockets.emplace(host, to);
        services_[service].lost_at = after.data().applied().seconds() * kSecond;
        clients = &services_[service].clients;
      }
    }
  }
  return clients;
}

OutsideClients* FormerSockets::ClientsIfBefore(ServiceId service, SpanId span) {
  const auto found = services_.find(service);
  return found != services_.end() && span <= SpanOf(found->second.lost_at) ? &found->second.clients : nullptr;
}

std::map<ServiceId, Destination> FormerSockets::HeirsOf(ServiceId service, const Catalog& catalog) const {
  std::map<ServiceId, Destination> heirs;
  const auto found = services_.find(service);
  if (found == services_.end()) return heirs;
  for (const auto& [host, socket] : found->second.sockets) {
    const ServiceId heir = HeirOfSocket(catalog, host, socket);
    if (heir != kNoService && heir != service) heirs.try_emplace(heir, socket);
  }
  return heirs;
}

void FormerSockets::ForgetBefore(Micros instant) {
  for (auto& [service, former] : services_) former.clients.ForgetBefore(instant);
  std::erase_if(services_, [instant](const auto& entry) {
    return entry.second.clients.empty() && entry.second.lost_at < instant;
  });
}

void FormerSockets::Store(pb::MapperState& state) const {
  for (const auto& former : services_) {
    for (const auto& [host, socket] : former.second.sockets) {
      pb::MapperState::OutsideClient& out = *state.add_former_sockets();
      out.set_service(former.first);
      out.set_last_seen(former.second.lost_at);
      StoreSocket(host, socket, out);
    }
    former.second.clients.ForEach([&](const Address& address, const OutsideClients::Entry& entry) {
      (*state.add_former_clients() = StoredClient(address, entry)).set_service(former.first);
    });
  }
}

void FormerSockets::Load(const pb::MapperState& state, Shard shard) {
  for (const auto& socket : state.former_sockets()) {
    if (!shard.Has(socket.service())) continue;
    services_[socket.service()].sockets.emplace(socket.host(), SocketIn(socket));
    services_[socket.service()].lost_at = socket.last_seen();
  }
  for (const auto& client : state.former_clients()) {
    if (shard.Has(client.service()))
      services_[client.service()].clients.Add(AddressIn(client.address()), EntryIn(client));
  }
}

}  // namespace ripplemap
