// The leases by ID and by address, for Catalog to read and LeaseBook to write.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "engine/catalog/catalog.h"
#include "engine/catalog/shared_table.h"

namespace ripplemap {

// Its first address, and its length in the 128 bits of an Address.
using PodRange = std::pair<Address, int>;
std::optional<PodRange> ParsePodRange(std::string_view cidr);

struct LeaseIndex {
  using Leases = std::vector<std::shared_ptr<const InstanceLease>>;

  struct Service {
    std::shared_ptr<const pb::Workload> workload;
    Leases leases;
    std::vector<HostId> hosts;
  };
  struct Host {
    std::shared_ptr<const pb::SourceHost> node;
    Leases leases;
    std::vector<ServiceId> services;  // the listed ones too
    absl::flat_hash_map<ServiceId, std::vector<ServiceSocket>> sockets;
  };
  struct Share {
    ServiceId service = kNoService;
    LeaseTerm term;
    std::string source;
    uint16_t target_port = 0;
  };
  // Who had something at some time.
  template <typename Entry>
  struct Holder {
    const Entry* entry = nullptr;
    bool disputed = false;  // `entry` is then null
  };

  // Each undoes what the last one for that ID did. Null leaves it at that.
  void SetWorkload(ServiceId id, std::shared_ptr<const pb::Workload> workload);
  void SetNode(HostId id, std::shared_ptr<const pb::SourceHost> node);
  void Add(const std::shared_ptr<const InstanceLease>& lease);
  void Remove(const std::shared_ptr<const InstanceLease>& lease);
  // Brings the lists of hosts, services and sockets up to date with those changes.
  void Finish(const ListedCatalog& listed);

  // Clusters may use the same addresses, so that of `seen_on` comes first. An address at which several hosts
  // have a container means something only on each of those.
  Holder<InstanceLease> FindLease(const Address& address, HostId seen_on, const LeaseTerm& time) const;
  const Share* FindShare(const Destination& to, HostId seen_on, const LeaseTerm& time) const;
  HostId FindHost(const Address& address, HostId seen_on, const LeaseTerm& time) const;
  ServiceId FindAtHostPort(HostId host, const Destination& to, const LeaseTerm& time) const;
  std::string_view WhyUnvouched(const std::string& source, const LeaseTerm& time) const;
  // Whether the address lies among those of some source's pods, at a time that the source missed.
  bool MayBeUnknownPod(const Address& address, const LeaseTerm& time) const;
  std::string_view SourceOf(HostId host) const;

  SharedTable<ServiceId, Service> services;
  SharedTable<HostId, Host> hosts;
  SharedTable<Address, Leases> by_address;
  SharedTable<Destination, std::vector<Share>> shares;
  SharedTable<PodRange, std::vector<HostId>> ranges;  // a gateway is a range of one
  std::set<int, std::greater<>> range_lengths;
  std::map<std::pair<Address, std::string>, size_t> pods_in_network;  // by PodNetworkOf, and source
  std::map<std::string, pb::SourceState> sources;
  Micros kept_from = 0;
  // Until Finish.
  std::set<ServiceId> edited_services;
  std::set<HostId> edited_hosts;
};

// What differs between the leases of two catalogs of one version, in rising order.
struct LeaseChanges {
  std::vector<ServiceId> services;
  std::vector<HostId> hosts;
};
// A source that comes into doubt, or out of it, changes all that it gave.
LeaseChanges CompareLeases(const Catalog& before, const Catalog& after);

}  // namespace ripplemap
