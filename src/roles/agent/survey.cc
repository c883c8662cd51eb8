#include "roles/agent/survey.h"

#include <fmt/format.h>

#include <algorithm>

#include "formats/records/port_proxy.h"
#include "formats/records/program.h"
#include "plumbing/base/port.h"
#include "questions/traffic/instances.h"

namespace ripplemap {
namespace {

constexpr size_t kMostPrograms = 500;
constexpr size_t kMostTraces = 32;  // of each kind

bool IsSameProgram(const OwnerRecord& a, const OwnerRecord& b) {
  return a.container == b.container && (!a.container.empty() || (a.unit == b.unit && a.command == b.command));
}

bool IsSamePort(const Destination& a, const Destination& b) { return a.port == b.port && a.udp == b.udp; }

bool Overlap(const Destination& a, const Destination& b) {
  return IsSamePort(a, b) && (a.address == b.address || a.address == Address() || b.address == Address());
}

pb::Sighted Named(const OwnerRecord& owner, const Traces& traces) {
  pb::Sighted program;
  *program.mutable_traces() = traces.ToMessage();
  program.set_unit(owner.unit);
  program.set_container(owner.container);
  program.set_command(owner.command);
  return program;
}

}  // namespace

void Survey::Add(std::span<const Batch> batches, const std::set<Address>& addresses, Micros now,
                 const std::map<OwnerRecord, Traces>& traces) {
  addresses_ = addresses;
  now_ = now;
  traffic::Traffic traffic;
  for (const Batch& batch : batches) traffic::AddBatch("", batch, traffic);
  const traffic::Host& seen = traffic.hosts[host_];
  pb::Catalog alone;
  pb::Catalog::Host& host = *alone.add_hosts();
  host.set_name(host_);
  for (const Address& address : addresses) {
    if (!address.IsLoopback()) host.add_addresses(address.ToString());
  }
  for (Entry& entry : entries_) KeepAlive(entry, seen.owners, now);
  for (const traffic::Instance& found : FindWorkloads(Catalog(alone), 0, seen)) {
    OwnerRecord program = {.unit = found.unit, .container = found.container, .command = found.command};
    if (const auto owner = std::ranges::find_if(seen.owners, std::bind_front(IsSameProgram, program));
        owner != seen.owners.end())
      program.pod = owner->pod;
    Note(program, AsBound(program, found.sockets, seen.owners), seen.owners, now);
  }
  for (Entry& entry : entries_)
    std::erase_if(entry.sockets, [&](const auto& socket) { return now - socket.second.last > kPortLinger; });
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.serves ? entry.sockets.empty() : now - entry.seen.last > kCallerLinger;
  });
  while (entries_.size() > kMostPrograms) {
    entries_.erase(std::ranges::min_element(
        entries_, {}, [](const Entry& entry) { return std::pair(entry.serves, entry.seen.last); }));
  }
  for (Entry& entry : entries_) {
    entry.shared_unit = entry.serves && SharesUnit(entry);
    NoteTraces(entry, seen.owners, traces);
    pb::Sighted program;
    const std::set<uint16_t> ports = AddSockets(entry, program);
    if (!ports.empty() && !ports.contains(entry.naming_port)) entry.naming_port = *ports.begin();
  }
}

bool Survey::IsOfHost(const Address& address) const {
  return address == Address() || address.IsLoopback() || addresses_.contains(address);
}

// A catalog's draft leaves out an address that no other program contests so far, but one may at any moment.
std::set<Destination> Survey::AsBound(const OwnerRecord& program, const std::set<Destination>& sockets,
                                      const std::set<OwnerRecord>& owners) const {
  std::set<Destination> bound;
  for (const Destination& socket : sockets) {
    std::set<Destination> listeners;
    for (const OwnerRecord& owner : owners) {
      if (socket.address == Address() && program.container.empty() && IsSameProgram(owner, program))
        std::ranges::copy_if(owner.listeners, std::inserter(listeners, listeners.end()),
                             std::bind_front(IsSamePort, socket));
    }
    if (listeners.empty() || listeners.contains(socket)) listeners = {socket};
    bound.merge(listeners);
  }
  return bound;
}

// An idle server is still listed with its ports. Which of the host's are published for it shows only in
// calls.
void Survey::KeepAlive(Entry& entry, const std::set<OwnerRecord>& owners, Micros now) {
  for (const OwnerRecord& owner : owners) {
    if (!IsSameProgram(owner, entry.owner)) continue;
    for (auto& [socket, times] : entry.sockets) {
      if (!owner.container.empty() || std::ranges::count(owner.listeners, socket) > 0)
        entry.seen.last = times.last = now;
    }
  }
}

void Survey::NoteTraces(Entry& entry, const std::set<OwnerRecord>& owners,
                        const std::map<OwnerRecord, Traces>& traces) const {
  const bool has_unit = IsLastingUnit(entry.owner.unit) && !SharesUnit(entry);
  const auto is_within = [&](const OwnerRecord& owner) {
    return owner.container == entry.owner.container &&
           (!owner.container.empty() || (has_unit && owner.unit == entry.owner.unit));
  };
  const auto is_its = [&](const ListenerRecord& socket) { return entry.sockets.contains(socket); };
  Traces found;
  for (const OwnerRecord& owner : owners) {
    if (!is_within(owner) && (owner.container != entry.owner.container || owner.unit != entry.owner.unit ||
                              std::ranges::none_of(owner.listeners, is_its)))
      continue;
    found.commands.insert(owner.command);
    for (const ListenerRecord& socket : owner.listeners) {
      if (socket.port != 0 && !(socket.udp && IsEphemeralPort(socket.port))) found.ports.insert(socket.port);
      if (!owner.container.empty() && IsOfHost(socket.address)) entry.published.insert(socket);
    }
  }
  for (const auto& [owner, more] : traces) {
    const bool may_be_it = owner.listeners.empty() || std::ranges::any_of(owner.listeners, is_its);
    if (is_within(owner) || (IsSameProgram(owner, entry.owner) && may_be_it)) found.Add(more);
  }
  // The controllers remember those that an exemption has fitted.
  const Traces& known = entry.traces;
  if (std::max({known.units.size(), known.containers.size(), known.commands.size(), known.ports.size()}) >
      kMostTraces)
    entry.traces = {};
  entry.traces.Add(std::move(found));
}

void Survey::Note(const OwnerRecord& owner, const std::set<Destination>& sockets,
                  const std::set<OwnerRecord>& owners, Micros now) {
  const auto shares_a_socket = [&](const Entry& entry) {
    return std::ranges::any_of(entry.sockets, [&](const auto& had) {
      return sockets.contains(had.first) ||
             (IsOfHost(had.first.address) &&
              std::ranges::any_of(sockets, std::bind_front(Overlap, had.first)));
    });
  };
  // A moment in which a port's owner is unknown takes it from nobody.
  if (IsSameProgram(owner, {}) && std::ranges::any_of(entries_, [&](const Entry& entry) {
        return shares_a_socket(entry) && !IsSameProgram(entry.owner, {});
      }))
    return;
  auto entry = std::ranges::find_if(entries_, [&](const Entry& known) {
    return IsSameProgram(known.owner, owner) &&
           (sockets.empty() || !known.serves || !owner.container.empty() || shares_a_socket(known));
  });
  if (entry == entries_.end()) entry = entries_.insert(entry, {.owner = owner, .seen = {now, now}});
  entry->seen.last = now;
  entry->serves |= !sockets.empty();
  for (const Destination& socket : sockets) {
    for (Entry& other : entries_) {
      std::erase_if(other.sockets, [&](const auto& had) {
        const bool yields = had.second.last != now && IsOfHost(had.first.address) &&
                            IsOfHost(socket.address) && Overlap(had.first, socket);
        const auto shares_it = [&](const OwnerRecord& rival) {
          return IsSameProgram(rival, other.owner) &&
                 (rival.unit != owner.unit || rival.container != owner.container) && !IsPortProxy(rival) &&
                 std::ranges::count(rival.listeners, socket) > 0;
        };
        return &other != &*entry && (had.first == socket || yields) &&
               std::ranges::none_of(owners, shares_it);
      });
    }
    entry->sockets.try_emplace(socket, Seen{now, now}).first->second.last = now;
  }
}

// A unit in which several servers run side by side, as a supervisor's, names none of them.
bool Survey::SharesUnit(const Entry& entry) const {
  return entry.shared_unit ||
         (entry.owner.container.empty() && std::ranges::any_of(entries_, [&](const Entry& other) {
            return &other != &entry && other.serves && other.owner.container.empty() &&
                   other.owner.unit == entry.owner.unit &&
                   (!entry.serves ||
                    (other.seen.first < entry.seen.last && entry.seen.first < other.seen.last));
          }));
}

std::set<uint16_t> Survey::AddSockets(const Entry& entry, pb::Sighted& program) const {
  const auto add_port = [&](const Destination& socket, bool with_address) {
    pb::WorkloadPort& port = *program.add_ports();
    port.set_port(socket.port);
    port.set_udp(socket.udp);
    if (with_address) port.set_address(socket.address.ToString());
  };
  const auto is_contested = [&](const Destination& socket) {
    return std::ranges::any_of(entries_, [&](const Entry& other) {
      return &other != &entry && std::ranges::any_of(other.sockets, [&](const auto& its) {
        return IsOfHost(its.first.address) && IsSamePort(its.first, socket);
      });
    });
  };
  const bool is_container = !entry.owner.container.empty();
  // Somebody has chosen a published container's ports, however high they are.
  const auto is_hosts = [&](const auto& socket) { return IsOfHost(socket.first.address); };
  const bool is_published = is_container && std::ranges::any_of(entry.sockets, is_hosts) &&
                            !std::ranges::all_of(entry.sockets, is_hosts);
  std::set<uint16_t> ports;
  for (const auto& [socket, seen] : entry.sockets) {
    const bool may_be_brief = IsEphemeralPort(socket.port) && !is_published;
    if (seen.last - seen.first < (may_be_brief ? kEphemeralPortRipe : kRipe)) continue;
    if (is_container && !IsOfHost(socket.address)) {
      if (std::ranges::count(program.addresses(), socket.address.ToString()) == 0)
        program.add_addresses(socket.address.ToString());
      program.add_own_ports(socket.port);
      if (socket.udp) program.add_own_udp_ports(socket.port);
    } else if (!IsOfHost(socket.address)) {
      continue;  // only a redirect leads from there to it
    } else if (socket.address != Address() || !is_contested(socket)) {
      add_port(socket, socket.address != Address());
    } else {
      for (const Destination& bound : is_container ? entry.published : std::set{socket}) {
        if (IsSamePort(bound, socket)) add_port(bound, true);
      }
    }
    ports.insert(socket.port);
  }
  return ports;
}

pb::Sighted Survey::Describe(const Entry& entry) const {
  pb::Sighted program = Named(entry.owner, entry.traces);
  const std::set<uint16_t> ports = AddSockets(entry, program);
  if (entry.seen.last - entry.seen.first < kRipe) return program;
  program.set_lingers(now_ - entry.seen.last >= kRipe);

  const pb::Catalog::Program lasting = LastingNameOf(entry.owner);
  const std::string& command = entry.owner.command;
  if (!lasting.container().empty() || (!lasting.unit().empty() && !SharesUnit(entry))) {
    *program.mutable_program() = lasting;
    program.set_name(traffic::NameOf(lasting));
  } else if (ports.empty()) {
    if (!entry.serves) program.set_name(command);
  } else {
    // A python3 on one host need have nothing to do with that on the same port of another.
    const bool tells = !command.empty() && !IsInterpreter(command) && !IsPortProxy(entry.owner);
    program.set_name(fmt::format("{}-{}", tells ? command : host_, entry.naming_port));
  }
  program.set_id(lasting.container().empty() ? program.name() : entry.owner.container);
  return program;
}

std::vector<pb::Sighted> Survey::Programs() const {
  std::map<std::pair<std::string, bool>, pb::Sighted> by_id;  // a unit and a container may have one name
  for (const Entry& entry : entries_) {
    const pb::Sighted program = Describe(entry);
    if (!program.name().empty()) by_id[{program.id(), !program.container().empty()}].MergeFrom(program);
  }
  std::vector<pb::Sighted> programs;
  programs.reserve(by_id.size());
  for (auto& [id, program] : by_id) programs.push_back(std::move(program));
  return programs;
}

std::vector<pb::Sighted> Survey::Newcomers(Micros now) const {
  std::vector<pb::Sighted> programs;
  for (const Entry& entry : entries_) {
    if (now - entry.seen.first > kPortLinger || !Describe(entry).name().empty()) continue;
    programs.push_back(Named(entry.owner, entry.traces));
    for (const auto& [socket, seen] : entry.sockets) programs.back().add_own_ports(socket.port);
  }
  return programs;
}

}  // namespace ripplemap
