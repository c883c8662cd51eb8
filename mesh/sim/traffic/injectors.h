#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <utility>
#include <vector>

#include "engine/budget/trial.h"
#include "engine/span/host_span.h"
#include "mesh/sim/traffic/options.h"
#include "mesh/sim/traffic/prefetch.h"
#include "mesh/sim/traffic/program.h"
#include "proto/plan.pb.h"

namespace ripplemesh::sim {

// The hosts' injectors. They decide with the code that the agent runs in the kernel.
//
// Most starts and replies fall outside their rule's share, and never meet the injector's state. Any thread
// may ask which do. The other calls for one host must come in the order of their times.
class Injectors {
 public:
  Injectors(const Program& program, size_t host_count, const TrafficOptions& options);

  // Replaces all of the host's rules.
  void Apply(const ripplemap::pb::HostPlan& plan);

  // Whether a start, or a reply, with these random bits may be a trial under the present rules.
  bool ConsidersStart(ProcessId server, uint32_t bits) const {
    return schedule_ != nullptr || bits % kTrialChanceScale < shares_[server].start;
  }
  bool ConsidersReply(ProcessId server, ripplemap::HostId client, uint32_t bits) const {
    const Shares& shares = shares_[server];
    const uint32_t draw = bits % kTrialChanceScale;
    if ((draw >= shares.largest_reply) | ((shares.reply_clients & FilterBit(client)) == 0)) return false;
    const auto rule = reply_rules_.find({server, client});
    return rule != reply_rules_.end() && draw < rule->second.share;
  }

  // Each returns the coin, which is not flipped if there is no trial.
  ripplemap::Coin OnStart(ProcessId server, Nanos now, uint32_t bits);
  ripplemap::Coin OnReply(ProcessId server, ripplemap::HostId client, Nanos now, uint32_t bits);
  // Adds to the budget the starts that were not considered, in the tick of the budget that ends at `end`.
  void Earn(ProcessId server, Nanos end, uint32_t starts);

  void WarmShares(ProcessId server) const { Prefetch(&shares_[server]); }
  void WarmState(ProcessId server, Nanos now) const {
    const Instance& instance = instances_[server];
    Prefetch(&instance);
    Prefetch(&instance.budget.ring[InjectorTime(now) / kBudgetTickUs % kBudgetRingSize]);
  }

  // How long the packet on which `server` has just flipped `coin` is held.
  Nanos Delay(ProcessId server, const ripplemap::Coin& coin) {
    return coin.marked && !placebo_ ? coin.hold_us * kNanosPerMicro + DrawLateness(instances_[server].random)
                                    : 0;
  }

 private:
  struct Shares {
    uint32_t start = 0;
    uint32_t largest_reply = 0;
    uint64_t reply_clients = 0;  // FilterBit of each client with a rule, to spare most replies the look-up
  };
  struct alignas(64) Instance {
    Random random;
    TrialRule start{};
    ripplemap::HostId host = 0;
    Budget budget{};
  };
  struct alignas(64) HostState {
    Injector injector{};
    std::vector<ProcessId> instances;
    std::vector<std::pair<ProcessId, ripplemap::HostId>> reply_keys;
  };

  static uint64_t FilterBit(ripplemap::HostId client) { return uint64_t{1} << (client % 64); }

  static BudgetTime Advance(Instance& instance, Nanos now);
  ripplemap::Coin Decide(Instance& instance, BudgetTime time, TrialRule rule, uint16_t hold_us,
                         uint32_t bits);
  Nanos DrawLateness(Random& random) const;
  void ApplyTo(ProcessId server, const ripplemap::pb::InstancePlan& plan);

  const Program& program_;
  const Physics physics_;
  const bool placebo_;
  const HoldSchedule* const schedule_;
  std::vector<Shares> shares_;       // by process
  std::vector<Instance> instances_;  // by process
  std::vector<HostState> hosts_;
  absl::flat_hash_map<std::pair<ProcessId, ripplemap::HostId>, TrialRule> reply_rules_;
};

}  // namespace ripplemesh::sim
