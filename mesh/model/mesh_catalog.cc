#include "mesh/model/mesh_catalog.h"

#include "plumbing/base/address.h"

namespace ripplemesh {

std::vector<std::string> NumberedAddress(uint32_t host) {
  constexpr uint32_t kFirstAddress = 0x0a000001;  // 10.0.0.1
  return {ripplemap::Address::FromV4(kFirstAddress + host).ToString()};
}

ripplemap::pb::Catalog MeshCatalog(const Mesh& mesh, const HostAddresses& addresses) {
  ripplemap::pb::Catalog catalog;
  catalog.set_version(1);
  for (uint32_t id = 0; id < mesh.hosts.size(); ++id) {
    auto& entry = *catalog.add_hosts();
    entry.set_name(mesh.hosts[id].name);
    entry.set_site(mesh.sites[mesh.hosts[id].site]);
    entry.set_agentless(!mesh.hosts[id].agent);
    entry.set_dedicated(mesh.hosts[id].dedicated);
    for (const std::string& address : addresses(id)) entry.add_addresses(address);
  }
  for (const Service& service : mesh.services) {
    auto& entry = *catalog.add_services();
    entry.set_name(service.name);
    entry.set_port(service.port);
    entry.mutable_labels()->insert(service.labels.begin(), service.labels.end());
    for (const uint32_t host : service.hosts) entry.add_hosts(mesh.hosts[host].name);
  }
  return catalog;
}

}  // namespace ripplemesh
