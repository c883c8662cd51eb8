#include "roles/agent/kernel/links.h"

#include <arpa/inet.h>
#include <net/if.h>
#include <net/if_arp.h>
// clang-format off: the C library's network headers must come before the kernel's.
#include <linux/if_link.h>
#include <linux/rtnetlink.h>
// clang-format on

#include <algorithm>
#include <array>

#include "plumbing/base/error.h"
#include "plumbing/base/file.h"
#include "roles/agent/kernel/netlink.h"

namespace ripplemap {
namespace {

template <typename Value>
std::optional<Value> Read(const nlattr* attribute) {
  if (attribute == nullptr) return std::nullopt;
  Value value{};
  nla_memcpy(&value, attribute, sizeof value);
  return value;
}

std::string ReadText(const nlattr* attribute) {
  return attribute != nullptr ? nla_get_string(attribute) : "";
}

void AddLink(nlmsghdr& reply, std::map<int, Link>& links) {
  const auto& header = *static_cast<const ifinfomsg*>(nlmsg_data(&reply));
  const auto find = [&](int type) { return nlmsg_find_attr(&reply, sizeof header, type); };
  Link& link = links[header.ifi_index];
  link.name = ReadText(find(IFLA_IFNAME));
  if (const nlattr* info = find(IFLA_LINKINFO)) {
    link.kind = ReadText(nla_find(static_cast<nlattr*>(nla_data(info)), nla_len(info), IFLA_INFO_KIND));
  }
  link.ethernet = header.ifi_type == ARPHRD_ETHER || header.ifi_type == ARPHRD_LOOPBACK;
  link.up = (header.ifi_flags & IFF_UP) != 0;
  link.master = Read<int>(find(IFLA_MASTER)).value_or(0);
  link.peer_network = Read<uint32_t>(find(IFLA_LINK_NETNSID));
  (link.peer_network ? link.peer : link.lower) = Read<int>(find(IFLA_LINK)).value_or(0);
  const auto counts = Read<rtnl_link_stats64>(find(IFLA_STATS64)).value_or(rtnl_link_stats64{});
  link.packets_in = counts.rx_packets;
  link.packets_out = counts.tx_packets;
}

void AddAddress(nlmsghdr& reply, std::map<int, Link>& links) {
  const auto& header = *static_cast<const ifaddrmsg*>(nlmsg_data(&reply));
  const nlattr* own = nlmsg_find_attr(&reply, sizeof header, IFA_LOCAL);
  if (own == nullptr) own = nlmsg_find_attr(&reply, sizeof header, IFA_ADDRESS);
  const auto link = links.find(static_cast<int>(header.ifa_index));
  if (own == nullptr || link == links.end()) return;
  if (header.ifa_family == AF_INET) {
    link->second.addresses.insert(Address::FromV4(ntohl(nla_get_u32(own))));
    link->second.on_network |= header.ifa_prefixlen < 32;
  } else if (header.ifa_family == AF_INET6 && header.ifa_scope != RT_SCOPE_LINK) {
    link->second.addresses.insert(*Read<Address>(own));
    link->second.on_network |= header.ifa_prefixlen < 128;
  }
}

std::map<int, Link> DumpLinks() {
  std::map<int, Link> links;
  Netlink route(NETLINK_ROUTE);
  route.Dump({RTM_GETLINK, NLM_F_DUMP, ifinfomsg{}}, "listing interfaces",
             [&](nlmsghdr& reply) { AddLink(reply, links); });
  route.Dump({RTM_GETADDR, NLM_F_DUMP, ifaddrmsg{}}, "listing addresses",
             [&](nlmsghdr& reply) { AddAddress(reply, links); });
  return links;
}

struct Route {
  int ifindex = 0;  // 0 if there is no route
  bool by_gateway = false;
};

// This only asks the routing table: nothing is sent.
Route RouteTo(const Address& address) {
  const bool v4 = address.IsV4();
  NetlinkMessage request(RTM_GETROUTE, 0,
                         rtmsg{.rtm_family = static_cast<uint8_t>(v4 ? AF_INET : AF_INET6),
                               .rtm_dst_len = static_cast<uint8_t>(v4 ? 32 : 128)});
  v4 ? request.Put(RTA_DST, htonl(address.ToV4())) : request.Put(RTA_DST, address);
  Route route;
  try {
    Netlink(NETLINK_ROUTE).Dump(request, "finding a route", [&](nlmsghdr& reply) {
      route.ifindex = Read<int>(nlmsg_find_attr(&reply, sizeof(rtmsg), RTA_OIF)).value_or(0);
      route.by_gateway = nlmsg_find_attr(&reply, sizeof(rtmsg), RTA_GATEWAY) != nullptr;
    });
  } catch (const Error&) {
    return {};
  }
  return route;
}

// The interfaces of the default routes.
std::set<int> WaysOut() {
  std::set<int> ways;
  // These are kept for documentation, so no other route has them.
  for (const char* nowhere : {"192.0.2.1", "2001:db8::1"})
    ways.insert(RouteTo(*Address::Parse(nowhere)).ifindex);
  ways.erase(0);
  return ways;
}

bool Forwards() {
  return std::ranges::any_of(std::array{"ipv4/ip_forward", "ipv6/conf/all/forwarding"}, [](const char* name) {
    const std::filesystem::path setting = std::filesystem::path("/proc/sys/net") / name;
    return std::filesystem::exists(setting) && !ReadFile(setting).starts_with('0');
  });
}

bool IsPipe(const Link& link) { return (link.kind == "veth" || link.kind == "netkit") && link.peer_network; }

// A host that is itself a container has such a veth too, as its way out. Containers are behind the host: it
// forwards for them, or shares a bridge to its network card with them.
void MarkContainers(std::map<int, Link>& links) {
  if (std::ranges::none_of(links, [](const auto& entry) { return IsPipe(entry.second); })) return;
  const bool forwards = Forwards();
  std::set<int> uplinks = WaysOut();
  const bool has_way_out = !uplinks.empty();
  std::set<int> bridges_with_hardware;
  for (const auto& [ifindex, link] : links) {
    uplinks.insert(link.lower);
    if (!IsPipe(link) || !link.addresses.empty()) bridges_with_hardware.insert(link.master);
  }
  for (auto& [ifindex, link] : links) {
    if (!IsPipe(link) || uplinks.contains(ifindex)) continue;
    if (!link.addresses.empty()) {
      // An address that no other can share a network with is only the gateway of the other end.
      (link.on_network ? link.to_guests : link.to_container) = forwards && has_way_out && link.master == 0;
      continue;
    }
    const auto master = links.find(link.master);
    if (master != links.end() && master->second.kind != "bridge") continue;
    link.to_container = link.master == 0 ? forwards
                                         : bridges_with_hardware.contains(link.master) ||
                                               (forwards && !uplinks.contains(link.master));
  }
}

// On a bridge that also has containers, an address or an answer could be theirs. Only the machine's own port
// is marked then.
void MarkMachines(std::map<int, Link>& links) {
  for (auto& [ifindex, link] : links) {
    if (link.kind != "openvswitch" && (link.kind != "tun" || !link.ethernet)) continue;
    const auto master = links.find(link.master);
    link.to_guests = true;
    if (master != links.end()) master->second.to_guests = true;
  }
  for (const auto& [ifindex, link] : links) {
    const auto master = links.find(link.master);
    if (link.to_container && master != links.end()) master->second.to_guests = false;
  }
}

}  // namespace

std::map<int, Link> ListLinks() {
  std::map<int, Link> links;
  // The kernel breaks a listing off if the interfaces change meanwhile.
  constexpr int kTries = 10;
  for (int tries = 1; links.empty(); ++tries) {
    try {
      links = DumpLinks();
    } catch (const Error&) {
      if (tries == kTries) throw;
    }
  }
  MarkContainers(links);
  MarkMachines(links);
  return links;
}

std::optional<Link> FarEndOf(const Link& link) {
  NetlinkMessage request(RTM_GETLINK, 0, ifinfomsg{.ifi_index = link.peer});
  request.Put(IFLA_TARGET_NETNSID, link.peer_network.value());
  std::map<int, Link> found;
  Netlink(NETLINK_ROUTE).Ask(request, [&](nlmsghdr& reply) { AddLink(reply, found); });
  if (found.empty()) return std::nullopt;
  return found.begin()->second;
}

int DirectWayTo(const Address& address) {
  const Route route = RouteTo(address);
  return route.by_gateway ? 0 : route.ifindex;
}

}  // namespace ripplemap
