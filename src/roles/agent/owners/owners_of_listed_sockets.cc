// Follows who has each of the plan's sockets, and takes the holds away where that is not its tenant alone.
#include <algorithm>

#include "formats/records/program.h"
#include "plumbing/base/kernel_clocks.h"
#include "roles/agent/kernel/plan_sockets.h"
#include "roles/agent/owners/owners.h"

namespace ripplemap {
namespace {

bool AreApart(const OwnerRecord& a, const OwnerRecord& b) {
  return a.pod != b.pod || (a.pod.empty() && (a.unit != b.unit || a.container != b.container));
}

std::string WhatIsListed(const pb::HostPlan& plan) {
  std::string listed = fmt::format("{}", fmt::join(plan.namesakes(), " "));
  for (const pb::InstancePlan& instance : plan.instances()) {
    listed += fmt::format("\n{} {}", instance.service(), instance.program().SerializeAsString());
    for (const pb::InstancePlan::Socket& socket : instance.listeners()) listed += socket.SerializeAsString();
  }
  return listed;
}

std::string DescribeStranger(const OwnerRecord& owner, const Workload& workload, const ListenerRecord& socket,
                             Tenants::Namesake namesake) {
  pb::Catalog::Program name = LastingNameOf(owner);
  // A supervisor's unit or an interpreter's name would fit the tenant too.
  if (!workload.program.empty()) {
    name.Clear();
    name.set_command(workload.Script().empty() ? owner.command : workload.Script());
  }
  if (namesake != Tenants::Namesake::kNone) {
    return fmt::format(
        "a new process has the listed port {} at {}, and its command line may be another service's too, "
        "so nothing is held there or proved. If it is the right one, {}",
        socket.port, socket.address.ToString(),
        namesake == Tenants::Namesake::kElsewhere
            ? fmt::format("put `command: {}` in the service's entry", name.command())
        : owner.container.empty()
            ? "give it a unit of its own, and name that in the service's entry"
            : fmt::format(
                  "put `container: {}` in the service's entry, or give it a host name and put that there",
                  owner.container));
  }
  const char* kind = !name.container().empty() ? "container" : !name.unit().empty() ? "unit" : "command";
  return fmt::format(
      "another workload ({}: {}) has taken the listed port {} at {}, so nothing is held there or proved. Put "
      "the catalog right, or name that workload in the service's entry",
      kind, name.container() + name.unit() + name.command(), socket.port, socket.address.ToString());
}

std::string DescribeNeighbour(const OwnerRecord& owner, uint16_t port) {
  return fmt::format(
      "another workload ({0}) has the listed port {1} for UDP, so no call to the service is proved while it "
      "takes datagrams. Write the service's port as `{1}/tcp`",
      NameOf(owner), port);
}

}  // namespace

void Owners::SetPlan(const pb::HostPlan& plan) {
  std::set<uint16_t> udp_ports;
  for (const pb::InstancePlan& instance : plan.instances()) {
    for (const ListenerRecord& socket : ReadSockets(instance.listeners())) {
      if (socket.udp) udp_ports.insert(socket.port);
    }
  }
  std::string listed = WhatIsListed(translations_.plan());
  if (udp_ports == udp_ports_ && listed == listed_) return;
  tenants_.SetPlan(translations_.plan(), MonotonicNow());
  listed_ = std::move(listed);
  PlanSockets shared;
  bare_ports_.clear();
  for (const pb::InstancePlan& instance : translations_.plan().instances()) {
    for (const pb::InstancePlan::Socket& socket : instance.listeners()) {
      if (socket.shared()) *shared.Add() = socket;
      if (socket.protocol() == pb::Catalog::Listener::BOTH)
        bare_ports_.emplace(instance.service(), socket.port());
    }
  }
  auto before = std::exchange(shared_, {});
  for (const ListenerRecord& socket : ReadSockets(shared)) shared_[socket] = before[socket];
  udp_ports_ = udp_ports;
  inspector_.set_udp_ports(std::move(udp_ports));
  ResolveAllIfOlderThan(0);
  FollowTenants(MonotonicNow());
}

void Owners::SetLeases(const pb::HostPlan& plan) {
  lessees_.SetPlan(plan);
  FollowServers(MonotonicNow());
}

void Owners::FollowServers(Micros now) {
  std::set<const OwnerRecord*> servers;
  std::map<std::pair<uint64_t, ListenerRecord>, const OwnerRecord*> holders;  // by network
  Rivals rivals;
  for (const uint32_t id : listening_) {
    const Entry& entry = entries_.at(id);
    if (servers.contains(entry.owner) || !tree_.IsRunning(entry.server, now)) continue;
    const OwnerRecord& owner = *entry.owner;
    // An exemption may name a script, which is unknown until the process has sent something.
    if (entry.sender.notice != kBySweep) servers.insert(&owner);
    for (const ListenerRecord& socket : owner.listeners) {
      if (std::ranges::count(owner.learned, socket) > 0) continue;
      const OwnerRecord& other = *holders.try_emplace({entry.sender.network, socket}, &owner).first->second;
      if (AreApart(owner, other)) rivals[socket] = fmt::format("{} and {}", NameOf(other), NameOf(owner));
    }
  }
  changed_ |= std::exchange(rivals_, rivals) != rivals;
  if (!lessees_.empty()) changed_ |= lessees_.Follow(servers);
}

const Owners::Rivals::value_type* Owners::RivalsAt(const pb::InstancePlan& instance) const {
  for (const auto& entry : rivals_) {
    const ListenerRecord& shared = entry.first;
    for (const ListenerRecord& socket : ReadSockets(instance.listeners())) {
      if (socket == shared || Covers(socket, shared) || (Covers(shared, socket) && IsHosts(socket.address)))
        return &entry;
    }
  }
  return nullptr;
}

void Owners::FollowTenants(Micros now) {
  followed_at_ = now;
  FollowServers(now);
  std::set<ServiceId> present;
  std::map<ServiceId, std::string> strangers;
  std::set<ServicePort> on_tcp;
  std::set<ServicePort> on_udp;
  std::vector<std::pair<const Entry*, const Tenants::Standing*>> unwelcome;
  // A server that forks for each connection has thousands of entries, and one is enough.
  std::set<std::pair<const ProcessTree::Process*, const OwnerRecord*>> met;
  std::erase_if(at_listed_sockets_, [&](uint32_t id) {
    const auto found = entries_.find(id);
    if (found == entries_.end() || !tree_.IsRunning(found->second.server, now)) return true;
    const Entry& entry = found->second;
    for (const Tenants::Standing& standing : entry.standings) {
      if (standing.stranger) {
        unwelcome.emplace_back(&entry, &standing);
      } else {
        present.insert(standing.service);
        (standing.socket.udp ? on_udp : on_tcp).emplace(standing.service, standing.socket.port);
      }
    }
    return entry.standings.empty() || !met.emplace(entry.server.get(), entry.owner).second;
  });
  std::erase_if(
      on_tcp, [&](const ServicePort& port) { return on_udp.contains(port) || !bare_ports_.contains(port); });
  neighbours_.clear();
  for (const auto& [entry, standing] : unwelcome) {
    const auto& [service, socket, stranger, namesake] = *standing;
    if (socket.udp && on_tcp.contains({service, socket.port})) {
      neighbours_[service] = DescribeNeighbour(*entry->owner, socket.port);
    } else if (!strangers.contains(service)) {
      strangers[service] = DescribeStranger(*entry->owner, entry->workload, socket, namesake);
    }
  }
  changed_ |= present != present_ || strangers != strangers_ || on_tcp != tcp_only_;
  tcp_only_ = std::move(on_tcp);
  present_ = std::move(present);
  strangers_ = std::move(strangers);
}

void Owners::Restrict(pb::HostPlan& plan) const {
  for (pb::InstancePlan& instance : *plan.mutable_instances()) {
    const ServiceId service = instance.service();
    for (pb::InstancePlan::Socket& socket : *instance.mutable_listeners()) {
      if (socket.protocol() == pb::Catalog::Listener::BOTH && tcp_only_.contains({service, socket.port()}))
        socket.set_protocol(pb::Catalog::Listener::TCP);
    }
    const bool is_missing = tenants_.Knows(service) && !present_.contains(service);
    if (!is_missing && !strangers_.contains(service) && RivalsAt(instance) == nullptr) continue;
    instance.set_budget_ppm(0);
    instance.clear_on_requests();
    instance.clear_swap();
    instance.clear_on_replies();
  }
}

void Owners::Report(pb::AgentHealth& health) const {
  for (const auto& [service, line] : strangers_) health.add_strangers(line);
  for (const auto& [service, line] : neighbours_) health.add_strangers(line);
  for (const pb::InstancePlan& instance : translations_.plan().instances()) {
    const auto* rivals = RivalsAt(instance);
    if (rivals != nullptr && !strangers_.contains(instance.service())) {
      health.add_strangers(fmt::format("{} both listen on port {}, so nothing is held there", rivals->second,
                                       rivals->first.port));
    }
  }
  tenants_.ReportCommands(health);
}

}  // namespace ripplemap
