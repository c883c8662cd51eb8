#include "roles/agent/kernel/plan_sockets.h"

#include <limits>

#include "plumbing/base/error.h"

namespace ripplemap {

Address ReadAddress(const std::string& text) {
  const std::optional<Address> address = Address::Parse(text);
  if (!address) throw Error("\"{}\" is not an IP address", text);
  return *address;
}

std::vector<ListenerRecord> ReadSockets(const PlanSockets& sockets) {
  std::vector<ListenerRecord> read;
  for (const pb::InstancePlan::Socket& socket : sockets) {
    if (socket.port() == 0 || socket.port() > std::numeric_limits<uint16_t>::max()) {
      throw Error("{} is not a port", socket.port());
    }
    const Address address = socket.address().empty() ? Address{} : ReadAddress(socket.address());
    for (const bool udp : {false, true}) {
      if (socket.protocol() == (udp ? pb::Catalog::Listener::TCP : pb::Catalog::Listener::UDP)) continue;
      read.push_back({.address = address, .port = static_cast<uint16_t>(socket.port()), .udp = udp});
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
