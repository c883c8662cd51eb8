#include "clients/kubernetes/routes.h"

#include <algorithm>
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
  entry.selector = service["spec"]["selector"].Pairs();
  changed_services_.insert(name);
  const std::vector<std::string> addresses = AddressesOf(service);
  for (const Json& port : service["spec"]["ports"].Items()) {
    if (port["protocol"].Text() == "SCTP") continue;
    const auto target = static_cast<uint32_t>(port["targetPort"].Number());
    for (const std::string& address : addresses)
      entry.fronts.push_back({port["name"].String(), address, PortIn(port, "port"), target});
    if (port["nodePort"].Number() > 0)
      entry.fronts.push_back({port["name"].String(), "", PortIn(port, "nodePort"), target});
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
  changed_services_.insert(entry.service);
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
  changed_services_.insert(name);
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

void Routes::NoteWhetherVacant(const std::string& name) {
  const auto has_pods = [this](const std::string& uid) {
    return !slices_.at(uid).workloads.empty() || !slices_.at(uid).unsettled_pods.empty();
  };
  const auto found = services_.find(name);
  bool changed = false;
  if (found == services_.end() || found->second.fronts.empty() || found->second.selector.empty() ||
      std::ranges::any_of(found->second.slices, has_pods)) {
    changed = vacant_.erase(name) > 0;
  } else {
    const std::pair now(found->second.selector, found->second.fronts);
    changed = std::exchange(vacant_[name], now) != now;
  }
  if (changed) changed_namespaces_.insert(name.substr(0, name.find('/')));
}

std::set<std::string> Routes::Settle(const WorkloadOfPod& workload_of) {
  for (const std::string& name : std::exchange(changed_services_, {})) NoteWhetherVacant(name);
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

void Routes::Describe(const std::string& name_space, const Labels& pod_labels, pb::Workload& workload,
                      std::set<Port>& ports) const {
  std::set<std::tuple<std::string, Port, uint32_t>> routes;
  const std::string prefix = name_space + "/";
  for (auto next = vacant_.lower_bound(prefix); next != vacant_.end() && next->first.starts_with(prefix);
       ++next) {
    const auto& [selector, fronts] = next->second;
    if (!std::ranges::includes(pod_labels, selector)) continue;
    for (const Front& front : fronts) routes.emplace(front.address, front.port, front.target);
  }
  static const std::set<std::string> kNone;
  const auto uids = slices_of_workload_.find(workload.name());
  for (const std::string& uid : uids == slices_of_workload_.end() ? kNone : uids->second) {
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
    if (target != 0) ports.insert({target, port.udp});
  }
}

}  // namespace ripplemap::kubernetes
