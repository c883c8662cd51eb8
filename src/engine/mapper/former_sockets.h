#pragma once

#include <map>
#include <set>

#include "engine/catalog/catalog.h"
#include "engine/mapper/outside_clients.h"
#include "engine/mapper/shard.h"
#include "proto/mapper_state.pb.h"

namespace ripplemap {

// The shared sockets that services have lately lost, those lost on hosts where they still run, and the
// clients that they had then. Clients are not kept by port, so a service that gets one of those sockets
// inherits them all.
class FormerSockets {
 public:
  // Returns where the service's present clients go if it loses a socket, and otherwise null.
  OutsideClients* NoteLosses(ServiceId service, const Catalog& before, const Catalog& after);
  // The same for a client that is told of later, in a span that may be from before a loss.
  OutsideClients* ClientsIfBefore(ServiceId service, SpanId span);

  // The other services that have its former sockets today, each with one of those.
  std::map<ServiceId, Destination> HeirsOf(ServiceId service, const Catalog& catalog) const;
  // Only if it has heirs.
  const OutsideClients& ClientsOf(ServiceId service) const { return services_.at(service).clients; }

  void ForgetBefore(Micros instant);
  void Store(pb::MapperState& state) const;
  void Load(const pb::MapperState& state, Shard shard);

 private:
  struct Former {
    std::set<std::pair<HostId, Destination>> sockets;
    OutsideClients clients;
    Micros lost_at = 0;  // the latest of them
  };

  std::map<ServiceId, Former> services_;
};

}  // namespace ripplemap
