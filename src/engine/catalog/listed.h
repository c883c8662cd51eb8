#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <compare>
#include <cstdint>
#include <limits>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "plumbing/base/address.h"
#include "proto/catalog.pb.h"

namespace ripplemap {

using HostId = uint32_t;
using ServiceId = uint32_t;
inline constexpr HostId kNoHost = std::numeric_limits<HostId>::max();
inline constexpr ServiceId kNoService = std::numeric_limits<ServiceId>::max();

// Where a request is sent.
struct Destination {
  Address address;  // all zero stands for every address of a host
  uint16_t port = 0;
  bool udp = false;

  friend auto operator<=>(const Destination&, const Destination&) = default;
  template <typename H>
  friend H AbslHashValue(H state, const Destination& to) {
    return H::combine(std::move(state), to.address, to.port, to.udp);
  }
};

// One address and port on which a service takes requests.
struct ServiceSocket {
  Address address;
  uint16_t port = 0;
  pb::Catalog::Listener::Protocol protocol = pb::Catalog::Listener::BOTH;
  bool shared = false;  // it leads to any of the service's instances

  friend auto operator<=>(const ServiceSocket&, const ServiceSocket&) = default;
};

// One for each of its protocols.
std::vector<Destination> DestinationsOf(const ServiceSocket& socket);

// One version of the catalog, indexed, without any lease. Catalog describes the lookups that both have.
//
// A listener without an address covers loopback and the addresses that the catalog gives its host, unless
// another listener names one of them. A listener's address that is no host's is a container's. Several hosts
// may have a container at the same address, which then means something only on each of those hosts.
class ListedCatalog {
 public:
  // Who answers a request. A shared address has a service, but a host only if there is just one instance.
  struct Server {
    HostId host = kNoHost;
    ServiceId service = kNoService;
  };

  explicit ListedCatalog(pb::Catalog data);

  ListedCatalog WithoutDisputed(const ListedCatalog& other) const;
  ListedCatalog WithRetiredHosts() const;

  const pb::Catalog& data() const { return data_; }
  size_t host_count() const { return services_on_.size(); }
  size_t service_count() const { return hosts_of_.size(); }
  const pb::Catalog::Host& host(HostId id) const { return data_.hosts(static_cast<int>(id)); }
  const pb::Catalog::Service& service(ServiceId id) const { return data_.services(static_cast<int>(id)); }
  std::span<const HostId> HostsOf(ServiceId id) const { return hosts_of_[id]; }
  std::span<const ServiceId> ServicesOn(HostId id) const { return services_on_[id]; }

  HostId FindHost(const std::string& name) const;
  ServiceId FindService(const std::string& name) const;
  HostId FindHost(const Address& address) const;
  HostId FindHost(const Address& address, HostId seen_on) const;
  bool IsContainers(const Address& address) const { return host_by_container_.contains(address); }
  ServiceId FindService(HostId host, const Destination& to) const;
  Server FindServer(HostId caller, const Destination& to) const;

  std::vector<uint16_t> PortsOf(ServiceId id) const;
  std::span<const ServiceSocket> InstanceSockets(ServiceId id, HostId host) const;
  std::vector<ServiceSocket> ServerSockets(ServiceId id, HostId caller) const;
  std::vector<Address> OwnAddresses(HostId id) const;
  std::vector<Address> ClientAddresses(HostId client, HostId server) const;

 private:
  void IndexHost(HostId id);
  void IndexService(ServiceId id);
  void IndexListener(ServiceId id, const pb::Catalog::Listener& listener);
  void IndexShared(ServiceId id, const ServiceSocket& socket);
  void IndexSocket(ServiceId id, HostId on, const ServiceSocket& socket);
  // Gives each socket explicit addresses, once all services are known.
  void ExpandSockets(ServiceId id);
  std::vector<ServiceSocket> Expand(ServiceId id, HostId host, std::span<const ServiceSocket> listed) const;
  bool IsReachedFromAfar(const ServiceSocket& socket) const;
  std::span<const HostId> HostsOfListener(ServiceId id, const pb::Catalog::Listener& listener,
                                          const Address& address) const;

  pb::Catalog data_;
  std::vector<std::vector<HostId>> hosts_of_;
  std::vector<std::vector<ServiceId>> services_on_;
  std::vector<std::vector<Address>> addresses_of_;   // by host
  std::vector<std::vector<Address>> containers_of_;  // by host
  absl::flat_hash_map<std::string, HostId> host_by_name_;
  absl::flat_hash_map<std::string, ServiceId> service_by_name_;
  absl::flat_hash_map<Address, HostId> host_by_address_;
  absl::flat_hash_map<Address, HostId> host_by_container_;  // kNoHost if several hosts have one there
  absl::flat_hash_set<std::pair<HostId, Address>> containers_;
  absl::flat_hash_map<std::pair<HostId, Destination>, ServiceId> service_by_socket_;
  absl::flat_hash_map<Destination, ServiceId> service_by_shared_;
  absl::flat_hash_set<std::pair<HostId, Destination>> disputed_;
  absl::flat_hash_map<std::pair<ServiceId, HostId>, std::vector<ServiceSocket>> sockets_of_;
  std::vector<std::vector<ServiceSocket>> sockets_from_afar_;  // by service: those that any host can reach
};

}  // namespace ripplemap
