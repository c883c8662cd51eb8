#include "questions/perimeter/policy_dry_run.h"

#include <algorithm>
#include <array>

#include "engine/catalog/lease_index.h"
#include "questions/perimeter/cuts.h"
#include "questions/perimeter/policy_reader.h"

namespace ripplemap::perimeter {
namespace {

// One end of a call, as a network plugin sees it.
struct End {
  Address address;
  uint16_t port = 0;  // a server's
  HostId host = kNoHost;
  ServiceId pod = kNoService;
  bool nameless_pod = false;
};

// Where network plugins differ.
struct Plugin {
  bool lets_pods_call_their_node = true;
  AddressSet unmatched;  // by any ipBlock
};

// NetworkPolicy's own rules: a pod that no policy selects for a direction is open in it, policies add up,
// both ends must allow a call, and a pod takes every call from itself and from its node.
class Enforcer {
 public:
  explicit Enforcer(const NetworkPolicies& policies)
      : selectors_(policies.selectors()), policies_(ReadPolicies(policies.Documents("trial"), "trial")) {}

  bool Checks(const End& client, const End& server) {
    return !Selecting(client, true).empty() || !Selecting(server, false).empty();
  }
  bool Passes(const End& client, const End& server, bool udp, const Plugin& plugin) {
    const Ports port = PortOf(server, udp);
    return client.address == server.address ||
           (Allows(client, true, server, port, plugin) && Allows(server, false, client, port, plugin));
  }
  // The same if `node` puts its own address on the call. It does so after the call has left its client.
  bool PassesThrough(const End& node, const End& client, const End& server, bool udp, const Plugin& plugin) {
    return Allows(client, true, server, PortOf(server, udp), plugin) && Passes(node, server, udp, plugin);
  }

 private:
  static Ports PortOf(const End& server, bool udp) {
    return {.protocol = udp ? "UDP" : "TCP", .first = server.port, .last = server.port};
  }

  // Any may select a nameless pod.
  const std::vector<const Policy*>& Selecting(const End& end, bool egress) {
    const auto [entry, added] = selecting_.try_emplace({end.pod, end.nameless_pod, egress});
    if (!added) return entry->second;
    for (const Policy& policy : policies_) {
      if (policy.egress != egress) continue;
      if (end.nameless_pod || (end.pod != kNoService && policy.target.Match(selectors_.PodsOf(end.pod))))
        entry->second.push_back(&policy);
    }
    return entry->second;
  }

  bool Allows(const End& own, bool egress, const End& peer, const Ports& port, const Plugin& plugin) {
    const std::vector<const Policy*>& policies = Selecting(own, egress);
    const bool its_node = peer.pod == kNoService && !peer.nameless_pod && peer.host == own.host;
    if (policies.empty() || (its_node && (!egress || plugin.lets_pods_call_their_node))) return true;
    const AddressRange address = AddressRange::Of(peer.address);
    const auto selects = [&](const Pods& pods) { return pods.Match(selectors_.PodsOf(peer.pod)); };
    const auto grants = [&](const Grant& grant) {
      return grant.ports.Include(port) &&
             ((grant.addresses.Covers(address) && !plugin.unmatched.Covers(address)) ||
              (peer.pod != kNoService && std::ranges::any_of(grant.pods, selects)));
    };
    return !own.nameless_pod && std::ranges::any_of(policies, [&](const Policy* one) {
      return std::ranges::any_of(one->grants, grants);
    });
  }

  const PodSelectors& selectors_;
  const std::vector<Policy> policies_;
  std::map<std::tuple<ServiceId, bool, bool>, std::vector<const Policy*>> selecting_;
};

// Who may have been at each end of a record.
class Ends {
 public:
  explicit Ends(const NetworkPolicies& policies)
      : catalog_(policies.perimeter().graph().catalog()),
        clusters_(policies.perimeter().clusters()),
        selectors_(policies.selectors()),
        cluster_(*selectors_.cluster()) {}

  std::vector<End> At(const Address& address, uint16_t port, const LeaseTerm& time) const {
    std::vector<End> ends;
    if (const auto* leases = catalog_.leases()->by_address.Find(address)) {
      for (const auto& lease : *leases) {
        if (lease->term.Overlaps(time) && selectors_.CanSelect(lease->service))
          ends.push_back({address, port, lease->host, lease->service});
      }
    }
    if (!ends.empty()) return ends;
    return {
        {address, port, catalog_.FindHost(address), kNoService, cluster_.IsPods(AddressRange::Of(address))}};
  }

  // Whether it first showed after the map's leases were taken, or came and went while the watch was away. Not
  // every node tells the range of its pods.
  bool MayBeUnknownPod(const End& end, const LeaseTerm& time) const {
    const auto source = catalog_.leases()->sources.find(cluster_.name);
    if (end.host != kNoHost || source == catalog_.leases()->sources.end()) return false;
    const auto was_missed = [&](Micros start) {
      return catalog_.leases()->MayBeUnknownPod(end.address, {start, start + kSpanLength});
    };
    return time.start + kSpanLength > source->second.vouched_until_us() ||
           (!time.open() && was_missed(time.start) && was_missed(time.end - kSpanLength));
  }

  // The leases don't tell a Service's external address from its cluster IP, so both count as external.
  Door DoorOf(const Destination& dialed, const End& server) const {
    if (dialed.address == server.address) return Door::kPod;
    if (cluster_.nodes.Covers(AddressRange::Of(dialed.address))) return Door::kNode;
    const auto is_other_front = [&](const pb::Workload::Shared& shared) {
      const std::optional<Address> address = Address::Parse(shared.address());
      return address && *address != dialed.address && address->IsV4() == dialed.address.IsV4() &&
             shared.port() == dialed.port;
    };
    return std::ranges::any_of(catalog_.WorkloadOf(server.pod)->shared(), is_other_front) ? Door::kNode
                                                                                          : Door::kClusterIp;
  }

  // Those whose address a call may get: the one that was dialed, and a calling pod's own. Else it may be any.
  std::vector<End> NodesOnWay(const End& client, const Destination& dialed) const {
    std::vector<End> nodes;
    const auto add = [&](const AddressSet& addresses, HostId host) {
      for (const AddressRange& range : addresses.Ranges()) nodes.push_back({range.first, 0, host});
    };
    for (const HostId host : {catalog_.FindHost(dialed.address), client.host}) {
      if (clusters_.OfHost(host) == &cluster_) add(clusters_.OwnAddressesOf(host), host);
    }
    if (nodes.empty()) add(cluster_.nodes, kNoHost);
    return nodes;
  }

  // The pods to which a Service's socket or a hostPort led.
  std::vector<End> Behind(Destination to, const LeaseTerm& time) const {
    std::vector<End> ends = AtHostPort(to, time);
    if (cluster_.nodes.Covers(AddressRange::Of(to.address))) to.address = Address();
    const auto* shares = catalog_.leases()->shares.Find(to);
    if (shares == nullptr) return ends;
    for (const LeaseIndex::Share& share : *shares) {
      if (!share.term.Overlaps(time) || !selectors_.CanSelect(share.service)) continue;
      for (const auto& lease : catalog_.InstancesOf(share.service)) {
        if (lease->addresses.empty() || !lease->term.Overlaps(time)) continue;
        ends.push_back({lease->addresses.front(), share.target_port, lease->host, share.service});
      }
    }
    return ends;
  }

 private:
  // The pod's own port is not known, but policies open all of a watched pod's ports alike.
  std::vector<End> AtHostPort(const Destination& to, const LeaseTerm& time) const {
    const HostId host = catalog_.FindHost(to.address);
    if (host == kNoHost || !cluster_.nodes.Covers(AddressRange::Of(to.address))) return {};
    const auto is_dialed = [&](const pb::WorkloadPort& port) {
      return port.port() == to.port && port.udp() == to.udp;
    };
    std::vector<End> ends;
    for (const auto& lease : catalog_.InstancesOn(host)) {
      if (!lease->addresses.empty() && lease->term.Overlaps(time) && selectors_.CanSelect(lease->service) &&
          std::ranges::any_of(lease->data.host_ports(), is_dialed))
        ends.push_back({lease->addresses.front(), to.port, host, lease->service});
    }
    return ends;
  }

  const Catalog& catalog_;
  const Clusters& clusters_;
  const PodSelectors& selectors_;
  const Cluster& cluster_;
};

// A file of flows has no times, so any lease may be the one.
LeaseTerm TimeOf(const traffic::Traffic& traffic, const traffic::Channel& channel) {
  const auto found = traffic.recorders.find(channel);
  if (found == traffic.recorders.end() || found->second.first > found->second.last) return {};
  return {SpanStart(found->second.first), SpanStart(found->second.last + 1)};
}

// Not every node tells the API all of its addresses, but its agent's records show them.
bool HasAddress(const traffic::Traffic& traffic, const std::string& node, const Address& address) {
  const auto host = traffic.hosts.find(node);
  if (host == traffic.hosts.end()) return false;
  const auto end = host->second.ends.find(address);
  return end != host->second.ends.end() && end->second.used_by_host && !host->second.guests.contains(address);
}

}  // namespace

void AddPolicyDryRun(const NetworkPolicies& policies, const traffic::Traffic& traffic,
                     pb::Perimeter::DryRun& run) {
  const Catalog& catalog = policies.perimeter().graph().catalog();
  const Ends ends(policies);
  Enforcer enforcer(policies);
  const Cluster& cluster = *policies.selectors().cluster();
  const std::array<Plugin, 2> plugins = {{{}, {false, cluster.runs_cilium ? cluster.nodes : AddressSet()}}};
  const auto has_records = [&](const End& server) {
    return traffic.hosts.contains(catalog.host(server.host).name());
  };
  std::map<traffic::Channel, uint64_t> connections = traffic.connections;
  connections.insert(traffic.outbound.begin(), traffic.outbound.end());
  run.clear_connections();
  for (const auto& [channel, count] : connections) {
    const LeaseTerm time = TimeOf(traffic, channel);
    std::vector<End> servers = ends.Behind(channel.destination(), time);
    if (servers.empty()) {
      servers = ends.At(channel.server, channel.port, time);
    } else if (!traffic.connections.contains(channel) && std::ranges::all_of(servers, has_records)) {
      continue;  // the servers' records have the same calls, and tell which pod took each
    }
    run.set_connections(run.connections() + count);
    if (channel.client.IsLoopback()) continue;
    std::optional<Cut> cut;
    bool checked = false, certain = true;
    for (End client : ends.At(channel.client, 0, time)) {
      for (const End& server : servers) {
        if (client.host == kNoHost && server.host != kNoHost &&
            HasAddress(traffic, catalog.host(server.host).name(), client.address))
          client.host = server.host;
        checked |= enforcer.Checks(client, server);
        std::vector<End> nodes;
        if (MayArriveFromNode(ends.DoorOf(channel.destination(), server),
                              client.pod != kNoService || client.nameless_pod))
          nodes = ends.NodesOnWay(client, channel.destination());
        std::set<bool> passes;
        for (const Plugin& plugin : plugins) {
          passes.insert(enforcer.Passes(client, server, channel.udp, plugin));
          for (const End& node : nodes)
            passes.insert(enforcer.PassesThrough(node, client, server, channel.udp, plugin));
        }
        certain &= !passes.contains(true) && !client.nameless_pod && !server.nameless_pod &&
                   !ends.MayBeUnknownPod(client, time) && !ends.MayBeUnknownPod(server, time);
        if (passes.contains(false)) cut = {channel, count, client.host, server.pod, false, client.pod};
      }
    }
    if (checked) run.set_guarded_connections(run.guarded_connections() + count);
    if (!cut) continue;
    cut->certain = certain;
    AddCut(catalog, *cut, run);
  }
  SortCuts(run);
}

}  // namespace ripplemap::perimeter
