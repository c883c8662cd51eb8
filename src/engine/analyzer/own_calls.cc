#include "engine/analyzer/own_calls.h"

#include <algorithm>
#include <set>

#include "plumbing/base/packed_addresses.h"

#include "engine/catalog/probes.h"

namespace ripplemap {
namespace {

using Client = std::pair<HostId, Address>;
const Client kEveryClient = {kNoHost, {}};

Client PeerOf(const OtherTraffic& other) {
  return {other.peer, other.peer == kNoHost ? other.peer_address : Address()};
}

bool MayBe(ServiceId service, uint32_t owner, const HostSpan& span) {
  return owner == kUnknownOwner || std::ranges::count(span.owners[owner].services, service) > 0;
}

struct Requests {
  std::set<Client> clients;
  bool datagrams = false;
};

Requests RequestsTo(ServiceId service, const HostSpan& span) {
  Requests requests;
  for (const Channel& channel : span.channels) {
    if (!channel.inbound || channel.service != service) continue;
    requests.datagrams |= channel.udp || std::ranges::any_of(channel.uses, [](const Channel::Use& use) {
                            return use.socket.udp;
                          });
    for (const Channel::Peer& peer : channel.peers) {
      if (peer.host != kNoHost) requests.clients.emplace(peer.host, Address());
    }
  }
  for (const OtherTraffic& other : span.other) {
    if (!other.inbound || other.service != service) continue;
    requests.datagrams |= other.kind == OtherTraffic::Kind::kUdp;
    requests.clients.insert(PeerOf(other));
  }
  return requests;
}

// Whether any owner on this host that passes the test calls the service.
bool IsCalledBy(const auto& test, ServiceId service, const HostSpan& span) {
  const auto is_call = [&](const auto& calls) {
    return !calls.inbound && calls.service == service && test(calls.owner);
  };
  return std::ranges::any_of(span.channels, is_call) || std::ranges::any_of(span.other, is_call);
}

// Whether the call has no known owner, and goes to a known program on this host that is seen to pass nothing
// to the service. A tunnel's or a forwarder's traffic is like that, and would otherwise spare every service
// here.
bool EndsAtKnownProgram(const OtherTraffic& call, ServiceId service, const HostSpan& span) {
  if (call.inbound || call.service != kNoService || call.owner != kUnknownOwner || call.peer != span.host)
    return false;
  bool is_known = false;
  for (const UnlistedServer& server : span.unlisted_servers) {
    if (server.port != call.server_port || !server.path.empty() ||
        server.udp != (call.kind == OtherTraffic::Kind::kUdp))
      continue;
    const auto is_it = [&](uint32_t owner) { return owner == server.owner || owner == kUnknownOwner; };
    if (server.owner == kUnknownOwner || IsCalledBy(is_it, service, span)) return false;
    is_known = true;
  }
  return is_known;
}

// A call comes back within moments, so one span shows both of its ends.
std::set<Client> OwnClients(ServiceId service, const Catalog& catalog, const HostSpan& span) {
  std::optional<Requests> found;
  const auto requests = [&]() -> const Requests& {
    return found ? *found : found.emplace(RequestsTo(service, span));
  };
  const std::span<const HostId> hosts = catalog.HostsOf(service);
  std::set<Client> own;
  bool from_its_hosts = false;
  for (const Channel& channel : span.channels) {
    if (channel.inbound || channel.service != service || !MayBe(service, channel.owner, span)) continue;
    // A reply alone is to a call that is older than the agent, which is why nobody owns it.
    if (channel.owner == kUnknownOwner && std::ranges::none_of(channel.peers, &Channel::Peer::requests))
      continue;
    from_its_hosts = true;
    // A balancer may hand a call on from any address.
    const auto is_balanced = [&](const Channel::Peer& peer) {
      return peer.host == kNoHost ||
             (peer.host == span.host && !requests().clients.contains({span.host, {}}));
    };
    if (std::ranges::any_of(catalog.InstanceSockets(service, span.host), &ServiceSocket::shared) &&
        std::ranges::any_of(channel.peers, is_balanced)) {
      own.insert(kEveryClient);
    }
  }
  // A server that the catalog lacks may be a proxy.
  for (const OtherTraffic& other : span.other) {
    // Pods on the node's network have its address too.
    const uint32_t owner = span.owners[other.owner].name == kNodeOwner ? kUnknownOwner : other.owner;
    if (other.inbound || other.service != kNoService || !MayBe(service, owner, span)) continue;
    if (other.kind == OtherTraffic::Kind::kUnix) continue;
    if (other.kind == OtherTraffic::Kind::kUdp && !requests().datagrams) continue;
    // A connection has no owner until it sends, and its requests then get an entry of their own.
    const bool is_idle = other.kind == OtherTraffic::Kind::kOpen && span.sensor == Sensor::kOwners;
    if (owner == kUnknownOwner && (other.count == other.silent || is_idle)) continue;
    if (EndsAtKnownProgram(other, service, span)) continue;
    from_its_hosts |= std::ranges::count(hosts, other.peer) > 0;
    if (requests().clients.contains(PeerOf(other))) own.insert(PeerOf(other));
  }
  if (!from_its_hosts) return own;
  for (const HostId host : hosts) own.emplace(host, Address());
  return own;
}

// A call to a server that the catalog lacks may go on through others, and return from any address or host
// that runs no listed service. One over a Unix socket may also return from a proxy beside any instance.
std::set<Client> UnsureClients(ServiceId service, const Catalog& catalog, const HostSpan& span) {
  bool by_tcp = false;
  bool by_unix = false;
  for (const OtherTraffic& other : span.other) {
    if (other.inbound || other.kind == OtherTraffic::Kind::kUdp) continue;
    // Every host has some connection with no known owner, so that would say nothing of this service.
    if (other.owner == kUnknownOwner || !MayBe(service, other.owner, span)) continue;
    by_unix |= other.kind == OtherTraffic::Kind::kUnix;
    by_tcp |= other.service == kNoService;
  }
  if (!by_tcp && !by_unix) return {};
  std::set<Client> unsure = RequestsTo(service, span).clients;
  std::erase_if(unsure, [&](const Client& client) {
    if (client.first == kNoHost) return false;
    const auto& there = catalog.ServicesOn(client.first);
    return !there.empty() && !(by_unix && std::ranges::count(there, service) > 0);
  });
  return unsure;
}

// An unknown owner's calls are left out: those of a neighbour may well lead to the service.
void AddListedProxies(ServiceId service, const Catalog& catalog, const HostSpan& span,
                      ReturningCalls& returning, std::set<Client>& own, std::set<Client>& unsure) {
  for (const Channel& requests : span.channels) {
    if (!requests.inbound || requests.service != service) continue;
    for (const Channel& calls : span.channels) {
      if (calls.inbound || calls.service == service || calls.owner == kUnknownOwner ||
          !MayBe(service, calls.owner, span))
        continue;
      const ReturningCalls::Ways ways = returning.Add(calls, requests);
      if (ways.last_hop != kNoHost) unsure.emplace(ways.last_hop, Address());
      if (!ways.from_callee) continue;
      for (const HostId host : catalog.HostsOf(calls.service)) own.emplace(host, Address());
    }
  }
}

// Returns whether any is new.
bool Remember(const std::set<Client>& found, SpanId span, std::map<Client, SpanId>& clients) {
  std::erase_if(clients,
                [&](const auto& entry) { return span > entry.second + OwnCalls::kMemory / kSpanLength; });
  auto addresses = static_cast<size_t>(std::distance(clients.lower_bound(kEveryClient), clients.end()));
  bool news = false;
  for (const Client& client : found) {
    const bool fits =
        client.first != kNoHost || clients.contains(client) || addresses++ < OwnCalls::kMostAddresses;
    news |= clients.insert_or_assign(fits ? client : kEveryClient, span).second;
  }
  return news;
}

void Describe(const std::map<Client, SpanId>& clients, pb::OwnClients& described) {
  described.set_all(clients.contains(kEveryClient));
  if (described.all()) return;
  std::vector<Address> addresses;
  for (const auto& [client, span] : clients)
    client.first == kNoHost ? addresses.push_back(client.second) : described.add_hosts(client.first);
  described.set_addresses(PackAddresses(addresses));
}

}  // namespace

bool OwnCalls::Add(const Catalog& catalog, const HostSpan& span) {
  bool news = false;
  decltype(clients_) kept;
  for (const ServiceId service : catalog.ServicesOn(span.host)) {
    Clients clients = std::move(clients_[service]);
    std::set<Client> own = OwnClients(service, catalog, span);
    std::set<Client> unsure = UnsureClients(service, catalog, span);
    // A call that seems to end at a known program may yet go on, and return by way of others.
    const auto ends = [&](const OtherTraffic& call) { return EndsAtKnownProgram(call, service, span); };
    if (std::ranges::any_of(span.other, ends)) {
      for (const HostId host : catalog.HostsOf(service)) unsure.emplace(host, Address());
    }
    AddListedProxies(service, catalog, span, returning_, own, unsure);
    news |= Remember(own, span.span, clients.own);
    news |= Remember(unsure, span.span, clients.unsure);
    if (!clients.own.empty() || !clients.unsure.empty()) kept[service] = std::move(clients);
  }
  clients_ = std::move(kept);
  return news;
}

std::set<ServiceId> OwnCalls::SparingNeighbours(HostId host) const {
  std::set<ServiceId> sparing;
  for (const auto& [service, clients] : clients_) {
    if (clients.own.contains({host, {}}) || clients.own.contains(kEveryClient)) sparing.insert(service);
  }
  return sparing;
}

void OwnCalls::AddWishes(pb::Wishes& wishes) const {
  for (const auto& [service, clients] : clients_) {
    pb::Wish& wish = *wishes.add_list();
    wish.set_kind(pb::Wish::OWN_CALLS);
    wish.set_caller(service);
    wish.set_service(service);
    Describe(clients.own, *wish.mutable_own_clients());
    if (!clients.unsure.empty()) Describe(clients.unsure, *wish.mutable_own_clients()->mutable_unsure());
  }
}

}  // namespace ripplemap
