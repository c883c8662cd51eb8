#include "clients/kubernetes/nodes.h"

#include <algorithm>

#include "clients/kubernetes/objects.h"
#include "plumbing/base/address.h"

namespace ripplemap::kubernetes {
namespace {

constexpr Micros kTimeToMissKubelet = kMinute;

// Most network plugins give a node's overlay and its bridge the first two addresses of its range. Calico
// ignores that range, and says what its tunnels have.
void AddPodNetwork(const Json& node, pb::SourceHost& host) {
  bool calico = false;
  for (const auto& [key, value] : node["metadata"]["annotations"].Pairs()) {
    if (!key.starts_with("projectcalico.org/")) continue;
    calico = true;
    if (key.ends_with("Addr") && Address::Parse(value)) host.add_gateways(value);
  }
  // Canal is flannel's network with Calico's policies.
  if (calico && !node["metadata"]["annotations"]["flannel.alpha.coreos.com/backend-type"].Exists()) return;
  for (const Json& range : node["spec"]["podCIDRs"].Items()) {
    std::optional<Address> address = Address::Parse(range.Text().substr(0, range.Text().find('/')));
    if (!address) continue;
    host.add_pod_ranges(range.String());
    host.add_gateways(address->ToString());
    ++address->bytes.back();
    host.add_gateways(address->ToString());
  }
}

}  // namespace

pb::SourceHost HostOf(const Json& node, const std::string& name, const std::string& site) {
  pb::SourceHost host;
  host.set_name(name);
  host.set_site(site);
  host.set_kubernetes(true);
  // Nodes behind one NAT share their external address.
  for (const char* type : {"InternalIP", "ExternalIP"}) {
    if (!host.addresses().empty()) break;
    for (const Json& address : node["status"]["addresses"].Items()) {
      if (address["type"].Text() == type) host.add_addresses(address["address"].String());
    }
  }
  AddPodNetwork(node, host);
  if (const Json ready = ConditionOf(node, "Ready"); ready["status"].Text() == "Unknown") {
    host.set_doubt("its kubelet has stopped reporting");
    host.set_doubted_since_us(std::max<Micros>(ready["lastTransitionTime"].Time() - kTimeToMissKubelet, 0));
  }
  return host;
}

}  // namespace ripplemap::kubernetes
