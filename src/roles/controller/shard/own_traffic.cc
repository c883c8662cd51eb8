#include "roles/controller/shard/own_traffic.h"

#include <algorithm>

#include "engine/catalog/transport.h"
#include "plumbing/base/address.h"
#include "plumbing/base/agent_port.h"
#include "plumbing/base/endpoint.h"
#include "roles/etcd/member/command.h"

namespace ripplemap::controller {

OwnTraffic::OwnTraffic(const pb::Config& config) {
  for (const auto* peers :
       {&config.collectors(), &config.detectors(), &config.controllers(), &config.etcd_members()}) {
    for (const pb::Peer& peer : *peers) {
      for (const std::string& text : {peer.address(), peer.http_address(), peer.raft_address(),
                                      peer.supervisor_address(), peer.join_address()}) {
        const std::optional<Endpoint> endpoint = Endpoint::Parse(text);
        if (!endpoint) continue;
        const std::optional<Address> address = Address::Parse(endpoint->host);
        servers_.emplace(address ? address->ToString() : "", endpoint->port);
      }
    }
  }
}

void OwnTraffic::RemoveFrom(pb::Map& map) const {
  const auto is_etcds = [](const std::string& path) {
    return path == kClientsSocket || path == kMembersSocket;
  };
  const auto own = [&](const pb::Unexplained& traffic) {
    if (traffic.transport() == kUnix) return traffic.to().empty() && is_etcds(traffic.server_address());
    // Only the server's own host records a client outside the catalog.
    const bool scrape = !traffic.client_address().empty() && traffic.port() == kAgentMetricsPort;
    return traffic.to().empty() && !IsUdp(traffic.transport()) &&
           (scrape || servers_.contains({traffic.server_address(), traffic.port()}) ||
            servers_.contains({"", traffic.port()}));
  };
  auto& list = *map.mutable_unexplained();
  list.erase(std::remove_if(list.begin(), list.end(), own), list.end());
  auto& servers = *map.mutable_unlisted_servers();
  servers.erase(std::remove_if(servers.begin(), servers.end(),
                               [&](const pb::UnlistedServer& server) { return is_etcds(server.path()); }),
                servers.end());
}

std::vector<Destination> OwnTraffic::Sockets() const {
  std::vector<Destination> sockets;
  for (const auto& [text, port] : servers_) {
    if (const std::optional<Address> address = Address::Parse(text))
      sockets.push_back({.address = *address, .port = static_cast<uint16_t>(port)});
  }
  return sockets;
}

}  // namespace ripplemap::controller
