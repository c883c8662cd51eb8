#include "roles/agent/survey.h"

#include <fmt/format.h>

#include <algorithm>

#include "formats/records/port_proxy.h"
#include "formats/records/program.h"
#include "plumbing/base/port.h"
#include "questions/traffic/host_addresses.h"
#include "questions/traffic/instances.h"

namespace ripplemap {
namespace {

constexpr size_t kMostPrograms = 500;

bool IsSameProgram(const OwnerRecord& a, const OwnerRecord& b) {
  return a.container == b.container && (!a.container.empty() || (a.unit == b.unit && a.command == b.command));
}

pb::Sighted Named(const OwnerRecord& owner) {
  pb::Sighted program;
  program.set_unit(owner.unit);
  program.set_container(owner.container);
  program.set_command(owner.command);
  return program;
}

}  // namespace

void Survey::Add(std::span<const Batch> batches, const std::set<Address>& addresses, Micros now) {
  traffic::Traffic traffic;
  for (const Batch& batch : batches) traffic::AddBatch("", batch, traffic);
  const traffic::Host& seen = traffic.hosts[host_];
  pb::Catalog alone;
  pb::Catalog::Host& host = *alone.add_hosts();
  host.set_name(host_);
  for (const Address& address : addresses) {
    if (!address.IsLoopback()) host.add_addresses(address.ToString());
  }
  for (const traffic::Instance& found : FindInstances(Catalog(alone), 0, seen, RoutedAddresses(traffic)))
    Note({.unit = found.unit, .container = found.container, .command = found.command}, found.sockets, now);

  for (Entry& entry : entries_) {
    // An idle server is still listed with its ports. Which of the host's are published for it shows only in
    // calls.
    for (const OwnerRecord& owner : seen.owners) {
      if (!IsSameProgram(owner, entry.owner)) continue;
      for (auto& [socket, times] : entry.sockets) {
        if (!owner.container.empty() ||
            std::ranges::count(owner.listeners, socket.port, &Destination::port) > 0)
          entry.seen.last = times.last = now;
      }
    }
    std::erase_if(entry.sockets, [&](const auto& socket) { return now - socket.second.last > kPortLinger; });
  }
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.serves ? entry.sockets.empty() : now - entry.seen.last > kCallerLinger;
  });
  while (entries_.size() > kMostPrograms) {
    entries_.erase(std::ranges::min_element(
        entries_, {}, [](const Entry& entry) { return std::pair(entry.serves, entry.seen.last); }));
  }
}

void Survey::Note(const OwnerRecord& owner, const std::set<Destination>& sockets, Micros now) {
  const auto shares_a_socket = [&](const Entry& entry) {
    return std::ranges::any_of(sockets,
                               [&](const Destination& socket) { return entry.sockets.contains(socket); });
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
      if (&other != &*entry) other.sockets.erase(socket);
    }
    entry->sockets.try_emplace(socket, Seen{now, now}).first->second.last = now;
  }
}

pb::Sighted Survey::Describe(const Entry& entry) const {
  pb::Sighted program = Named(entry.owner);
  std::set<uint16_t> ports;
  for (const auto& [socket, seen] : entry.sockets) {
    if (seen.last - seen.first < (IsEphemeralPort(socket.port) ? kEphemeralPortRipe : kRipe)) continue;
    if (socket.address == Address()) {
      pb::WorkloadPort& port = *program.add_ports();
      port.set_port(socket.port);
      port.set_udp(socket.udp);
    } else if (!entry.owner.container.empty()) {
      if (std::ranges::count(program.addresses(), socket.address.ToString()) == 0)
        program.add_addresses(socket.address.ToString());
      program.add_own_ports(socket.port);
    } else {
      continue;  // another program has the port at another of the host's addresses, which no lease can say
    }
    ports.insert(socket.port);
  }
  if (entry.seen.last - entry.seen.first < kRipe) return program;

  // A unit in which several servers run side by side, as a supervisor's, names none of them.
  const bool shares_unit =
      entry.owner.container.empty() && std::ranges::any_of(entries_, [&](const Entry& other) {
        return &other != &entry && other.serves && other.owner.container.empty() &&
               other.owner.unit == entry.owner.unit &&
               (!entry.serves || (other.seen.first < entry.seen.last && entry.seen.first < other.seen.last));
      });
  const pb::Catalog::Program lasting = LastingNameOf(entry.owner);
  const std::string& command = entry.owner.command;
  if (!lasting.container().empty() || (!lasting.unit().empty() && !shares_unit)) {
    *program.mutable_program() = lasting;
    program.set_name(traffic::NameOf(lasting));
  } else if (ports.empty()) {
    if (!entry.serves) program.set_name(command);
  } else {
    // A python3 on one host need have nothing to do with that on the same port of another.
    const bool tells = !command.empty() && !IsInterpreter(command) && !IsPortProxy(entry.owner);
    program.set_name(fmt::format("{}-{}", tells ? command : host_, *ports.begin()));
  }
  program.set_id(lasting.container().empty() ? program.name() : entry.owner.container);
  return program;
}

std::vector<pb::Sighted> Survey::Programs() const {
  std::map<std::string, pb::Sighted> by_id;
  for (const Entry& entry : entries_) {
    const pb::Sighted program = Describe(entry);
    if (!program.name().empty()) by_id[program.id()].MergeFrom(program);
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
    programs.push_back(Named(entry.owner));
    for (const auto& [socket, seen] : entry.sockets) programs.back().add_own_ports(socket.port);
  }
  return programs;
}

}  // namespace ripplemap
