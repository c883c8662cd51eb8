// The table of instances: which workload each service is on each host, whether or not it runs just now.
//
// Traffic shows an instance only while it runs and its agent is heard. Yet its limits, its firewall rules and
// the name of its earlier calls must outlast both, so the catalog keeps a row for it. These invariants hold:
//
// 1. An instance's ID is its host, its service and its workload. No restart, port or address changes it.
// 2. Its state is not in its row. It is running while it has an open lease, unheard while the host of that
//    lease is in doubt, and stopped with no open lease. So a change of state makes no version of the catalog,
//    unless a container has stopped or started again: the row has its address meanwhile.
// 3. Silence only makes an instance unheard. Its lease ends when its agent says that it has stopped, when
//    other hosts have taken all of its host's addresses, or when its host is retired.
// 4. A row's traces, sockets and earlier names only grow, so nothing but an order widens what may be held.
// 5. A row goes when its host or service is retired, or when newer workloads of its service have replaced it
//    on its host, and only if no limit and no renaming rests on it. See ForgetSpareRows.
// 6. A pod has no row, since its cluster keeps its limits and selects its rules by label. Its lease is
//    forgotten an hour after its end, so rollouts don't grow the table.
// 7. The operator's file says where a listed service runs. Such an instance has a row only for what the file
//    can't say: a limit that must follow it, its container's addresses, or its name before it was listed.
#pragma once

#include <map>
#include <set>
#include <string>

#include "engine/catalog/catalog.h"
#include "engine/catalog/traces.h"

namespace ripplemap {

// Unique on its host. A workload with neither a unit nor a container is known by its service alone.
struct InstanceId {
  std::string service;
  std::string unit;
  std::string container;

  bool HasWorkload() const { return !unit.empty() || !container.empty(); }
  // Its container, or its unit without the suffix.
  std::string WorkloadName() const;
  bool SharesWorkload(const InstanceId& other) const {
    return HasWorkload() && unit == other.unit && container == other.container;
  }
  friend auto operator<=>(const InstanceId&, const InstanceId&) = default;
};

// As Catalog.Instance, on one host. The empty address stands for all of the host's in `sockets`, and for
// those of the instance's lease in `container_sockets`.
struct InstanceRow {
  Traces traces;
  std::set<std::string> former_names;
  std::set<std::string> possible_names;
  std::set<std::string> elders;
  std::set<ServiceSocket> sockets;
  std::set<ServiceSocket> container_sockets;
  Micros listed_at = 0;
  std::string seen_as;
  std::set<std::string> heirs;  // see renamings.h
  uint32_t heirs_version = 0;
  std::set<std::string> kept_limits;
  uint32_t inherited_version = 0;

  // Takes `later`'s container sockets, since a container's old address soon goes to another, and the newer
  // list of heirs. All else adds up.
  void Update(InstanceRow later);
  friend bool operator==(const InstanceRow&, const InstanceRow&) = default;
};

using HostInstances = std::map<InstanceId, InstanceRow>;
using InstanceTable = std::map<std::string, HostInstances>;  // by host

InstanceTable InstancesIn(const pb::Catalog& catalog);
// Returns whether `rows` has changed.
bool AddInstances(const HostInstances& later, HostInstances& rows);
// Replaces those of every entry. Any of a service that has no entry are left out.
void SetInstances(const InstanceTable& table, pb::Catalog& catalog);
// A service that only `later` has gets a retired entry. The version stays as it is.
void AddInstances(const pb::Catalog& later, pb::Catalog& catalog);

// The rows of one service on one host.
HostInstances RowsOf(const Catalog& catalog, ServiceId service, HostId host);

// By host, where an adopted service has stopped, with the sockets at which it would listen again. Each has
// one of the host's addresses, or the empty one for any other. What another service has taken is left out,
// and so is a host on which that is all.
std::map<HostId, std::set<ServiceSocket>> StoppedInstances(const Catalog& catalog, ServiceId service);

// Where the service listens at its containers' own addresses on the host, as far as the agent has told. One
// that has stopped keeps its last address until another workload is seen there.
std::set<ServiceSocket> ContainerSockets(const Catalog& catalog, ServiceId service, HostId host);

// The service that takes a request which has arrived on the host, also at a listed container's own address.
ServiceId FindWithContainers(const Catalog& catalog, HostId host, const Destination& to);

}  // namespace ripplemap
