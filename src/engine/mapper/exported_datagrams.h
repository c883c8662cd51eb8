#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "engine/catalog/catalog.h"
#include "engine/mapper/outside_clients.h"
#include "engine/mapper/shard.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {

// An exporter sees datagrams that its host's firewall then drops. On a port that replies to its clients, a
// sender that gets no reply is taken to be such a stranger. On one that never replies, nothing tells them
// apart.
class ExportedDatagrams {
 public:
  // Hosts count apart, since one's exporter may see only what comes in.
  void NoteAnswer(ServiceId service, HostId host, uint32_t port, Micros at);
  bool Answers(ServiceId service, HostId host, uint32_t port) const {
    return answered_.contains({service, host, port});
  }
  // On any port of any host.
  bool Answers(ServiceId service) const;

  // Returns whether the sender is new.
  bool AddUnanswered(ServiceId service, const Address& sender, const OutsideClients::Entry& entry) {
    return unanswered_[service].Add(sender, entry);
  }
  // Calls visit(address, entry) for each.
  template <typename Visit>
  void ForEachUnanswered(ServiceId service, const Visit& visit) const {
    if (const auto found = unanswered_.find(service); found != unanswered_.end())
      found->second.ForEach(visit);
  }

  // An outsider is presumed a client if all that speaks for it is datagrams to ports that had not yet replied
  // to anyone. Presumptions are bounded and not stored. A client with none is never taken back.
  void Presume(ServiceId service, const Address& sender, HostId host, uint32_t port, Micros at);
  bool IsPresumed(ServiceId service, const Address& sender) const {
    return presumed_.contains({service, sender});
  }
  // Whether it is presumed, and all of those ports have since replied to others.
  bool IsRefuted(ServiceId service, const Address& sender) const;
  void EndPresumption(ServiceId service, const Address& sender) { presumed_.erase({service, sender}); }

  void ForgetBefore(Micros instant);
  void Store(pb::MapperState& state) const;
  // Every shard keeps all the ports, since it judges its own callers' datagrams by them.
  void Load(const pb::MapperState& state, Shard shard);

 private:
  struct Presumption {
    std::set<std::pair<HostId, uint32_t>> ports;
    Micros last_seen = 0;
  };

  absl::btree_map<std::tuple<ServiceId, HostId, uint32_t>, Micros> answered_;
  std::map<ServiceId, OutsideClients> unanswered_;
  std::map<std::pair<ServiceId, Address>, Presumption> presumed_;
};

}  // namespace ripplemap
