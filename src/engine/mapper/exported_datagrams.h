#pragma once

#include <compare>
#include <map>

#include "engine/catalog/catalog.h"
#include "engine/mapper/outside_clients.h"
#include "engine/mapper/shard.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {

// An exporter sees datagrams that its host's firewall then drops, so only a reply shows that one arrived.
// This keeps what was seen at each port: its last reply, and the senders that got none. They never join the
// lists of clients, and are judged whenever a map is drawn, so the order of the records doesn't matter.
class ExportedDatagrams {
 public:
  // Hosts count apart, since one's exporter may see only what comes in.
  struct Place {
    ServiceId service = 0;
    HostId host = 0;
    uint32_t port = 0;
    bool beside_agent =
        false;  // the exporter only filled a gap in an agent's records, or they went to a group

    friend auto operator<=>(const Place&, const Place&) = default;
  };
  struct Port {
    Micros last_reply = 0;
    OutsideClients outsiders;
    std::map<HostId, OutsideClients::Entry> hosts;

    bool replies() const { return last_reply != 0; }
  };

  // Whether a true sender would have been answered there, or reported by the agent.
  static bool WouldShow(const Place& place, const Port& port) { return port.replies() || place.beside_agent; }

  // Each returns whether that is new. Every shard needs the replies and the hosts, to judge its own callers
  // by, but only the latest outsiders of another's service.
  bool AddReply(const Place& place, Micros at);
  bool AddHost(const Place& place, HostId sender, const OutsideClients::Entry& entry);
  bool AddOutsider(const Place& place, const Address& sender, const OutsideClients::Entry& entry,
                   Shard shard);

  // Calls visit(place, port) for each.
  template <typename Visit>
  void ForEachPort(ServiceId service, const Visit& visit) const {
    for (auto port = ports_.lower_bound({service}); port != ports_.end() && port->first.service == service;
         ++port)
      visit(port->first, port->second);
  }
  bool Replies(const Place& place) const;
  // On any port of any host.
  bool Replies(ServiceId service) const;
  // These two ask about the ports at which nothing would show a true sender.
  bool SendsOneWay(HostId sender, ServiceId service) const;
  bool HasOneWayOutsiders(ServiceId service) const;

  void ForgetBefore(Micros instant);
  void Store(pb::MapperState& state) const;
  void Load(const pb::MapperState& state, Shard shard);

 private:
  std::map<Place, Port> ports_;
};

}  // namespace ripplemap
