#include "roles/agent/owners/owners.h"

#include <bpf/libbpf.h>
#include <sys/utsname.h>

#include <algorithm>

#include "formats/records/port_proxy.h"
#include "formats/records/program.h"
#include "formats/records/route_keys.h"
#include "plumbing/base/kernel_clocks.h"
#include "roles/agent/kernel/links.h"
#include "roles/agent/kernel/wire_address.h"
#include "roles/agent/owners/unix_calls.h"

namespace ripplemap {
namespace {

// How long after a process's end its records can still be waiting for their seal, with a span to spare.
constexpr Micros kMemory = 3 * kSpanLength + kSealGrace;

constexpr Micros kFollowingPeriod = 100 * kMillisecond;
constexpr size_t kMaxContainerAddresses = 8;
// It holds the sockets of services that have yet to start.
constexpr std::string_view kSystemdUnit = "init.scope";

// These bind a container's published port only to keep others off it.
bool ReservesPorts(const OwnerRecord& owner) {
  constexpr std::array kRuntimes = {"conmon", "crio", "dockerd", "kube-proxy", "kubelet"};
  return IsPortProxy(owner) || std::ranges::count(kRuntimes, owner.command) > 0;
}

Place PlaceIn(const Sighting& sighting) {
  std::vector<std::string> cgroups;
  for (const auto& name : sighting.cgroups) cgroups.push_back(ReadName(name));
  utsname host{};
  uname(&host);
  const std::string hostname = ReadName(sighting.hostname);
  Place place = PlaceOf(cgroups, hostname == ReadName(host.nodename) ? "" : hostname,
                        sighting.sender.in_container != 0);
  for (const auto& name : sighting.memory_cgroups) cgroups.push_back(ReadName(name));
  place.pod = PodOf(cgroups);
  return place;
}

// Only their listeners tell an interpreter's servers apart.
OwnerRecord NamesAndListeners(const OwnerRecord& owner) {
  return {.unit = owner.unit,
          .container = owner.container,
          .command = owner.command,
          .listeners = owner.listeners};
}

}  // namespace

Owners::Owners(const bpf_object* programs, const Translations& translations, Tenants tenants)
    : programs_(programs),
      translations_(translations),
      tenants_(std::move(tenants)),
      inspector_(programs),
      tree_([this](const ProcessId& id, uint64_t network) { return inspector_.Inspect(id, network); }),
      own_pairs_(programs, "own_pairs"),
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
  sweep_.Poll();
  ring_buffer__consume(sightings_.get());
  const Micros now = MonotonicNow();
  if (now >= followed_at_ + kFollowingPeriod) FollowTenants(now);
  if (now < pruned_at_ + kSpanLength) return;
  pruned_at_ = now;
  ResolveAllIfOlderThan(kSpanLength);
  Forget(now);
}

std::vector<OwnerRecord> Owners::TakeOthers() {
  ResolveAllIfOlderThan(kFresh);
  std::set<OwnerRecord> servers;
  for (const uint32_t id : listening_) {
    if (const Entry& entry = entries_.at(id); !ProcessTree::HasEnded(entry.server))
      servers.insert(*entry.owner);
  }
  std::vector<OwnerRecord> others(servers.begin(), servers.end());
  std::map<const OwnerRecord*, size_t> places;
  for (auto& [id, ends] : TakeUnixEnds(programs_)) {
    const OwnerRecord* owner = Caller(id);
    if (owner == nullptr || owner->unit == kSystemdUnit || IsAgent(id)) continue;
    const auto [place, added] = places.try_emplace(owner, others.size());
    if (added) others.push_back(*owner);
    std::ranges::move(ends, std::back_inserter(others[place->second].unix_ends));
  }
  return others;
}

std::map<OwnerRecord, Traces> Owners::TracesByOwner() const {
  std::map<OwnerRecord, Traces> by_name;
  std::map<const OwnerRecord*, Traces> by_record;
  std::set<std::pair<const OwnerRecord*, std::string>> programs;
  for (const auto& [id, entry] : entries_) {
    if (entry.owner == nullptr) continue;
    programs.emplace(entry.owner, entry.program);
    if (!entry.idle_udp_ports.empty())
      by_name[NamesAndListeners(*entry.owner)].ports.insert(entry.idle_udp_ports.begin(),
                                                            entry.idle_udp_ports.end());
    Traces& traces = by_record[entry.owner];
    traces.units.insert(entry.place.outer_units.begin(), entry.place.outer_units.end());
    traces.containers.insert(entry.place.container_ids.begin(), entry.place.container_ids.end());
    traces.commands.insert(entry.command);
  }
  for (auto& [owner, traces] : by_record)
    by_name[{.unit = owner->unit, .container = owner->container, .command = owner->command}].Add(
        std::move(traces));
  for (const auto& [owner, program] : programs) {
    for (const std::string& command : Workload{.program = program}.ScriptCommands())
      by_name[NamesAndListeners(*owner)].commands.insert(command);
  }
  return by_name;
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
    if (sender.notice != kByUnixSocket) {
      if (container.addresses.size() < kMaxContainerAddresses) container.addresses.insert(wire.address);
      container.links.insert(sender.link);
    }
  }
  const auto seen = static_cast<Micros>(sighting.time_ns / kNanosPerMicro);
  if (const auto shared = shared_.find(wire);
      shared != shared_.end() && !translations_.IsOfHost(wire.address))
    shared->second = seen;
  const Invocation invocation = ReadInvocation(
      std::span(sighting.arguments, std::min<size_t>(sighting.argument_bytes, kArgumentBytes)));
  Entry& entry = entries_[sighting.owner] = {
      .id = static_cast<uint32_t>(sighting.owner),
      .sender = sender,
      .process = tree_.Add(sighting.lineage, sender.network, answered, seen, invocation),
      .place = PlaceIn(sighting),
      .command = invocation.Complete(ReadName(sighting.lineage[0].command))};
  if (sender.in_container != 0 && sighting.home != 0) {
    Container& container = containers_[sender.network];
    entry.visits = sighting.home != sender.network && !entry.place.pod.empty();
    if (sighting.home == sender.network && sender.process.started_ns < container.resident_since_ns) {
      container.resident = entry.place;
      container.resident_since_ns = sender.process.started_ns;
    }
  }
  Resolve(entry, seen);
  if (sender.notice == kBySweep) followed_at_ = 0;
  for (const auto& [service, socket, stranger, namesake] : entry.standings) {
    if (stranger ? !strangers_.contains(service) : !present_.contains(service)) followed_at_ = 0;
  }
}

void Owners::Resolve(Entry& entry, Micros now) {
  entry.resolved_at = now;
  entry.owner = nullptr;
  entry.server = entry.process;
  entry.standings.clear();
  listening_.erase(entry.id);
  if (entry.visits) {
    sweep_.Want(entry.sender.network);
    entry.place = containers_.at(entry.sender.network).resident;
    if (entry.place.pod.empty()) return;
  }
  std::optional<ProcessTree::Owner> owner = tree_.OwnerOf(entry.process, now);
  // Whichever process it works for, that is in the same pod.
  if (!owner && !entry.place.pod.empty()) owner.emplace();
  if (!owner) return;
  if (owner->server) entry.server = owner->server;
  OwnerRecord record = {.unit = entry.place.unit,
                        .container = entry.place.container,
                        .command = owner->command,
                        .pod = entry.place.pod};
  const bool swept = entry.sender.notice == kBySweep;
  // A bound UDP socket may be a client's, but not if its process has neither sent nor received.
  if (swept) owner->listeners.merge(owner->unused);
  NameListeners(*owner, entry.sender, record);
  if (!swept) heard_.insert(entry.server.get());
  // A server's other entries know more of it.
  const bool is_needless = swept && (heard_.contains(entry.server.get()) || ReservesPorts(record));
  const bool serves = !record.listeners.empty() && !is_needless &&
                      (record.unit != kSystemdUnit || entry.sender.notice == kByPacket);
  entry.idle_udp_ports = owner->idle_udp_ports;
  entry.program = serves || owner->is_main ? owner->program : "";
  if (serves) {
    listening_.insert(entry.id);
    // It takes some regular expressions to work out.
    const std::pair runs(owner->is_main, owner->program);
    if (std::exchange(entry.runs, runs) != runs)
      entry.workload = WorkloadOf(entry.place, runs.first, runs.second);
    Launch& launch = entry.workload.launch = ProcessTree::LaunchOf(entry.process, entry.server);
    launch.container = entry.place.container;
    if (!launch.container.empty()) launch.folder = 0;  // an overlay numbers its folders anew at each start
    AddBoundSockets(entry, *owner, now, record);
    if (swept && !ProcessTree::HasEnded(entry.server)) tenants_.Reserve(record, now);
  }
  if (serves && !swept) {
    entry.standings = tenants_.Judge({.owner = record,
                                      .workload = entry.workload,
                                      .answered = owner->answered,
                                      .running = !ProcessTree::HasEnded(entry.server),
                                      .takes_datagrams = owner->takes_datagrams},
                                     now);
  }
  for (const Tenants::Standing& standing : entry.standings) {
    at_listed_sockets_.insert(entry.id);
    if (standing.stranger) record.taken.push_back(standing.socket);
  }
  entry.owner = &*records_.insert(std::move(record)).first;
  const bool lately = ProcessTree::LastAlive(entry.process) > now - 2 * kSpanLength - kSealGrace;
  if (lately && serves && servers_.insert(entry.owner).second) server_cache_.clear();
}

void Owners::ResolveAllIfOlderThan(Micros age) {
  const Micros now = MonotonicNow();
  if (now < resolved_at_ + age) return;
  resolved_at_ = now;
  servers_.clear();
  server_cache_.clear();
  // Of two workloads that are both found at a vacant socket, the older is its tenant.
  std::vector<std::tuple<bool, uint64_t, uint32_t>> order;
  for (const auto& [id, entry] : entries_)
    order.emplace_back(entry.sender.notice != kBySweep, entry.sender.process.started_ns, id);
  std::ranges::sort(order);
  for (const auto& [heard, started_ns, id] : order) Resolve(entries_.at(id), now);
}

void Owners::Forget(Micros now) {
  std::set<const OwnerRecord*> used = servers_;
  std::set<uint64_t> networks;
  heard_.clear();
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto current = next++;
    const auto& [id, entry] = *current;
    if (ProcessTree::HasEnded(entry.process) &&
        std::max(ProcessTree::LastAlive(entry.process), entry.last_asked) < now - kMemory) {
      listening_.erase(id);
      entries_.erase(current);
      continue;
    }
    used.insert(entry.owner);
    if (entry.sender.notice != kBySweep) heard_.insert(entry.server.get());
    networks.insert(entry.sender.network);
  }
  server_cache_.clear();
  std::erase_if(records_, [&](const OwnerRecord& record) { return !used.contains(&record); });
  std::erase_if(containers_, [&](const auto& entry) { return !networks.contains(entry.first); });
  tree_.Prune();
}

// A port of the host's own that is published for a container counts as bound by it.
void Owners::NameListeners(const ProcessTree::Owner& owner, const Sender& sender, OwnerRecord& record) const {
  if (sender.in_container == 0) {
    record.listeners.assign(owner.listeners.begin(), owner.listeners.end());
    record.learned.assign(owner.names.begin(), owner.names.end());
    return;
  }
  const Container& container = containers_.at(sender.network);
  Listeners named;
  for (const ListenerRecord& listener : owner.listeners) {
    if (listener.address == Address{}) {
      for (const Address& address : container.addresses) named.insert({address, listener.port, listener.udp});
    } else if (!listener.address.IsLoopback()) {
      named.insert(listener);
    }
  }
  for (const auto& [socket, alias] : translations_.PublishedBy(container.links)) {
    if (named.contains(socket) && named.insert(alias).second && !translations_.IsOfHost(alias.address))
      record.learned.push_back(alias);
  }
  record.listeners.assign(named.begin(), named.end());
}

// Gives a server the listed sockets that it has not bound itself, but that are known to lead to it. A
// container keeps its published ports. A listener on every address keeps a floating address for as long as
// the host has that. Nothing tells when a rule stops leading a foreign address here, so that one lasts only
// while in use.
void Owners::AddBoundSockets(const Entry& entry, const ProcessTree::Owner& owner, Micros now,
                             OwnerRecord& record) const {
  if (entry.sender.in_container == 0 && shared_.empty()) return;
  Listeners sockets(record.listeners.begin(), record.listeners.end());
  const Listeners bound = tenants_.SocketsOf(entry.workload);
  const auto is_hosts = [&](const ListenerRecord& socket) { return translations_.IsOfHost(socket.address); };
  const auto is_published = [&](const ListenerRecord& socket) {
    return std::ranges::any_of(containers_, [&](const auto& other) {
      return std::ranges::count(translations_.PublishedBy(other.second.links), socket, &Alias::second) > 0;
    });
  };
  // Two containers may have one name, so what traffic shows comes first.
  for (const ListenerRecord& socket : bound) {
    if (entry.sender.in_container != 0 && !entry.place.container.empty() && !sockets.contains(socket) &&
        is_hosts(socket) && !is_published(socket))
      sockets.insert(socket);
  }
  for (const auto& [socket, led_here] : shared_) {
    if (!owner.listeners.contains({.port = socket.port, .udp = socket.udp}) || entry.sender.in_container != 0)
      continue;
    Micros answered = 0;
    bool is_proxy = false;  // a transparent one answers for whatever is dialed
    for (const auto& [at, time] : owner.answered_at) {
      if (at.port != socket.port || at.udp != socket.udp) continue;
      if (at == socket) answered = std::max(answered, time);
      if (at.address.IsLoopback()) answered = std::max(answered, translations_.LastLoopedBack(socket));
      is_proxy |= !shared_.contains(at) && !is_hosts(at);
    }
    const Micros last_led = std::min(answered, std::max(led_here, translations_.LastLoopedBack(socket)));
    if (is_hosts(socket) ? answered != 0 || bound.contains(socket)
                         : last_led != 0 && last_led > now - kDrainTime && !is_proxy)
      sockets.insert(socket);
  }
  record.listeners.assign(sockets.begin(), sockets.end());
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

std::vector<Owners::Process> Owners::Processes() const {
  // A sweep knows less of a process than its own packets tell.
  const auto rank = [](const Entry* entry) { return std::pair(entry->sender.notice == kBySweep, entry->id); };
  std::map<std::pair<uint64_t, uint64_t>, const Entry*> best;
  for (const auto& [id, entry] : entries_) {
    if (entry.owner == nullptr || ProcessTree::HasEnded(entry.process) || IsAgent(id)) continue;
    const Entry*& chosen = best[{entry.sender.process.task, entry.sender.process.started_ns}];
    if (chosen == nullptr || rank(&entry) < rank(chosen)) chosen = &entry;
  }
  std::vector<Process> processes;
  for (const auto& [task, entry] : best)
    processes.push_back({entry->id, KeyOfOwner(entry->owner), entry->sender.process});
  return processes;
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
  // One record for two workloads would give the one's name to what the other has done.
  const auto is_another = [&](const OwnerRecord& owner) {
    return owner.pod != all.pod || owner.taken != all.taken ||
           (owner.container.empty() && all.container.empty() && owner.unit != all.unit);
  };
  if (std::ranges::any_of(takers, is_another)) return nullptr;
  for (const auto list : {&OwnerRecord::listeners, &OwnerRecord::learned}) {
    Listeners sockets;
    for (const OwnerRecord& owner : takers) sockets.insert((owner.*list).begin(), (owner.*list).end());
    (all.*list).assign(sockets.begin(), sockets.end());
  }
  return cached->second = &*records_.insert(std::move(all)).first;
}

bool Owners::IsAgent(uint32_t id) const {
  const auto found = entries_.find(id);
  return found != entries_.end() && inspector_.IsSelf(found->second.sender.process);
}

}  // namespace ripplemap
