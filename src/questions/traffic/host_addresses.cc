#include "questions/traffic/host_addresses.h"

#include <algorithm>

namespace ripplemap::traffic {
namespace {

bool IsWithin(const Host& host, const Address& address) {
  return address.IsLoopback() || host.ends.contains(address);
}

// Each link has its own of these, so any other host may have the same.
bool IsLinkLocalV6(const Address& address) {
  return address.bytes[0] == 0xfe && (address.bytes[1] & 0xc0) == 0x80;
}

}  // namespace

std::set<Address> OuterAddresses(const std::string& name, const Host& host, const Catalog& known) {
  const HostId id = known.FindHost(name);
  const auto is_afar = [&](const std::pair<const Address, bool>& peer) {
    const auto& [address, would_show] = peer;
    const HostId listed = known.FindHost(address);
    if (listed != kNoHost && !known.IsContainers(address)) return listed != id;
    return would_show && !IsWithin(host, address);
  };
  std::set<Address> sure;
  std::set<Address> doubted;
  for (const auto& [address, end] : host.ends) {
    if (address.IsLoopback() || IsLinkLocalV6(address) || host.guests.contains(address)) continue;
    const auto is_neighbour = [&, &own = address](const auto& peer) {
      return peer.first != own && IsWithin(host, peer.first);
    };
    if (std::ranges::any_of(end.peers, is_afar)) {
      // A container's calls leave from its own address or, if they are masqueraded, from the host's.
      (end.used_by_container && !end.used_by_host ? doubted : sure).insert(address);
    } else if (std::ranges::none_of(end.peers, is_neighbour)) {
      doubted.insert(address);
    }
  }
  return sure.empty() && id == kNoHost ? doubted : sure;
}

std::set<Address> RoutedAddresses(const Traffic& traffic) {
  std::set<Address> routed;
  for (const auto& [name, host] : traffic.hosts) {
    for (const auto& [address, end] : host.ends) {
      for (const auto& [peer, would_show] : end.peers) {
        if (would_show && !IsWithin(host, peer)) routed.insert(peer);
      }
    }
  }
  return routed;
}

}  // namespace ripplemap::traffic
