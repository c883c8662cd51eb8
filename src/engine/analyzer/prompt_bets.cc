#include "engine/analyzer/prompt_bets.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "engine/core/equal_range.h"
#include "engine/core/evidence.h"
#include "engine/span/due_span.h"
#include "engine/span/scatter.h"

namespace ripplemap {
namespace {

constexpr float kMostShare = 0.98;
constexpr float kMostUnproved = 0.3;
constexpr float kMemoryOfUnproved = 0.6;  // for each call
constexpr float kMemoryOfShown = 0.999;
// Marks on calls whose answers are never shown still tell why there is no edge.
constexpr float kLeastShown = 0.2;
constexpr float kMostCounted = 2000;  // calls, before a callee's counts are halved
constexpr float kMostTraced = 8000;   // requests and calls in a span
constexpr int kMostStopped = 3;
constexpr double kLeastInformationToRelay = 0.1;
constexpr double kChanceOfWait = 0.9;
constexpr double kClearNats = 12;  // for a remark that is no claim
constexpr uint16_t kUsualHoldUs = kLongestHoldUs - kHoldStepUs;
// A hold is timed only to some tens of microseconds, so a kind must not depend on so little.
constexpr uint64_t kBlurUs = 512;
// After this many trials of one callee in a span, shams are relayed only as far as it takes for these odds.
constexpr int kRelayedInFull = 192;
constexpr uint16_t kRelayedOdds = kTrialChanceScale / 16;
constexpr SpanId kMostHops = HeldAnswer::kMostSteps;
constexpr SpanId kLifeOfRelays = 6 * kHour / kSpanLength;
constexpr SpanId kLifeOfCallee = kDay / kSpanLength;

size_t KindOf(const Sequel& sequel, uint32_t name, uint16_t held_us) {
  const bool has_sibling = sequel.sibling_after > -static_cast<float>(held_us + Scatter(name) % kBlurUs);
  return (sequel.crowd <= 1 ? 0 : sequel.crowd <= 3 ? 2 : 4) + (has_sibling ? 1 : 0);
}

bool GoesOn(const Sequel& sequel, const Coin& mark) {
  return mark.held_us + kHoldError < mark.hold_us ||
         sequel.quiet_for < static_cast<float>(mark.held_us + kHoldError);
}

// Whether a trial shows clearly that the work stopped for its reply, or that it didn't.
bool IsClearHold(const HeldAnswer& held, const Sequel& sequel) {
  return held.marked != 0 && held.prompt == 0 && held.held_us + kHoldError >= held.hold_us &&
         !sequel.disturbed && !sequel.repeated && (sequel.sets_off || GoesOn(sequel, held.coin()));
}

// No service may bet on one coin twice.
uint32_t BitOf(ServiceId service, SpanId span) {
  return 1U << Scatter(static_cast<uint64_t>(span) << 32 | service) % HeldAnswer::kServiceBits;
}

// The share of a hold on the reply that would reach the answer.
float PassedShare(const Sequel& sequel) {
  if (sequel.critical) return 1;
  return sequel.sibling_after > 0 ? std::max(0.F, 1 - sequel.sibling_after / kUsualHoldUs) : 0;
}

HeldAnswer TrialOn(ServiceId callee, const Coin& coin) {
  return {.origin = callee,
          .odds = coin.odds,
          .hold_us = coin.hold_us,
          .held_us = coin.held_us,
          .marked = coin.marked,
          .prompt = !coin.marked};
}

float TracedUntil(std::span<const TimedChannel> channels) {
  float until = kWholeSpan;
  for (const TimedChannel& timed : channels)
    until = std::min(until, static_cast<float>(timed.channel->recorded_until));
  float per_us = 0;
  for (const TimedChannel& timed : channels)
    per_us +=
        static_cast<float>(timed.exchanges.size()) / static_cast<float>(timed.channel->recorded_until + 1);
  if (until * per_us > kMostTraced) until = kMostTraced / per_us;
  return until;
}

}  // namespace

void PromptBets::Results::Report(pb::HostReport& report) && {
  for (const auto& [key, bets] : bets_) {
    const auto& [claim, through] = key;
    const ServiceId via = through.empty() ? ToOf(claim) : through.back();
    pb::Evidence* added =
        AddEvidence(claim, KeyOf(via, false), KeyOf(FromOf(claim), true), bets.tally, report);
    if (added == nullptr) continue;
    pb::Evidence& evidence = *added;
    evidence.set_reading(pb::DURING_HOLD);
    evidence.set_calls_per_request(bets.critical_share);
    evidence.set_requests(bets.calls);
    if (!through.empty()) *evidence.mutable_traces() = bets.traces;
    for (size_t i = 0; i < through.size(); ++i) {
      pb::Evidence::Step& step = *evidence.add_steps();
      step.set_service(through[i]);
      bets.steps.at(i).Store(*step.mutable_tally());
    }
  }
  for (auto& [key, answers] : answers_) {
    const auto [service, client, span] = key;
    pb::Relay& relay = *report.add_relays();
    relay.set_service(service);
    relay.set_server(client);
    relay.set_span(report.span());
    relay.set_answered_in(span);
    relay.set_answers(std::move(answers));
  }
}

// A step's bet counts if the trial was prompt at all the other steps, however it went at that one.
void PromptBets::Results::AddRelayed(ServiceId caller, const HeldAnswer& trial, bool shown) {
  std::vector<ServiceId> through(trial.step_count());
  for (size_t i = 0; i < through.size(); ++i) through[i] = trial.steps.at(i).service;
  if (std::ranges::max(through) >= catalog_.service_count()) return;
  Bets& bets = bets_[{ClaimOf(caller, ClaimKind::kDepends, trial.origin), std::move(through)}];
  bets.calls += trial.calls;
  if (!shown) return;
  bets.tally.Add(trial.coin(), trial.lost == 0 ? LevelOf(trial.Score()) : 0);
  for (uint32_t i = 0; i < trial.step_count(); ++i) {
    const HeldAnswer::Step& step = trial.steps.at(i);
    if (step.odds != 0 && (trial.lost & ~(1U << i)) == 0)
      bets.steps.at(i).Add({.odds = step.odds, .marked = step.marked != 0}, step.level);
  }
  if (trial.marked != 0 || trial.repeated() || trial.lost != 0) return;
  const int clear = trial.mistakable() ? 0 : 1;
  bets.traces.set_clear(bets.traces.clear() + clear);
  if (trial.prompt == 0) return;
  bets.traces.set_prompt(bets.traces.prompt() + 1);
  bets.traces.set_clear_and_prompt(bets.traces.clear_and_prompt() + clear);
}

bool PromptBets::Count(SpanId span, std::span<const Channel* const> channels) {
  span_ = span;
  std::erase_if(kept_, [&](const Kept& kept) {
    return kept.span >= span || kept.span < span - kMostHops * kSpansToRelay;
  });
  for (const Channel* channel : channels) {
    if (channel->inbound) continue;
    Callee& callee = callees_[channel->service];
    callee.last_seen = span;
    callee.in_span = 0;
    callee.begun = 0;
    for (const Channel::Peer& peer : channel->peers)
      callee.in_span += static_cast<float>(peer.requests - peer.extra_turns);
    callee.since_bet += callee.in_span;
  }
  std::erase_if(callees_,
                [&](const auto& entry) { return std::abs(span - entry.second.last_seen) > kLifeOfCallee; });
  return std::ranges::any_of(callees_, [&](const auto& entry) {
    return entry.second.last_relay && std::abs(span - *entry.second.last_relay) < kLifeOfRelays;
  });
}

void PromptBets::Analyze(std::span<const TimedChannel> channels, Results& results) {
  const float until = TracedUntil(channels);
  std::vector<Traced> traced;
  std::vector<const TimedChannel*> sources;
  for (const TimedChannel& timed : channels) {
    const Channel& channel = *timed.channel;
    const bool ignored = !channel.inbound && callees_[channel.service].stopped < 0;
    for (const Exchange& exchange : timed.exchanges) {
      if (exchange.start < until) traced.push_back({&exchange, channel.service, channel.inbound, ignored});
    }
    sources.resize(traced.size(), &timed);
  }
  std::vector<Sequel> sequels = tracer_.Trace(traced);
  shared_ =
      std::ranges::count_if(channels, [](const TimedChannel& timed) { return timed.channel->inbound; }) > 1;
  if (shared_) {
    // The other request may be another service's.
    for (Sequel& sequel : sequels)
      sequel.hold_needed = sequel.mistakable ? Exchange::kNever : sequel.hold_needed;
  }
  later_calls_.Judge(traced, sequels);
  std::vector<std::pair<Call, bool>> calls;  // with whether it was held
  for (size_t i = 0; i < traced.size(); ++i) {
    if (traced[i].inbound) continue;
    Callee& callee = callees_[traced[i].service];
    ++callee.traced;
    if (sequels[i].request == Sequel::kNoRequest) continue;
    const Traced& request = traced[sequels[i].request];
    if (request.service == traced[i].service || request.exchange->end + int{kHoldLimitUs} > until) continue;
    const Channel& served = *sources[sequels[i].request]->channel;
    const Message& answer = served.replies[request.exchange->reply];
    // Datagrams' names are often alike, so another of the client's programs could take the trial for its own.
    const HostId client = served.udp ? kNoHost : served.peers[answer.peer].host;
    const Flip* flip = sources[i]->FlipOn(traced[i].exchange->reply);
    Call call{.reply = sources[i]->channel->replies[traced[i].exchange->reply].name,
              .answer = answer.name,
              .shown = !answer.unshown,
              .caller = request.service,
              .callee = traced[i].service,
              .client = client == kNoHost || results.catalog_.ServicesOn(client).empty() ? kNoHost : client,
              .crowded_after = request.exchange->sure_from - traced[i].exchange->end,
              .sequel = sequels[i]};
    if (flip != nullptr) {
      const HeldAnswer held = TrialOn(call.callee, flip->coin);
      if (IsClearHold(held, call.sequel)) {
        const bool stopped = !GoesOn(call.sequel, held.coin());
        callee.stopped = std::clamp(callee.stopped + (stopped ? 1 : -1), -kMostStopped, kMostStopped);
        later_calls_.AddHold(traced, sequels, i, stopped);
      }
      Begin(call, held, callee, results);
    }
    calls.emplace_back(call, flip != nullptr && flip->coin.marked);
  }
  Kept kept{.span = span_};
  for (const auto& [call, held] : calls) {
    Callee& callee = callees_[call.callee];
    Learn(call, held, callee);
    if (callee.last_relay) kept.calls.push_back(call);
  }
  std::ranges::sort(kept.calls, {}, &Call::reply);
  if (!kept.calls.empty()) kept_.push_back(std::move(kept));
  for (auto& [id, callee] : callees_) {
    callee.calls += std::exchange(callee.in_span, 0);
    if (callee.traced > kMostCounted) Fade(callee);
  }
}

// The chances of a trial once it has passed such a call.
HeldAnswer PromptBets::Through(HeldAnswer trial, const Link& link, const Kind& kind) {
  trial.prompt_share *= std::min(kind.prompt[LaneOfHold(trial.hold_us)] / (kind.calls + 1), kMostShare);
  trial.kept_share *= std::min(1 - kind.mistaken / (kind.calls + 1), kMostShare);
  trial.calls *= link.CriticalShare();
  return trial;
}

void PromptBets::Begin(Call& call, HeldAnswer held, Callee& callee, Results& results) {
  const Coin coin = held.coin();
  callee.hold_us = coin.hold_us;
  held.calls = callee.since_bet;
  std::optional<HeldAnswer> trial = Bet(held, call, callee, results);
  if (!trial) return;
  call.bet = {
      .odds = coin.odds, .level = static_cast<int8_t>(LevelOf(trial->Score())), .marked = held.marked};
  Tally tally;
  tally.Add(coin, call.bet.level);
  callee.links[call.caller].belief.Add(tally);
  if (!call.shown) callee.links[call.caller].unshown.Add(tally);
  callee.since_bet = 0;
  if (++callee.begun > kRelayedInFull && coin.odds < kRelayedOdds) {
    const auto against = [](double odds) { return (int{kTrialChanceScale} - odds) / odds; };
    const double draw = static_cast<double>(Scatter(~uint64_t{call.answer}) >> 40) * 0x1p-24;
    if (!coin.marked && draw * against(coin.odds) >= against(kRelayedOdds)) return;
    trial->calls *= float{kRelayedOdds} / static_cast<float>(coin.odds);
    trial->odds = kRelayedOdds;
  }
  PassOn(*trial, call, span_, results);
}

void PromptBets::Follow(const pb::Relay& relay, Results& results) {
  const auto found = callees_.find(relay.service());
  if (found == callees_.end()) return;
  Callee& callee = found->second;
  callee.last_relay = span_;
  const auto kept = std::ranges::find(kept_, relay.answered_in(), &Kept::span);
  if (kept == kept_.end()) return;
  for (HeldAnswer& held : UnpackAnswers(relay.answers())) {
    const auto calls = EqualRange(kept->calls, held.name, &Call::reply);
    if (calls.size() != 1 || calls[0].callee != relay.service() ||
        held.origin >= results.catalog_.service_count())
      continue;
    Call& call = kept->calls[&calls[0] - kept->calls.data()];
    const uint32_t own_bit = BitOf(call.caller, kept->span);
    if ((held.passed & own_bit) != 0 || held.origin == call.caller ||
        held.step_count() >= HeldAnswer::kMostSteps)
      continue;
    held.name = call.answer;
    held.passed += own_bit + HeldAnswer::kOneStep;
    held.calls *= PassedShare(call.sequel) * callee.calls / std::max(callee.traced, 1.F);
    Check(held, call);
    const bool tells = std::has_single_bit(held.lost) && held.steps.at(std::countr_zero(held.lost)).odds != 0;
    if (held.lost != 0 && !tells && held.calls == 0) continue;
    callee.links[call.caller].checked |= held.lost == 0;
    results.AddRelayed(call.caller, held, call.shown);
    PassOn(held, call, kept->span, results);
  }
}

// Gives a relayed trial what its next step showed.
void PromptBets::Check(HeldAnswer& trial, Call& call) const {
  const Sequel& sequel = call.sequel;
  const uint32_t place = trial.step_count() - 1;
  if (shared_ && sequel.contested && trial.swallowable()) trial.passed |= HeldAnswer::kMistakable;
  HeldAnswer::Step& step = trial.steps.at(place);
  if (trial.marked == 0 && trial.prompt != 0 && trial.lost == 0) {
    // Several shams can lead to one reply, whose coin must count once.
    const uint64_t bit = uint64_t{1} << Scatter(uint64_t{call.reply} << 32 | trial.origin) % 64;
    if ((std::exchange(call.origins, call.origins | bit) & bit) == 0) {
      step = call.bet;
    } else {
      trial.passed |= HeldAnswer::kRepeated;
    }
  }
  step.service = call.callee;
  if (sequel.unproved || sequel.rivalled || sequel.hold_needed > int{kLongestHoldUs})
    trial.lost |= 1U << place;
}

// Returns the trial as it goes on from the call's answer, if it was bet on. A mark counts as prompt wherever
// a sham could have been, had the answer come at the same time.
std::optional<HeldAnswer> PromptBets::Bet(const HeldAnswer& trial, const Call& call, const Callee& callee,
                                          Results& results) const {
  const auto link = callee.links.find(call.caller);
  if (link == callee.links.end() || link->second.unproved > kMostUnproved) return std::nullopt;
  const Sequel& sequel = call.sequel;
  const bool goes_on = trial.marked != 0 && GoesOn(sequel, trial.coin());
  HeldAnswer passed = trial;
  passed.name = call.answer;
  passed.passed |= BitOf(call.caller, span_);
  passed.prompt = trial.marked != 0 ? trial.prompt != 0 || goes_on || sequel.overtaken
                                    : trial.prompt != 0 && !sequel.unproved &&
                                          sequel.hold_needed <= static_cast<float>(trial.hold_us);
  const size_t kind = KindOf(sequel, call.reply, trial.held_us);
  HeldAnswer next = Through(passed, link->second, link->second.kinds[kind]);
  if (goes_on || (trial.marked != 0 && passed.prompt != 0 && kind != KindOf(sequel, call.reply, 0))) {
    // Its sham might have been of the other kind, and a hold must not get out of a bet that it loses.
    const HeldAnswer other = Through(passed, link->second, link->second.kinds[kind ^ 1]);
    if (other.Score() < next.Score()) next = other;
  }
  if (!next.HasMargin()) return std::nullopt;
  const ClaimKey claim = ClaimOf(call.caller, ClaimKind::kDepends, trial.origin);
  Results::Bets& bets = results.bets_[{claim, {}}];
  if (call.shown) bets.tally.Add(next.coin(), LevelOf(next.Score()));
  bets.calls += next.calls;
  bets.critical_share = link->second.CriticalShare();
  return next;
}

void PromptBets::PassOn(HeldAnswer trial, const Call& call, SpanId span, Results& results) const {
  if (call.client == kNoHost) return;
  const bool usually_later = callees_.at(call.callee).links.at(call.caller).with_later > 0.5;
  if (usually_later || call.sequel.has_later) trial.passed |= HeldAnswer::kSwallowable;
  if (call.sequel.mistakable || (call.sequel.contested && trial.swallowable()))
    trial.passed |= HeldAnswer::kMistakable;
  // The hold may have let another request in, whose answer is then taken for this one.
  if (trial.marked != 0 && call.crowded_after > -static_cast<float>(trial.held_us) &&
      call.sequel.hold_needed > static_cast<float>(trial.hold_us))
    trial.prompt = 1;
  Append(trial, results.answers_[{call.caller, call.client, span}]);
}

void PromptBets::Learn(const Call& call, bool held, Callee& callee) {
  const Sequel& sequel = call.sequel;
  Link& link = callee.links[call.caller];
  if (held) return;
  link.shown = std::lerp(call.shown ? 1.F : 0.F, link.shown, kMemoryOfShown);
  link.relayed |= call.client != kNoHost;
  if (sequel.critical || sequel.sibling_after > 0) {
    ++link.placed;
    link.critical += PassedShare(sequel);
  }
  Kind& kind = link.kinds[KindOf(sequel, call.reply, 0)];
  ++kind.calls;
  kind.mistaken += sequel.overtaken || (sequel.disturbed && sequel.quiet_for < kUsualHoldUs) ? 1 : 0;
  for (uint32_t lane = 0; lane < kHoldLengths; ++lane)
    kind.prompt[lane] += sequel.hold_needed <= static_cast<float>(HoldOfLane(lane)) ? 1 : 0;
  if (sequel.hold_needed <= kUsualHoldUs) {
    link.unproved = std::lerp(sequel.unproved ? 1.F : 0.F, link.unproved, kMemoryOfUnproved);
    link.with_later = std::lerp(sequel.has_later ? 1.F : 0.F, link.with_later, kMemoryOfUnproved);
  }
}

void PromptBets::Fade(Callee& callee) {
  for (float* count : {&callee.calls, &callee.traced}) *count /= 2;
  for (auto& [caller, link] : callee.links) {
    link.placed /= 2;
    link.critical /= 2;
    link.belief.Fade();
    for (Kind& kind : link.kinds) {
      kind.calls /= 2;
      kind.mistaken /= 2;
      for (float& count : kind.prompt) count /= 2;
    }
  }
}

bool PromptBets::DelaysUnshown(ServiceId caller, ServiceId callee) const {
  const auto found = callees_.find(callee);
  return found != callees_.end() && found->second.links.contains(caller) &&
         found->second.links.at(caller).unshown.Statistic(0) >= kClearNats;
}

PromptBets::Prospect PromptBets::ProspectOf(ServiceId caller, ServiceId callee) const {
  const auto found = callees_.find(callee);
  if (found == callees_.end() || !found->second.links.contains(caller)) return {};
  const Link& link = found->second.links.at(caller);
  double sum = 0;
  for (const Kind& kind : link.kinds)
    sum += kind.calls * Through({.hold_us = kUsualHoldUs}, link, kind).Information();
  const double information = link.belief.Strength(kChanceOfWait) * sum / std::max(found->second.traced, 1.F);
  return {.information = information * std::max(link.shown, kLeastShown),
          .serves_others = link.checked || (link.relayed && information > kLeastInformationToRelay) ||
                           later_calls_.WantsHoldsOn(callee),
          .shown = link.shown};
}

}  // namespace ripplemap
