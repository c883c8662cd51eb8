#include "engine/catalog/instances.h"

#include <absl/strings/strip.h>

#include <algorithm>

#include "engine/catalog/program_names.h"

namespace ripplemap {
namespace {

using Listener = pb::Catalog::Listener;
using Listeners = google::protobuf::RepeatedPtrField<Listener>;

void Store(const std::set<ServiceSocket>& sockets, Listeners& listeners) {
  for (const ServiceSocket& socket : sockets) {
    Listener& listener = *listeners.Add();
    listener.set_port(socket.port);
    listener.set_protocol(socket.protocol);
    if (socket.address != Address()) listener.set_address(socket.address.ToString());
  }
}

std::set<ServiceSocket> SocketsIn(const Listeners& listeners) {
  std::set<ServiceSocket> sockets;
  for (const Listener& listener : listeners) {
    sockets.insert({Address::Parse(listener.address()).value_or(Address()),
                    static_cast<uint16_t>(listener.port()), listener.protocol()});
  }
  return sockets;
}

pb::Catalog::Instance ToMessage(const InstanceId& id, const InstanceRow& row) {
  pb::Catalog::Instance message;
  if (!id.unit.empty()) message.mutable_program()->set_unit(id.unit);
  if (!id.container.empty()) message.mutable_program()->set_container(id.container);
  *message.mutable_traces() = row.traces.ToMessage();
  message.mutable_former_names()->Assign(row.former_names.begin(), row.former_names.end());
  message.mutable_possible_names()->Assign(row.possible_names.begin(), row.possible_names.end());
  message.mutable_elders()->Assign(row.elders.begin(), row.elders.end());
  Store(row.sockets, *message.mutable_sockets());
  Store(row.container_sockets, *message.mutable_container_sockets());
  message.set_listed_us(row.listed_at);
  message.set_seen_as(row.seen_as);
  message.mutable_heirs()->Assign(row.heirs.begin(), row.heirs.end());
  message.set_heirs_version(row.heirs_version);
  message.mutable_kept_limits()->Assign(row.kept_limits.begin(), row.kept_limits.end());
  message.set_inherited_version(row.inherited_version);
  return message;
}

HostInstances::value_type RowIn(const std::string& service, const pb::Catalog::Instance& stored) {
  return {{service, stored.program().unit(), stored.program().container()},
          {.traces = Traces::Of(stored.traces()),
           .former_names = {stored.former_names().begin(), stored.former_names().end()},
           .possible_names = {stored.possible_names().begin(), stored.possible_names().end()},
           .elders = {stored.elders().begin(), stored.elders().end()},
           .sockets = SocketsIn(stored.sockets()),
           .container_sockets = SocketsIn(stored.container_sockets()),
           .listed_at = stored.listed_us(),
           .seen_as = stored.seen_as(),
           .heirs = {stored.heirs().begin(), stored.heirs().end()},
           .heirs_version = stored.heirs_version(),
           .kept_limits = {stored.kept_limits().begin(), stored.kept_limits().end()},
           .inherited_version = stored.inherited_version()}};
}

// A helper of a server that has stopped, such as curl, keeps a lease with no port. Servers with no unit or
// container share a row, so only its sockets tell which of them run.
bool IsRunning(const Catalog& catalog, ServiceId service, HostId host, const pb::Catalog::Program& workload,
               bool serves) {
  if (serves && workload.ByteSizeLong() == 0) return false;
  return std::ranges::any_of(catalog.InstancesOn(host), [&](const auto& lease) {
    return lease->service == service && lease->term.open() && lease->data.unit() == workload.unit() &&
           lease->data.container() == workload.container() && (!serves || !lease->data.host_ports().empty());
  });
}

std::set<ServiceSocket> HostSocketsIn(const pb::Catalog::Instance& stored) {
  std::set<ServiceSocket> sockets = SocketsIn(stored.sockets());
  if (!sockets.empty()) return sockets;
  for (const uint32_t port : stored.traces().ports())
    sockets.insert({Address(), static_cast<uint16_t>(port), Listener::TCP});
  return sockets;
}

std::set<ServiceSocket> Untaken(const Catalog& catalog, HostId host, const std::set<ServiceSocket>& sockets) {
  std::set<ServiceSocket> untaken;
  for (const ServiceSocket& socket : sockets) {
    const bool is_wildcard = socket.address == Address();
    for (const Address& address : is_wildcard ? catalog.OwnAddresses(host) : std::vector{socket.address}) {
      const Destination to = {address, socket.port, socket.protocol == Listener::UDP};
      if ((is_wildcard && address.IsLoopback()) || catalog.FindService(host, to) != kNoService) continue;
      untaken.insert({socket, {address, socket.port, socket.protocol}});
    }
  }
  return untaken;
}

}  // namespace

std::string InstanceId::WorkloadName() const {
  return container + std::string(absl::StripSuffix(unit, std::string(kServiceUnit)));
}

void InstanceRow::Update(InstanceRow later) {
  traces.Add(std::move(later.traces));
  former_names.merge(later.former_names);
  possible_names.merge(later.possible_names);
  elders.merge(later.elders);
  sockets.merge(later.sockets);
  container_sockets = std::move(later.container_sockets);
  kept_limits.merge(later.kept_limits);
  inherited_version = std::max(inherited_version, later.inherited_version);
  if (later.heirs_version >= heirs_version) {
    heirs = std::move(later.heirs);
    heirs_version = later.heirs_version;
  }
  if (later.listed_at <= listed_at) return;
  listed_at = later.listed_at;
  seen_as = std::move(later.seen_as);
}

InstanceTable InstancesIn(const pb::Catalog& catalog) {
  InstanceTable table;
  for (const pb::Catalog::Service& service : catalog.services()) {
    for (const pb::Catalog::Instance& stored : service.instances()) {
      const auto [id, row] = RowIn(service.name(), stored);
      for (const std::string& host : stored.hosts()) table[host][id].Update(row);
    }
  }
  return table;
}

bool AddInstances(const HostInstances& later, HostInstances& rows) {
  const HostInstances before = rows;
  for (const auto& [id, row] : later) rows[id].Update(row);
  return rows != before;
}

void SetInstances(const InstanceTable& table, pb::Catalog& catalog) {
  // By service, and then by all but the hosts, since most instances are alike.
  std::map<std::string, std::map<std::string, pb::Catalog::Instance>> messages;
  for (const auto& [host, rows] : table) {
    for (const auto& [id, row] : rows) {
      const pb::Catalog::Instance message = ToMessage(id, row);
      messages[id.service].try_emplace(message.SerializeAsString(), message).first->second.add_hosts(host);
    }
  }
  for (pb::Catalog::Service& service : *catalog.mutable_services()) {
    service.clear_instances();
    for (auto& [bytes, message] : messages[service.name()]) *service.add_instances() = std::move(message);
  }
}

void AddInstances(const pb::Catalog& later, pb::Catalog& catalog) {
  InstanceTable table = InstancesIn(catalog);
  for (const auto& [host, rows] : InstancesIn(later)) AddInstances(rows, table[host]);
  std::set<std::string> names;
  for (const pb::Catalog::Service& service : catalog.services()) names.insert(service.name());
  for (const pb::Catalog::Service& service : later.services()) {
    if (!service.instances().empty() && !names.contains(service.name()))
      (*catalog.add_services() = service).set_retired(true);
  }
  SetInstances(table, catalog);
}

HostInstances RowsOf(const Catalog& catalog, ServiceId service, HostId host) {
  HostInstances rows;
  for (const pb::Catalog::Instance& stored : catalog.service(service).instances()) {
    if (std::ranges::count(stored.hosts(), catalog.host(host).name()) > 0)
      rows.insert(RowIn(catalog.service(service).name(), stored));
  }
  return rows;
}

std::map<HostId, std::set<ServiceSocket>> StoppedInstances(const Catalog& catalog, ServiceId service) {
  std::map<HostId, std::set<ServiceSocket>> stopped;
  if (service >= catalog.service_count() || !catalog.service(service).leased()) return stopped;
  for (const pb::Catalog::Instance& stored : catalog.service(service).instances()) {
    const std::set<ServiceSocket> sockets = HostSocketsIn(stored);
    for (const std::string& name : stored.hosts()) {
      const HostId host = catalog.FindHost(name);
      if (host == kNoHost || catalog.host(host).addresses().empty()) continue;
      if (IsRunning(catalog, service, host, stored.program(), !sockets.empty())) continue;
      std::set<ServiceSocket> untaken = Untaken(catalog, host, sockets);
      if (sockets.empty() || !untaken.empty()) stopped[host].merge(untaken);
    }
  }
  return stopped;
}

std::set<ServiceSocket> ContainerSockets(const Catalog& catalog, ServiceId service, HostId host) {
  std::set<ServiceSocket> sockets;
  for (const auto& [id, row] : RowsOf(catalog, service, host)) {
    for (const ServiceSocket& socket : row.container_sockets) {
      if (socket.address != Address()) sockets.insert(socket);
      for (const auto& lease : catalog.InstancesOn(host)) {
        if (lease->service != service || !lease->term.open() || lease->data.container() != id.container)
          continue;
        for (const Address& address : lease->addresses)
          sockets.insert({address, socket.port, socket.protocol});
      }
    }
  }
  return sockets;
}

ServiceId FindWithContainers(const Catalog& catalog, HostId host, const Destination& to) {
  if (const ServiceId service = catalog.FindService(host, to); service != kNoService) return service;
  for (const ServiceId service : catalog.listed().ServicesOn(host)) {
    if (ContainerSockets(catalog, service, host).contains({to.address, to.port})) return service;
  }
  return kNoService;
}

}  // namespace ripplemap
