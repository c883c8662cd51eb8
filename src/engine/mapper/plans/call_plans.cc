#include "engine/mapper/plans/call_plans.h"

#include <algorithm>

#include "engine/budget/budget.h"
#include "engine/catalog/plan_sockets.h"

namespace ripplemap {
namespace {

// Adds how `holder` reaches the service's instance on `server`, with no rule yet. Returns null if the holder
// may not hold its calls there.
pb::CallPlan* AddPath(HostId holder, ServiceId service, HostId server, const Catalog& catalog,
                      std::map<HostId, pb::HostPlan>& plans) {
  if (!catalog.host(server).agentless() || holder == kNoHost || catalog.host(holder).agentless())
    return nullptr;
  std::vector<ServiceSocket> sockets = catalog.ServerSockets(service, holder);
  // A shared address may lead to any instance, and each has a budget of its own.
  std::erase_if(sockets, [&](const ServiceSocket& socket) {
    return catalog.FindServer(holder, DestinationsOf(socket).front()).host != server;
  });
  if (sockets.empty()) return nullptr;
  pb::CallPlan* plan = plans[holder].add_calls();
  plan->set_service(service);
  plan->set_server(server);
  AddSockets(catalog, sockets, *plan->mutable_listeners());
  plan->set_budget_ppm(kBudgetMaxPpm);
  plan->set_longest_request_ms(catalog.service(service).longest_request_ms());
  return plan;
}

}  // namespace

std::span<const HostId> ServersOf(const pb::Wish& wish, const Catalog& catalog) {
  // Behind a shared address, any instance may answer.
  if (std::ranges::count(wish.servers(), kNoHost) > 0) return catalog.HostsOf(wish.service());
  return {wish.servers().data(), static_cast<size_t>(wish.servers_size())};
}

std::map<HostId, pb::HostPlan> PlanCalls(HostId wisher, std::span<const pb::Wish* const> wishes,
                                         const Catalog& catalog) {
  std::map<HostId, pb::HostPlan> plans;
  for (const pb::Wish* wish : wishes) {
    if (wish->kind() == pb::Wish::ON_REPLIES) {
      for (const HostId server : ServersOf(*wish, catalog)) {
        pb::CallPlan* plan = AddPath(wisher, wish->service(), server, catalog, plans);
        if (plan == nullptr) continue;
        plan->set_caller(wish->caller());
        *plan->mutable_on_replies() = wish->rule();
      }
    } else if (wish->kind() == pb::Wish::SWAPS) {
      for (const HostId client : wish->servers()) {
        pb::CallPlan* plan = AddPath(client, wish->service(), wisher, catalog, plans);
        if (plan == nullptr) continue;
        plan->set_caller(kNoService);
        *plan->mutable_swap() = wish->rule();
      }
    }
  }
  return plans;
}

}  // namespace ripplemap
