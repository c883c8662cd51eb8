#include "engine/catalog/catalog.h"

#include <algorithm>

#include "engine/catalog/lease_book.h"

namespace ripplemap {
namespace {

const LeaseIndex::Service* LeasesOf(const Catalog& catalog, ServiceId id) {
  const LeaseIndex::Service* entry = catalog.leases() ? catalog.leases()->services.Find(id) : nullptr;
  return entry != nullptr && entry->workload ? entry : nullptr;
}

const LeaseIndex::Host* LeasesOn(const Catalog& catalog, HostId id) {
  return catalog.leases() ? catalog.leases()->hosts.Find(id) : nullptr;
}

void AddGateways(const pb::SourceHost* node, std::vector<Address>& addresses) {
  if (node == nullptr) return;
  for (const std::string& text : node->gateways()) {
    if (const auto address = Address::Parse(text)) addresses.push_back(*address);
  }
}

// Of all services, for kNoService. A container's is left out where `server` would take it for another's.
std::vector<Address> LeasedAddresses(const Catalog& catalog, ServiceId service, HostId client,
                                     HostId server) {
  std::vector<Address> addresses;
  for (const auto& lease : catalog.InstancesOn(client)) {
    if (!lease->term.open() || (service != kNoService && service != lease->service)) continue;
    std::ranges::copy_if(lease->addresses, std::back_inserter(addresses), [&](const Address& address) {
      return !lease->data.pod_uid().empty() || catalog.FindHost(address, server) == client;
    });
  }
  std::ranges::sort(addresses);
  return addresses;
}

}  // namespace

Catalog::Catalog(pb::Catalog data) : listed_(std::make_shared<const ListedCatalog>(std::move(data))) {
  if (!listed_->data().has_leases()) return;
  LeaseBook book(*this);
  book.Apply(listed_->data().leases());
  book.ReopenUnheard();
  leases_ = book.catalog()->leases();
}

Catalog Catalog::During(Micros from, Micros until) const {
  Catalog copy = *this;
  copy.time_ = {from, until};
  return copy;
}

Catalog Catalog::WithLeases(std::shared_ptr<const LeaseIndex> leases) const {
  Catalog copy = *this;
  copy.leases_ = std::move(leases);
  return copy;
}

Catalog Catalog::WithoutDisputed(const Catalog& other) const {
  Catalog copy = *this;
  copy.listed_ = std::make_shared<const ListedCatalog>(listed_->WithoutDisputed(*other.listed_));
  return copy;
}

Catalog Catalog::WithRetiredHosts() const {
  Catalog copy = *this;
  copy.listed_ = std::make_shared<const ListedCatalog>(listed_->WithRetiredHosts());
  return copy;
}

std::span<const HostId> Catalog::HostsOf(ServiceId id) const {
  const LeaseIndex::Service* entry = LeasesOf(*this, id);
  return entry == nullptr ? listed_->HostsOf(id) : entry->hosts;
}

std::span<const ServiceId> Catalog::ServicesOn(HostId id) const {
  const LeaseIndex::Host* entry = LeasesOn(*this, id);
  return entry == nullptr ? listed_->ServicesOn(id) : entry->services;
}

const pb::Workload* Catalog::WorkloadOf(ServiceId id) const {
  const LeaseIndex::Service* entry = LeasesOf(*this, id);
  return entry == nullptr ? nullptr : entry->workload.get();
}

const pb::SourceHost* Catalog::NodeOf(HostId id) const {
  const LeaseIndex::Host* entry = LeasesOn(*this, id);
  return entry == nullptr ? nullptr : entry->node.get();
}

InstanceLeases Catalog::InstancesOf(ServiceId id) const {
  const LeaseIndex::Service* entry = LeasesOf(*this, id);
  return entry == nullptr ? InstanceLeases() : entry->leases;
}

InstanceLeases Catalog::InstancesOn(HostId id) const {
  const LeaseIndex::Host* entry = LeasesOn(*this, id);
  return entry == nullptr ? InstanceLeases() : entry->leases;
}

std::string_view Catalog::WhyUnvouched(ServiceId id) const {
  const pb::Workload* workload = WorkloadOf(id);
  return workload == nullptr ? std::string_view() : leases_->WhyUnvouched(workload->source(), time_);
}

bool Catalog::IsUnheardOn(ServiceId id, HostId host) const {
  const pb::SourceHost* node = NodeOf(host);
  return node != nullptr && !node->doubt().empty() && time_.end > node->doubted_since_us() &&
         WorkloadOf(id) != nullptr;
}

HostId Catalog::FindHost(const Address& address) const {
  const HostId host = listed_->FindHost(address);
  return host != kNoHost || !leases_ ? host : leases_->FindHost(address, kNoHost, time_);
}

HostId Catalog::FindHost(const Address& address, HostId seen_on) const {
  const HostId host = listed_->FindHost(address, seen_on);
  return host != kNoHost || !leases_ ? host : leases_->FindHost(address, seen_on, time_);
}

bool Catalog::IsContainers(const Address& address) const {
  if (listed_->IsContainers(address)) return true;
  const LeaseIndex::Leases* leases = leases_ ? leases_->by_address.Find(address) : nullptr;
  return leases != nullptr && listed_->FindHost(address) == kNoHost &&
         std::ranges::any_of(*leases, [](const auto& lease) { return lease->data.pod_uid().empty(); });
}

ServiceId Catalog::FindLessee(const Address& address, HostId seen_on) const {
  const InstanceLease* lease = leases_ ? leases_->FindLease(address, seen_on, time_).entry : nullptr;
  return lease == nullptr ? kNoService : lease->service;
}

bool Catalog::ChangesHands(const Address& address, HostId seen_on) const {
  return leases_ && leases_->FindLease(address, seen_on, time_).disputed;
}

ServiceId Catalog::FindService(HostId host, const Destination& to) const {
  const ServiceId service = listed_->FindService(host, to);
  if (service != kNoService || !leases_) return service;
  if (to.address == Address() || listed_->FindHost(to.address, host) == host)
    return IsContainers(to.address) ? kNoService : leases_->FindAtHostPort(host, to, time_);
  const InstanceLease* lease = leases_->FindLease(to.address, host, time_).entry;
  return lease != nullptr && lease->host == host ? lease->service : kNoService;
}

Catalog::Server Catalog::FindServer(HostId caller, const Destination& to) const {
  const Server listed = listed_->FindServer(caller, to);
  if (listed.service != kNoService || !leases_) return listed;
  if (const LeaseIndex::Share* share = leases_->FindShare(to, caller, time_);
      share != nullptr && to.address != Address())
    return {.service = share->service};
  const HostId on = FindHost(to.address, caller);
  if (on == kNoHost) return {};
  if (listed.host != kNoHost) {
    const LeaseIndex::Share* node_port = leases_->FindShare({.port = to.port, .udp = to.udp}, on, time_);
    if (node_port != nullptr && node_port->source == leases_->SourceOf(on))
      return {.service = node_port->service};
  }
  return {.host = on,
          .service = listed.host == kNoHost ? FindLessee(to.address, caller) : FindService(on, to)};
}

uint16_t Catalog::TargetPort(ServiceId id, const Destination& to) const {
  if (!leases_) return to.port;
  const bool is_hosts = listed_->FindHost(to.address) != kNoHost;
  const auto* shares = leases_->shares.Find({is_hosts ? Address() : to.address, to.port, to.udp});
  if (shares == nullptr) return to.port;
  const auto share = std::ranges::find(*shares, id, &LeaseIndex::Share::service);
  return share == shares->end() || share->target_port == 0 ? to.port : share->target_port;
}

std::vector<uint16_t> Catalog::PortsOf(ServiceId id) const {
  const LeaseIndex::Service* entry = LeasesOf(*this, id);
  if (entry == nullptr) return listed_->PortsOf(id);
  std::vector<uint16_t> ports;
  const auto add = [&](const pb::WorkloadPort& port) {
    if (std::ranges::count(ports, port.port()) == 0) ports.push_back(static_cast<uint16_t>(port.port()));
  };
  std::ranges::for_each(entry->workload->ports(), add);
  if (!ports.empty()) return ports;
  for (const auto& lease : entry->leases) std::ranges::for_each(lease->data.host_ports(), add);
  return ports;
}

std::span<const ServiceSocket> Catalog::InstanceSockets(ServiceId id, HostId host) const {
  if (const LeaseIndex::Host* entry = LeasesOn(*this, host)) {
    if (const auto found = entry->sockets.find(id); found != entry->sockets.end()) return found->second;
  }
  return listed_->InstanceSockets(id, host);
}

std::vector<ServiceSocket> Catalog::ServerSockets(ServiceId id, HostId caller) const {
  if (WorkloadOf(id) == nullptr) return listed_->ServerSockets(id, caller);
  std::vector<ServiceSocket> sockets;
  for (const HostId on : HostsOf(id)) {
    for (const ServiceSocket& socket : InstanceSockets(id, on)) {
      if (on == caller || !socket.address.IsLoopback()) sockets.push_back(socket);
    }
  }
  return sockets;
}

std::vector<Address> Catalog::ClientAddresses(HostId client, HostId server) const {
  std::vector<Address> addresses = listed_->ClientAddresses(client, server);
  AddGateways(NodeOf(client), addresses);
  std::ranges::copy(LeasedAddresses(*this, kNoService, client, server), std::back_inserter(addresses));
  return addresses;
}

std::vector<Address> Catalog::CallerAddresses(ServiceId caller, HostId client, HostId server) const {
  std::vector<Address> addresses = LeasedAddresses(*this, caller, client, server);
  // A call that leaves its cluster is usually masqueraded, and so is a pod's call that comes back to it.
  // A container's is once it leaves its host.
  const bool as_host = addresses.empty() || IsContainers(addresses.front()) ||
                       (server != kNoHost && leases_->SourceOf(server) != leases_->SourceOf(client));
  if (as_host) std::ranges::copy(listed_->ClientAddresses(client, server), std::back_inserter(addresses));
  if (as_host || client == server) AddGateways(NodeOf(client), addresses);
  return addresses;
}

}  // namespace ripplemap
