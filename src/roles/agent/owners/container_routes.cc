#include "roles/agent/owners/container_routes.h"

#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include <map>
#include <set>

#include "plumbing/base/error.h"
#include "roles/agent/kernel/bpf/owner_types.h"
#include "roles/agent/kernel/bpf_map.h"
#include "roles/agent/kernel/links.h"
#include "roles/agent/kernel/netlink.h"

namespace ripplemap {
namespace {

// Watched containers' interfaces, and the bridges that have no other ports.
std::set<int> WaysToContainers(const bpf_object* programs) {
  const BpfMap<uint32_t, ContainerLink> watched(programs, "container_links");
  std::set<int> ways;
  std::set<int> mixed_bridges;
  for (const auto& [ifindex, link] : ListLinks()) {
    if (watched.Find(ifindex)) {
      ways.insert(link.master != 0 ? link.master : ifindex);
    } else {
      mixed_bridges.insert(link.master);
    }
  }
  for (const int bridge : mixed_bridges) ways.erase(bridge);
  return ways;
}

// The interface on which the address is a neighbour, or 0. This only asks the routing table.
int DirectWayTo(const Address& address) {
  const bool v4 = address.IsV4();
  NetlinkMessage request(RTM_GETROUTE, 0,
                         rtmsg{.rtm_family = static_cast<uint8_t>(v4 ? AF_INET : AF_INET6),
                               .rtm_dst_len = static_cast<uint8_t>(v4 ? 32 : 128)});
  v4 ? request.Put(RTA_DST, htonl(address.ToV4())) : request.Put(RTA_DST, address);
  int ifindex = 0;
  try {
    Netlink(NETLINK_ROUTE).Dump(request, "finding a route", [&](nlmsghdr& reply) {
      const nlattr* way = nlmsg_find_attr(&reply, sizeof(rtmsg), RTA_OIF);
      if (way != nullptr && nlmsg_find_attr(&reply, sizeof(rtmsg), RTA_GATEWAY) == nullptr)
        ifindex = nla_get_s32(way);
    });
  } catch (const Error&) {
    return 0;
  }
  return ifindex;
}

}  // namespace

void MarkCallsToContainers(const bpf_object* programs, OpenConnections& open) {
  const std::set<int> ways = WaysToContainers(programs);
  if (ways.empty()) return;
  std::map<Address, bool> is_container;
  for (auto& [cookie, connection] : open) {
    if (connection.direction != Direction::kOutbound) continue;
    const auto [server, added] = is_container.try_emplace(connection.ends.server);
    if (added) server->second = ways.contains(DirectWayTo(server->first));
    if (server->second) connection.direction = Direction::kLocal;
  }
}

}  // namespace ripplemap
