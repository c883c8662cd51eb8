#include "engine/catalog/footprints.h"

namespace ripplemap {
namespace {

pb::Catalog::Instance ToMessage(const Footprint::Key& key, const Footprint& footprint) {
  pb::Catalog::Instance message;
  if (!key.unit.empty()) message.mutable_program()->set_unit(key.unit);
  if (!key.container.empty()) message.mutable_program()->set_container(key.container);
  *message.mutable_traces() = footprint.traces.ToMessage();
  message.mutable_former_names()->Assign(footprint.former_names.begin(), footprint.former_names.end());
  message.mutable_possible_names()->Assign(footprint.possible_names.begin(), footprint.possible_names.end());
  message.mutable_elders()->Assign(footprint.elders.begin(), footprint.elders.end());
  return message;
}

}  // namespace

Traces Traces::Of(const pb::Catalog::Traces& message) {
  return {.units = {message.units().begin(), message.units().end()},
          .containers = {message.containers().begin(), message.containers().end()},
          .commands = {message.commands().begin(), message.commands().end()},
          .ports = {message.ports().begin(), message.ports().end()}};
}

pb::Catalog::Traces Traces::ToMessage() const {
  pb::Catalog::Traces message;
  message.mutable_units()->Assign(units.begin(), units.end());
  message.mutable_containers()->Assign(containers.begin(), containers.end());
  message.mutable_commands()->Assign(commands.begin(), commands.end());
  message.mutable_ports()->Assign(ports.begin(), ports.end());
  return message;
}

void Traces::Add(Traces more) {
  for (const auto names : {&Traces::units, &Traces::containers, &Traces::commands}) {
    (more.*names).erase("");
    (this->*names).merge(more.*names);
  }
  ports.merge(more.ports);
}

void Footprint::Add(Footprint more) {
  traces.Add(std::move(more.traces));
  former_names.merge(more.former_names);
  possible_names.merge(more.possible_names);
  elders.merge(more.elders);
}

Footprints FootprintsIn(const pb::Catalog& catalog) {
  Footprints footprints;
  for (const pb::Catalog::Service& service : catalog.services()) {
    for (const pb::Catalog::Instance& stored : service.instances()) {
      const Footprint footprint = {
          .traces = Traces::Of(stored.traces()),
          .former_names = {stored.former_names().begin(), stored.former_names().end()},
          .possible_names = {stored.possible_names().begin(), stored.possible_names().end()},
          .elders = {stored.elders().begin(), stored.elders().end()}};
      for (const std::string& host : stored.hosts())
        footprints[host][{service.name(), stored.program().unit(), stored.program().container()}].Add(
            footprint);
    }
  }
  return footprints;
}

bool AddFootprints(const HostFootprints& more, HostFootprints& footprints) {
  const HostFootprints before = footprints;
  for (const auto& [key, footprint] : more) footprints[key].Add(footprint);
  return footprints != before;
}

void SetFootprints(const Footprints& footprints, pb::Catalog& catalog) {
  // By service, and then by all but the hosts, since most instances are alike.
  std::map<std::string, std::map<std::string, pb::Catalog::Instance>> messages;
  for (const auto& [host, on_host] : footprints) {
    for (const auto& [key, footprint] : on_host) {
      const pb::Catalog::Instance message = ToMessage(key, footprint);
      messages[key.service].try_emplace(message.SerializeAsString(), message).first->second.add_hosts(host);
    }
  }
  for (pb::Catalog::Service& service : *catalog.mutable_services()) {
    service.clear_instances();
    for (auto& [bytes, message] : messages[service.name()]) *service.add_instances() = std::move(message);
  }
}

void AddFootprints(const pb::Catalog& other, pb::Catalog& catalog) {
  Footprints footprints = FootprintsIn(catalog);
  for (const auto& [host, more] : FootprintsIn(other)) AddFootprints(more, footprints[host]);
  std::set<std::string> names;
  for (const pb::Catalog::Service& service : catalog.services()) names.insert(service.name());
  for (const pb::Catalog::Service& service : other.services()) {
    if (!service.instances().empty() && !names.contains(service.name()))
      (*catalog.add_services() = service).set_retired(true);
  }
  SetFootprints(footprints, catalog);
}

}  // namespace ripplemap
