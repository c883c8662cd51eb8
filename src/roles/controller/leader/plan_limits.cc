#include "roles/controller/leader/plan_limits.h"

#include <algorithm>

#include "engine/catalog/budgets.h"
#include "engine/catalog/lease_index.h"
#include "engine/catalog/pod_network.h"
#include "engine/catalog/pods.h"
#include "engine/catalog/renamings.h"
#include "plumbing/base/packed_addresses.h"
#include "proto/recording.pb.h"
#include "roles/controller/registry/settings.h"

namespace ripplemap::controller {
namespace {

template <typename Rules, typename Test>
void RemoveIf(Rules& rules, const Test& test) {
  rules.erase(std::remove_if(rules.begin(), rules.end(), test), rules.end());
}

std::string PackSet(const std::set<Address>& addresses) {
  return PackAddresses({addresses.begin(), addresses.end()});
}

// Of two times from which something is in doubt, where 0 stands for no doubt.
Micros Earlier(Micros a, Micros b) { return a == 0 || b == 0 ? a + b : std::min(a, b); }

// Pods are only watched if their owner can't be read, and that may exempt them.
bool IsExempt(const pb::Policy& policy, const Catalog& catalog, ServiceId id) {
  return LimitOf(policy, catalog, id) == 0 || (RunsInPods(catalog, id) && IsOnlyWatched(policy, catalog, id));
}

// Those on which an adopted service that is exempt has ever run, under its name or an earlier one. No agent
// is needed to say that it still does.
std::set<std::string> FormerHostsOfExempt(const Catalog& catalog, const pb::Policy& policy) {
  std::set<std::string> hosts;
  std::set<ServiceId> exempt;
  for (ServiceId id = 0; id < catalog.service_count(); ++id) {
    if (!catalog.service(id).leased() || catalog.service(id).instances().empty() ||
        !IsExempt(policy, catalog, id))
      continue;
    exempt.insert(id);
    for (const pb::Catalog::Instance& footprint : catalog.service(id).instances())
      hosts.insert(footprint.hosts().begin(), footprint.hosts().end());
  }
  hosts.merge(HostsBequeathedTo(catalog, exempt));
  return hosts;
}

// A host is retired for its agent's silence alone, so it may still call from those that nobody has taken.
std::vector<Address> AddressesOf(const Catalog& catalog, HostId host) {
  if (!catalog.host(host).retired()) return catalog.ClientAddresses(host, kNoHost);
  std::vector<Address> addresses;
  for (const std::string& text : catalog.host(host).addresses()) {
    const std::optional<Address> address = Address::Parse(text);
    if (address && catalog.FindHost(*address) == kNoHost) addresses.push_back(*address);
  }
  return addresses;
}

// An exempt pod that may have an address which it has yet to tell.
struct UntoldPod {
  HostId host = kNoHost;
  Micros since = 0;
};

// A kubelet that is not heard may give any of its pods a new sandbox.
std::vector<UntoldPod> UntoldPods(const Catalog& catalog, const pb::Policy& policy) {
  std::vector<UntoldPod> pods;
  for (ServiceId id = 0; id < catalog.service_count(); ++id) {
    if (!RunsInPods(catalog, id) || !IsExempt(policy, catalog, id) ||
        catalog.WorkloadOf(id)->kubernetes().host_network())
      continue;
    for (const auto& lease : catalog.InstancesOf(id)) {
      if (!lease->term.open()) continue;
      const pb::SourceHost* node = catalog.NodeOf(lease->host);
      if (lease->addresses.empty()) {
        pods.push_back({lease->host, lease->term.start});
      } else if (node != nullptr && !node->doubt().empty()) {
        pods.push_back({lease->host, node->doubted_since_us()});
      }
    }
  }
  return pods;
}

// Those that other pods have just left on its node. Their callees would take it for an old acquaintance.
void AddVacatedAddresses(const Catalog& catalog, const UntoldPod& untold, std::vector<Address>& addresses) {
  constexpr Micros kRested = 30 * kSecond;
  for (const auto& lease : catalog.InstancesOn(untold.host)) {
    if (lease->term.open() || lease->term.end < untold.since - kRested) continue;
    std::ranges::copy_if(lease->addresses, std::back_inserter(addresses), [&](const Address& address) {
      return catalog.FindLessee(address, untold.host) == kNoService;
    });
  }
}

// The newest pods' addresses. An agent has known the others for long enough.
std::set<Address> ToldPods(const Catalog& catalog) {
  std::vector<std::pair<Micros, Address>> pods;
  for (HostId id = 0; id < catalog.host_count(); ++id) {
    for (const auto& lease : catalog.InstancesOn(id)) {
      if (!lease->term.open()) continue;
      for (const Address& address : lease->addresses) pods.emplace_back(lease->term.start, address);
    }
  }
  const size_t count = std::min(pods.size(), PlanLimits::kMostToldPods);
  std::ranges::nth_element(pods, pods.begin() + static_cast<ptrdiff_t>(count), std::greater());
  std::set<Address> newest;
  for (const auto& [start, address] : std::span(pods).first(count)) newest.insert(address);
  return newest;
}

// With their nodes' own, since a call that leaves the cluster is usually masqueraded.
std::vector<Address> AddressesOfExemptPods(const Catalog& catalog, const pb::Policy& policy) {
  std::vector<Address> addresses;
  for (ServiceId id = 0; id < catalog.service_count(); ++id) {
    if (!RunsInPods(catalog, id) || !IsExempt(policy, catalog, id)) continue;
    for (const HostId host : catalog.HostsOf(id)) {
      std::ranges::copy(catalog.CallerAddresses(id, host, kNoHost), std::back_inserter(addresses));
      std::ranges::copy(catalog.listed().ClientAddresses(host, kNoHost), std::back_inserter(addresses));
    }
  }
  return addresses;
}

// As in HostPlan. A node's pods lie close together, so one stands for them all.
std::set<Address> PodNetworks(const Catalog& catalog) {
  std::set<Address> networks;
  for (HostId id = 0; catalog.leases() && id < catalog.host_count(); ++id) {
    const InstanceLeases leases = catalog.InstancesOn(id);
    const auto pod = std::ranges::find_if(leases, [](const auto& lease) {
      return !lease->addresses.empty() && !lease->data.pod_uid().empty();
    });
    if (pod == leases.end()) continue;
    for (const Address& address : (*pod)->addresses) networks.insert(PodNetworkOf(address));
  }
  return networks;
}

// An exempt host may call from an address that nobody has told. This says where such an address may lie,
// whose it can't be, and since when it would not have been told. `spared` is in order.
void AddDoubtsOfHosts(const Catalog& catalog, const std::set<HostId>& exempt,
                      const std::vector<Address>& spared, const ToldByHost& told,
                      const std::set<Address>& pod_networks, pb::HostPlan& doubts) {
  std::set<Address> networks;
  std::set<Address> vouched;
  for (HostId id = 0; id < catalog.host_count(); ++id) {
    if (catalog.host(id).retired()) continue;
    for (const Address& address : catalog.listed().ClientAddresses(id, kNoHost)) {
      networks.insert(PodNetworkOf(address));
      if (!std::ranges::binary_search(spared, address) && vouched.size() < PlanLimits::kMostSparedAddresses)
        vouched.insert(address);
    }
    if (!exempt.contains(id)) continue;
    const auto found = told.find(catalog.host(id).name());
    const ToldAddresses host = found == told.end() ? ToldAddresses() : found->second;
    for (const Address& address : host.addresses) networks.insert(PodNetworkOf(address));
    doubts.set_unheard_since_us(Earlier(doubts.unheard_since_us(), host.unheard_since));
  }
  if (std::ranges::any_of(pod_networks, [&](const Address& network) { return networks.contains(network); }))
    doubts.set_untold_since_us(Earlier(doubts.untold_since_us(), doubts.unheard_since_us()));
  doubts.set_host_networks(PackSet(networks));
  doubts.set_vouched_clients(PackSet(vouched));
}

// Clusters may use the same addresses for their pods. By source, those of them that are no exempt pod's
// there.
std::map<std::string, std::set<Address>> AddressesOfOthers(const std::vector<Address>& spared,
                                                           const Catalog& catalog, const pb::Policy& policy) {
  std::map<std::string, std::set<Address>> others;
  for (const Address& address : spared) {
    const auto* leases = catalog.leases() ? catalog.leases()->by_address.Find(address) : nullptr;
    if (leases == nullptr) continue;
    for (const auto& lease : *leases) {
      if (catalog.FindLessee(address, lease->host) == lease->service && RunsInPods(catalog, lease->service) &&
          !IsExempt(policy, catalog, lease->service))
        others[lease->data.source()].insert(address);
    }
  }
  return others;
}

// Those whose agents no longer report their programs.
std::set<HostId> UnheardHosts(const Catalog& catalog) {
  std::set<HostId> hosts;
  for (HostId id = 0; id < catalog.host_count(); ++id) {
    const pb::SourceHost* node = catalog.NodeOf(id);
    if (node != nullptr && !node->kubernetes() && !node->doubt().empty()) hosts.insert(id);
  }
  return hosts;
}

}  // namespace

void ClearRules(pb::InstancePlan& instance) {
  pb::InstancePlan bare;
  bare.set_service(instance.service());
  bare.set_budget_ppm(instance.budget_ppm());
  bare.mutable_listeners()->Swap(instance.mutable_listeners());
  bare.mutable_leases()->Swap(instance.mutable_leases());
  if (instance.has_program()) bare.mutable_program()->Swap(instance.mutable_program());
  bare.set_longest_request_ms(instance.longest_request_ms());
  bare.mutable_own_clients()->Swap(instance.mutable_own_clients());
  instance = std::move(bare);
}

std::set<HostId> ExemptHosts(const Catalog& catalog, const pb::Policy& policy) {
  std::set<HostId> hosts;
  for (ServiceId id = 0; id < catalog.service_count(); ++id) {
    if (!IsExempt(policy, catalog, id) || RunsInPods(catalog, id)) continue;
    for (const HostId host : catalog.HostsOf(id)) hosts.insert(host);
  }
  const std::set<std::string> former = FormerHostsOfExempt(catalog, policy);
  for (HostId id = 0; id < catalog.host_count(); ++id) {
    if (former.contains(catalog.host(id).name())) hosts.insert(id);
    const pb::SourceHost* node = catalog.NodeOf(id);
    if (node != nullptr && node->spared() && node->end_us() == 0) hosts.insert(id);
  }
  return hosts;
}

PlanLimits::PlanLimits(const Catalog& catalog, const pb::Policy& policy,
                       const std::set<std::string>& paused_sites, const ToldByHost& told,
                       std::set<HostId> changing_holder)
    : catalog_(&catalog),
      allow_all_(!policy.paused() && policy.budget_ppm().empty() && paused_sites.empty()),
      spared_(ExemptHosts(catalog, policy)),
      unheard_(UnheardHosts(catalog)),
      changing_holder_(std::move(changing_holder)) {
  for (const pb::Catalog::Host& host : catalog.data().hosts()) {
    paused_.push_back(policy.paused() || paused_sites.contains(host.site()));
    // A shard may still go by a catalog with other holders.
    allow_all_ &= !host.agentless() && host.holder_version() == 0;
  }
  for (ServiceId id = 0; id < catalog.service_count(); ++id) {
    budget_ppm_.push_back(ripplemap::BudgetOf(policy, catalog, id));
    exempt_.push_back(LimitOf(policy, catalog, id) == 0);
  }
  for (const Renaming& one : UnreportedRenamingsIn(catalog)) {
    const uint32_t limit = LimitOf(policy, catalog, one.to);
    if (limit < LimitOfHeirs(one.host, one.from)) limits_of_heirs_[{one.host, one.from}] = limit;
  }
  allow_all_ &= spared_.empty() && unheard_.empty() &&
                std::ranges::all_of(budget_ppm_, [](uint32_t ppm) { return ppm == kBudgetMaxPpm; });
  std::vector<Address> addresses = AddressesOfExemptPods(catalog, policy);
  pb::HostPlan doubts;
  for (const UntoldPod& pod : UntoldPods(catalog, policy)) {
    doubts.set_untold_since_us(Earlier(doubts.untold_since_us(), std::max<Micros>(pod.since, 1)));
    AddVacatedAddresses(catalog, pod, addresses);
  }
  if (doubts.untold_since_us() != 0) addresses.emplace_back();  // it stands for that pod's
  for (const HostId client : spared_)
    std::ranges::copy(AddressesOf(catalog, client), std::back_inserter(addresses));
  std::set<Address> unlisted;
  for (const auto& [host, found] : told) {
    if (spared_.contains(catalog.FindHost(host)))
      unlisted.insert(found.addresses.begin(), found.addresses.end());
  }
  for (const Address& listed : addresses) unlisted.erase(listed);
  doubts.set_found_clients(PackSet(unlisted));
  addresses.insert(addresses.end(), unlisted.begin(), unlisted.end());
  std::ranges::sort(addresses);
  addresses.erase(std::unique(addresses.begin(), addresses.end()), addresses.end());
  spared_addresses_ = PackAddresses(addresses);
  const std::set<Address> pod_networks = PodNetworks(catalog);
  doubts.set_pod_networks(PackSet(pod_networks));
  if (!spared_.empty()) AddDoubtsOfHosts(catalog, spared_, addresses, told, pod_networks, doubts);
  if (doubts.untold_since_us() != 0) doubts.set_told_pods(PackSet(ToldPods(catalog)));
  doubts_ = doubts.SerializeAsString();
  for (const auto& [source, others] : AddressesOfOthers(addresses, catalog, policy)) {
    std::vector<Address> rest;
    std::ranges::set_difference(addresses, others, std::back_inserter(rest));
    spared_in_cluster_[source] = PackAddresses(rest);
  }
  if (addresses.size() > kMostSparedAddresses) spared_addresses_.reset();
}

bool PlanLimits::CutLike(const PlanLimits& other) const {
  return budget_ppm_ == other.budget_ppm_ && exempt_ == other.exempt_ && unheard_ == other.unheard_ &&
         spared_ == other.spared_ && changing_holder_ == other.changing_holder_ &&
         spared_addresses_ == other.spared_addresses_ && spared_in_cluster_ == other.spared_in_cluster_ &&
         doubts_ == other.doubts_ && limits_of_heirs_ == other.limits_of_heirs_;
}

uint32_t PlanLimits::LimitOfHeirs(HostId host, ServiceId service) const {
  const auto found = limits_of_heirs_.find({host, service});
  return found == limits_of_heirs_.end() ? uint32_t{kBudgetMaxPpm} : found->second;
}

void PlanLimits::Apply(pb::HostPlan& plan) const {
  const bool is_holder = !catalog_->host(plan.host()).agentless() && !changing_holder_.contains(plan.host());
  for (pb::InstancePlan& instance : *plan.mutable_instances()) {
    const bool is_unheard = unheard_.contains(plan.host()) && catalog_->service(instance.service()).leased();
    const uint32_t allowed = is_unheard ? 0
                                        : std::min(budget_ppm_.at(instance.service()),
                                                   LimitOfHeirs(plan.host(), instance.service()));
    instance.set_budget_ppm(std::min(instance.budget_ppm(), allowed));
    if (paused_.at(plan.host()) || allowed == 0 || !is_holder) ClearRules(instance);
    RemoveIf(*instance.mutable_on_replies(), [&](const pb::InstancePlan::ReplyRule& rule) {
      return spared_.contains(rule.client_host()) || paused_.at(rule.client_host());
    });
  }
  LimitCalls(plan);
  SpareExemptCallers(plan);
  StopFollowing(plan);
}

// A detector takes these orders out too, but it may be late or dead.
void PlanLimits::StopFollowing(pb::HostPlan& plan) const {
  const bool is_paused = paused_.at(plan.host());
  const std::span<const ServiceId> services = catalog_->ServicesOn(plan.host());
  const auto is_exempt = [&](ServiceId id) { return exempt_[id] || LimitOfHeirs(plan.host(), id) == 0; };
  if (!is_paused && std::ranges::none_of(services, is_exempt)) return;
  // One that has left the host may have been renamed to the exempt one.
  const auto may_be_exempt = [&](ServiceId id) {
    return std::ranges::count(services, id) == 0 || is_exempt(id);
  };
  for (std::string& bytes : *plan.mutable_recording()) {
    pb::Recording recording;
    if (!recording.ParseFromString(bytes)) continue;  // nor can the agent read it
    bool changed = false;
    for (pb::Recording::Follow& follow : *recording.mutable_follows()) {
      if (!is_paused && std::ranges::none_of(follow.services(), may_be_exempt)) continue;
      follow.set_until_us(0);
      changed = true;
    }
    if (changed) bytes = recording.SerializeAsString();
  }
}

// The agent lowers each rule to the budget of the instance whose process makes the call.
void PlanLimits::LimitCalls(pb::HostPlan& plan) const {
  if (paused_.at(plan.host()) || spared_.contains(plan.host()) || !spared_addresses_) plan.clear_calls();
  for (pb::CallPlan& calls : *plan.mutable_calls())
    calls.set_budget_ppm(std::min(calls.budget_ppm(), budget_ppm_.at(calls.service())));
  RemoveIf(*plan.mutable_calls(), [&](const pb::CallPlan& calls) {
    return calls.budget_ppm() == 0 || !catalog_->host(calls.server()).agentless() ||
           changing_holder_.contains(calls.server());
  });
}

void PlanLimits::SpareExemptCallers(pb::HostPlan& plan) const {
  if (!spared_addresses_) {
    for (pb::InstancePlan& instance : *plan.mutable_instances()) {
      instance.clear_on_requests();
      instance.clear_swap();
    }
    return;
  }
  const pb::SourceHost* node = catalog_->NodeOf(plan.host());
  const auto own = node == nullptr ? spared_in_cluster_.end() : spared_in_cluster_.find(node->source());
  plan.set_spared_clients(own == spared_in_cluster_.end() ? *spared_addresses_ : own->second);
  plan.MergeFromString(doubts_);
  // A host has more addresses for calls within itself.
  if (spared_.contains(plan.host()))
    *plan.mutable_spared_clients() += PackAddresses(catalog_->ClientAddresses(plan.host(), plan.host()));
}

}  // namespace ripplemap::controller
