#include "mesh/sim/traffic/census.h"

#include "mesh/model/mesh_catalog.h"

namespace ripplemesh::sim {

using ripplemap::HostId;

Census::Census(const Mesh& mesh, const Links& links)
    : mesh_(mesh), links_(links), lists_(mesh.hosts.size()), snapshot_(mesh.hosts.size()) {}

void Census::Add(LinkId link) {
  Count(links_[link].client);
  Count(links_[link].server);
}

const Census::Lists& Census::Snapshot() {
  for (HostId host = 0; host < lists_.size(); ++host) {
    if (snapshot_[host] == nullptr) snapshot_[host] = std::make_shared<const List>(lists_[host]);
  }
  return snapshot_;
}

void Census::Count(const Link::End& end) {
  List& list = lists_[end.host];
  const auto [position, is_new] = positions_.try_emplace({end.channel, end.peer}, list.size());
  if (is_new) {
    const ChannelLayout& channel = links_.channels()[end.channel];
    const HostId peer = channel.peers[end.peer];
    list.push_back({.kind = ripplemap::OtherTraffic::Kind::kOpen,
                    .inbound = channel.inbound,
                    .service = channel.service,
                    .peer = peer,
                    .peer_address = ripplemap::Address::Parse(NumberedAddress(peer).front()).value(),
                    .server_port = mesh_.services[channel.service].port,
                    .owner = channel.inbound ? ripplemap::kUnknownOwner : channel.owner});
  }
  ++list[position->second].count;
  snapshot_[end.host] = nullptr;
}

}  // namespace ripplemesh::sim
