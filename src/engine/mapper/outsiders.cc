#include "engine/mapper/outsiders.h"

#include "engine/mapper/stored_clients.h"

namespace ripplemap {

bool Outsiders::Add(ServiceId service, bool udp, const Address& address, const OutsideClients::Entry& entry,
                    Shard shard) {
  OutsideClients& clients = clients_[{service, udp, address.IsV4()}];
  if (!shard.Has(service)) clients.ForgetBefore(entry.last_seen);
  return clients.Add(address, entry);
}

bool Outsiders::HasUdpClient(ServiceId service, const Address& address) const {
  const auto list = clients_.find({service, true, address.IsV4()});
  return list != clients_.end() && list->second.Covers(address);
}

void Outsiders::ForgetBefore(Micros instant) {
  for (auto& [key, clients] : clients_) clients.ForgetBefore(instant);
  absl::erase_if(clients_, [](const auto& list) { return list.second.empty(); });
}

void Outsiders::Store(pb::MapperState& state) const {
  for (const auto& list : clients_) {
    list.second.ForEach([&](const Address& address, const OutsideClients::Entry& client) {
      pb::MapperState::OutsideClient& out = *state.add_outside_clients() = StoredClient(address, client);
      out.set_service(std::get<0>(list.first));
      out.set_udp(std::get<1>(list.first));
    });
  }
}

void Outsiders::Load(const pb::MapperState& state, Shard shard) {
  for (const auto& client : state.outside_clients()) {
    if (shard.Has(client.service()) || client.udp())
      Add(client.service(), client.udp(), AddressIn(client.address()), EntryIn(client), shard);
  }
}

}  // namespace ripplemap
