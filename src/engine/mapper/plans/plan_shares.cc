#include "engine/mapper/plans/plan_shares.h"

#include <absl/container/flat_hash_map.h>

#include "engine/budget/budget.h"
#include "engine/catalog/plan_sockets.h"
#include "engine/catalog/pods.h"
#include "engine/span/message.h"

namespace ripplemap {
namespace {

// An instance may earn far fewer holds than its messages suggest, as on short connections. A twentieth of the
// budget between two rules' limits then puts neither first, so an urgent rule gets a half to itself.
void MakeWayForUrgentRules(pb::InstancePlan& instance) {
  std::vector<pb::TrialRule*> rules;
  if (instance.has_on_requests()) rules.push_back(instance.mutable_on_requests());
  for (pb::InstancePlan::ReplyRule& on_replies : *instance.mutable_on_replies())
    rules.push_back(on_replies.mutable_rule());
  if (std::ranges::none_of(rules, &pb::TrialRule::urgent)) return;
  for (pb::TrialRule* rule : rules) {
    if (!rule->urgent()) rule->set_budget_ppm(rule->budget_ppm() / 2);
  }
}

void MergeInstance(pb::InstancePlan& part, pb::InstancePlan& whole) {
  if (part.has_on_requests()) KeepKeener(part.on_requests(), *whole.mutable_on_requests());
  if (part.has_swap()) whole.mutable_swap()->Swap(part.mutable_swap());
  if (part.has_own_clients()) whole.mutable_own_clients()->Swap(part.mutable_own_clients());
  if (whole.on_replies().empty()) return whole.mutable_on_replies()->Swap(part.mutable_on_replies());
  absl::flat_hash_map<HostId, pb::InstancePlan::ReplyRule*> by_client;
  for (pb::InstancePlan::ReplyRule& rule : *whole.mutable_on_replies()) by_client[rule.client_host()] = &rule;
  for (pb::InstancePlan::ReplyRule& rule : *part.mutable_on_replies()) {
    if (const auto same = by_client.find(rule.client_host()); same != by_client.end()) {
      KeepKeener(rule.rule(), *same->second->mutable_rule());
      for (const std::string& address : rule.client_addresses()) {
        if (std::ranges::count(same->second->client_addresses(), address) == 0)
          same->second->add_client_addresses(address);
      }
    } else {
      whole.add_on_replies()->Swap(&rule);
    }
  }
}

void AddLeases(const Catalog& catalog, HostId host, pb::InstancePlan& instance) {
  const pb::SourceHost* node = catalog.NodeOf(host);
  if (!catalog.WhyUnvouched(instance.service()).empty() || (node != nullptr && !node->doubt().empty()))
    instance.set_budget_ppm(0);
  instance.set_longest_request_ms(catalog.WorkloadOf(instance.service())->longest_request_ms());
  for (const auto& lease : catalog.InstancesOn(host)) {
    if (lease->service == instance.service() && lease->term.open()) *instance.add_leases() = lease->data;
  }
  if (std::ranges::none_of(instance.leases(), IsKnownByPorts)) return;
  instance.clear_leases();
  AddSockets(catalog, catalog.InstanceSockets(instance.service(), host), *instance.mutable_listeners());
}

}  // namespace

std::string BarePlan(const Catalog& catalog, HostId host) {
  pb::HostPlan plan;
  plan.set_host(host);
  plan.set_channel_limit(kChannelLimit);
  for (const ServiceId service : catalog.ServicesOn(host)) {
    pb::InstancePlan& instance = *plan.add_instances();
    instance.set_service(service);
    instance.set_budget_ppm(kBudgetMaxPpm);
    instance.mutable_own_clients()->set_all(true);  // until its shard's share says which
    if (catalog.WorkloadOf(service) != nullptr) {
      AddLeases(catalog, host, instance);
      continue;
    }
    AddSockets(catalog, catalog.InstanceSockets(service, host), *instance.mutable_listeners());
    instance.set_longest_request_ms(catalog.service(service).longest_request_ms());
    if (catalog.service(service).has_program())
      *instance.mutable_program() = catalog.service(service).program();
  }
  return plan.SerializeAsString();
}

// A share from an older catalog may name an instance that has gone. That one gets no sockets and no budget.
pb::HostPlan JoinShares(const std::string& bytes) {
  pb::HostPlan plan;
  if (!plan.ParseFromString(bytes)) return {};
  google::protobuf::RepeatedPtrField<pb::InstancePlan> parts;
  parts.Swap(plan.mutable_instances());
  absl::flat_hash_map<ServiceId, pb::InstancePlan*> by_service;
  for (pb::InstancePlan& part : parts) {
    if (pb::InstancePlan*& whole = by_service[part.service()]; whole != nullptr) {
      MergeInstance(part, *whole);
    } else {
      whole = plan.add_instances();
      whole->Swap(&part);
    }
  }
  for (pb::InstancePlan& instance : *plan.mutable_instances()) MakeWayForUrgentRules(instance);
  return plan;
}

void KeepKeener(const pb::TrialRule& other, pb::TrialRule& rule) {
  const auto holds = [](const pb::TrialRule& one) { return uint64_t{one.share()} * one.odds(); };
  const uint32_t budget_ppm = std::max(other.budget_ppm(), rule.budget_ppm());
  const bool yields = (other.yields() || holds(other) == 0) && (rule.yields() || holds(rule) == 0);
  const uint32_t longest_hold_us = std::max(other.longest_hold_us(), rule.longest_hold_us());
  const auto is_endless = [&](const pb::TrialRule& one) { return one.until_us() == 0 && holds(one) > 0; };
  const uint32_t until_us =
      is_endless(other) || is_endless(rule) ? 0 : std::max(other.until_us(), rule.until_us());
  const bool urgent = other.urgent() || rule.urgent();
  if (holds(other) > holds(rule)) rule = other;
  rule.set_urgent(urgent);
  rule.set_until_us(until_us);
  rule.set_budget_ppm(budget_ppm);
  rule.set_longest_hold_us(longest_hold_us);
  rule.set_yields(yields);
}

}  // namespace ripplemap
