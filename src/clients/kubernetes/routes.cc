#include "clients/kubernetes/routes.h"

#include <utility>

#include "plumbing/base/address.h"

namespace ripplemap::kubernetes {
namespace {

std::vector<std::string> AddressesOf(const Json& service) {
  std::vector<std::string> addresses;
  for (const char* list : {"clusterIPs", "externalIPs"}) {
    for (const Json& address : service["spec"][list].Items()) addresses.push_back(address.String());
  }
  for (const Json& balancer : service["status"]["loadBalancer"]["ingress"].Items())
    addresses.push_back(balancer["ip"].String());
  // A headless Service has "None", and a balancer may have only a name.
  std::erase_if(addresses, [](const std::string& address) { return !Address::Parse(address); });
  return addresses;
}

}  // namespace

void Routes::PutService(const Json& service) {
  const Json metadata = service["metadata"];
  const std::string name = metadata["namespace"].String() + "/" + metadata["name"].String();
  Service& entry = services_[name];
  entry.uid = metadata["uid"].String();
  service_names_[entry.uid] = name;
  entry.fronts.clear();
  const std::vector<std::string> addresses = AddressesOf(service);
  for (const Json& port : service["spec"]["ports"].Items()) {
    if (port["protocol"].Text() == "SCTP") continue;
    for (const std::string& address : addresses)
      entry.fronts.push_back({port["name"].String(), address, PortIn(port, "port")});
    if (port["nodePort"].Number() > 0)
      entry.fronts.push_back({port["name"].String(), "", PortIn(port, "nodePort")});
  }
  Touch(entry);
}

void Routes::PutSlice(const Json& slice) {
  const Json metadata = slice["metadata"];
  const std::string uid = metadata["uid"].String();
  Remove(uid);
  Slice& entry = slices_[uid];
  entry.service =
      metadata["namespace"].String() + "/" + metadata["labels"]["kubernetes.io/service-name"].String();
  for (const Json& port : slice["ports"].Items()) entry.ports[port["name"].String()] = port["port"].Number();
  for (const Json& endpoint : slice["endpoints"].Items()) {
    const Json target = endpoint["targetRef"];
    if (target["kind"].Text() == "Pod") entry.unsettled_pods.push_back(target["uid"].String());
  }
  services_[entry.service].slices.insert(uid);
  unsettled_slices_.insert(uid);
}

void Routes::Remove(const std::string& uid) {
  std::string name;
  if (auto slice = slices_.extract(uid)) {
    Unlink(uid, slice.mapped());
    name = slice.mapped().service;
  } else if (auto named = service_names_.extract(uid)) {
    name = named.mapped();
  }
  const auto found = services_.find(name);
  if (found == services_.end()) return;
  Service& service = found->second;
  service.slices.erase(uid);
  if (service.uid == uid) {  // a list gives its successor first
    service.uid.clear();
    service.fronts.clear();
    Touch(service);
  }
  if (service.uid.empty() && service.slices.empty()) services_.erase(found);
}

void Routes::Touch(const Service& service) {
  for (const std::string& uid : service.slices) {
    const Slice& slice = slices_.at(uid);
    changed_workloads_.insert(slice.workloads.begin(), slice.workloads.end());
  }
}

void Routes::Unlink(const std::string& uid, Slice& slice) {
  unsettled_slices_.erase(uid);
  for (const std::string& workload : slice.workloads) {
    slices_of_workload_[workload].erase(uid);
    if (slices_of_workload_[workload].empty()) slices_of_workload_.erase(workload);
  }
  changed_workloads_.merge(slice.workloads);
}

std::set<std::string> Routes::Settle(const WorkloadOfPod& workload_of) {
  std::erase_if(unsettled_slices_, [&](const std::string& uid) {
    Slice& slice = slices_.at(uid);
    std::erase_if(slice.unsettled_pods, [&](const std::string& pod) {
      const std::string* workload = workload_of(pod);
      if (workload != nullptr && slice.workloads.insert(*workload).second) {
        slices_of_workload_[*workload].insert(uid);
        changed_workloads_.insert(*workload);
      }
      return workload != nullptr;
    });
    slice.unsettled_pods.shrink_to_fit();
    return slice.unsettled_pods.empty();
  });
  return std::exchange(changed_workloads_, {});
}

void Routes::Describe(pb::Workload& workload, std::set<Port>& ports) const {
  const auto uids = slices_of_workload_.find(workload.name());
  if (uids == slices_of_workload_.end()) return;
  std::set<std::tuple<std::string, Port, uint32_t>> routes;
  for (const std::string& uid : uids->second) {
    const Slice& slice = slices_.at(uid);
    for (const Front& front : services_.at(slice.service).fronts) {
      const auto target = slice.ports.find(front.port_name);
      if (target != slice.ports.end() && target->second != 0)
        routes.emplace(front.address, front.port, target->second);
    }
  }
  for (const auto& [address, port, target] : routes) {
    pb::Workload::Shared& shared = *workload.add_shared();
    shared.set_address(address);
    shared.set_port(port.number);
    shared.set_udp(port.udp);
    shared.set_target_port(target);
    ports.insert({target, port.udp});
  }
}

}  // namespace ripplemap::kubernetes
