#include "engine/catalog/unheard_instances.h"

namespace ripplemap {

std::map<ServiceId, std::set<HostId>> SilentHostsOfAdopted(const Catalog& catalog) {
  std::map<ServiceId, std::set<HostId>> hosts;
  for (HostId host = 0; host < catalog.host_count(); ++host) {
    const pb::SourceHost* node = catalog.NodeOf(host);
    if (node == nullptr || catalog.host(host).retired() || catalog.host(host).addresses().empty()) continue;
    for (const std::string& name : node->unheard_workloads()) {
      const ServiceId id = catalog.FindService(name);
      // The catalog's file says where its own services run.
      if (id != kNoService && catalog.service(id).leased()) hosts[id].insert(host);
    }
  }
  return hosts;
}

}  // namespace ripplemap
