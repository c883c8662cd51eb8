#include "mesh/sim/traffic/injectors.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>

#include "engine/budget/swap.h"

namespace ripplemesh::sim {
namespace {

namespace pb = ripplemap::pb;
using ripplemap::HostId;
using ripplemap::ServiceId;

static_assert(int{kRequestIn} == kTrialOnRequest && int{kReplyOut} == kTrialOnReply);

// Sooner than this after the last message in its direction, one is a trial only if the other side has spoken
// in between. Where messages overlap, that is so for about half of them.
constexpr Nanos kClearSilence = 2000 * kNanosPerMicro;
// A schedule's holds are trials that always mark.
constexpr TrialRule kScheduled{.share = kTrialChanceScale,
                               .odds = kTrialMaxOdds,
                               .budget_ppm = kBudgetMaxPpm,
                               .longest_hold_us = kLongestHoldUs};

// One that never holds, if the client has none.
TrialRule ReplyRuleFor(HostId client, const pb::InstancePlan& plan) {
  const auto& rules = plan.on_replies();
  const auto found = std::ranges::find(rules, client, &pb::InstancePlan::ReplyRule::client_host);
  return found == rules.end() ? TrialRule{} : ToRule(found->rule(), plan.budget_ppm());
}

}  // namespace

TrialRule ToRule(const pb::TrialRule& rule, uint32_t budget_ppm, bool swaps) {
  return RuleWithinLimits({.share = rule.share(),
                           .odds = rule.odds(),
                           .budget_ppm = rule.budget_ppm(),
                           .longest_hold_us = rule.longest_hold_us(),
                           .yields = rule.yields() ? 1U : 0U,
                           .until_us = rule.until_us(),
                           .swaps = swaps ? 1U : 0U,
                           .first_turn = rule.first_turn()},
                          budget_ppm);
}

const pb::InstancePlan& PlanOf(const pb::HostPlan& plan, ServiceId service) {
  const auto found = std::ranges::find(plan.instances(), service, &pb::InstancePlan::service);
  return found == plan.instances().end() ? pb::InstancePlan::default_instance() : *found;
}

Injectors::Injectors(const Program& program, Links& links, size_t host_count, const TrafficOptions& options)
    : program_(program),
      links_(links),
      physics_(options.physics),
      placebo_(options.placebo),
      schedule_(options.hold_schedule),
      gates_(links.size()),
      queues_(links.size()),
      pools_(links.size()) {
  for (HostId host = 0; host < host_count; ++host) timers_.emplace_back(options, host);
  FindPayers(options);
  for (LinkId link = 0; schedule_ != nullptr && link < links.size(); ++link)
    SetRule(link, kRequestIn, kScheduled);
}

void Injectors::FindPayers(const TrafficOptions& options) {
  const std::span<const Process> processes = program_.processes();
  const auto pays = [](const Process& process) {
    return process.service != ripplemap::kNoService && !process.elsewhere;
  };
  instances_.reserve(1 + std::ranges::count_if(processes, pays));
  instances_.emplace_back();
  std::vector<uint32_t> payers(processes.size());
  for (ProcessId id = 0; id < processes.size(); ++id) {
    if (!pays(processes[id])) continue;
    payers[id] = instances_.size();
    instances_.push_back(
        {.random = Random(options.seed, Random::Purpose::kInjector, id), .host = processes[id].host});
  }
  absl::flat_hash_map<std::pair<ProcessId, HostId>, uint32_t> credits;
  for (LinkId id = 0; id < links_.size(); ++id) {
    const Link& link = links_[id];
    const HostId client = link.client.host;
    gates_[id][kRequestIn] = gates_[id][kReplyOut] = {
        .payer = payers[link.instance],
        .credit = credits.try_emplace({link.instance, client}, credits.size()).first->second,
        .size_class = options.realism.mixed_sizes ? link.size_class : uint8_t{0}};
  }
  credits_.resize(credits.size());
  FindHolders(options, payers);
  unearned_.resize(instances_.size());
}

void Injectors::Apply(const pb::HostPlan& plan) {
  if (schedule_ != nullptr) return;
  for (const ChannelId channel : links_.host(plan.host()).channels) ApplyTo(links_.channels()[channel], plan);
}

void Injectors::ApplyTo(const ChannelLayout& channel, const pb::HostPlan& plan) {
  if (!channel.inbound) return ApplyToCalls(channel, plan);
  if (links_.host(channel.host).agentless) return;
  const pb::InstancePlan& own = PlanOf(plan, channel.service);
  const TrialRule on_requests = ToRule(own.on_requests(), own.budget_ppm());
  const TrialRule swap = ToRule(own.swap(), own.budget_ppm(), /*swaps=*/true);
  for (const LinkId link : channel.links) {
    const bool swaps = own.has_swap() && links_[link].server_sees_messages;
    const HostId client = links_[link].client.host;
    const bool may_be_own =
        own.own_clients().all() || std::ranges::count(own.own_clients().hosts(), client) > 0;
    gates_[link][kRequestIn].own = may_be_own;
    instances_[gates_[link][kRequestIn].payer].longest_request_us =
        LongestRequestUs(own.longest_request_ms());
    SetRule(link, kRequestIn, may_be_own ? TrialRule{} : swaps ? swap : on_requests);
    SetRule(link, kReplyOut, may_be_own ? TrialRule{} : ReplyRuleFor(client, own));
  }
}

void Injectors::SetRule(LinkId link, Stop stop, TrialRule rule) {
  gates_[link][stop].rule = rule;
  links_[link].shares[stop] = rule.share;
}

void Injectors::EarnNow(LinkId link, uint32_t requests, Nanos now) {
  const Gate& gate = gates_[link][kRequestIn];
  if (gate.own) return;
  Instance& instance = instances_[gate.payer];
  const Load load{.requests = requests, .messages = 1, .size_class = gate.size_class};
  AccountEarn(&instance.account, &CreditOf(gate), Advance(instance, now, load), load);
}

Injectors::Verdict Injectors::Decide(const Passage& passage) {
  const bool chosen = passage.eligible && passage.draw < links_[passage.link].shares[passage.stop];
  if (!passage.multiplexed) return chosen ? Try(passage) : Verdict();

  const Nanos silence =
      passage.now - std::exchange(queues_[passage.link][passage.stop].last_message, passage.now);
  if (const std::optional<Verdict> behind = Follow(passage)) return *behind;
  if (!chosen || silence / kNanosPerMicro <= kSilenceUs || (silence < kClearSilence && passage.draw % 2 == 1))
    return {};
  return Try(passage);
}

std::optional<Injectors::Verdict> Injectors::Follow(const Passage& passage) {
  if (!passage.multiplexed) return std::nullopt;
  Queue& queue = queues_[passage.link][passage.stop];
  if (passage.now >= queue.held_until) return std::nullopt;
  int32_t spare = kMaxCredit;
  Instance& payer = PayerOf(passage);
  Load cost = OneRequestOn(passage.link);
  cost.requests = passage.counted && passage.stop == kRequestIn ? 1 : 0;
  if (AccountPays(&payer.account, CreditOf(passage, spare), Advance(payer, passage.now, cost), queue.ppm,
                  cost))
    return Verdict{.delay = queue.held_until - passage.now, .waits_behind = true};
  // The hold ends here. Those already in it keep their times, which the kernel would bring forward.
  queue.held_until = passage.now;
  return Verdict();
}

// A schedule stands for a method that knows no connections.
Connection* Injectors::ConnectionOf(const Passage& passage) {
  if (!passage.pooled || schedule_ != nullptr) return nullptr;
  std::vector<Connection>& pool = pools_[passage.link];
  pool.resize(links_[passage.link].pool);
  return &pool[passage.name / kTrialChanceScale % pool.size()];
}

Injectors::Verdict Injectors::Hold(const Passage& passage, ripplemap::Coin coin, uint32_t ppm) {
  Random& random = PayerOf(passage).random;
  Timers& timers = timers_[PayerOf(passage).host];
  const Nanos untimed = physics_.untimed.Draw(random);
  const Nanos delay = placebo_ ? 0 : timers.Release(coin.hold_us, physics_.DrawRelease(random));
  coin.marked = true;
  coin.held_us = static_cast<uint16_t>(std::abs(delay - untimed) / kNanosPerMicro);
  if (passage.multiplexed) {
    queues_[passage.link][passage.stop].held_until = passage.now + delay;
    queues_[passage.link][passage.stop].ppm = ppm;
  }
  return {.coin = coin, .delay = delay};
}

Injectors::Instance& Injectors::PayerOf(const Passage& passage) {
  return instances_[gates_[passage.link][passage.stop].payer];
}

int32_t* Injectors::CreditOf(const Passage& passage, int32_t& spare) {
  return schedule_ != nullptr ? &spare : &CreditOf(gates_[passage.link][passage.stop]);
}

Injectors::Verdict Injectors::Try(const Passage& passage) {
  Connection* pool = ConnectionOf(passage);
  if (pool != nullptr && !ConnectionIsRested(pool, InjectorTime(passage.now))) return {};
  Instance& instance = PayerOf(passage);
  if (!timers_[instance.host].Affords(gates_[passage.link][passage.stop].rule)) return {};
  int32_t spare = kMaxCredit;
  Moment moment{.kind = static_cast<TrialKind>(passage.stop),
                .rule = gates_[passage.link][passage.stop].rule,
                .cost = OneRequestOn(passage.link),
                .random = instance.random() / kTrialChanceScale * kTrialChanceScale + passage.draw};
  if (passage.multiplexed)
    moment.rule.longest_hold_us = std::min<uint32_t>(moment.rule.longest_hold_us, kOverlappedHoldUs);
  if (schedule_ != nullptr) {
    const ServiceId service = program_.processes()[links_[passage.link].instance].service;
    if (!schedule_->WantsHold(service, instance.host, InjectorTime(passage.now))) return {};
    moment.random = 0;
    std::ranges::fill(InjectorOf(instance)->lanes, Lane{});  // a schedule may hold many at once
  }
  const TrialResult result = TrialRun(InjectorOf(instance), &instance.account, CreditOf(passage, spare),
                                      Advance(instance, passage.now, moment.cost), &moment);
  const ripplemap::Coin coin{.odds = result.odds, .hold_us = result.hold_us};
  if (result.outcome != kTrialMarked) return {.coin = coin};
  if (pool != nullptr) ConnectionNoteHold(pool, InjectorTime(passage.now), instance.longest_request_us);
  if (moment.rule.swaps == 0 || !SwapFallsOnAnswer(moment.random))
    return Hold(passage, coin, moment.rule.budget_ppm);
  PutOffHold(InjectorOf(instance), result.hold_us, InjectorTime(passage.now));
  return {.coin = {.hold_us = result.hold_us, .marked = true}, .on_answer = true};
}

std::optional<Nanos> Injectors::HoldOwed(const Passage& answer, uint16_t hold_us, Nanos owed_for) {
  if (!TakeOwedLane(InjectorOf(PayerOf(answer)), hold_us, owed_for / kNanosPerMicro,
                    InjectorTime(answer.now)))
    return std::nullopt;
  return Hold(answer, {.hold_us = hold_us}, 0).delay;
}

Nanos Injectors::KeepReplyOrder(LinkId link, Nanos arrived) {
  Nanos& last = queues_[link][kReplyOut].last_arrived;
  return last = std::max(arrived, last + kNanosPerMicro);
}

void Injectors::Earn(LinkId link, Load load) {
  const Gate& gate = gates_[link][kRequestIn];
  if (gate.own || IsHeldByCaller(link)) return;
  Load& unearned = unearned_[gate.payer][gate.size_class];
  unearned.requests += load.requests;
  unearned.messages += load.messages;
  unearned.size_class = gate.size_class;
  Credit& credit = credits_[gate.credit];
  if (std::exchange(credit.tick, tick_) != tick_)
    CreditEarn(&credit.credit, std::exchange(credit.pending, 0));
  credit.pending += load.requests;
}

void Injectors::EndTick(Nanos end) {
  for (ProcessId id = 0; id < instances_.size(); ++id) {
    Instance& instance = instances_[id];
    int32_t no_credit = 0;
    for (const Load load : std::exchange(unearned_[id], {})) {
      if (load.requests + load.messages > 0)
        AccountEarn(&instance.account, &no_credit, Advance(instance, end - 1, load), load);
    }
  }
  for (Timers& timers : timers_) timers.AdvanceTo(end);
  ++tick_;
}

TimerCounters Injectors::CountTimers() const {
  TimerCounters sum;
  for (const Timers& timers : timers_) sum += timers.counters();
  return sum;
}

Load Injectors::OneRequestOn(LinkId link) const {
  return {.requests = 1, .messages = 1, .size_class = gates_[link][kRequestIn].size_class};
}

BudgetTime Injectors::Advance(Instance& instance, Nanos now, Load load) {
  const auto micros = static_cast<uint64_t>(InjectorTime(now));
  const BudgetTime time{micros, micros};
  AccountAdvance(&instance.account, time, load.size_class);
  return time;
}

int32_t& Injectors::CreditOf(const Gate& gate) {
  Credit& credit = credits_[gate.credit];
  const uint32_t handed = std::min(credit.pending, static_cast<uint32_t>(kMaxCredit - credit.credit));
  credit.pending -= handed;
  CreditEarn(&credit.credit, handed);
  return credit.credit;
}

}  // namespace ripplemesh::sim
