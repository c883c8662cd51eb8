#include "engine/catalog/unheard_instances.h"

namespace ripplemap {

std::map<ServiceId, std::set<HostId>> SilentHostsOfAdopted(const Catalog& catalog,
                                                           const std::function<bool(HostId)>& is_silent) {
  std::map<ServiceId, std::set<HostId>> hosts;
  for (ServiceId id = 0; id < catalog.service_count(); ++id) {
    // The catalog's file says where its own services run.
    if (!catalog.service(id).leased()) continue;
    for (const pb::Catalog::Footprint& place : catalog.service(id).footprints()) {
      for (const std::string& name : place.hosts()) {
        const HostId host = catalog.FindHost(name);
        if (host != kNoHost && !catalog.host(host).addresses().empty() && is_silent(host))
          hosts[id].insert(host);
      }
    }
  }
  return hosts;
}

}  // namespace ripplemap
