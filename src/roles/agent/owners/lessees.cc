#include "roles/agent/owners/lessees.h"

#include <algorithm>

#include "engine/catalog/host_ports.h"
#include "formats/records/program.h"
#include "roles/agent/kernel/plan_sockets.h"
#include "roles/agent/owners/process_tree.h"

namespace ripplemap {
namespace {

bool IsLeased(const ListenerRecord& socket, const OwnerRecord& owner, const pb::WorkloadInstance& lease) {
  if (std::ranges::count(owner.learned, socket) > 0) return false;
  if (!lease.addresses().empty())
    return std::ranges::count(lease.addresses(), socket.address, Address::Parse) > 0;
  return !lease.pod_uid().empty() ||
         std::ranges::any_of(lease.host_ports(),
                             [&](const pb::WorkloadPort& port) { return IsBoundAs(socket, port); });
}

// The operator's file wins.
bool IsListed(const OwnerRecord& owner, const pb::HostPlan& plan) {
  return std::ranges::any_of(plan.instances(), [&](const pb::InstancePlan& instance) {
    return IsProgram(instance.program(), owner) ||
           std::ranges::find_first_of(owner.listeners, ReadSockets(instance.listeners()), Covers) !=
               owner.listeners.end();
  });
}

}  // namespace

bool Lessees::empty() const {
  return std::ranges::all_of(plan_.instances(),
                             [](const auto& instance) { return instance.leases().empty(); });
}

bool Lessees::Follow(const std::set<const OwnerRecord*>& servers) {
  std::map<ListenerRecord, std::set<std::string>> claims;
  for (const OwnerRecord* owner : servers) {
    if (IsListed(*owner, plan_)) continue;
    for (const pb::InstancePlan& instance : plan_.instances()) {
      for (const pb::WorkloadInstance& lease : instance.leases()) {
        if (!IsInstance(lease, *owner)) continue;
        for (const ListenerRecord& socket : owner->listeners) {
          if (IsLeased(socket, *owner, lease)) claims[socket].insert(lease.id());
        }
      }
    }
  }
  decltype(sockets_) sockets;
  for (const auto& [socket, ids] : claims) {
    // One that changes hands leaves the plan for a turn, so that the next pod inherits no budget.
    const auto had_it = [&socket = socket, &id = *ids.begin()](const auto& last) {
      return last.first != id && last.second.contains(socket);
    };
    if (ids.size() == 1 && std::ranges::none_of(sockets_, had_it)) sockets[*ids.begin()].insert(socket);
  }
  return std::exchange(sockets_, sockets) != sockets;
}

pb::HostPlan Lessees::Placed() const {
  pb::HostPlan plan = plan_;
  google::protobuf::RepeatedPtrField<pb::InstancePlan> services;
  services.Swap(plan.mutable_instances());
  for (pb::InstancePlan& service : services) {
    google::protobuf::RepeatedPtrField<pb::WorkloadInstance> leases;
    leases.Swap(service.mutable_leases());
    for (const pb::WorkloadInstance& lease : leases) {
      const auto found = sockets_.find(lease.id());
      if (found == sockets_.end()) continue;
      pb::InstancePlan& instance = *plan.add_instances() = service;
      *instance.add_leases() = lease;
      for (const ListenerRecord& socket : found->second) AddSocket(socket, *instance.mutable_listeners());
    }
    if (leases.empty()) plan.add_instances()->Swap(&service);
  }
  return plan;
}

}  // namespace ripplemap
