#include "formats/records/port_proxy.h"

#include <algorithm>

namespace ripplemap {

bool IsPortProxy(const OwnerRecord& owner) { return owner.command == "docker-proxy"; }

std::set<std::pair<uint32_t, Destination>> ProxiedSockets(const Batch& batch) {
  std::set<std::pair<uint32_t, Destination>> sockets;
  if (std::ranges::none_of(batch.owners, IsPortProxy)) return sockets;
  const auto add = [&](const auto& call) {
    if (call.owner != 0 && IsPortProxy(batch.owners.at(call.owner - 1)))
      sockets.emplace(call.owner - 1, Destination{call.server, call.server_port, call.udp});
  };
  for (const ChannelRecord& channel : batch.channels) {
    if (!channel.inbound) add(channel);
  }
  std::ranges::for_each(batch.census, add);
  return sockets;
}

}  // namespace ripplemap
