#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <set>
#include <span>
#include <utility>
#include <vector>

#include "engine/catalog/catalog.h"
#include "engine/span/host_span.h"
#include "formats/records/batch.h"

namespace ripplemap {

// Joins the owners that an agent found in one span to the catalog's services.
//
// An owner is a service only if it has bound one of the service's sockets, on the host or behind a published
// port, or if the catalog names its program. It is not if it took that socket from another workload. A name
// that only traffic has shown makes it a suspect: it is then unknown, or shared if it has another service.
// A leased service is never known by a socket, but only by its pod's UID or its program.
// A bare port is the TCP server's, if another workload has the number for UDP.
// Records with the same services become one owner, and so do those with none and the same name.
// While a service takes requests and no owner has it, every owner without a service could be it, and is
// unknown. So is a service's container, while it may be serving another's published port too.
class HostOwners {
 public:
  // The catalog and the batches must outlive it.
  HostOwners(const Catalog& catalog, HostId host, std::span<const Batch> batches);

  // The first is kUnknownOwner, and the others' order doesn't depend on that of the records.
  const std::vector<Owner>& owners() const { return owners_; }
  // The place of the owner that a record in batches[batch] names.
  uint32_t Find(size_t batch, uint32_t owner) const;
  // The place of the owner that is the service alone, or else of the only one that has it, or kUnknownOwner.
  uint32_t ServerOf(ServiceId service) const;

  const std::set<IdentityDoubt>& doubts() const { return doubts_; }

  // The service that takes a request on this host. Beyond the catalog's sockets, this knows that a socket
  // bound to every address also serves those that the catalog lacks or has on another host, unless they are a
  // container's, and that a container serves its published port.
  ServiceId ServiceAt(const Destination& to) const;
  // Whether some owner listens on this very address, or a call to it has arrived here.
  bool Serves(const Address& address) const { return servers_.contains(address); }
  // Whether this host has made calls from it. A transparent proxy does so from its clients' addresses.
  bool IsSource(const Address& address) const { return sources_.contains(address); }
  // Whether a call that came in began on this host, for a client that is no host's own address.
  bool CallsFromHere(const Address& client, const Destination& to) const {
    return servers_.contains(client) || unlisted_calls_.contains({client, to});
  }
  // Whether the owner that listens there is in a container, so that the address may not be the host's.
  bool IsContainers(const Address& address) const { return container_addresses_.contains(address); }

 private:
  struct Found {
    const OwnerRecord* record = nullptr;
    std::vector<ServiceId> services;
    std::vector<ServiceId> suspected;
    std::vector<ServiceId> displaced;  // whose sockets it has taken
    bool may_have_more = false;        // services
    bool known_pod = false;
    uint32_t place = kUnknownOwner;
  };

  void Collect(std::span<const Batch> batches);
  void CollectOwnEnds(const Batch& batch);
  void CollectLoopbacks(std::span<const Batch> batches);
  std::vector<ServiceId> ServicesBehind(const ListenerRecord& listener) const;
  void MatchListeners();
  void MatchProxied(std::span<const Batch> batches);
  void MatchPrograms();
  // The owner that has the socket's service at the same number for TCP alone, or null.
  const Found* TcpOwnerBeside(const Destination& socket, ServiceId service) const;
  void MatchStrangers();
  void MatchNeighbours(std::span<const Batch> batches);
  void MatchLeases();
  void SettleSuspects();
  void DoubtUnfound();
  bool HasOwner(ServiceId service) const;
  // Returns whether some service took requests, though no owner has it.
  bool MatchRequests(std::span<const Batch> batches);
  bool HasHostPort(ServiceId service) const;
  bool SomeHostPortLacksOwner() const;
  // The containers' sockets that took requests, and have neither a service nor a known published port.
  absl::flat_hash_set<Destination> UnnamedSockets(std::span<const Batch> batches) const;
  void DoubtPublishers(std::span<const Batch> batches);
  void Merge(bool in_doubt);

  const Catalog& catalog_;
  HostId host_;
  std::vector<Found> found_;                     // each distinct record
  std::vector<std::vector<uint32_t>> by_batch_;  // places in `found_`
  absl::flat_hash_set<Address> servers_;         // addresses here that listen or were called
  absl::flat_hash_set<Address> sources_;         // of calls made here
  absl::flat_hash_set<std::pair<Address, Destination>> unlisted_calls_;  // from those that may be anywhere
  absl::flat_hash_set<Destination>
      neighbours_sockets_;  // a bare port covers them, but its service lacks them
  absl::flat_hash_set<Address> container_addresses_;
  absl::flat_hash_set<Address> guest_addresses_;  // called here, but not the host's
  absl::flat_hash_set<Address> loopbacks_;        // at which a socket bound to every address took requests
  // For each socket of an owner, the one catalogued service that its owners have on the same port, or
  // kNoService.
  absl::flat_hash_map<Destination, ServiceId> service_by_listener_;
  absl::flat_hash_map<Destination, ServiceId> service_by_pods_socket_;  // kNoService if several have had it
  absl::flat_hash_map<ServiceId, uint32_t> server_of_;
  std::vector<Owner> owners_;
  std::set<IdentityDoubt> doubts_;
};

}  // namespace ripplemap
