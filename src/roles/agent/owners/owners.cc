#include "roles/agent/owners/owners.h"

#include <bpf/libbpf.h>
#include <sys/utsname.h>

#include <algorithm>

#include "formats/records/program.h"
#include "plumbing/base/kernel_clocks.h"
#include "roles/agent/kernel/links.h"
#include "roles/agent/kernel/plan_sockets.h"
#include "roles/agent/kernel/wire_address.h"
#include "roles/agent/owners/unix_calls.h"

namespace ripplemap {
namespace {

constexpr Micros kFresh = kSecond / 2;
// How long after a process's end its records can still be waiting for their seal, with a span to spare.
constexpr Micros kMemory = 3 * kSpanLength + kSealGrace;

constexpr Micros kFollowingPeriod = 100 * kMillisecond;
constexpr size_t kMaxContainerAddresses = 8;
// It holds the sockets of services that have yet to start.
constexpr std::string_view kSystemdUnit = "init.scope";

std::string WhatIsListed(const pb::HostPlan& plan) {
  std::string listed = fmt::format("{}", fmt::join(plan.namesakes(), " "));
  for (const pb::InstancePlan& instance : plan.instances()) {
    listed += fmt::format("\n{} {}", instance.service(), instance.program().SerializeAsString());
    for (const pb::InstancePlan::Socket& socket : instance.listeners()) listed += socket.SerializeAsString();
  }
  return listed;
}

std::string DescribeStranger(const OwnerRecord& owner, const Workload& workload, const ListenerRecord& socket,
                             Tenants::Namesake namesake) {
  pb::Catalog::Program name = LastingNameOf(owner);
  // A supervisor's unit or an interpreter's name would fit the tenant too.
  if (!workload.program.empty()) {
    name.Clear();
    name.set_command(workload.Script().empty() ? owner.command : workload.Script());
  }
  if (namesake != Tenants::Namesake::kNone) {
    return fmt::format(
        "a new process has the listed port {} at {}, and its command line may be another service's too, "
        "so nothing is held there or proved. If it is the right one, {}",
        socket.port, socket.address.ToString(),
        namesake == Tenants::Namesake::kElsewhere
            ? fmt::format("put `command: {}` in the service's entry", name.command())
        : owner.container.empty()
            ? "give it a unit of its own, and name that in the service's entry"
            : fmt::format(
                  "put `container: {}` in the service's entry, or give it a host name and put that there",
                  owner.container));
  }
  const char* kind = !name.container().empty() ? "container" : !name.unit().empty() ? "unit" : "command";
  return fmt::format(
      "another workload ({}: {}) has taken the listed port {} at {}, so nothing is held there or proved. Put "
      "the "
      "catalog right, or name that workload in the service's entry",
      kind, name.container() + name.unit() + name.command(), socket.port, socket.address.ToString());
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
  if (now >= followed_at_ + kFollowingPeriod) FollowTenants(now);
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
  std::string listed = WhatIsListed(translations_.plan());
  if (udp_ports == udp_ports_ && listed == listed_) return;
  tenants_.SetPlan(translations_.plan(), MonotonicNow());
  listed_ = std::move(listed);
  udp_ports_ = udp_ports;
  inspector_.set_udp_ports(std::move(udp_ports));
  ResolveAllIfOlderThan(0);
  FollowTenants(MonotonicNow());
}

void Owners::SetLeases(const pb::HostPlan& plan) {
  lessees_.SetPlan(plan);
  FollowLessees(MonotonicNow());
}

void Owners::FollowLessees(Micros now) {
  if (lessees_.empty()) return;
  std::set<const OwnerRecord*> servers;
  for (const uint32_t id : listening_) {
    const Entry& entry = entries_.at(id);
    if (!servers.contains(entry.owner) && tree_.IsRunning(entry.server, now)) servers.insert(entry.owner);
  }
  changed_ |= lessees_.Follow(servers);
}

void Owners::FollowTenants(Micros now) {
  followed_at_ = now;
  FollowLessees(now);
  std::set<ServiceId> present;
  std::map<ServiceId, std::string> strangers;
  // A server that forks for each connection has thousands of entries, and one is enough.
  std::set<std::pair<const ProcessTree::Process*, const OwnerRecord*>> met;
  std::erase_if(at_listed_sockets_, [&](uint32_t id) {
    const auto found = entries_.find(id);
    if (found == entries_.end() || !tree_.IsRunning(found->second.server, now)) return true;
    const Entry& entry = found->second;
    for (const auto& [service, socket, stranger, namesake] : entry.standings) {
      if (!stranger) {
        present.insert(service);
      } else if (!strangers.contains(service)) {
        strangers[service] = DescribeStranger(*entry.owner, entry.workload, socket, namesake);
      }
    }
    return entry.standings.empty() || !met.emplace(entry.server.get(), entry.owner).second;
  });
  changed_ |= present != present_ || strangers != strangers_;
  present_ = std::move(present);
  strangers_ = std::move(strangers);
}

void Owners::Restrict(pb::HostPlan& plan) const {
  for (pb::InstancePlan& instance : *plan.mutable_instances()) {
    const ServiceId service = instance.service();
    if (!strangers_.contains(service) && (present_.contains(service) || !tenants_.Knows(service))) continue;
    instance.set_budget_ppm(0);
    instance.clear_on_requests();
    instance.clear_on_replies();
  }
}

void Owners::Report(pb::AgentHealth& health) const {
  for (const auto& [service, line] : strangers_) health.add_strangers(line);
  tenants_.ReportCommands(health);
}

std::vector<OwnerRecord> Owners::TakeOthers() {
  ResolveAllIfOlderThan(kFresh);
  std::set<OwnerRecord> servers;
  for (const auto& [id, entry] : entries_) {
    if (!entry.standings.empty() && !ProcessTree::HasEnded(entry.server)) servers.insert(*entry.owner);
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
    if (sender.over_unix == 0) {
      if (container.addresses.size() < kMaxContainerAddresses) container.addresses.insert(wire.address);
      container.links.insert(sender.link);
    }
  }
  const auto seen = static_cast<Micros>(sighting.time_ns / kNanosPerMicro);
  const Invocation invocation = ReadInvocation(
      std::span(sighting.arguments, std::min<size_t>(sighting.argument_bytes, kArgumentBytes)));
  Entry& entry = entries_[sighting.owner] = {
      .id = static_cast<uint32_t>(sighting.owner),
      .sender = sender,
      .process = tree_.Add(sighting.lineage, sender.network, answered, seen, invocation),
      .place = PlaceIn(sighting),
      .command = invocation.Complete(ReadName(sighting.lineage[0].command))};
  Resolve(entry, seen);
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
  std::optional<ProcessTree::Owner> owner = tree_.OwnerOf(entry.process, now);
  // Whichever process it works for, that is in the same pod.
  if (!owner && !entry.place.pod.empty()) owner.emplace();
  if (!owner) return;
  if (owner->server) entry.server = owner->server;
  OwnerRecord record = {.unit = entry.place.unit,
                        .container = entry.place.container,
                        .command = owner->command,
                        .pod = entry.place.pod};
  NameListeners(*owner, entry.sender, record);
  const bool serves =
      !record.listeners.empty() && (record.unit != kSystemdUnit || entry.sender.over_unix == 0);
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
      listening_.erase(id);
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
  if (std::ranges::any_of(takers, [&](const OwnerRecord& owner) { return owner.pod != all.pod; }))
    return nullptr;
  for (const auto list : {&OwnerRecord::listeners, &OwnerRecord::learned, &OwnerRecord::taken}) {
    Listeners sockets;
    for (const OwnerRecord& owner : takers) sockets.insert((owner.*list).begin(), (owner.*list).end());
    (all.*list).assign(sockets.begin(), sockets.end());
  }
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
