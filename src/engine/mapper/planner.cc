#include "engine/mapper/planner.h"

#include <algorithm>
#include <functional>

#include "engine/budget/budget.h"
#include "engine/catalog/plan_sockets.h"
#include "engine/span/message.h"

namespace ripplemap {
namespace {

// Flow exporters report in bursts, up to a minute or so apart.
constexpr Micros kLongestUnheard = 90 * kSecond;

}  // namespace

void KeepKeener(const pb::TrialRule& other, pb::TrialRule& rule) {
  const auto keenness = [](const pb::TrialRule& one) {
    return std::pair(one.budget_ppm(), uint64_t{one.share()} * one.odds());
  };
  if (keenness(other) > keenness(rule)) rule = other;
}

void Planner::SetCatalog(const Catalog& catalog) {
  hosts_.resize(std::max(hosts_.size(), catalog.host_count()));
  for (HostId id = 0; id < catalog.host_count(); ++id) due_.insert(id);
}

void Planner::SetWishes(HostId id, const pb::Wishes& wishes, const Catalog& catalog) {
  Host& host = hosts_[id];
  pb::Wishes mine;
  for (const pb::Wish& wish : wishes.list()) {
    if (shard_.Has(wish.caller())) *mine.add_list() = wish;
  }
  if (mine.SerializeAsString() == host.wishes.SerializeAsString()) return;
  host.wishes = std::move(mine);
  due_.insert(id);

  absl::btree_map<std::pair<HostId, ServiceId>, pb::TrialRule> rules;
  for (const pb::Wish& wish : host.wishes.list()) {
    if (wish.kind() != pb::Wish::ON_REPLIES) continue;
    // Behind a shared address, any instance may answer.
    const bool anywhere = std::ranges::count(wish.servers(), kNoHost) > 0;
    const std::span<const HostId> named(wish.servers().data(), wish.servers_size());
    for (const HostId server : anywhere ? catalog.HostsOf(wish.service()) : named)
      KeepKeener(wish.rule(), rules[{server, wish.service()}]);
  }
  for (const auto& [server, service] : std::exchange(host.asked, {})) {
    if (rules.contains({server, service})) continue;
    hosts_[server].reply_rules.erase({service, id});
    due_.insert(server);
  }
  for (const auto& [place, rule] : rules) {
    host.asked.push_back(place);
    pb::TrialRule& standing = hosts_[place.first].reply_rules[{place.second, id}];
    if (standing.SerializeAsString() != rule.SerializeAsString()) due_.insert(place.first);
    standing = rule;
  }
}

pb::HostPlan Planner::PlanOf(HostId id, const Catalog& catalog) const {
  const Host& host = hosts_[id];
  pb::HostPlan plan;
  plan.set_host(id);
  plan.set_channel_limit(kChannelLimit);
  for (const ServiceId service : catalog.ServicesOn(id)) {
    pb::InstancePlan& instance = *plan.add_instances();
    instance.set_service(service);
    instance.set_budget_ppm(kBudgetMaxPpm);
    AddSockets(catalog.InstanceSockets(service, id), *instance.mutable_listeners());
    for (auto entry = host.reply_rules.lower_bound({service, 0});
         entry != host.reply_rules.end() && entry->first.first == service; ++entry) {
      pb::InstancePlan::ReplyRule& rule = *instance.add_on_replies();
      SetClient(catalog, entry->first.second, id, rule);
      *rule.mutable_rule() = entry->second;
    }
    for (const pb::Wish& wish : host.wishes.list()) {
      if (wish.kind() == pb::Wish::ON_REQUESTS && wish.service() == service)
        KeepKeener(wish.rule(), *instance.mutable_on_requests());
      if (wish.kind() != pb::Wish::ON_CALLS || wish.caller() != service) continue;
      pb::InstancePlan::CallRule& rule = *instance.add_on_calls();
      rule.set_callee(wish.service());
      AddSockets(catalog.ServerSockets(wish.service(), id), *rule.mutable_servers());
      *rule.mutable_rule() = wish.rule();
    }
  }
  absl::btree_set<uint32_t> ports;
  for (const pb::Wish& wish : host.wishes.list()) {
    if (wish.kind() != pb::Wish::WHOLE_RECORDS) continue;
    for (const ServiceSocket& socket : catalog.ServerSockets(wish.service(), id)) ports.insert(socket.port);
  }
  plan.mutable_whole_ports()->Assign(ports.begin(), ports.end());
  return plan;
}

std::vector<pb::HostPlan> Planner::TakePlans(const Catalog& catalog, Micros now) {
  for (HostId id = 0; id < hosts_.size(); ++id) {
    Host& host = hosts_[id];
    if (std::exchange(host.heard, false)) host.last_heard = now;
    if (now - host.last_heard > kLongestUnheard && host.wishes.list_size() > 0) SetWishes(id, {}, catalog);
  }
  std::vector<pb::HostPlan> plans;
  for (const HostId id : std::exchange(due_, {})) {
    pb::HostPlan plan = PlanOf(id, catalog);
    const size_t hash = std::hash<std::string>()(plan.SerializeAsString());
    if (std::exchange(hosts_[id].plan_hash, hash) != hash) plans.push_back(std::move(plan));
  }
  return plans;
}

}  // namespace ripplemap
