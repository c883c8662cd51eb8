#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "engine/budget/trial.h"
#include "engine/span/host_span.h"
#include "mesh/sim/traffic/links.h"
#include "mesh/sim/traffic/options.h"
#include "mesh/sim/traffic/prefetch.h"
#include "mesh/sim/traffic/program.h"
#include "mesh/sim/traffic/timers.h"
#include "proto/plan.pb.h"

namespace ripplemesh::sim {

// One that holds nothing, if the plan lacks the service.
const ripplemap::pb::InstancePlan& PlanOf(const ripplemap::pb::HostPlan& plan, ripplemap::ServiceId service);

TrialRule ToRule(const ripplemap::pb::TrialRule& rule, uint32_t budget_ppm, bool swaps = false);

// The hosts' injectors. They decide with the code that the agent runs in the kernel.
//
// Most messages fall outside their rule's share, and never meet the injector's state. Any thread may ask
// which do. The calls for those of one host must come in the order of their times. Apply() and the calls that
// end a tick must come while nothing else runs.
class Injectors {
 public:
  // A message that has reached an injector.
  struct Passage {
    LinkId link = 0;
    Stop stop = kRequestIn;
    Nanos now = 0;
    uint16_t draw = 0;
    uint32_t name = 0;  // picks its connection from the pool
    bool pooled = false;
    bool multiplexed = false;
    bool counted = false;  // as a request
    bool eligible = true;  // for a trial; it waits behind a held message either way
  };
  struct Verdict {
    ripplemap::Coin coin;  // not flipped if there is no trial
    Nanos delay = 0;
    bool waits_behind = false;
    bool on_answer = false;  // of a swap's mark, whose hold is then owed
  };

  // Keeps `program` and `links`, and sets the links' shares.
  Injectors(const Program& program, Links& links, size_t host_count, const TrafficOptions& options);

  // Replaces all of the host's rules.
  void Apply(const ripplemap::pb::HostPlan& plan);

  // Whether a message with this draw may be a trial, or may have to wait behind one.
  static bool Considers(const Link& link, Stop stop, uint16_t draw, bool multiplexed) {
    return (multiplexed ? 0 : draw) < link.shares[stop];
  }
  // For one message, which counts as 0 or 1 requests.
  void EarnNow(LinkId link, uint32_t requests, Nanos now);
  Verdict Decide(const Passage& passage);
  // Whether its server has no agent. Each of its replies must then come to the next function, in the client's
  // turn.
  bool IsHeldByCaller(LinkId link) const { return !callers_.empty() && callers_.contains(link); }
  Verdict DecideAtCaller(Passage passage);
  const TrialRule& RuleOnRequests(LinkId link) const { return gates_[link][kRequestIn].rule; }
  // How long the answer waits, if it can be held.
  std::optional<Nanos> HoldOwed(const Passage& answer, uint16_t hold_us, Nanos owed_for);
  // When a considered reply on a multiplexed connection arrives, given that it can't overtake another.
  Nanos KeepReplyOrder(LinkId link, Nanos arrived);

  // At the end of each tick of the budget, in this order.

  // For the tick's requests that were not considered.
  void Earn(LinkId link, Load load);
  void EndTick(Nanos end);

  TimerCounters CountTimers() const;

  // Each fetches what Decide() will read. The second needs what the first has fetched.
  void WarmGate(LinkId link, Stop stop, bool multiplexed) const {
    Prefetch(&gates_[link][stop]);
    if (multiplexed) PrefetchToWrite(&queues_[link][stop]);
  }
  void WarmPayer(LinkId link, Stop stop) const {
    const Gate& gate = gates_[link][stop];
    const Instance& payer = instances_[gate.payer];
    PrefetchToWrite(&payer);
    Prefetch(&payer.account.messages);
    Prefetch(&payer.account.bytes);
    Prefetch(&payer.account.sizes[gate.size_class]);
    Prefetch(&credits_[gate.credit]);
  }

 private:
  // One direction of a multiplexed connection, where it passes one injector.
  struct alignas(32) Queue {
    Nanos last_message = -kNever;
    Nanos held_until = 0;
    Nanos last_arrived = 0;  // at the far end
    uint32_t ppm = 0;        // of the latest hold's rule
  };
  // Where a link's messages pass one injector.
  struct alignas(32) Gate {
    TrialRule rule{};
    uint32_t payer = 0;
    uint32_t credit = 0;
    uint8_t size_class = 0;
    bool own = false;  // the link's calls may be the service's own
  };
  // Of one client host at one instance.
  struct Credit {
    int32_t credit = 0;
    // Earned in the tick `tick`. It is handed over during the next, so that the cap binds as it would have.
    uint32_t pending = 0;
    uint32_t tick = 0;
  };
  struct alignas(64) Instance {
    Random random;
    ripplemap::HostId host = 0;
    uint32_t longest_request_us = LongestRequestUs(0);
    Account account{};
  };

  void FindPayers(const TrafficOptions& options);
  void ApplyTo(const ChannelLayout& channel, const ripplemap::pb::HostPlan& plan);
  void FindHolders(const TrafficOptions& options, std::span<const uint32_t> payers);
  void ApplyToCalls(const ChannelLayout& channel, const ripplemap::pb::HostPlan& plan);
  void SetRule(LinkId link, Stop stop, TrialRule rule);
  Verdict Try(const Passage& passage);
  // Has a value if the message comes behind a held one.
  std::optional<Verdict> Follow(const Passage& passage);
  Verdict Hold(const Passage& passage, ripplemap::Coin coin, uint32_t ppm);
  // Null for a call that has one to itself.
  Connection* ConnectionOf(const Passage& passage);
  Instance& PayerOf(const Passage& passage);
  // `spare` under a schedule, which aims at no client.
  int32_t* CreditOf(const Passage& passage, int32_t& spare);
  Injector* InjectorOf(const Instance& instance) { return &timers_[instance.host].injector(); }
  Load OneRequestOn(LinkId link) const;
  static BudgetTime Advance(Instance& instance, Nanos now, Load load);
  int32_t& CreditOf(const Gate& gate);

  const Program& program_;
  Links& links_;
  const Physics physics_;
  const bool placebo_;
  const HoldSchedule* const schedule_;
  std::vector<std::array<Gate, kStopCount>> gates_;  // by link, like the next
  std::vector<std::array<Queue, kStopCount>> queues_;
  std::vector<std::vector<Connection>> pools_;
  std::vector<Credit> credits_;
  std::vector<Instance> instances_;  // by payer, like the next; all stand-ins share the first
  std::vector<std::array<Load, kRequestClasses>> unearned_;
  // By link to a host with no agent: the payer for the calling process's own requests, or 0.
  absl::flat_hash_map<LinkId, uint32_t> callers_;
  std::vector<Timers> timers_;  // by host
  uint32_t tick_ = 0;
};

}  // namespace ripplemesh::sim
