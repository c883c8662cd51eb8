// The part of Injectors in which callers hold the replies of hosts with no agent, as in
// engine/budget/calls.h. Unlike the kernel, it doesn't follow which of the caller's requests are open, so
// each hold costs the caller one request.
#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "engine/budget/calls.h"
#include "mesh/sim/traffic/injectors.h"

namespace ripplemesh::sim {

using ripplemap::HostId;
using ripplemap::ServiceId;

// `payers` is by process.
void Injectors::FindHolders(const TrafficOptions& options, std::span<const uint32_t> payers) {
  const std::span<const Process> processes = program_.processes();
  absl::flat_hash_map<std::pair<HostId, ServiceId>, uint32_t> own;
  for (ProcessId id = 0; id < processes.size(); ++id)
    own[{processes[id].host, processes[id].service}] = payers[id];
  absl::flat_hash_map<std::pair<HostId, ProcessId>, uint32_t> accounts;
  for (LinkId id = 0; id < links_.size(); ++id) {
    const Link& link = links_[id];
    const HostId host = link.client.host;
    if (!links_.host(link.server.host).agentless) continue;
    const auto [account, is_new] = accounts.try_emplace({host, link.instance}, instances_.size());
    if (is_new) {
      instances_.push_back(
          {.random = Random(options.seed, Random::Purpose::kInjector, processes.size() + id), .host = host});
    }
    gates_[id][kReplyOut].payer = account->second;
    const auto& services = links_.host(host).owners[links_.channels()[link.client.channel].owner].services;
    callers_[id] = services.empty() ? 0 : own[{host, services.front()}];
  }
}

void Injectors::ApplyToCalls(const ChannelLayout& channel, const ripplemap::pb::HostPlan& plan) {
  const auto& services = links_.host(channel.host).owners[channel.owner].services;
  for (const LinkId link : channel.links) {
    if (!IsHeldByCaller(link)) continue;
    SetRule(link, kReplyOut, {});
    for (const ripplemap::pb::CallPlan& calls : plan.calls()) {
      if (calls.service() != channel.service || calls.server() != links_[link].server.host ||
          !calls.has_on_replies() || (!services.empty() && std::ranges::count(services, calls.caller()) == 0))
        continue;
      const uint32_t budget_ppm = std::min(calls.budget_ppm(), PlanOf(plan, calls.caller()).budget_ppm());
      SetRule(link, kReplyOut, ToRule(calls.on_replies(), budget_ppm));
      instances_[gates_[link][kReplyOut].payer].longest_request_us =
          LongestRequestUs(calls.longest_request_ms());
    }
  }
}

Injectors::Verdict Injectors::DecideAtCaller(Passage passage) {
  const Gate& gate = gates_[passage.link][kReplyOut];
  if (gate.rule.share == 0) return {};
  Instance& calls = instances_[gate.payer];
  const Load load{.requests = passage.counted ? 1U : 0U, .messages = 1, .size_class = gate.size_class};
  AccountEarn(&calls.account, &CreditOf(gate), Advance(calls, passage.now, load), load);
  Instance& caller = instances_[callers_.at(passage.link)];
  const bool answers = &caller != instances_.data() && caller.account.requests.tick != 0;
  if (!answers) return Decide(passage);
  const BudgetTime now = Advance(caller, passage.now, CostToCaller(&caller.account, 1, 1));
  passage.eligible &= CallerCovers(&caller.account, 1, now, gate.rule.budget_ppm);
  const Verdict verdict = Decide(passage);
  if (verdict.coin.marked) CallerPays(&caller.account, 1, now, caller.longest_request_us);
  return verdict;
}

}  // namespace ripplemesh::sim
