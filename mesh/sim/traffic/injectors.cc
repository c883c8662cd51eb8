#include "mesh/sim/traffic/injectors.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <limits>
#include <utility>

namespace ripplemesh::sim {
namespace {

namespace pb = ripplemap::pb;
using ripplemap::HostId;
using ripplemap::ServiceId;

static_assert(int{kRequestIn} == kTrialOnRequest && int{kReplyOut} == kTrialOnReply &&
              int{kReplyIn} == kTrialOnCall);

// Sooner than this after the last message in its direction, one is a trial only if the other side has spoken
// in between. Where messages overlap, that is so for about half of them.
constexpr Nanos kClearSilence = 2000 * kNanosPerMicro;
constexpr Load kOneRequest{.requests = 1, .bytes = 0};
// A schedule's holds are trials that always mark.
constexpr TrialRule kScheduled{.share = kTrialChanceScale,
                               .odds = kTrialMaxOdds,
                               .budget_ppm = kBudgetMaxPpm,
                               .longest_hold_us = kLongestHoldUs};

TrialRule ToRule(const pb::TrialRule& rule, const pb::InstancePlan& plan) {
  const uint32_t longest = plan.on_calls().empty() ? uint32_t{kLongestHoldUs} : uint32_t{kPairedHoldUs};
  return {.share = rule.odds() == 0 ? 0 : rule.share(),
          .odds = rule.odds(),
          .budget_ppm = RuleBudgetPpm(plan.budget_ppm(), rule.budget_ppm()),
          .longest_hold_us = std::min(rule.longest_hold_us(), longest)};
}

const pb::InstancePlan& PlanOf(const pb::HostPlan& plan, ServiceId service) {
  const auto found = std::ranges::find(plan.instances(), service, &pb::InstancePlan::service);
  return found == plan.instances().end() ? pb::InstancePlan::default_instance() : *found;
}

// The rule whose `key` is `value`, or one that never holds.
TrialRule FindRule(const auto& rules, uint32_t value, auto key, const pb::InstancePlan& plan) {
  const auto found = std::ranges::find(rules, value, key);
  return found == rules.end() ? TrialRule{} : ToRule(found->rule(), plan);
}

}  // namespace

Injectors::Injectors(const Program& program, Links& links, size_t host_count, const TrafficOptions& options)
    : program_(program),
      links_(links),
      physics_(options.physics),
      placebo_(options.placebo),
      schedule_(options.hold_schedule),
      gates_(links.size()),
      queues_(links.size()),
      instances_(program.processes().size()),
      unearned_(instances_.size()),
      call_holds_(instances_.size()),
      hosts_(host_count) {
  for (HostState& host : hosts_) {
    host.injector.lease_until = std::numeric_limits<uint64_t>::max();
    host.injector.longest_hold_us = kLongestHoldUs;
    host.injector.room_us = kHoldLimitUs - (physics_.LatestRelease() / kNanosPerMicro);
  }
  for (ProcessId id = 0; id < instances_.size(); ++id) {
    instances_[id].random = Random(options.seed, Random::Purpose::kInjector, id);
    instances_[id].host = program.processes()[id].host;
  }
  FindPayers();
  for (LinkId link = 0; schedule_ != nullptr && link < links.size(); ++link)
    SetRule(link, kRequestIn, kScheduled);
}

void Injectors::FindPayers() {
  absl::flat_hash_map<std::pair<HostId, ServiceId>, ProcessId> instances;
  for (ProcessId id = 0; id < instances_.size(); ++id)
    instances[{instances_[id].host, program_.processes()[id].service}] = id;
  absl::flat_hash_map<std::pair<ProcessId, HostId>, uint32_t> credits;
  for (LinkId id = 0; id < links_.size(); ++id) {
    const Link& link = links_[id];
    const HostId client = link.client.host;
    gates_[id][kRequestIn] = gates_[id][kReplyOut] = {
        .payer = link.instance,
        .credit = credits.try_emplace({link.instance, client}, credits.size()).first->second};
    const ripplemap::Owner& owner = links_.host(client).owners[links_.channels()[link.client.channel].owner];
    if (owner.services.size() == 1)
      gates_[id][kReplyIn].payer = instances.at({client, owner.services.front()});
    instances_[link.instance].multiplexed = link.shared_port != 0;
  }
  credits_.resize(credits.size());
}

void Injectors::Apply(const pb::HostPlan& plan) {
  if (schedule_ != nullptr) return;
  for (const ChannelId channel : links_.host(plan.host()).channels) ApplyTo(links_.channels()[channel], plan);
}

void Injectors::ApplyTo(const ChannelLayout& channel, const pb::HostPlan& plan) {
  if (channel.inbound) {
    const pb::InstancePlan& own = PlanOf(plan, channel.service);
    const TrialRule on_requests = ToRule(own.on_requests(), own);
    for (const LinkId link : channel.links) {
      SetRule(link, kRequestIn, on_requests);
      SetRule(link, kReplyOut,
              FindRule(own.on_replies(), links_[link].client.host, &pb::InstancePlan::ReplyRule::client_host,
                       own));
    }
  } else if (const ProcessId caller = gates_[channel.links.front()][kReplyIn].payer; caller != kNobody) {
    const pb::InstancePlan& own = PlanOf(plan, program_.processes()[caller].service);
    const TrialRule rule =
        FindRule(own.on_calls(), channel.service, &pb::InstancePlan::CallRule::callee, own);
    for (const LinkId link : channel.links) SetRule(link, kReplyIn, rule);
  }
}

void Injectors::SetRule(LinkId link, Stop stop, TrialRule rule) {
  gates_[link][stop].rule = rule;
  links_[link].shares[stop] = rule.share;
}

void Injectors::EarnNow(LinkId link, uint32_t requests, Nanos now) {
  const Gate& gate = gates_[link][kRequestIn];
  Instance& instance = instances_[gate.payer];
  AccountEarn(&instance.account, &CreditOf(gate), Advance(instance, now), {.requests = requests, .bytes = 0});
}

Injectors::Verdict Injectors::Decide(const Passage& passage) {
  const bool chosen = passage.eligible && passage.draw < links_[passage.link].shares[passage.stop];
  if (!passage.multiplexed) return chosen ? Try(passage, {}) : Verdict();

  Queue& queue = queues_[passage.link][passage.stop];
  const Nanos silence = passage.now - std::exchange(queue.last_message, passage.now);
  const auto gap_us = static_cast<uint32_t>(std::min<Nanos>(silence / kNanosPerMicro, kLongestGapUs));
  PaceAdd(&queue.pace, InjectorTime(passage.now), gap_us, 0, silence < kClearSilence);
  if (passage.now < queue.held_until) {
    int32_t spare = kMaxCredit;
    Instance& payer = PayerOf(passage);
    if (FollowerPays(&payer.account, CreditOf(passage, spare), Advance(payer, passage.now),
                     gates_[passage.link][passage.stop].rule.budget_ppm, kOneRequest)) {
      return {.delay = queue.held_until - passage.now, .waits_behind = true};
    }
    // The hold ends here. Those already in it keep their times, which the kernel would bring forward.
    queue.held_until = passage.now;
    return {};
  }
  if (!chosen || gap_us <= kSilenceUs || (silence < kClearSilence && passage.draw % 2 == 1)) return {};
  const Verdict verdict = Try(passage, PaceReserve(&queue.pace, 0));
  queue.held_until = passage.now + verdict.delay;
  return verdict;
}

Injectors::Instance& Injectors::PayerOf(const Passage& passage) {
  return instances_[gates_[passage.link][passage.stop].payer];
}

int32_t* Injectors::CreditOf(const Passage& passage, int32_t& spare) {
  return passage.stop == kReplyIn || schedule_ != nullptr ? &spare
                                                          : &CreditOf(gates_[passage.link][passage.stop]);
}

Injectors::Verdict Injectors::Try(const Passage& passage, Load reserve) {
  Instance& instance = PayerOf(passage);
  int32_t spare = kMaxCredit;
  Moment moment{.kind = static_cast<TrialKind>(passage.stop),
                .rule = gates_[passage.link][passage.stop].rule,
                .cost = kOneRequest,
                .reserve = reserve,
                .random = instance.random() / kTrialChanceScale * kTrialChanceScale + passage.draw};
  if (passage.multiplexed)
    moment.rule.longest_hold_us = std::min<uint32_t>(moment.rule.longest_hold_us, kOverlappedHoldUs);
  if (schedule_ != nullptr) {
    const ServiceId service = program_.processes()[links_[passage.link].instance].service;
    if (!schedule_->WantsHold(service, instance.host, InjectorTime(passage.now))) return {};
    moment.random = 0;
    std::ranges::fill(hosts_[instance.host].injector.lanes, Lane{});  // a schedule may hold many at once
  }
  // The requests in flight count as one, until a tick ends with all of them answered.
  instance.account.unanswered.current = 1;
  const TrialResult result = TrialRun(&hosts_[instance.host].injector, &instance.account,
                                      CreditOf(passage, spare), Advance(instance, passage.now), &moment);
  Verdict verdict{.coin = {.odds = result.odds, .hold_us = result.hold_us}};
  if (result.outcome != kTrialMarked) return verdict;
  if (passage.stop == kReplyIn) {
    call_holds_[gates_[passage.link][kReplyIn].payer].at = passage.now;
  }
  const Nanos untimed = physics_.untimed.Draw(instance.random);
  verdict.delay = placebo_ ? 0 : result.hold_us * kNanosPerMicro + physics_.DrawRelease(instance.random);
  verdict.coin.marked = true;
  verdict.coin.held_us = static_cast<uint16_t>(std::abs(verdict.delay - untimed) / kNanosPerMicro);
  return verdict;
}

Nanos Injectors::KeepReplyOrder(LinkId link, Nanos arrived) {
  Nanos& last = queues_[link][kReplyOut].last_arrived;
  return last = std::max(arrived, last + kNanosPerMicro);
}

void Injectors::Earn(LinkId link, uint32_t requests) {
  const Gate& gate = gates_[link][kRequestIn];
  unearned_[gate.payer] += requests;
  Credit& credit = credits_[gate.credit];
  if (std::exchange(credit.tick, tick_) != tick_)
    CreditEarn(&credit.credit, std::exchange(credit.pending, 0));
  credit.pending += requests;
}

bool Injectors::AwaitAnswers() const {
  return std::ranges::any_of(call_holds_, [](const CallHold& hold) { return hold.at >= 0; });
}

void Injectors::NoteUnanswered(ProcessId instance, Nanos arrived) {
  call_holds_[instance].blocks |= arrived <= call_holds_[instance].at;
}

void Injectors::EndTick(Nanos end) {
  for (ProcessId id = 0; id < instances_.size(); ++id) {
    Instance& instance = instances_[id];
    if (const uint32_t requests = std::exchange(unearned_[id], 0); requests > 0) {
      const BudgetTime time = Advance(instance, end - 1);
      BudgetEarn(&instance.account.requests, time, requests);
    }
    CallHold& hold = call_holds_[id];
    if (hold.at < 0 || std::exchange(hold.blocks, false)) continue;
    Unanswered& unanswered = instance.account.unanswered;
    UnansweredRemove(&unanswered, unanswered.epoch - 1, instance.multiplexed);
    hold = {};
  }
  ++tick_;
}

BudgetTime Injectors::Advance(Instance& instance, Nanos now) {
  const auto micros = static_cast<uint64_t>(InjectorTime(now));
  const BudgetTime time{micros, micros};
  AccountAdvance(&instance.account, time);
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
