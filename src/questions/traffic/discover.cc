#include "questions/traffic/discover.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "formats/records/program.h"
#include "questions/traffic/host_addresses.h"
#include "questions/traffic/instances.h"

namespace ripplemap::traffic {
namespace {

using Listener = pb::Catalog::Listener;

// A file of flows has no hosts, so each server's address stands for one.
Traffic HostsOfServers(const Traffic& traffic, const Catalog& known) {
  Traffic named;
  for (const auto& [channel, count] : traffic.connections) {
    if (channel.udp || channel.server.IsLoopback()) continue;
    if (known.FindServer(kNoHost, channel.destination()).service != kNoService) continue;
    const HostId id = known.FindHost(channel.server);
    const std::string name = id == kNoHost ? channel.server.ToString() : known.host(id).name();
    named.reporters[channel.server].insert(name);
    named.hosts[name].served.insert(channel.destination());
    named.hosts[name].ends.try_emplace(channel.server);
  }
  return named;
}

// An address that several hosts report is a container's or a floating one, and so no host's.
void AddHosts(const Traffic& traffic, const Catalog& known, pb::Catalog& draft) {
  std::map<std::string, pb::Catalog::Host*> hosts;
  for (pb::Catalog::Host& host : *draft.mutable_hosts()) {
    if (!host.retired()) hosts[host.name()] = &host;
  }
  std::set<Address> outer;
  for (const auto& [name, host] : traffic.hosts) outer.merge(OuterAddresses(name, host, known));
  for (const pb::Catalog::Service& service : draft.services()) {
    for (const Listener& listener : service.listeners())
      outer.erase(Address::Parse(listener.address()).value_or(Address()));
  }
  for (const auto& [address, names] : traffic.reporters) {
    if (names.size() > 1 || known.FindHost(address) != kNoHost || !outer.contains(address)) continue;
    const std::string& name = *names.begin();
    pb::Catalog::Host*& host = hosts[name];
    if (host == nullptr) {
      (host = draft.add_hosts())->set_name(name);
      host->set_site(traffic.hosts.at(name).site);
    }
    host->add_addresses(address.ToString());
  }
}

// Instances with the same name, ports and program are one service.
struct Identity {
  std::string name;
  std::set<uint16_t> ports;
  std::string program;

  friend auto operator<=>(const Identity&, const Identity&) = default;
};
using Instances = std::vector<std::pair<std::string, Instance>>;  // each with its host

Identity IdentityOf(const Instance& instance) {
  Identity identity = {.name = instance.name, .program = instance.program.SerializeAsString()};
  for (const Destination& socket : instance.sockets) identity.ports.insert(socket.port);
  if (identity.name.empty()) identity.name = fmt::format("port-{}", *identity.ports.begin());
  return identity;
}

void AddListeners(const Instance& instance, const std::string& host, pb::Catalog::Service& service) {
  for (const Destination& socket : instance.sockets) {
    Listener& listener = *service.add_listeners();
    listener.set_port(socket.port);
    listener.set_protocol(socket.udp ? Listener::UDP : Listener::TCP);
    listener.set_host(host);
    if (socket.address != Address()) listener.set_address(socket.address.ToString());
  }
}

pb::Catalog::Service Describe(const Identity& identity, const Instances& instances) {
  pb::Catalog::Service service;
  const Instance& first = instances.front().second;
  bool alike = true;
  for (const auto& [host, instance] : instances) {
    if (std::ranges::count(service.hosts(), host) == 0) service.add_hosts(host);
    alike &= instance.sockets == first.sockets && !instance.shares_a_port &&
             std::ranges::count(instance.sockets, Address(), &Destination::address) ==
                 std::ssize(instance.sockets);
  }
  if (identity.ports.empty()) {
    *service.mutable_program() = first.program;
  } else if (!alike) {
    for (const auto& [host, instance] : instances) AddListeners(instance, host, service);
  } else if (identity.ports.size() == 1 && !first.sockets.begin()->udp) {
    service.set_port(*identity.ports.begin());
  } else {
    AddListeners(first, "", service);
  }
  (*service.mutable_labels())["discovered"] = "yes";
  if (first.name.empty() && !first.command.empty()) (*service.mutable_labels())["program"] = first.command;
  return service;
}

// A known service of the same name and shape has grown onto more hosts.
bool Extend(const Catalog& known, const std::string& name, const pb::Catalog::Service& found,
            pb::Catalog& draft) {
  const ServiceId id = known.FindService(name);
  if (id == kNoService) return false;
  pb::Catalog::Service& service = *draft.mutable_services(static_cast<int>(id));
  const bool same = service.port() == found.port() && service.listeners().empty() &&
                    found.listeners().empty() &&
                    service.program().SerializeAsString() == found.program().SerializeAsString();
  if (!same || std::ranges::find_first_of(service.hosts(), found.hosts()) != service.hosts().end())
    return false;
  service.mutable_hosts()->MergeFrom(found.hosts());
  return true;
}

void AddServices(const Traffic& traffic, pb::Catalog& draft) {
  const Catalog known(draft);
  const std::set<Address> routed = RoutedAddresses(traffic);
  std::map<Identity, Instances> found;
  for (const auto& [name, host] : traffic.hosts) {
    const HostId id = known.FindHost(name);
    if (id == kNoHost) continue;
    for (const Instance& instance : FindInstances(known, id, host, routed)) {
      if (instance.listed_as == kNoService) {
        found[IdentityOf(instance)].emplace_back(name, instance);
      } else {
        AddListeners(instance, name, *draft.mutable_services(static_cast<int>(instance.listed_as)));
      }
    }
  }
  // An idle instance is drafted only as the standby of a busy or a known one.
  std::erase_if(found, [&](const auto& entry) {
    return std::ranges::all_of(entry.second, [](const auto& one) { return one.second.idle; }) &&
           known.FindService(entry.first.name) == kNoService;
  });
  std::set<std::string> names;
  for (const pb::Catalog::Service& service : draft.services())
    names.insert(absl::AsciiStrToLower(service.name()));
  std::map<std::string, int> namesakes;
  for (const auto& entry : found) ++namesakes[entry.first.name];
  for (const auto& [identity, instances] : found) {
    pb::Catalog::Service service = Describe(identity, instances);
    if (Extend(known, identity.name, service, draft)) continue;
    const bool ambiguous = namesakes[identity.name] > 1 || known.FindService(identity.name) != kNoService;
    const bool add_port = ambiguous && !identity.ports.empty() && !instances.front().second.name.empty();
    const std::string stem =
        add_port ? fmt::format("{}-{}", identity.name, *identity.ports.begin()) : identity.name;
    service.set_name(stem);
    for (int n = 2; !names.insert(absl::AsciiStrToLower(service.name())).second; ++n)
      service.set_name(fmt::format("{}-{}", stem, n));
    *draft.add_services() = std::move(service);
  }
}

// Names the program that answers for a service behind a redirect or a shared address, if it is the same on
// all hosts. An interpreter's name would fit other programs too.
void NamePrograms(const Traffic& traffic, const Catalog& known, pb::Catalog& draft) {
  std::map<ServiceId, std::set<std::string>> found;
  for (const auto& [name, host] : traffic.hosts) {
    const HostId id = known.FindHost(name);
    if (id == kNoHost) continue;
    for (const OwnerRecord& owner : host.owners) {
      if (!owner.taken.empty()) continue;
      for (const ListenerRecord& socket : owner.learned)
        found[known.FindService(id, socket)].insert(LastingNameOf(owner).SerializeAsString());
    }
  }
  for (const auto& [service, names] : found) {
    pb::Catalog::Program program;
    if (service == kNoService || known.service(service).has_program() || names.size() > 1 ||
        !program.ParseFromString(*names.begin()) || IsInterpreter(program.command()))
      continue;
    *draft.mutable_services(static_cast<int>(service))->mutable_program() = program;
  }
}

}  // namespace

pb::Catalog DiscoverCatalog(const Traffic& traffic, const pb::Catalog& known) {
  const Catalog indexed(known);
  const Traffic from_file = traffic.hosts.empty() ? HostsOfServers(traffic, indexed) : Traffic();
  const Traffic& source = traffic.hosts.empty() ? from_file : traffic;
  pb::Catalog draft = known;
  AddHosts(source, indexed, draft);
  NamePrograms(source, indexed, draft);
  AddServices(source, draft);
  return draft;
}

}  // namespace ripplemap::traffic
