#include "mesh/sim/traffic/injectors.h"

#include <algorithm>
#include <limits>

namespace ripplemesh::sim {
namespace {

using ripplemap::Coin;
using ripplemap::HostId;

TrialRule ToRule(const ripplemap::pb::TrialRule& rule, uint32_t budget_ppm) {
  return {rule.share(), rule.odds(), budget_ppm};
}

}  // namespace

Injectors::Injectors(const Program& program, size_t host_count, const TrafficOptions& options)
    : program_(program),
      physics_(options.physics),
      placebo_(options.placebo),
      schedule_(options.hold_schedule),
      shares_(program.processes().size()),
      instances_(program.processes().size()),
      hosts_(host_count) {
  for (HostState& host : hosts_) host.injector.lease_until = std::numeric_limits<uint64_t>::max();
  for (ProcessId id = 0; id < instances_.size(); ++id) {
    instances_[id].random = Random(options.seed, Random::Purpose::kInjector, id);
    instances_[id].host = program.processes()[id].host;
    hosts_[instances_[id].host].instances.push_back(id);
  }
}

void Injectors::Apply(const ripplemap::pb::HostPlan& plan) {
  HostState& host = hosts_.at(plan.host());
  for (const auto& key : host.reply_keys) reply_rules_.erase(key);
  host.reply_keys.clear();
  for (const ProcessId id : host.instances) {
    instances_[id].start = {};
    shares_[id] = {};
    for (const auto& instance_plan : plan.instances()) {
      if (instance_plan.service() == program_.processes()[id].service) ApplyTo(id, instance_plan);
    }
  }
}

void Injectors::ApplyTo(ProcessId server, const ripplemap::pb::InstancePlan& plan) {
  Instance& instance = instances_[server];
  instance.start = ToRule(plan.start(), plan.budget_ppm());
  Shares& shares = shares_[server];
  shares.start = plan.start().share();
  for (const auto& reply : plan.replies()) {
    shares.largest_reply = std::max(shares.largest_reply, reply.rule().share());
    shares.reply_clients |= FilterBit(reply.client_host());
    reply_rules_[{server, reply.client_host()}] = ToRule(reply.rule(), plan.budget_ppm());
    hosts_[instance.host].reply_keys.emplace_back(server, reply.client_host());
  }
}

Coin Injectors::OnStart(ProcessId server, Nanos now, uint32_t bits) {
  Instance& instance = instances_[server];
  const BudgetTime time = Advance(instance, now);
  BudgetEarn(&instance.budget, time, 1);
  if (schedule_ == nullptr) return Decide(instance, time, instance.start, kHoldMaxUs, bits);
  constexpr uint32_t kBitsThatMark = 0;
  const Process& process = program_.processes()[server];
  if (!schedule_->WantsHold(process.service, process.host, InjectorTime(now))) return {};
  return Decide(instance, time, {kTrialChanceScale, kTrialMaxOdds, kBudgetMaxPpm}, kHoldMaxUs, kBitsThatMark);
}

Coin Injectors::OnReply(ProcessId server, HostId client, Nanos now, uint32_t bits) {
  const auto rule = reply_rules_.find({server, client});
  if (rule == reply_rules_.end()) return {};
  Instance& instance = instances_[server];
  return Decide(instance, Advance(instance, now), rule->second, kReplyHoldMaxUs, bits);
}

void Injectors::Earn(ProcessId server, Nanos end, uint32_t starts) {
  Instance& instance = instances_[server];
  BudgetEarn(&instance.budget, Advance(instance, end - 1), starts);
}

BudgetTime Injectors::Advance(Instance& instance, Nanos now) {
  const auto micros = static_cast<uint64_t>(InjectorTime(now));
  const BudgetTime time{micros, micros};
  BudgetAdvance(&instance.budget, time);
  return time;
}

Coin Injectors::Decide(Instance& instance, BudgetTime time, TrialRule rule, uint16_t hold_us, uint32_t bits) {
  const TrialResult result = TrialDecide(&hosts_[instance.host].injector, &instance.budget, time, rule, bits);
  if (result.odds == 0) return {};
  return {result.odds, hold_us, result.outcome == kTrialMarked};
}

Nanos Injectors::DrawLateness(Random& random) const {
  const Nanos stall = random.Uniform() < physics_.stall_chance ? physics_.stall.Draw(random) : 0;
  return stall + physics_.release.Draw(random);
}

}  // namespace ripplemesh::sim
