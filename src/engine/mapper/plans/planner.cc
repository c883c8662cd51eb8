#include "engine/mapper/plans/planner.h"

#include <absl/container/btree_set.h>
#include <absl/hash/hash.h>
#include <absl/strings/str_join.h>
#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <array>
#include <functional>
#include <map>

#include "engine/catalog/plan_sockets.h"
#include "engine/catalog/pods.h"
#include "engine/mapper/plans/call_plans.h"
#include "engine/mapper/plans/plan_shares.h"
#include "plumbing/base/packed_addresses.h"

namespace ripplemap {
namespace {

// Flow exporters report in bursts, up to a minute or so apart.
constexpr Micros kLongestUnheard = 90 * kSecond;

// Adds a serialized message to a serialized one, as the field with that number.
void AppendField(int number, std::string_view message, std::string& to) {
  using google::protobuf::io::CodedOutputStream;
  constexpr uint32_t kLengthDelimited = 2;
  std::array<uint8_t, 10> start{};
  uint8_t* end = CodedOutputStream::WriteTagToArray(number << 3 | kLengthDelimited, start.data());
  end = CodedOutputStream::WriteVarint32ToArray(message.size(), end);
  to.append(reinterpret_cast<const char*>(start.data()), end - start.data()).append(message);
}

// A rule names only its callers' pods, so that their neighbours' rollouts leave it as it is.
std::vector<Address> AddressesOf(std::span<const ServiceId> callers, HostId client, HostId server,
                                 const Catalog& catalog) {
  if (callers.empty()) return catalog.ClientAddresses(client, server);
  absl::btree_set<Address> addresses;
  for (const ServiceId caller : callers) {
    for (const Address& address : catalog.CallerAddresses(caller, client, server)) addresses.insert(address);
  }
  return {addresses.begin(), addresses.end()};
}

// The clients that any of a service's hosts has named.
struct ClientUnion {
  bool all = false;
  absl::btree_set<HostId> hosts;
  absl::btree_set<std::string> packed_addresses;

  void Add(const pb::OwnClients& clients) {
    all |= clients.all();
    hosts.insert(clients.hosts().begin(), clients.hosts().end());
    if (!clients.addresses().empty()) packed_addresses.insert(clients.addresses());
  }

  pb::OwnClients AsSeenBy(ServiceId service, HostId server, const Catalog& catalog) const {
    pb::OwnClients clients;
    clients.set_all(all);
    std::vector<Address> addresses;
    for (const HostId id : hosts) {
      clients.add_hosts(id);
      const bool in_pods =
          RunsInPods(catalog, service) && std::ranges::count(catalog.ServicesOn(id), service) > 0;
      std::ranges::copy(
          in_pods ? catalog.CallerAddresses(service, id, server) : catalog.ClientAddresses(id, server),
          std::back_inserter(addresses));
    }
    clients.set_addresses(PackAddresses(addresses) + absl::StrJoin(packed_addresses, ""));
    return clients;
  }
};

}  // namespace

// Addresses and instances may have changed, so every rule is made again.
void Planner::SetCatalog(const Catalog& catalog) {
  const std::vector<Host> old = std::exchange(hosts_, std::vector<Host>(catalog.host_count()));
  pb::Wishes wishes;
  for (HostId id = 0; id < old.size(); ++id) {
    if (wishes.ParseFromString(old[id].wishes)) SetWishes(id, wishes, catalog);
    hosts_[id].heard = old[id].heard;
    hosts_[id].reports = old[id].reports;
    hosts_[id].holds = old[id].holds;
    hosts_[id].last_heard = old[id].last_heard;
  }
}

void Planner::FollowLeases(const Catalog& catalog, std::span<const ServiceId> services,
                           std::span<const HostId> hosts) {
  if (services.empty() && hosts.empty()) return;
  const auto has_changed = [&](ServiceId service) { return std::ranges::binary_search(services, service); };
  pb::Wishes wishes;
  for (HostId id = 0; id < hosts_.size(); ++id) {
    Host& host = hosts_[id];
    if (!std::ranges::binary_search(hosts, id) && std::ranges::none_of(host.follows, has_changed)) continue;
    host.due = true;
    host.own_hash = 0;
    SetReplyRules(id, {}, catalog);
    if (wishes.ParseFromString(std::exchange(host.wishes, {}))) SetWishes(id, wishes, catalog);
  }
  for (const ServiceId service : services) {
    if (!shard_.Has(service)) continue;
    for (const HostId sibling : catalog.HostsOf(service)) hosts_[sibling].due = true;
  }
}

void Planner::SetWishes(HostId id, const pb::Wishes& wishes, const Catalog& catalog) {
  std::vector<const pb::Wish*> mine;
  std::string bytes;
  std::string one;
  size_t own_hash = 0;
  for (const pb::Wish& wish : wishes.list()) {
    if (!shard_.Has(wish.caller())) continue;
    mine.push_back(&wish);
    wish.SerializeToString(&one);
    AppendField(pb::Wishes::kListFieldNumber, one, bytes);
    if (wish.kind() != pb::Wish::ON_REPLIES) own_hash = absl::HashOf(own_hash, one);
  }
  if (bytes == hosts_[id].wishes) return;
  hosts_[id].wishes = bytes;
  hosts_[id].follows.clear();
  for (const pb::Wish* wish : mine) {
    if (catalog.service(wish->service()).leased() &&
        (wish->kind() == pb::Wish::WHOLE_RECORDS || std::ranges::count(wish->servers(), kNoHost) > 0))
      hosts_[id].follows.push_back(wish->service());
  }
  if (std::exchange(hosts_[id].own_hash, own_hash) != own_hash) SetOwnRules(id, mine, catalog);
  SetReplyRules(id, RepliesAskedFor(mine, catalog), catalog);
  SetCallRules(id, mine, catalog);
}

void Planner::SetSensor(HostId id, Sensor sensor) {
  const bool holds = sensor != Sensor::kConnections;
  hosts_[id].due |= std::exchange(hosts_[id].holds, holds) != holds;
}

void Planner::SetOwnRules(HostId id, std::span<const pb::Wish* const> wishes, const Catalog& catalog) {
  std::map<ServiceId, pb::InstancePlan> instances;
  absl::btree_set<uint32_t> ports;
  absl::btree_map<ServiceId, pb::OwnClients> own_clients;
  pb::HostPlan plan;
  hosts_[id].swapped.clear();
  for (const pb::Wish* wish : wishes) {
    if (wish->kind() == pb::Wish::ON_REQUESTS) {
      KeepKeener(wish->rule(), *instances[wish->service()].mutable_on_requests());
    } else if (wish->kind() == pb::Wish::SWAPS && !catalog.host(id).agentless()) {
      *instances[wish->service()].mutable_swap() = wish->rule();
      hosts_[id].swapped.push_back(wish->service());
    } else if (wish->kind() == pb::Wish::OWN_CALLS) {
      own_clients[wish->service()] = wish->own_clients();
    } else if (wish->kind() == pb::Wish::RECORDING) {
      plan.add_recording(wish->recording());
    } else if (wish->kind() == pb::Wish::WHOLE_RECORDS) {
      for (const ServiceSocket& socket : catalog.ServerSockets(wish->service(), id))
        ports.insert(socket.port);
    }
  }
  Host& host = hosts_[id];
  const auto same = [](const auto& a, const auto& b) {
    return a.first == b.first && a.second.SerializeAsString() == b.second.SerializeAsString();
  };
  if (!std::ranges::equal(own_clients, host.own_clients, same)) MakeSiblingsDue(id, catalog);
  host.own_clients = std::move(own_clients);
  host.own_rules.clear();
  for (const auto& [service, instance] : instances) host.own_rules[service] = instance.SerializeAsString();
  plan.mutable_whole_ports()->Assign(ports.begin(), ports.end());
  host.whole_ports = plan.SerializeAsString();
  host.due = true;
}

Planner::Asked Planner::RepliesAskedFor(std::span<const pb::Wish* const> wishes, const Catalog& catalog) {
  absl::btree_map<std::pair<HostId, ServiceId>, std::pair<pb::TrialRule, std::vector<ServiceId>>> rules;
  for (const pb::Wish* wish : wishes) {
    if (wish->kind() != pb::Wish::ON_REPLIES) continue;
    for (const HostId server : ServersOf(*wish, catalog)) {
      if (catalog.host(server).agentless()) continue;
      auto& [rule, callers] = rules[{server, wish->service()}];
      KeepKeener(wish->rule(), rule);
      if (catalog.leases()) callers.push_back(wish->caller());
    }
  }
  Asked asked;
  asked.reserve(rules.size());
  for (auto& [place, wished] : rules)
    asked.push_back({place, wished.first.SerializeAsString(), std::move(wished.second)});
  return asked;
}

void Planner::SetReplyRules(HostId client, Asked asked, const Catalog& catalog) {
  Asked gone;
  Asked come;
  std::ranges::set_difference(hosts_[client].asked, asked, std::back_inserter(gone));
  std::ranges::set_difference(asked, hosts_[client].asked, std::back_inserter(come));
  hosts_[client].asked = std::move(asked);
  for (const auto& [place, rule, callers] : gone) {
    hosts_[place.first].reply_rules.erase({place.second, client});
    hosts_[place.first].due = true;
  }
  std::optional<std::vector<Address>> addresses;
  std::string naming;  // a ReplyRule without its rule, which is the same for most servers
  for (const auto& [place, rule, callers] : come) {
    const auto [server, service] = place;
    if (std::vector<Address> seen = AddressesOf(callers, client, server, catalog); seen != addresses) {
      addresses = std::move(seen);
      pb::InstancePlan::ReplyRule bare;
      bare.set_client_host(client);
      for (const Address& address : *addresses) bare.add_client_addresses(address.ToString());
      naming = bare.SerializeAsString();
    }
    std::string& bytes = hosts_[server].reply_rules[{service, client}];
    bytes.reserve(naming.size() + rule.size() + 2);
    AppendField(pb::InstancePlan::ReplyRule::kRuleFieldNumber, rule, bytes.assign(naming));
    hosts_[server].due = true;
  }
}

void Planner::SetCallRules(HostId id, std::span<const pb::Wish* const> wishes, const Catalog& catalog) {
  for (const HostId holder : std::exchange(hosts_[id].holders, {})) {
    hosts_[holder].calls.erase(id);
    hosts_[holder].due = true;
  }
  for (const auto& [holder, plan] : PlanCalls(id, wishes, catalog)) {
    hosts_[id].holders.push_back(holder);
    hosts_[holder].calls[id] = plan.SerializeAsString();
    hosts_[holder].due = true;
  }
}

void Planner::MakeSiblingsDue(HostId id, const Catalog& catalog) {
  for (const ServiceId service : catalog.ServicesOn(id)) {
    if (!shard_.Has(service)) continue;
    for (const HostId sibling : catalog.HostsOf(service)) hosts_[sibling].due = true;
  }
}

bool Planner::HasOwnClients(ServiceId service, HostId host) const {
  const auto found = hosts_[host].own_clients.find(service);
  if (found == hosts_[host].own_clients.end()) return false;
  const pb::OwnClients& clients = found->second;
  return clients.all() || !clients.hosts().empty() || !clients.addresses().empty();
}

pb::OwnClients Planner::OwnClientsOf(ServiceId service, HostId server, const Catalog& catalog) const {
  ClientUnion own;
  ClientUnion unsure;
  for (const HostId id : catalog.HostsOf(service)) {
    if (!hosts_[id].reports && id != server) own.hosts.insert(id);
    const auto found = hosts_[id].own_clients.find(service);
    if (found == hosts_[id].own_clients.end()) continue;
    own.Add(found->second);
    unsure.Add(found->second.unsure());
  }
  pb::OwnClients clients = own.AsSeenBy(service, server, catalog);
  if (pb::OwnClients others = unsure.AsSeenBy(service, server, catalog); others.ByteSizeLong() > 0)
    *clients.mutable_unsure() = std::move(others);
  return clients;
}

std::string Planner::ShareOf(HostId id, const Catalog& catalog) const {
  const Host& host = hosts_[id];
  std::string share = host.whole_ports;
  if (catalog.host(id).agentless()) return share;
  if (host.holds) {
    for (const auto& [wisher, calls] : host.calls) share += calls;
  }
  std::string rules;
  pb::InstancePlan name;
  for (const ServiceId service : catalog.ServicesOn(id)) {
    if (!host.holds && std::ranges::count(host.swapped, service) == 0) continue;
    rules.clear();
    if (const auto own = host.own_rules.find(service); own != host.own_rules.end()) rules = own->second;
    for (auto entry = host.reply_rules.lower_bound({service, 0});
         host.holds && entry != host.reply_rules.end() && entry->first.first == service; ++entry)
      AppendField(pb::InstancePlan::kOnRepliesFieldNumber, entry->second, rules);
    if (shard_.Has(service)) {
      AppendField(pb::InstancePlan::kOwnClientsFieldNumber,
                  OwnClientsOf(service, id, catalog).SerializeAsString(), rules);
    }
    if (rules.empty()) continue;
    name.set_service(service);
    name.AppendToString(&rules);
    AppendField(pb::HostPlan::kInstancesFieldNumber, rules, share);
  }
  return share;
}

std::vector<PlanShare> Planner::TakeShares(const Catalog& catalog, Micros now) {
  for (HostId id = 0; id < hosts_.size(); ++id) {
    Host& host = hosts_[id];
    if (std::exchange(host.heard, false)) host.last_heard = now;
    if (now - host.last_heard > kLongestUnheard) {
      host.reports = false;
      if (!host.wishes.empty()) SetWishes(id, {}, catalog);
    }
    if (std::exchange(host.reported, host.reports) != host.reports) MakeSiblingsDue(id, catalog);
  }
  std::vector<PlanShare> shares;
  for (HostId id = 0; id < hosts_.size(); ++id) {
    if (!std::exchange(hosts_[id].due, false)) continue;
    std::string bytes = ShareOf(id, catalog);
    const size_t hash = std::hash<std::string>()(bytes);
    if (std::exchange(hosts_[id].share_hash, hash) != hash)
      shares.push_back({.host = id, .bytes = std::move(bytes)});
  }
  return shares;
}

}  // namespace ripplemap
