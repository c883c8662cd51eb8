#include "mesh/sim/traffic/links.h"

#include <absl/container/flat_hash_map.h>

#include <string_view>
#include <tuple>

#include "engine/budget/account.h"
#include "engine/span/scatter.h"

namespace ripplemesh::sim {

using ripplemap::HostId;
using ripplemap::Sensor;
using ripplemap::ServiceId;

namespace {

// Half of the services get only long requests, as an HTTP server does. At the others, as at a database or a
// cache, each calling service has a size of its own. The half is a guess.
uint8_t SizeClassOfCalls(ServiceId caller, ServiceId callee) {
  const uint64_t of_callee = ripplemap::Scatter(callee);
  return of_callee % 2 == 0 ? kRequestClasses - 1 : ripplemap::Scatter(of_callee + caller) % kRequestClasses;
}

}  // namespace

class Links::Builder {
 public:
  Builder(const Mesh& mesh, const Program& program, const Partition& partition, Links& out)
      : mesh_(mesh), program_(program), partition_(partition), out_(out) {}

  void Build() {
    out_.hosts_.assign(mesh_.hosts.size(), {.owners = {{}}});
    for (ProcessId id = 0; id < program_.processes().size(); ++id) owner_of_.push_back(AddToOwner(id));
    for (const Route& route : program_.routes()) out_.routes_.push_back(LinksOf(route));
    for (HostId host = 0; host < mesh_.hosts.size(); ++host) {
      if (mesh_.hosts[host].sensor != Sensor::kOwners) out_.hosts_[host].owners.resize(1);
      out_.hosts_[host].agentless = !mesh_.hosts[host].agent;
    }
    for (ProcessId id = 0; id < program_.processes().size(); ++id) {
      const bool named = mesh_.hosts[process(id).host].sensor == Sensor::kOwners;
      out_.owners_.push_back(named ? owner_of_[id] : ripplemap::kUnknownOwner);
      if (process(id).service != ripplemap::kNoService)
        out_.hosts_[process(id).host].instances.push_back({id, mesh_.services[process(id).service].runtime});
    }
  }

 private:
  const Process& process(ProcessId id) const { return program_.processes()[id]; }

  uint32_t AddToOwner(ProcessId id) {
    std::vector<ripplemap::Owner>& owners = out_.hosts_[process(id).host].owners;
    const std::string& name = program_.ProcessNameOf(id);
    const auto [place, is_new] = owners_.try_emplace({process(id).host, name}, owners.size());
    if (is_new) owners.push_back({.name = name, .keys = {place->second}});
    if (process(id).service != ripplemap::kNoService)
      owners[place->second].services.push_back(process(id).service);
    return place->second;
  }

  // Services and clients in one process share its connections.
  Choice LinksOf(const Route& route) {
    const Process& caller = process(route.caller);
    const Range targets = program_.Targets(route);
    const auto [links, is_new] =
        links_.try_emplace({caller.host, owner_of_[route.caller], targets.first},
                           Choice{.first_link = static_cast<LinkId>(out_.links_.size()),
                                  .first_server = targets.first,
                                  .count = targets.count});
    for (uint32_t target = 0; is_new && target < targets.count; ++target) {
      AddLink(route.caller, targets.first + target);
    }
    return links->second;
  }

  void AddLink(ProcessId client_id, ProcessId server_id) {
    constexpr uint32_t kSharedPorts = UINT16_MAX - kFirstSharedPort;
    const Process& client = process(client_id);
    const Process& server = process(server_id);
    const Service& service = mesh_.services[server.service];
    const uint32_t shared_port = kFirstSharedPort + owner_of_[client_id] % kSharedPorts;
    out_.links_.push_back({.client = AddEnd(client_id, false, server.service, server.host),
                           .server = AddEnd(server_id, true, server.service, client.host),
                           .one_way = client.host == server.host ? program_.loopback()
                                                                 : program_.OneWay(client.site, server.site),
                           .instance = server_id,
                           .shared_port = static_cast<uint16_t>(service.multiplex ? shared_port : 0),
                           .handshake_turns = static_cast<uint8_t>(service.handshake_turns),
                           .size_class = SizeClassOfCalls(client.service, server.service),
                           .client_sees_messages = mesh_.hosts[client.host].sensor != Sensor::kConnections,
                           .server_sees_messages = mesh_.hosts[server.host].sensor != Sensor::kConnections ||
                                                   mesh_.hosts[server.host].exported,
                           .server_is_exported = mesh_.hosts[server.host].exported,
                           .limited_workers = server.workers != 0 && !server.elsewhere,
                           .to_stand_in = server.elsewhere});
  }

  // For the link that is about to be added.
  Link::End AddEnd(ProcessId id, bool inbound, ServiceId service, HostId peer) {
    const HostId host = process(id).host;
    const uint32_t owner =
        mesh_.hosts[host].sensor == Sensor::kOwners ? owner_of_[id] : ripplemap::kUnknownOwner;
    const auto [entry, is_new] =
        channels_.try_emplace({host, inbound, service, owner}, out_.channels_.size());
    const ChannelId channel_id = entry->second;
    if (is_new) {
      out_.channels_.push_back({.host = host, .inbound = inbound, .service = service, .owner = owner});
      out_.hosts_[host].channels.push_back(channel_id);
    }
    ChannelLayout& channel = out_.channels_[channel_id];
    channel.links.push_back(static_cast<LinkId>(out_.links_.size()));
    const auto [place, is_new_peer] = peers_.try_emplace({channel_id, peer}, channel.peers.size());
    if (is_new_peer) channel.peers.push_back(peer);
    return {.host = host,
            .channel = channel_id,
            .recorded_until = program_.Simulates(host) ? ripplemap::kWholeSpan : 0,
            .peer = place->second,
            .region = static_cast<uint16_t>(partition_.RegionOf(host))};
  }

  const Mesh& mesh_;
  const Program& program_;
  const Partition& partition_;
  Links& out_;
  std::vector<uint32_t> owner_of_;  // by process, whatever the host's sensor
  absl::flat_hash_map<std::pair<HostId, std::string_view>, uint32_t> owners_;
  absl::flat_hash_map<std::tuple<HostId, uint32_t, ProcessId>, Choice> links_;
  absl::flat_hash_map<std::tuple<HostId, bool, ServiceId, uint32_t>, ChannelId> channels_;
  absl::flat_hash_map<std::pair<ChannelId, HostId>, uint16_t> peers_;
};

Links::Links(const Mesh& mesh, const Program& program, const Partition& partition) {
  Builder(mesh, program, partition, *this).Build();
}

}  // namespace ripplemesh::sim
