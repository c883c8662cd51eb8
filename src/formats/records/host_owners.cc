#include "formats/records/host_owners.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <tuple>

#include "engine/catalog/pods.h"
#include "formats/records/port_proxy.h"
#include "formats/records/program.h"
#include "formats/records/refusals.h"
#include "formats/records/route_keys.h"

namespace ripplemap {
namespace {

template <typename Item>
bool Has(const std::vector<Item>& list, const Item& item) {
  return std::ranges::find(list, item) != list.end();
}

}  // namespace

HostOwners::HostOwners(const Catalog& catalog, HostId host, std::span<const Batch> batches)
    : catalog_(catalog), host_(host), owners_(1) {
  Collect(batches);
  if (found_.empty()) return;
  CollectLoopbacks(batches);
  MatchListeners();
  MatchProxied(batches);
  MatchPrograms();
  MatchStrangers();
  MatchNeighbours(batches);
  MatchLeases();
  const bool in_doubt = MatchRequests(batches);
  SettleSuspects();
  DoubtPublishers(batches);
  DoubtUnfound();
  Merge(in_doubt);
}

void HostOwners::Collect(std::span<const Batch> batches) {
  const auto by_value = [](const OwnerRecord* a, const OwnerRecord* b) { return *a < *b; };
  std::map<const OwnerRecord*, uint32_t, decltype(by_value)> places;
  for (const Batch& batch : batches) {
    CollectOwnEnds(batch);
    std::vector<uint32_t>& own = by_batch_.emplace_back();
    for (const OwnerRecord& record : batch.owners) {
      const auto [entry, added] = places.try_emplace(&record, found_.size());
      own.push_back(entry->second);
      if (!added) continue;
      found_.push_back({.record = &record});
      for (const ListenerRecord& listener : record.listeners) {
        if (listener.port == 0) guest_addresses_.insert(listener.address);
        service_by_listener_[listener] = kNoService;
        if (listener.address == Address()) continue;
        servers_.insert(listener.address);
        if (!record.container.empty()) container_addresses_.insert(listener.address);
      }
    }
  }
}

void HostOwners::CollectOwnEnds(const Batch& batch) {
  // A flow exporter's records were given to this host by the catalog, so they tell nothing more.
  if (batch.header.source != Source::kAgent) return;
  Address last_server;
  Address last_client;
  bool unlisted = false;
  const auto add = [&](const auto& ends, Direction direction, bool udp) {
    if (direction != Direction::kOutbound && std::exchange(last_server, ends.server) != ends.server)
      servers_.insert(ends.server);
    if (direction == Direction::kInbound) return;
    if (std::exchange(last_client, ends.client) != ends.client) {
      sources_.insert(ends.client);
      unlisted = !ends.client.IsLoopback() && catalog_.IsUnlistedSource(ends.client, host_);
    }
    if (unlisted) unlisted_calls_.insert({ends.client, {ends.server, ends.server_port, udp}});
  };
  for (const ChannelRecord& channel : batch.channels)
    add(channel, channel.inbound ? Direction::kInbound : Direction::kOutbound, channel.udp);
  for (const FlowRecord& flow : batch.flows) add(flow.ends, flow.direction, false);
  for (const CensusRecord& entry : batch.census) {
    if (!entry.IsGroupRequest() && !CountsFailures(entry, Source::kAgent))
      add(entry, entry.direction, entry.udp);
  }
  for (const CensusRecord& entry : batch.counted_flows) add(entry, entry.direction, false);
}

void HostOwners::CollectLoopbacks(std::span<const Batch> batches) {
  for (const Batch& batch : batches) {
    absl::flat_hash_set<std::pair<uint32_t, ListenerRecord>> bound;
    for (uint32_t owner = 1; owner <= batch.owners.size(); ++owner) {
      for (const ListenerRecord& listener : batch.owners[owner - 1].listeners) bound.emplace(owner, listener);
    }
    for (const ChannelRecord& channel : batch.channels) {
      if (channel.inbound && channel.server.IsLoopback() &&
          bound.contains({channel.owner, {.port = channel.server_port, .udp = channel.udp}}))
        loopbacks_.insert(channel.server);
    }
  }
}

// A socket bound to every address gets what no other socket has asked for by address.
std::vector<ServiceId> HostOwners::ServicesBehind(const ListenerRecord& listener) const {
  std::vector<ServiceId> services;
  const bool everywhere = listener.address == Address();
  for (const Address& address : everywhere ? catalog_.OwnAddresses(host_) : std::vector{listener.address}) {
    const Destination to = {.address = address, .port = listener.port, .udp = listener.udp};
    if (everywhere && service_by_listener_.contains(to)) continue;
    const ServiceId service = catalog_.listed().FindService(host_, to);
    if (service != kNoService && std::ranges::count(services, service) == 0) services.push_back(service);
  }
  return services;
}

// Any client's UDP socket may happen to have the number of a service's TCP port. So UDP sockets count only
// for services that nobody serves on TCP.
void HostOwners::MatchListeners() {
  absl::flat_hash_set<ServiceId> on_tcp;
  absl::flat_hash_set<Destination> named;
  for (const bool udp : {false, true}) {
    for (Found& owner : found_) {
      absl::flat_hash_map<uint16_t, ServiceId> by_port;
      for (const ListenerRecord& listener : owner.record->listeners) {
        if (listener.udp != udp) continue;
        for (const ServiceId service : ServicesBehind(listener)) {
          if (udp && on_tcp.contains(service) && !Has(owner.services, service) &&
              !Has(owner.suspected, service))
            continue;
          if (!udp) on_tcp.insert(service);
          (Has(owner.record->learned, listener) ? owner.suspected : owner.services).push_back(service);
          ServiceId& only = by_port.try_emplace(listener.port, service).first->second;
          if (only != service) only = kNoService;
        }
      }
      for (const ListenerRecord& listener : owner.record->listeners) {
        const auto only = by_port.find(listener.port);
        if (listener.udp != udp || only == by_port.end()) continue;
        ServiceId& service = service_by_listener_[listener];
        service = named.insert(listener).second || service == only->second ? only->second : kNoService;
      }
    }
  }
}

// The agent learns a published port only from NAT, and all of its clients may come through the proxy.
void HostOwners::MatchProxied(std::span<const Batch> batches) {
  absl::flat_hash_map<Destination, std::map<std::string_view, std::vector<Found*>>> listening;
  for (Found& owner : found_) {
    for (const ListenerRecord& socket : owner.record->listeners)
      listening[socket][owner.record->container].push_back(&owner);
  }
  for (size_t batch = 0; batch < batches.size(); ++batch) {
    for (const auto& [proxy, socket] : ProxiedSockets(batches[batch])) {
      if (ServiceAt(socket) != kNoService) continue;
      const std::vector<ServiceId> services = found_[by_batch_[batch][proxy]].services;
      const auto& by_container = listening[socket];
      if (by_container.size() != 1) continue;  // the address may have changed hands
      for (Found* owner : by_container.begin()->second)
        owner->services.insert(owner->services.end(), services.begin(), services.end());
    }
  }
}

void HostOwners::MatchPrograms() {
  for (const ServiceId service : catalog_.listed().ServicesOn(host_)) {
    if (!catalog_.service(service).has_program()) continue;
    for (Found& owner : found_) {
      if (IsProgram(catalog_.service(service).program(), *owner.record)) owner.services.push_back(service);
    }
  }
}

const HostOwners::Found* HostOwners::TcpOwnerBeside(const Destination& socket, ServiceId service) const {
  const auto is_bare = [&](const ServiceSocket& listed) {
    return listed.port == socket.port && listed.protocol == pb::Catalog::Listener::BOTH;
  };
  if (!socket.udp || service == kNoService ||
      std::ranges::none_of(catalog_.InstanceSockets(service, host_), is_bare))
    return nullptr;
  const Found* on_tcp = nullptr;
  for (const Found& owner : found_) {
    if (!owner.record->taken.empty() || !Has(owner.services, service)) continue;
    for (const ListenerRecord& listener : owner.record->listeners) {
      if (listener.port != socket.port) continue;
      if (listener.udp) return nullptr;
      on_tcp = &owner;
    }
  }
  return on_tcp;
}

// A server that never answers and never calls is not judged by its agent, so only its place tells.
void HostOwners::MatchNeighbours(std::span<const Batch> batches) {
  absl::flat_hash_set<Destination> tried;
  for (const Batch& batch : batches) {
    for (const ChannelRecord& channel : batch.channels) {
      const Destination to = {channel.server, channel.server_port, true};
      if (!channel.inbound || !channel.udp || channel.owner == 0 || !tried.insert(to).second) continue;
      const ServiceId service = ServiceAt(to);
      const Found* tenant = TcpOwnerBeside(to, service);
      const OwnerRecord& taker = batch.owners[channel.owner - 1];
      if (tenant == nullptr || IsPortProxy(taker) || IsPortProxy(*tenant->record) ||
          (taker.taken.empty() && taker.unit == tenant->record->unit &&
           taker.container == tenant->record->container))
        continue;
      neighbours_sockets_.insert(to);
      doubts_.insert({IdentityDoubt::Kind::kNeighbour, service, NameOf(taker)});
    }
  }
}

void HostOwners::MatchStrangers() {
  for (Found& owner : found_) {
    for (const ListenerRecord& socket : owner.record->taken) {
      for (const ServiceId service : ServicesBehind(socket)) {
        // The agent's plan may be behind the catalog. But only the agent knows whether a command names just
        // one.
        const pb::Catalog::Program& program = catalog_.service(service).program();
        if (program.command().empty() && IsProgram(program, *owner.record)) continue;
        owner.displaced.push_back(service);
        std::erase(owner.services, service);
        std::erase(owner.suspected, service);
        if (TcpOwnerBeside(socket, service) == nullptr)
          doubts_.insert({IdentityDoubt::Kind::kStranger, service, NameOf(*owner.record)});
      }
    }
  }
}

void HostOwners::MatchLeases() {
  for (Found& owner : found_) {
    if (!owner.services.empty()) continue;
    // A program may have had an earlier lease, under another name.
    const InstanceLease* latest = nullptr;
    for (const auto& lease : catalog_.InstancesOn(host_)) {
      if (IsInstance(lease->data, *owner.record) && (latest == nullptr || lease->term.end > latest->term.end))
        latest = lease.get();
    }
    if (latest == nullptr) continue;
    owner.services = {latest->service};
    if (owner.record->pod.empty()) continue;
    owner.known_pod = true;
    for (const ListenerRecord& listener : owner.record->listeners) {
      ServiceId& only = service_by_pods_socket_.try_emplace(listener, latest->service).first->second;
      if (only != latest->service) only = kNoService;
    }
  }
}

// A socket that is bound to every address has also bound a floating one.
bool HostOwners::MatchRequests(std::span<const Batch> batches) {
  absl::flat_hash_set<ServiceId> without_owner;
  for (size_t batch = 0; batch < batches.size(); ++batch) {
    const ChannelRecord* last = nullptr;
    for (const ChannelRecord& channel : batches[batch].channels) {
      const auto key = [](const ChannelRecord& c) {
        return std::tie(c.server_port, c.owner, c.udp, c.server);
      };
      if (!channel.inbound || (last != nullptr && key(*last) == key(channel))) continue;
      last = &channel;
      const ServiceId service = ServiceAt({channel.server, channel.server_port, channel.udp});
      if (service == kNoService) continue;
      if (!RunsInPods(catalog_, service)) without_owner.insert(service);
      if (channel.owner == 0) continue;
      Found& owner = found_[by_batch_[batch][channel.owner - 1]];
      if (Has(owner.suspected, service) || Has(owner.displaced, service)) continue;
      if (catalog_.WorkloadOf(service) == nullptr) {
        owner.services.push_back(service);
      } else if (!Has(owner.services, service) && !IsPortProxy(*owner.record) && !owner.known_pod) {
        owner.displaced.push_back(service);
        doubts_.insert({IdentityDoubt::Kind::kStranger, service, NameOf(*owner.record)});
      }
    }
  }
  for (const Found& owner : found_) {
    for (const auto* list : {&owner.services, &owner.suspected, &owner.displaced}) {
      for (const ServiceId service : *list) without_owner.erase(service);
    }
  }
  return !without_owner.empty();
}

bool HostOwners::HasOwner(ServiceId service) const {
  return std::ranges::any_of(found_, [&](const Found& owner) { return Has(owner.services, service); });
}

// Only traffic shows where a rule leads, and whoever answers there may be a stand-in.
void HostOwners::SettleSuspects() {
  for (const Found& owner : found_) {
    for (const ServiceId service : owner.suspected) {
      if (!HasOwner(service)) doubts_.insert({IdentityDoubt::Kind::kUnnamed, service, NameOf(*owner.record)});
    }
  }
  for (Found& owner : found_) {
    if (owner.services.empty()) {
      owner.may_have_more = !owner.suspected.empty();
    } else {
      owner.services.insert(owner.services.end(), owner.suspected.begin(), owner.suspected.end());
    }
  }
}

void HostOwners::DoubtUnfound() {
  if (std::ranges::none_of(found_, [](const Found& owner) { return owner.record->has_unwatched_guests; }))
    return;
  for (const ServiceId service : catalog_.listed().ServicesOn(host_)) {
    if (!HasOwner(service)) doubts_.insert({IdentityDoubt::Kind::kUnfound, service});
  }
}

bool HostOwners::HasHostPort(ServiceId service) const {
  return std::ranges::any_of(catalog_.InstanceSockets(service, host_), [&](const ServiceSocket& socket) {
    return !socket.shared && !catalog_.IsContainers(socket.address);
  });
}

bool HostOwners::SomeHostPortLacksOwner() const {
  absl::flat_hash_set<ServiceId> owned;
  for (const Found& owner : found_) {
    if (!IsPortProxy(*owner.record)) owned.insert(owner.services.begin(), owner.services.end());
  }
  return std::ranges::any_of(catalog_.listed().ServicesOn(host_), [&](ServiceId service) {
    return !owned.contains(service) && HasHostPort(service);
  });
}

absl::flat_hash_set<Destination> HostOwners::UnnamedSockets(std::span<const Batch> batches) const {
  absl::flat_hash_set<Destination> sockets;
  for (const Batch& batch : batches) {
    for (const ChannelRecord& channel : batch.channels) {
      if (channel.inbound && guest_addresses_.contains(channel.server))
        sockets.insert({channel.server, channel.server_port, channel.udp});
    }
  }
  for (const Batch& batch : batches) {
    for (const auto& [proxy, socket] : ProxiedSockets(batch)) sockets.erase(socket);
  }
  absl::erase_if(sockets, [&](const Destination& socket) { return ServiceAt(socket) != kNoService; });
  return sockets;
}

// Only its use shows where a published port leads. A service's clients may all dial its container instead.
void HostOwners::DoubtPublishers(std::span<const Batch> batches) {
  if (guest_addresses_.empty() || !SomeHostPortLacksOwner()) return;
  const absl::flat_hash_set<Destination> unnamed = UnnamedSockets(batches);
  for (Found& owner : found_) {
    const auto is_unnamed = [&](const ListenerRecord& socket) { return unnamed.contains(socket); };
    owner.may_have_more |= !owner.services.empty() && !owner.known_pod &&
                           std::ranges::any_of(owner.record->listeners, is_unnamed);
  }
}

void HostOwners::Merge(bool in_doubt) {
  std::map<std::pair<std::vector<ServiceId>, std::string>, std::vector<Found*>> groups;
  for (Found& owner : found_) {
    if (owner.may_have_more) continue;
    std::vector<ServiceId>& services = owner.services;
    std::ranges::sort(services);
    services.erase(std::unique(services.begin(), services.end()), services.end());
    const std::string name = services.empty() ? NameOf(*owner.record) : "";
    if (!services.empty() || (!in_doubt && !name.empty())) groups[{services, name}].push_back(&owner);
  }
  for (const auto& [key, members] : groups) {
    const auto place = static_cast<uint32_t>(owners_.size());
    Owner& owner = owners_.emplace_back(Owner{.services = key.first, .name = NameOf(*members[0]->record)});
    for (Found* member : members) {
      member->place = place;
      owner.name = std::min(owner.name, NameOf(*member->record));
      owner.keys.push_back(KeyOfOwner(member->record));
    }
    std::ranges::sort(owner.keys);
    owner.keys.erase(std::unique(owner.keys.begin(), owner.keys.end()), owner.keys.end());
    for (const ServiceId service : owner.services) {
      if (const auto [entry, added] = server_of_.emplace(service, place); !added)
        entry->second = kUnknownOwner;
    }
  }
  for (uint32_t place = 0; place < owners_.size(); ++place) {
    if (owners_[place].services.size() == 1) server_of_[owners_[place].services[0]] = place;
  }
}

uint32_t HostOwners::Find(size_t batch, uint32_t owner) const {
  return owner == 0 ? kUnknownOwner : found_[by_batch_[batch][owner - 1]].place;
}

uint32_t HostOwners::ServerOf(ServiceId service) const {
  const auto found = server_of_.find(service);
  return found == server_of_.end() ? kUnknownOwner : found->second;
}

ServiceId HostOwners::ServiceAt(const Destination& to) const {
  if (to.udp && neighbours_sockets_.contains(to)) return kNoService;
  if (!service_by_pods_socket_.empty() && catalog_.listed().FindService(host_, to) == kNoService) {
    auto socket = service_by_pods_socket_.find(to);
    if (socket == service_by_pods_socket_.end() && catalog_.listed().FindHost(to.address, host_) == host_)
      socket = service_by_pods_socket_.find({.port = to.port, .udp = to.udp});
    if (socket != service_by_pods_socket_.end()) return socket->second;
  }
  const ServiceId listed = catalog_.FindService(host_, to);
  const Catalog::Server elsewhere = listed == kNoService ? catalog_.FindServer(host_, to) : Catalog::Server();
  // A bare port leaves out the stub resolver's addresses, though the service itself may answer there.
  const bool answered_here = loopbacks_.contains(to.address);
  if (listed != kNoService || (elsewhere.host == host_ && !answered_here)) return listed;
  // A floating address has moved from one instance to another.
  if (elsewhere.service != kNoService && !catalog_.IsContainers(to.address) &&
      std::ranges::count(catalog_.ServicesOn(host_), elsewhere.service) > 0) {
    return elsewhere.service;
  }
  auto socket = service_by_listener_.find(to);
  if (socket == service_by_listener_.end() && !guest_addresses_.contains(to.address))
    socket = service_by_listener_.find({.port = to.port, .udp = to.udp});
  return socket == service_by_listener_.end() ? kNoService : socket->second;
}

}  // namespace ripplemap
