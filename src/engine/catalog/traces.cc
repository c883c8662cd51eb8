#include "engine/catalog/traces.h"

namespace ripplemap {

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

}  // namespace ripplemap
