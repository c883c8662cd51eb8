#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "engine/catalog/listed.h"
#include "plumbing/base/time.h"

namespace ripplemap {

// From `start` until just before `end`.
struct LeaseTerm {
  static constexpr Micros kOpen = std::numeric_limits<Micros>::max();

  Micros start = 0;
  Micros end = kOpen;

  template <typename Message>
  static LeaseTerm Of(const Message& entry) {
    return {entry.start_us(), entry.end_us() == 0 ? kOpen : entry.end_us()};
  }
  bool open() const { return end == kOpen; }
  bool Overlaps(const LeaseTerm& other) const { return start < other.end && other.start < end; }
};

// An instance of a leased service.
struct InstanceLease {
  ServiceId service = kNoService;
  HostId host = kNoHost;
  LeaseTerm term;
  std::vector<Address> addresses;
  pb::WorkloadInstance data;
};
using InstanceLeases = std::span<const std::shared_ptr<const InstanceLease>>;

struct LeaseIndex;

// A version of the catalog, with the leases that place its sources' services. Immutable, so any thread may
// read it, and cheap to copy. IDs are dense, and keep their meaning from one catalog version to the next. A
// retired host or service has no instances, and no lookup finds it. What the version lists wins over a lease.
class Catalog {
 public:
  using Server = ListedCatalog::Server;

  // Throws Error if a name, an address or a socket is used twice, or a service can't be placed.
  explicit Catalog(pb::Catalog data);

  // A copy whose lookups by address go by the leases of that time, and not by those that are open. An address
  // that two services had then names neither.
  Catalog During(Micros from, Micros until) const;
  // A copy with other leases, which must have no ID that it lacks. LeaseBook makes them.
  Catalog WithLeases(std::shared_ptr<const LeaseIndex> leases) const;
  // A copy that finds nothing at the addresses, sockets and programs that `other` gives to somebody else. The
  // two must have the same IDs.
  Catalog WithoutDisputed(const Catalog& other) const;
  // A copy that also finds retired hosts, at the addresses that nobody has taken from them.
  Catalog WithRetiredHosts() const;

  const ListedCatalog& listed() const { return *listed_; }
  // Null if no source has ever given any.
  const std::shared_ptr<const LeaseIndex>& leases() const { return leases_; }

  const pb::Catalog& data() const { return listed_->data(); }
  size_t host_count() const { return listed_->host_count(); }
  size_t service_count() const { return listed_->service_count(); }
  const pb::Catalog::Host& host(HostId id) const { return listed_->host(id); }
  const pb::Catalog::Service& service(ServiceId id) const { return listed_->service(id); }
  // These two go by the open leases. They name a host once, however many instances it has.
  std::span<const HostId> HostsOf(ServiceId id) const;
  std::span<const ServiceId> ServicesOn(HostId id) const;

  // Each is null unless a source has told of it.
  const pb::Workload* WorkloadOf(ServiceId id) const;
  const pb::SourceHost* NodeOf(HostId id) const;
  // Those that have lately ended too.
  InstanceLeases InstancesOf(ServiceId id) const;
  InstanceLeases InstancesOn(HostId id) const;
  // Why the service's source can't vouch for its leases, now or in the time given to During; or "".
  std::string_view WhyUnvouched(ServiceId id) const;
  // Whether the service is leased, and its source had then lost touch with `host`, which may be kNoHost.
  bool IsUnheardOn(ServiceId id, HostId host) const;

  // Each of these returns kNoHost or kNoService if there is none.
  HostId FindHost(const std::string& name) const { return listed_->FindHost(name); }
  ServiceId FindService(const std::string& name) const { return listed_->FindService(name); }
  // The host that has this address or a pod at it, or the only one with a container at it.
  HostId FindHost(const Address& address) const;
  // The same, for an address that `seen_on` recorded. Loopback and its own containers stand for it.
  HostId FindHost(const Address& address, HostId seen_on) const;
  // Whether the address is a listed or an adopted container's, so that any host may have another there.
  bool IsContainers(const Address& address) const;
  // Whether the catalog says nothing of a source that `host` uses. Another host's container doesn't count.
  bool IsUnlistedSource(const Address& address, HostId host) const {
    const HostId listed = FindHost(address);
    return listed == kNoHost || (listed != host && IsContainers(address));
  }
  // The leased service that has the whole address, as a pod does.
  ServiceId FindLessee(const Address& address, HostId seen_on) const;
  // Whether the address went from one leased service to another.
  bool ChangesHands(const Address& address, HostId seen_on) const;
  // The service on `host` that takes a request which has arrived there.
  ServiceId FindService(HostId host, const Destination& to) const;
  // Where a request from `caller` goes. `caller` may be kNoHost.
  Server FindServer(HostId caller, const Destination& to) const;
  // The port at which a request for `to` reaches the service's instance.
  uint16_t TargetPort(ServiceId id, const Destination& to) const;

  // The distinct ports of all its instances, in the catalog's order and without those of shared addresses,
  // unless it has no others. Empty for a service that takes no requests, or whose pods declare no port.
  std::vector<uint16_t> PortsOf(ServiceId id) const;
  // Every socket of the instances on `host`, each with an explicit address. It includes loopback and a listed
  // service's shared ones.
  std::span<const ServiceSocket> InstanceSockets(ServiceId id, HostId host) const;
  // Every socket at which a program on `caller` can reach one of the service's instances.
  std::vector<ServiceSocket> ServerSockets(ServiceId id, HostId caller) const;
  // Those that the catalog gives the host, and loopback.
  std::vector<Address> OwnAddresses(HostId id) const { return listed_->OwnAddresses(id); }
  // The addresses from which `server` may see calls by `client`, its catalogued containers and its pods.
  std::vector<Address> ClientAddresses(HostId client, HostId server) const;
  // Those of them that one service may use.
  std::vector<Address> CallerAddresses(ServiceId caller, HostId client, HostId server) const;

 private:
  std::shared_ptr<const ListedCatalog> listed_;
  std::shared_ptr<const LeaseIndex> leases_;
  LeaseTerm time_{.start = LeaseTerm::kOpen - 1};
};

}  // namespace ripplemap
