#include "roles/agent/kernel/interfaces.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <netpacket/packet.h>

#include <algorithm>
#include <string>

#include "plumbing/base/log.h"
#include "roles/agent/kernel/delay_line.h"
#include "roles/agent/kernel/wire_address.h"

namespace ripplemap {

struct Interfaces::Link {
  std::string name;
  bool ethernet = false;
  std::set<Address> addresses;  // without link-local ones
};

namespace {

std::optional<Address> AddressIn(const sockaddr& address) {
  if (address.sa_family == AF_INET) {
    return Address::FromV4(ntohl(reinterpret_cast<const sockaddr_in&>(address).sin_addr.s_addr));
  }
  if (address.sa_family != AF_INET6) return std::nullopt;
  const in6_addr& v6 = reinterpret_cast<const sockaddr_in6&>(address).sin6_addr;
  if (IN6_IS_ADDR_LINKLOCAL(&v6)) return std::nullopt;
  return std::bit_cast<Address>(v6);
}

}  // namespace

std::map<int, Interfaces::Link> Interfaces::ListLinks() {
  ifaddrs* first = nullptr;
  CheckSystem(getifaddrs(&first), "listing interfaces");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, freeifaddrs);
  std::map<int, Link> links;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const int ifindex = static_cast<int>(if_nametoindex(entry->ifa_name));
    if (ifindex == 0) continue;
    Link& link = links[ifindex];
    if (link.name.empty()) link.name = entry->ifa_name;
    if (entry->ifa_addr == nullptr) continue;
    if (entry->ifa_addr->sa_family == AF_PACKET) {
      const auto type = reinterpret_cast<const sockaddr_ll*>(entry->ifa_addr)->sll_hatype;
      link.ethernet = type == ARPHRD_ETHER || type == ARPHRD_LOOPBACK;
    } else if (const auto address = AddressIn(*entry->ifa_addr)) {
      link.addresses.insert(*address);
    }
  }
  return links;
}

Interfaces::~Interfaces() {
  try {
    Detach(hooks_, {programs_.entries().ingress.id, programs_.entries().egress.id});
  } catch (const Error& error) {
    LogWarning("can't detach from the interfaces", {{"cause", error.what()}});
  }
}

void Interfaces::Detach(const Hooks& hooks, WatcherIds watchers) {
  for (const auto& [ifindex, link] : ListLinks()) {
    if (link.name == DelayLine::kPeerName) continue;
    hooks.Detach(ifindex, Hook::kIngress, watchers.ingress);
    hooks.Detach(ifindex, Hook::kEgress, watchers.egress);
  }
}

bool Interfaces::Refresh() {
  const std::map<int, Link> links = ListLinks();
  std::set<Address> addresses;
  for (const auto& [ifindex, link] : links) addresses.insert(link.addresses.begin(), link.addresses.end());
  bool changed = SetAddresses(addresses);
  for (const auto& [ifindex, link] : links) {
    if (ifindex != kLoopbackIndex && (link.addresses.empty() || ignored_.contains(link.name))) continue;
    try {
      changed |= Watch(ifindex, link);
    } catch (const Error& error) {
      throw Error("interface {}: {}", link.name, error.what());
    }
  }
  return changed;
}

bool Interfaces::Watch(int ifindex, const Link& link) {
  const Programs::Entries& entries = programs_.entries();
  const bool egress_done = hooks_.IsAttached(ifindex, Hook::kEgress, entries.egress.id);
  const bool ingress_done =
      ifindex == kLoopbackIndex || hooks_.IsAttached(ifindex, Hook::kIngress, entries.ingress.id);
  if (egress_done && ingress_done) return false;

  if (link.ethernet) {
    programs_.bare_interfaces().Erase(ifindex);
  } else {
    programs_.bare_interfaces().Set(ifindex, true);
  }
  if (!egress_done) hooks_.Attach(ifindex, Hook::kEgress, entries.egress);
  if (!ingress_done) hooks_.Attach(ifindex, Hook::kIngress, entries.ingress);
  LogInfo("watching interface", {{"name", link.name}});
  return true;
}

bool Interfaces::SetAddresses(const std::set<Address>& addresses) {
  const bool added = !std::ranges::includes(addresses_, addresses);
  for (const Address& address : addresses_) {
    if (!addresses.contains(address)) programs_.local_addresses().Erase(ToWire(address));
  }
  for (const Address& address : addresses) {
    if (!addresses_.contains(address)) programs_.local_addresses().Set(ToWire(address), true);
  }
  addresses_ = addresses;
  return added;
}

}  // namespace ripplemap
