#pragma once

#include <absl/container/btree_map.h>

#include <tuple>

#include "engine/catalog/catalog.h"
#include "engine/mapper/outside_clients.h"
#include "engine/mapper/shard.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {

// Each service's clients that are outside the catalog, and have completed a call.
class Outsiders {
 public:
  // Returns whether it is new. Of another shard's service only the latest are kept, which tell that it has
  // some.
  bool Add(ServiceId service, bool udp, const Address& address, const OutsideClients::Entry& entry,
           Shard shard);
  bool SendDatagramsTo(ServiceId service) const {
    return clients_.contains({service, true, false}) || clients_.contains({service, true, true});
  }
  bool HasUdpClient(ServiceId service, const Address& address) const;

  // Calls visit(udp, address, entry) for each.
  template <typename Visit>
  void ForEach(ServiceId service, const Visit& visit) const {
    for (auto list = clients_.lower_bound({service, false, false});
         list != clients_.end() && std::get<0>(list->first) == service; ++list) {
      list->second.ForEach([&](const Address& address, const OutsideClients::Entry& entry) {
        visit(std::get<1>(list->first), address, entry);
      });
    }
  }

  void ForgetBefore(Micros instant);
  void Store(pb::MapperState& state) const;
  void Load(const pb::MapperState& state, Shard shard);

 private:
  // By service, whether by UDP, and whether by IPv4. None is empty.
  absl::btree_map<std::tuple<ServiceId, bool, bool>, OutsideClients> clients_;
};

}  // namespace ripplemap
