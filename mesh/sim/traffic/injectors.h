#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "engine/budget/trial.h"
#include "engine/budget/turns.h"
#include "engine/span/host_span.h"
#include "mesh/sim/traffic/links.h"
#include "mesh/sim/traffic/options.h"
#include "mesh/sim/traffic/prefetch.h"
#include "mesh/sim/traffic/program.h"
#include "proto/plan.pb.h"

namespace ripplemesh::sim {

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
    bool multiplexed = false;
    bool eligible = true;  // for a trial; it waits behind a held message either way
  };
  struct Verdict {
    ripplemap::Coin coin;  // not flipped if there is no trial
    Nanos delay = 0;
    bool waits_behind = false;
  };

  // Keeps `program` and `links`, and sets the links' shares.
  Injectors(const Program& program, Links& links, size_t host_count, const TrafficOptions& options);

  // Replaces all of the host's rules.
  void Apply(const ripplemap::pb::HostPlan& plan);

  // Whether a message with this draw may be a trial, or may have to wait behind one.
  static bool Considers(const Link& link, Stop stop, uint16_t draw, bool multiplexed) {
    return (multiplexed ? 0 : draw) < link.shares[stop];
  }
  void EarnNow(LinkId link, uint32_t requests, Nanos now);
  Verdict Decide(const Passage& passage);
  // When a considered reply on a multiplexed connection arrives, given that it can't overtake another.
  Nanos KeepReplyOrder(LinkId link, Nanos arrived);

  // At the end of each tick of the budget, in this order.

  // For the tick's requests that were not considered.
  void Earn(LinkId link, uint32_t requests);
  // Whether any instance has held a call, and must hear of the requests that it has yet to answer.
  bool AwaitAnswers() const;
  void NoteUnanswered(ProcessId instance, Nanos arrived);
  void EndTick(Nanos end);

  void WarmState(ProcessId server, LinkId link, Stop stop, Nanos now, bool multiplexed) const {
    if (multiplexed) return Prefetch(&states_[link].queues[stop]);  // most likely there is no trial
    Prefetch(&states_[link].rules);
    const Account& account = instances_[server].account;
    Prefetch(&instances_[server]);
    Prefetch(&account.requests.ring[InjectorTime(now) / kBudgetTickUs % kBudgetRingSize]);
    Prefetch(&account.bytes);
    Prefetch(&account.unanswered);
    Prefetch(&payers_[link]);
  }

 private:
  static constexpr ProcessId kNobody = UINT32_MAX;

  // One direction of a multiplexed connection, where it passes one injector.
  struct alignas(64) Queue {
    Nanos last_message = -kNever;
    Nanos held_until = 0;
    Pace pace{};
  };
  struct alignas(64) LinkState {
    std::array<TrialRule, kStopCount> rules{};
    Nanos last_reply_arrived = 0;
    std::array<Queue, kStopCount> queues;
  };
  // What a link's holds are charged to.
  struct Payers {
    ProcessId server = 0;
    uint32_t credit = 0;
    ProcessId caller = kNobody;  // the instance that the client's host knows to make the calls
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
    bool multiplexed = false;
    Account account{};
  };
  // The last hold on one of an instance's calls, until all requests from before it are answered.
  struct CallHold {
    Nanos at = -kNever;
    bool blocks = false;
  };
  struct alignas(64) HostState {
    Injector injector{};
  };

  void FindPayers();
  void ApplyTo(const ChannelLayout& channel, const ripplemap::pb::HostPlan& plan);
  void SetRule(LinkId link, Stop stop, TrialRule rule);
  Verdict Try(const Passage& passage, Load reserve);
  Instance& PayerOf(const Passage& passage);
  // `spare` if no client's credit applies.
  int32_t* CreditOf(const Passage& passage, int32_t& spare);
  static BudgetTime Advance(Instance& instance, Nanos now);
  int32_t& CreditOf(LinkId link);

  const Program& program_;
  Links& links_;
  const Physics physics_;
  const bool placebo_;
  const HoldSchedule* const schedule_;
  std::vector<LinkState> states_;
  std::vector<Payers> payers_;  // by link
  std::vector<Credit> credits_;
  std::vector<Instance> instances_;  // by process, like the next two
  std::vector<uint32_t> unearned_;
  std::vector<CallHold> call_holds_;
  std::vector<HostState> hosts_;
  uint32_t tick_ = 0;
};

}  // namespace ripplemesh::sim
