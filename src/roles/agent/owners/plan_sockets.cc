#include "roles/agent/owners/plan_sockets.h"

namespace ripplemap {

std::vector<ListenerRecord> ReadSockets(const PlanSockets& sockets) {
  std::vector<ListenerRecord> read;
  for (const pb::InstancePlan::Socket& socket : sockets) {
    for (const bool udp : {false, true}) {
      if (socket.protocol() == (udp ? pb::Catalog::Listener::TCP : pb::Catalog::Listener::UDP)) continue;
      read.push_back({.address = Address::Parse(socket.address()).value_or(Address{}),
                      .port = static_cast<uint16_t>(socket.port()),
                      .udp = udp});
    }
  }
  return read;
}

void AddSocket(const ListenerRecord& socket, PlanSockets& sockets) {
  pb::InstancePlan::Socket& added = *sockets.Add();
  if (socket.address != Address{}) added.set_address(socket.address.ToString());
  added.set_port(socket.port);
  added.set_protocol(socket.udp ? pb::Catalog::Listener::UDP : pb::Catalog::Listener::TCP);
}

}  // namespace ripplemap
