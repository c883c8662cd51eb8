#include "roles/agent/owners/owners.h"

#include <bpf/libbpf.h>
#include <sys/utsname.h>

#include <algorithm>

#include "plumbing/base/kernel_clocks.h"
#include "roles/agent/kernel/links.h"
#include "roles/agent/kernel/plan_sockets.h"
#include "roles/agent/kernel/wire_address.h"

namespace ripplemap {
namespace {

constexpr Micros kFresh = kSecond / 2;
// How long after a process's end its records can still be waiting for their seal, with a span to spare.
constexpr Micros kMemory = 3 * kSpanLength + kSealGrace;

constexpr size_t kMaxContainerAddresses = 8;

Place PlaceIn(const Sighting& sighting) {
  std::vector<std::string> cgroups;
  for (const auto& name : sighting.cgroups) cgroups.push_back(ReadName(name));
  utsname host{};
  uname(&host);
  const std::string hostname = ReadName(sighting.hostname);
  return PlaceOf(cgroups, hostname == ReadName(host.nodename) ? "" : hostname,
                 sighting.sender.in_container != 0);
}

}  // namespace

Owners::Owners(const bpf_object* programs, const Translations& translations)
    : translations_(translations),
      inspector_(programs),
      tree_([this](const ProcessId& id, uint64_t network) { return inspector_.Inspect(id, network); }),
      local_addresses_(programs, "local_addresses"),
      sightings_(nullptr, ring_buffer__free) {
  const auto add = [](void* owners, void* sighting, size_t /*bytes*/) {
    static_cast<Owners*>(owners)->Add(*static_cast<const Sighting*>(sighting));
    return 0;
  };
  sightings_.reset(
      ring_buffer__new(bpf_object__find_map_fd_by_name(programs, "sightings"), add, this, nullptr));
  if (!sightings_) CheckSystem(-1, "mapping the BPF map `sightings`");
}

void Owners::Poll() {
  ring_buffer__consume(sightings_.get());
  const Micros now = MonotonicNow();
  if (now < pruned_at_ + kSpanLength) return;
  pruned_at_ = now;
  ResolveAllIfOlderThan(kSpanLength);
  Forget(now);
}

void Owners::SetPlan(const pb::HostPlan& plan) {
  std::set<uint16_t> udp_ports;
  for (const pb::InstancePlan& instance : plan.instances()) {
    for (const ListenerRecord& socket : ReadSockets(instance.listeners())) {
      if (socket.udp) udp_ports.insert(socket.port);
    }
  }
  if (udp_ports == udp_ports_) return;
  udp_ports_ = udp_ports;
  inspector_.set_udp_ports(std::move(udp_ports));
  ResolveAllIfOlderThan(0);
}

void Owners::Add(const Sighting& sighting) {
  if (entries_.size() >= kMaxOwnerIds && !entries_.contains(sighting.owner)) return;
  const Sender& sender = sighting.sender;
  const ListenerRecord wire = FromWire(sender.wire);
  std::optional<Alias> answered;
  if (wire.port != 0) {
    const ListenerRecord socket = {.address = wire.address, .port = sender.socket_port, .udp = wire.udp};
    answered = {socket, sender.in_container != 0 ? socket : wire};
  }
  if (sender.in_container != 0) {
    Container& container = containers_[sender.network];
    if (container.addresses.size() < kMaxContainerAddresses) container.addresses.insert(wire.address);
    container.links.insert(sender.link);
  }
  const auto seen = static_cast<Micros>(sighting.time_ns / kNanosPerMicro);
  if (answered && answered->first != answered->second)
    names_used_at_[wire] = std::max(names_used_at_[wire], seen);
  Entry& entry =
      entries_[sighting.owner] = {.sender = sender,
                                  .process = tree_.Add(sighting.lineage, sender.network, answered, seen),
                                  .place = PlaceIn(sighting)};
  Resolve(entry, seen);
}

void Owners::Resolve(Entry& entry, Micros now) {
  entry.resolved_at = now;
  entry.owner = nullptr;
  if (const auto owner = tree_.OwnerOf(entry.process, now)) {
    auto listeners =
        WithoutQuiet(AsNamedOnHost(owner->listeners, entry.sender), QuietNames(entry, owner->names));
    entry.owner = &*records_
                        .insert({.unit = entry.place.unit,
                                 .container = entry.place.container,
                                 .command = owner->command,
                                 .listeners = std::move(listeners)})
                        .first;
    const bool lately = ProcessTree::LastAlive(entry.process) > now - 2 * kSpanLength - kSealGrace;
    if (lately && !entry.owner->listeners.empty() && servers_.insert(entry.owner).second)
      server_cache_.clear();
  }
}

// Only traffic shows where a rule leads, so the process that last answered may have been a stand-in.
Listeners Owners::QuietNames(const Entry& entry, const Listeners& names) const {
  const Micros since = ProcessTree::LastAlive(entry.process) - kDrainTime;
  if (entry.sender.in_container != 0)
    return translations_.QuietSharedNames(containers_.at(entry.sender.network).links, since);
  Listeners quiet;
  for (const ListenerRecord& name : names) {
    const auto used = names_used_at_.find(name);
    if (used == names_used_at_.end() || used->second < since) quiet.insert(name);
  }
  return quiet;
}

// A process that has another service keeps its names, or all of its calls would pass for that one's.
std::vector<ListenerRecord> Owners::WithoutQuiet(std::vector<ListenerRecord> listeners,
                                                 const Listeners& quiet) const {
  const auto is_planned = [&](const ListenerRecord& listener) { return translations_.IsPlanned(listener); };
  const auto is_sure = [&](const ListenerRecord& listener) {
    return !quiet.contains(listener) && is_planned(listener);
  };
  if (!quiet.empty() && std::ranges::none_of(listeners, is_sure)) std::erase_if(listeners, is_planned);
  return listeners;
}

// The kernel reports a server once for each connection, however long that is used.
void Owners::NoteUseOfName(const Event& event) {
  if (event.kind != kEventReply && (event.kind != kEventRequest || event.udp != 0)) return;
  const auto used =
      names_used_at_.find({FromWire(event.tuple.server), event.tuple.server_port, event.udp != 0});
  if (used != names_used_at_.end()) used->second = static_cast<Micros>(event.time_ns / kNanosPerMicro);
}

void Owners::ResolveAllIfOlderThan(Micros age) {
  const Micros now = MonotonicNow();
  if (now < resolved_at_ + age) return;
  resolved_at_ = now;
  servers_.clear();
  server_cache_.clear();
  for (auto& [id, entry] : entries_) Resolve(entry, now);
}

void Owners::Forget(Micros now) {
  std::set<const OwnerRecord*> used = servers_;
  std::set<uint64_t> networks;
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto current = next++;
    const auto& [id, entry] = *current;
    if (ProcessTree::HasEnded(entry.process) &&
        std::max(ProcessTree::LastAlive(entry.process), entry.last_asked) < now - kMemory) {
      entries_.erase(current);
      continue;
    }
    used.insert(entry.owner);
    networks.insert(entry.sender.network);
  }
  server_cache_.clear();
  std::erase_if(records_, [&](const OwnerRecord& record) { return !used.contains(&record); });
  std::erase_if(containers_, [&](const auto& entry) { return !networks.contains(entry.first); });
  tree_.Prune();
  absl::erase_if(names_used_at_,
                 [names = tree_.Names()](const auto& entry) { return !names.contains(entry.first); });
}

std::vector<ListenerRecord> Owners::AsNamedOnHost(const Listeners& listeners, const Sender& sender) const {
  if (sender.in_container == 0) return {listeners.begin(), listeners.end()};
  const Container& container = containers_.at(sender.network);
  Listeners named;
  for (const ListenerRecord& listener : listeners) {
    if (listener.address == Address{}) {
      for (const Address& address : container.addresses) named.insert({address, listener.port, listener.udp});
    } else if (!listener.address.IsLoopback()) {
      named.insert(listener);
    }
  }
  for (const auto& [socket, alias] : translations_.PublishedBy(container.links)) {
    if (named.contains(socket)) named.insert(alias);
  }
  return {named.begin(), named.end()};
}

// "Every address" means the host's, not its containers'.
bool Owners::Takes(const OwnerRecord& owner, const ListenerRecord& socket) const {
  return std::ranges::any_of(owner.listeners, [&](const ListenerRecord& listener) {
    return listener == socket || (Covers(listener, socket) && IsHosts(socket.address));
  });
}

bool Owners::IsHosts(const Address& address) const {
  return address.IsLoopback() || local_addresses_.Find(ToWire(address)) ||
         DirectWayTo(address) == kLoopbackIndex;
}

const OwnerRecord* Owners::Caller(uint32_t id) {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return nullptr;
  Entry& entry = found->second;
  entry.last_asked = MonotonicNow();
  if (entry.last_asked >= entry.resolved_at + kFresh) Resolve(entry, entry.last_asked);
  return entry.owner;
}

const OwnerRecord* Owners::Server(const Address& address, uint16_t port, bool udp) {
  ResolveAllIfOlderThan(kFresh);
  const ListenerRecord socket{.address = address, .port = port, .udp = udp};
  const auto [cached, added] = server_cache_.try_emplace(socket);
  if (!added) return cached->second;

  // As in the kernel, a listener on the very address wins over one on every address.
  std::set<OwnerRecord> exact;
  std::set<OwnerRecord> others;
  for (const OwnerRecord* owner : servers_) {
    if (Takes(*owner, socket))
      (std::ranges::binary_search(owner->listeners, socket) ? exact : others).insert(*owner);
  }
  const std::set<OwnerRecord>& takers = exact.empty() ? others : exact;
  if (takers.empty()) return nullptr;
  OwnerRecord all = *takers.begin();
  Listeners listeners;
  for (const OwnerRecord& owner : takers) listeners.insert(owner.listeners.begin(), owner.listeners.end());
  all.listeners.assign(listeners.begin(), listeners.end());
  return cached->second = &*records_.insert(std::move(all)).first;
}

void Owners::Attribute(OpenConnections& open) {
  absl::flat_hash_map<uint32_t, OpenConnection*> wanted;
  for (auto& [cookie, connection] : open) {
    if (connection.owner_id == 0 && connection.direction != Direction::kInbound) {
      wanted[connection.inode] = &connection;
    }
  }
  idle_calls_.clear();
  if (wanted.empty()) return;
  for (const auto& [id, entry] : entries_) {
    for (const uint32_t inode : ProcessTree::ConnectionsOf(entry.process)) {
      const auto found = wanted.find(inode);
      if (found == wanted.end()) continue;
      uint32_t& holder = found->second->owner_id;
      const bool shared = holder != 0 && entries_.at(holder).owner != entry.owner;
      holder = shared ? 0 : id;
      if (shared) wanted.erase(found);
    }
  }
  for (const auto& [inode, connection] : wanted) idle_calls_[connection->ends] = connection->owner_id;
}

void Owners::Attribute(Event& event) {
  if (!names_used_at_.empty() && event.side == kSideInbound) NoteUseOfName(event);
  if (idle_calls_.empty() || event.side == kSideInbound || event.udp != 0) return;
  if (event.kind == kEventStart) idle_calls_.erase(FromWire(event.tuple));
  if (event.kind != kEventReply || event.detail != 0) return;
  if (const auto call = idle_calls_.find(FromWire(event.tuple)); call != idle_calls_.end())
    event.detail = call->second;
}

bool Owners::IsAgent(uint32_t id) const {
  const auto found = entries_.find(id);
  return found != entries_.end() && inspector_.IsSelf(found->second.sender.process);
}

}  // namespace ripplemap
