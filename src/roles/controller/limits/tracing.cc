#include "roles/controller/limits/tracing.h"

#include <algorithm>

#include "engine/catalog/host_ports.h"
#include "formats/records/program.h"
#include "plumbing/base/port.h"

namespace ripplemap::controller {
namespace {

// Each new trace makes a version of the catalog, and some programs have new ones at every start.
constexpr size_t kMostTraces = 32;
constexpr size_t kMostPorts = 256;
constexpr const char* kUnnamedContainer = "?";

template <typename Item>
bool Meet(const std::set<Item>& a, const std::set<Item>& b) {
  return std::ranges::any_of(a, [&](const Item& item) { return b.contains(item); });
}

// An agent gives an interpreter's script as one more command, such as "python pay.py".
std::set<std::string> ScriptsAmong(std::set<std::string> commands) {
  std::erase_if(commands, [](const std::string& command) {
    const size_t space = command.find(' ');
    return space == std::string::npos || !IsInterpreter(command.substr(0, space));
  });
  return commands;
}

// Those that may also fit its next run, with only the ports that it has on its host's addresses.
Traces LastingTraces(const pb::Sighted& program) {
  Traces traces = {.commands = ScriptsAmong(Traces::Of(program.traces()).commands)};
  traces.Add({.containers = {program.program().container()}, .commands = {program.command()}});
  if (IsLastingUnit(program.unit())) traces.units.insert(program.unit());
  if (!program.container().empty() && traces.containers.empty()) traces.containers.insert(kUnnamedContainer);
  for (const pb::WorkloadPort& port : program.ports()) traces.ports.insert(port.port());
  if (program.container().empty())
    traces.ports.insert(program.traces().ports().begin(), program.traces().ports().end());
  return traces;
}

void AddWithinBounds(Traces more, Traces& traces) {
  if (traces.commands.size() >= kMostTraces) more.commands.clear();
  if (traces.units.size() >= kMostTraces) more.units.clear();
  std::erase_if(more.ports, [&](uint32_t port) {
    return traces.ports.size() >= (IsEphemeralPort(port) ? kMostTraces : kMostPorts);
  });
  traces.Add(std::move(more));
}

// Makes each exemption that fits the program fit its row too.
void KeepExemptions(const std::string& host, const pb::Sighted& program, const AdoptionRules& rules,
                    Traces& traces) {
  Traces all = TracesOf(program);
  for (const int position : rules.ExemptionsOf(host, all)) {
    if (std::ranges::count(rules.ExemptionsOf(host, traces), position) > 0) continue;
    all.ports = {rules.at(position).port()};
    all.ports.erase(0);
    traces.Add(all);
  }
}

// How much a program has in common with an earlier one of its host.
struct Likeness {
  bool place = false;   // its unit or its container
  bool within = false;  // it runs in the unit that was all of the other
  bool port = false;
  bool command = false;
  bool telling_command = false;
  bool script = false;  // within the same units and containers, or none, an unknown one may be any
};

Likeness Compare(const InstanceId& key, const Traces& traces, const InstanceId& earlier_key,
                 const Traces& earlier) {
  const bool command = Meet(traces.commands, earlier.commands);
  const bool surroundings = traces.units == earlier.units && traces.containers == earlier.containers;
  const std::set<std::string> scripts = ScriptsAmong(traces.commands);
  const std::set<std::string> earlier_scripts = ScriptsAmong(earlier.commands);
  const bool lacks_script = scripts.empty() || earlier_scripts.empty();
  return {.place = key.SharesWorkload(earlier_key),
          .within = traces.units.contains(earlier_key.unit),
          .port = Meet(traces.ports, earlier.ports),
          .command = command,
          .telling_command = command && std::ranges::none_of(traces.commands, IsInterpreter),
          .script = Meet(scripts, earlier_scripts) || (command && surroundings && lacks_script)};
}

// Programs with no unit or container share a row, so one of them may leave it while the others run on.
bool HasMadeWay(const InstanceId& earlier, std::span<const Naming> namings, const Traces& newcomer,
                bool shares_port) {
  return std::ranges::none_of(namings, [&](const Naming& naming) {
    return naming.key() == earlier && !naming.program.lingers() &&
           (earlier.HasWorkload() || !shares_port ||
            Meet(LastingTraces(naming.program).ports, newcomer.ports));
  });
}

// The row keeps whatever the other service's limit rests on, since that may lie on other hosts.
void Inherit(const std::string& other, const Background& background, const Orders& orders, InstanceRow& row) {
  row.inherited_version = orders.rules.version();
  if (const auto names = background.limited_as.find(other); names != background.limited_as.end())
    row.kept_limits.insert(names->second.begin(), names->second.end());
}

void AddSockets(const Naming& naming, InstanceRow& row) {
  using Listener = pb::Catalog::Listener;
  for (const pb::WorkloadPort& port : naming.program.ports()) {
    if (row.sockets.size() >= (IsEphemeralPort(port.port()) ? kMostTraces : kMostPorts)) continue;
    row.sockets.insert(
        {AddressOf(port), static_cast<uint16_t>(port.port()), port.udp() ? Listener::UDP : Listener::TCP});
  }
  for (const uint32_t port : naming.program.own_ports()) {
    if (IsEphemeralPort(port) && row.container_sockets.size() >= kMostTraces) continue;
    for (const Address& address : naming.container_addresses) {
      row.container_sockets.insert({address, static_cast<uint16_t>(port)});
      // Rules limit datagrams only at a socket that is said to be UDP.
      if (std::ranges::count(naming.program.own_udp_ports(), port) > 0)
        row.container_sockets.insert({address, static_cast<uint16_t>(port), Listener::UDP});
    }
  }
}

}  // namespace

std::string SeenAs(const pb::Sighted& program) {
  return NameOf(
      OwnerRecord{.unit = program.unit(), .container = program.container(), .command = program.command()});
}

bool IsProgramOf(const InstanceId& id, const InstanceRow& row, const Naming& naming) {
  const InstanceId key = naming.key();
  if (id.HasWorkload() && key.HasWorkload()) return id.SharesWorkload(key);
  // A unit in which a second server is found names neither of them, and it may come to name one again.
  if (id.HasWorkload())
    return !id.unit.empty() && id.unit == naming.program.unit() && naming.program.container().empty();
  if (key.HasWorkload() && !row.traces.units.contains(key.unit)) return false;
  const Traces traces = LastingTraces(naming.program);
  const bool has_no_port = traces.ports.empty() && row.traces.ports.empty();
  return Meet(traces.commands, row.traces.commands) && (has_no_port || Meet(traces.ports, row.traces.ports));
}

HostInstances TracePrograms(const std::string& host, std::span<const Naming> namings,
                            const HostInstances& known, const Orders& orders, const Background& background) {
  const std::map<std::string, Limit> limits = LimitsOn(host, known, orders);
  HostInstances found;
  for (const Naming& naming : namings) {
    const InstanceId key = naming.key();
    const bool is_first = !known.contains(key);
    const Traces traces = LastingTraces(naming.program);
    const auto [entry, added] = found.try_emplace(key, is_first ? InstanceRow() : known.at(key));
    InstanceRow& row = entry->second;
    if (added) std::erase_if(row.container_sockets, [](const auto& one) { return one.address != Address(); });
    AddSockets(naming, row);
    if (naming.listed_at > row.listed_at) {
      row.listed_at = naming.listed_at;
      row.seen_as = SeenAs(naming.program);
    }
    AddWithinBounds(traces, row.traces);
    KeepExemptions(host, naming.program, orders.rules, row.traces);
    row.possible_names.insert(naming.other_names.begin(), naming.other_names.end());
    row.possible_names.erase(naming.service);
    if (!naming.is_new && row.elders.empty()) continue;
    for (const auto& [other, earlier] : known) {
      const bool is_elder = row.elders.contains(other.service) && !background.unseen.contains(other.service);
      if (other.service == naming.service || (!naming.is_new && !is_elder)) continue;
      const Likeness like = Compare(key, traces, other, earlier.traces);
      const bool follows = HasMadeWay(other, namings, traces, like.port);
      const bool is_alike = traces.units == earlier.traces.units ? like.command : like.telling_command;
      const bool was_it = other.service == naming.last_name;
      if (naming.is_new && (was_it || like.place || (follows && like.port && is_alike))) {
        // A mere restart inherits nothing anew, but a return to this name does.
        if (row.former_names.insert(other.service).second || was_it || !row.heirs.empty())
          Inherit(other.service, background, orders, row);
      }
      const bool is_limited = limits.contains(other.service) || background.limited_as.contains(other.service);
      if (!is_limited || row.former_names.contains(other.service)) continue;
      const bool may_replace = (is_first || is_elder) && (like.within || like.telling_command || like.script);
      // A new version may start before the old one stops.
      const bool is_twin = is_first && !naming.stands_apart;
      if ((follows && like.port) || (may_replace && (follows || is_twin))) {
        if (row.possible_names.insert(other.service).second &&
            !orders.policy.budget_ppm().contains(naming.service))
          Inherit(other.service, background, orders, row);
      } else if (may_replace) {
        row.elders.insert(other.service);
      }
    }
  }
  return found;
}

}  // namespace ripplemap::controller
