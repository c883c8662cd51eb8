#pragma once

#include <netinet/in.h>

#include <bitset>
#include <memory>
#include <vector>

#include "engine/catalog/catalog.h"
#include "formats/netflow/decode/flow.h"
#include "formats/records/batch.h"
#include "proto/config.pb.h"

namespace ripplemap::netflow {

// A flow, turned so that the client comes first.
struct Placed {
  Endpoints ends;
  // Each is kNoHost unless the exporter watches that host.
  HostId client = kNoHost;
  HostId server = kNoHost;
  // If the server is a shared address and nothing tells who answered: the watched hosts that may have.
  std::span<const HostId> possible_servers;
  // The catalog lacks the server's address, so `server` may only have forwarded the call, or made it.
  bool guessed = false;

  bool watched() const { return client != kNoHost || server != kNoHost || !possible_servers.empty(); }

  // Calls `visit` with each watched host, its direction, and whether it surely is an end.
  template <typename Visit>
  void ForEachHost(Visit visit) const {
    if (client != kNoHost) visit(client, client == server ? Direction::kLocal : Direction::kOutbound, true);
    if (server != kNoHost && server != client) visit(server, Direction::kInbound, true);
    for (const HostId host : possible_servers) visit(host, Direction::kInbound, false);
  }
};

// Says whose traffic an exporter's flow is, by one version of the catalog. Not thread safe.
class Placement {
 public:
  // The exporters' addresses must be valid.
  Placement(std::shared_ptr<const Catalog> catalog, const pb::FlowExports& config);

  const Catalog& catalog() const { return *catalog_; }
  // Exporters go by their position in the config.
  const std::vector<size_t>& WatchersOf(HostId host) const { return watchers_[host]; }
  // Whether the catalog gives it or its services an IPv6 address, other than loopback.
  bool HasIpv6(HostId host) const { return has_ipv6_[host]; }
  // What the config names and the catalog lacks.
  const std::vector<std::string>& unknown_hosts() const { return unknown_hosts_; }

  // Whether the host's traffic is told from others' in the same way by both.
  bool AgreesOn(HostId host, const Placement& other) const;

  // Makes each end of a translated flow the one of its two addresses that the catalog knows best. That is the
  // inner one, unless it is, say, a container's whose published port is listed.
  void ChooseEnds(size_t exporter, Flow& flow) const;

  // The client is the other end from a catalogued service. Between two services, each UDP flow is its
  // sender's call.
  Initiator InitiatorByCatalog(size_t exporter, const Flow& flow) const {
    const bool udp = flow.protocol == IPPROTO_UDP;
    const auto serves = [&](const Destination& socket, const Address& peer) {
      return Serves(exporter, socket) || MayServe(exporter, socket, peer);
    };
    const bool to_service = serves({flow.real_destination, flow.real_destination_port, udp}, flow.source);
    if (!serves({flow.source, flow.source_port, udp}, flow.real_destination))
      return to_service ? Initiator::kSource : Initiator::kUnknown;
    if (!to_service) return Initiator::kDestination;
    // Datagrams that go one way are their sender's call.
    return udp && !(flow.has_forward && flow.has_reverse) ? Initiator::kSource : Initiator::kUnknown;
  }

  Placed Place(size_t exporter, const Flow& flow, bool from_client) const {
    const Address& client = from_client ? flow.source : flow.real_destination;
    const Address& server = from_client ? flow.real_destination : flow.source;
    Placed placed = {{client, server, from_client ? flow.source_port : flow.real_destination_port,
                      from_client ? flow.real_destination_port : flow.source_port},
                     WatchedHostAt(exporter, client),
                     WatchedHostAt(exporter, server)};
    if (!views_[exporter].shared_addresses.empty())
      PlaceShared(views_[exporter], flow.protocol == IPPROTO_UDP, placed);
    if (!placed.watched() &&
        MayServe(exporter, {server, placed.ends.server_port, flow.protocol == IPPROTO_UDP}, client)) {
      placed.server = views_[exporter].resident_on;
      placed.guessed = true;
    }
    return placed;
  }

 private:
  struct View {
    absl::flat_hash_map<Address, HostId> watched;
    HostId own_host = kNoHost;  // whose loopback it may see
    bool watches_own_host = false;
    HostId resident_on = kNoHost;                   // the host that it runs on, if it watches no other
    absl::flat_hash_set<Address> shared_addresses;  // of the watched hosts' services
    absl::flat_hash_map<Destination, std::vector<HostId>> sharers;  // the watched hosts behind each
  };

  void Watch(View& view, HostId host, HostId own);
  void PlaceShared(const View& view, bool udp, Placed& placed) const;
  bool KnowsOuterBetter(size_t exporter, const Destination& inner, const Destination& outer) const;

  bool IsOwnLoopback(const Address& address) const {
    return address.IsLoopback() && catalog_->FindHost(address) == kNoHost;
  }
  bool Serves(size_t exporter, const Destination& socket) const {
    if (!service_ports_[socket.port]) return false;
    const auto known = socket.address.IsV4() ? served_.find(KeyOf(socket)) : served_.end();
    return known != served_.end() ? known->second : AskIfServes(exporter, socket);
  }
  bool AskIfServes(size_t exporter, const Destination& socket) const;
  static uint64_t KeyOf(const Destination& v4) {
    return uint64_t{v4.address.ToV4()} << 32 | v4.port << 1 | v4.udp;
  }
  // Whether the socket may be a service's, at an address of the exporter's own host that the catalog lacks.
  bool MayServe(size_t exporter, const Destination& socket, const Address& client) const {
    return service_ports_[socket.port] && MayBeUnlisted(exporter, socket, client);
  }
  bool MayBeUnlisted(size_t exporter, const Destination& socket, const Address& client) const;
  HostId WatchedHostAt(size_t exporter, const Address& address) const {
    const View& view = views_[exporter];
    if (const auto found = view.watched.find(address); found != view.watched.end()) return found->second;
    return view.watches_own_host && IsOwnLoopback(address) ? view.own_host : kNoHost;
  }

  std::shared_ptr<const Catalog> catalog_;
  std::vector<std::vector<size_t>> watchers_;  // by host
  std::vector<View> views_;                    // by exporter
  std::vector<bool> has_ipv6_;                 // by watched host
  std::bitset<1 << 16> service_ports_;
  // Answers of Serves that hold for every exporter. The catalog takes four look-ups for each.
  mutable absl::flat_hash_map<uint64_t, bool> served_;
  std::vector<std::string> unknown_hosts_;
};

}  // namespace ripplemap::netflow
