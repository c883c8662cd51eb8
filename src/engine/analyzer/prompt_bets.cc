#include "engine/analyzer/prompt_bets.h"

#include <algorithm>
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
constexpr float kMostCounted = 2000;      // calls, before a callee's counts are halved
constexpr float kMostTraced = 8000;       // requests and calls in a span
constexpr int kMostStopped = 3;
constexpr double kChanceOfWait = 0.9;
constexpr uint16_t kUsualHoldUs = kLongestHoldUs - kHoldStepUs;
// A hold is timed only to some tens of microseconds, so a kind must not depend on so little.
constexpr uint64_t kBlurUs = 512;
// Shams are relayed only as far as it takes for these odds.
constexpr uint16_t kRelayedOdds = kTrialChanceScale / 16;
constexpr size_t kFewestPlaces = 6;
constexpr float kSamePlaceUs = 600;
constexpr SpanId kMostHops = 5;
constexpr SpanId kTimeToBeTried = 5 * kMinute / kSpanLength;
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

HeldAnswer TrialOn(ServiceId callee, const Coin& coin) {
  return {.origin = callee,
          .odds = coin.odds,
          .hold_us = coin.hold_us,
          .held_us = coin.held_us,
          .marked = coin.marked,
          .prompt = !coin.marked};
}

// A missed commit can make a whole tick of a hold, so that the reply comes long after the next step.
bool MayHaveGrown(const HeldAnswer& trial, const Sequel& sequel) {
  return trial.marked != 0 && sequel.passed && sequel.hold_needed > static_cast<float>(trial.hold_us);
}

// The steps of a relayed sham, once it has passed a call whose own reply was held for `held_us`.
HeldAnswer::Steps StepsThrough(const HeldAnswer& sham, bool prompt, const Sequel& sequel, uint16_t held_us) {
  const bool unsure = sham.prompt != 0 && sham.swallowable();
  const bool held = unsure && held_us + kHoldError >= kShortestHoldUs;
  const bool quiet = sequel.quiet_for >= static_cast<float>(held_us + kHoldError);
  const auto push = [](uint8_t bits, bool bit) { return static_cast<uint8_t>(bits << 1 | (bit ? 1 : 0)); };
  return {.unsure = push(sham.steps.unsure, unsure),
          .slow = push(sham.steps.slow, unsure && !held && !prompt),
          .stopped = push(sham.steps.stopped, held && quiet && !sequel.overtaken),
          .went_on = push(sham.steps.went_on, held && !quiet && !sequel.disturbed)};
}

}  // namespace

void PromptBets::Results::Report(pb::HostReport& report) && {
  for (const auto& [key, bets] : bets_) {
    const auto [claim, via] = key;
    pb::Evidence& evidence =
        *AddEvidence(claim, KeyOf(via, false), KeyOf(FromOf(claim), true), bets.tally, report);
    evidence.set_reading(pb::DURING_HOLD);
    evidence.set_calls_per_request(bets.critical_share);
    evidence.set_requests(bets.calls);
    evidence.set_traces(bets.traces.Packed());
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

bool PromptBets::Count(SpanId span, std::span<const Channel* const> channels) {
  span_ = span;
  std::erase_if(kept_, [&](const Kept& kept) {
    return kept.span >= span || kept.span < span - kMostHops * kSpansToRelay;
  });
  for (const Channel* channel : channels) {
    if (channel->inbound) continue;
    Callee& callee = callees_.try_emplace(channel->service, Callee{.first_seen = span}).first->second;
    callee.last_seen = span;
    callee.in_span = 0;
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

Heed PromptBets::HeedOf(const Callee& callee) const {
  if (callee.stopped != 0) return callee.stopped > 0 ? Heed::kStopped : Heed::kIgnored;
  return !callee.tried && span_ - callee.first_seen > kTimeToBeTried ? Heed::kNeverHeld : Heed::kUnknown;
}

void PromptBets::Analyze(std::span<const TimedChannel> channels, Records records, Results& results) {
  float until = kWholeSpan;
  for (const TimedChannel& timed : channels)
    until = std::min(until, static_cast<float>(timed.channel->recorded_until));
  float per_us = 0;
  for (const TimedChannel& timed : channels)
    per_us +=
        static_cast<float>(timed.exchanges.size()) / static_cast<float>(timed.channel->recorded_until + 1);
  if (until * per_us > kMostTraced) until = kMostTraced / per_us;
  std::vector<Traced> traced;
  std::vector<const TimedChannel*> sources;
  for (const TimedChannel& timed : channels) {
    const Channel& channel = *timed.channel;
    const Heed heed = channel.inbound ? Heed::kUnknown : HeedOf(callees_[channel.service]);
    for (const Exchange& exchange : timed.exchanges) {
      if (exchange.start < until) traced.push_back({&exchange, channel.service, channel.inbound, heed});
    }
    sources.resize(traced.size(), &timed);
  }
  std::vector<Sequel> sequels = tracer_.Trace(traced, static_cast<float>(records.tick));
  shared_ =
      std::ranges::count_if(channels, [](const TimedChannel& timed) { return timed.channel->inbound; }) > 1;
  if (shared_) {
    // The other request may be another service's.
    for (Sequel& sequel : sequels)
      sequel.hold_needed = sequel.mistakable ? Exchange::kNever : sequel.hold_needed;
  }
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
    const Exchange& exchange = *traced[i].exchange;
    const TimedChannel::Tried* flip = sources[i]->FlipOn(exchange.reply);
    const Call call{
        .reply = sources[i]->channel->replies[traced[i].exchange->reply].name,
        .answer = answer.name,
        .caller = request.service,
        .callee = traced[i].service,
        .client = client == kNoHost || results.catalog_.ServicesOn(client).empty() ? kNoHost : client,
        .crowded_after = request.exchange->sure_from - traced[i].exchange->end,
        .held_us = flip != nullptr && flip->coin.marked ? flip->coin.held_us : uint16_t{0},
        .sequel = sequels[i]};
    if (flip != nullptr) {
      HeldAnswer held = TrialOn(call.callee, flip->coin);
      if (records.of_connections) {
        callee.ends[exchange.peer].Begin(exchange.end - exchange.start - static_cast<float>(flip->after),
                                         held);
        held.prompt |= MayHaveGrown(held, call.sequel) ? 1 : 0;
      }
      Begin(call, held, callee, results);
    }
    calls.emplace_back(call, flip != nullptr && flip->coin.marked);
  }
  Kept kept{.span = span_};
  for (const auto& [call, held] : calls) {
    Callee& callee = callees_[call.callee];
    if (Learn(call, held, callee) && callee.last_relay) kept.calls.push_back(call);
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

void PromptBets::Begin(const Call& call, HeldAnswer held, Callee& callee, Results& results) {
  const Coin coin = held.coin();
  callee.tried = true;
  if (coin.marked && held.prompt == 0 && coin.held_us + kHoldError >= coin.hold_us &&
      !call.sequel.disturbed && !call.sequel.repeated && (call.sequel.sets_off || GoesOn(call.sequel, coin)))
    callee.stopped =
        std::clamp(callee.stopped + (GoesOn(call.sequel, coin) ? -1 : 1), -kMostStopped, kMostStopped);
  held.calls = callee.since_bet;
  std::optional<HeldAnswer> trial = Bet(held, call, span_, callee, results);
  if (!trial) return;
  Tally tally;
  tally.Add(coin, LevelOf(trial->Score()));
  callee.links[call.caller].belief.Add(tally);
  callee.since_bet = 0;
  if (coin.odds < kRelayedOdds) {
    const auto against = [](double odds) { return (int{kTrialChanceScale} - odds) / odds; };
    const double draw = static_cast<double>(Scatter(~uint64_t{call.answer}) >> 40) * 0x1p-24;
    if (!coin.marked && draw * against(coin.odds) >= against(kRelayedOdds)) return;
    trial->calls *= float{kRelayedOdds} / static_cast<float>(coin.odds);
    trial->odds = kRelayedOdds;
  }
  PassOn(*trial, call, span_, results);
}

bool PromptBets::Places::AreUsual(const Sequel& sequel) const {
  const std::span known = values();
  const auto is_same = [](float one, float other) {
    return one > 0 && other > 0 && std::abs(one - other) < kSamePlaceUs;
  };
  const auto is_near = [&](const Sequel::Anchors& sham) {
    const std::span others = std::span(sham).subspan(1);
    return is_same(sham[0], sequel.anchors[0]) ||
           std::ranges::find_first_of(others, std::span(sequel.anchors).subspan(1), is_same) != others.end();
  };
  return 3 * std::ranges::count_if(known, is_near) >= std::ssize(known);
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
    const Call& call = calls[0];
    if (shared_ && call.sequel.contested && held.swallowable()) continue;
    // A step below may have swallowed the hold, or made more of it. So a mark must not come where shams do.
    Places& places = callee.places[held.origin];
    const bool prompt = call.sequel.hold_needed <= static_cast<float>(held.hold_us);
    const bool known = places.size() >= kFewestPlaces;
    if (held.marked == 0 && held.prompt != 0 && prompt) places.Add(call.sequel.anchors);
    if (!known) continue;
    if ((held.marked != 0 && places.AreUsual(call.sequel)) || MayHaveGrown(held, call.sequel))
      held.prompt = 1;
    held.calls *= callee.calls / std::max(callee.usable, 1.F);
    const std::optional<HeldAnswer> trial = Bet(held, call, kept->span, callee, results);
    if (trial) PassOn(*trial, call, kept->span, results);
  }
}

// Returns the trial as it goes on from the call's answer, if it was bet on. A mark counts as prompt wherever
// a sham could have been, had the answer come at the same time.
std::optional<HeldAnswer> PromptBets::Bet(const HeldAnswer& trial, const Call& call, SpanId span,
                                          const Callee& callee, Results& results) const {
  const auto link = callee.links.find(call.caller);
  // No service may bet on one coin twice.
  const uint32_t own_bit =
      1U << Scatter(static_cast<uint64_t>(span) << 32 | call.caller) % HeldAnswer::kSwallowableBit;
  if (link == callee.links.end() || link->second.unproved > kMostUnproved || (trial.passed & own_bit) != 0 ||
      trial.origin == call.caller)
    return std::nullopt;
  // A relayed hold may have been swallowed on its way, and then only a hold of the reply itself shows a wait.
  const bool relayed = trial.origin != call.callee;
  if (relayed && HeedOf(callee) > Heed::kNeverHeld) return std::nullopt;
  const Sequel& sequel = call.sequel;
  const bool goes_on = trial.marked != 0 && GoesOn(sequel, trial.coin());
  HeldAnswer passed = trial;
  passed.name = call.answer;
  passed.passed |= own_bit;
  passed.prompt = trial.marked != 0
                      ? trial.prompt != 0 || goes_on || sequel.overtaken
                      : trial.prompt != 0 && !sequel.unproved && !(relayed && sequel.rivalled) &&
                            sequel.hold_needed <= static_cast<float>(trial.hold_us);
  if (trial.marked == 0) passed.steps = StepsThrough(trial, passed.prompt != 0, sequel, call.held_us);
  const size_t kind = KindOf(sequel, call.reply, trial.held_us);
  HeldAnswer next = Through(passed, link->second, link->second.kinds[kind]);
  if (goes_on || (trial.marked != 0 && passed.prompt != 0 && kind != KindOf(sequel, call.reply, 0))) {
    // Its sham might have been of the other kind, and a hold must not get out of a bet that it loses.
    const HeldAnswer other = Through(passed, link->second, link->second.kinds[kind ^ 1]);
    if (other.Score() < next.Score()) next = other;
  }
  if (!next.HasMargin()) return std::nullopt;
  const ClaimKey claim = ClaimOf(call.caller, ClaimKind::kDepends, trial.origin);
  Results::Bets& bets = results.bets_[{claim, call.callee}];
  bets.tally.Add(next.coin(), LevelOf(next.Score()));
  bets.traces.Add(next);
  bets.calls += next.calls;
  bets.critical_share = link->second.CriticalShare();
  return next;
}

void PromptBets::PassOn(HeldAnswer trial, const Call& call, SpanId span, Results& results) const {
  if (call.client == kNoHost) return;
  const bool usually_later = callees_.at(call.callee).links.at(call.caller).with_later > 0.5;
  // A mistake between two requests would give the trial to the wrong client.
  if (call.sequel.contested && (usually_later || trial.swallowable())) return;
  if (usually_later || call.sequel.has_later) trial.passed |= 1U << HeldAnswer::kSwallowableBit;
  if (trial.marked == 0 && call.sequel.mistakable) trial.prompt = 0;
  // The hold may have let another request in, whose answer is then taken for this one.
  if (trial.marked != 0 && call.crowded_after > -static_cast<float>(trial.held_us) &&
      call.sequel.hold_needed > static_cast<float>(trial.hold_us))
    trial.prompt = 1;
  Append(trial, results.answers_[{call.caller, call.client, span}]);
}

// Returns whether any of the link's calls can be bet on.
bool PromptBets::Learn(const Call& call, bool held, Callee& callee) {
  const Sequel& sequel = call.sequel;
  Link& link = callee.links[call.caller];
  const auto is_usable = [&](const Kind& kind) {
    return Through({.hold_us = kUsualHoldUs}, link, kind).HasMargin();
  };
  const bool any_usable = std::ranges::any_of(link.kinds, is_usable);
  if (held) return any_usable;
  link.relayed |= call.client != kNoHost;
  if (sequel.critical || sequel.sibling_after > 0) {
    ++link.placed;
    link.critical += sequel.critical ? 1 : std::max(0.F, 1 - sequel.sibling_after / kUsualHoldUs);
  }
  Kind& kind = link.kinds[KindOf(sequel, call.reply, 0)];
  callee.usable += is_usable(kind) ? 1 : 0;
  ++kind.calls;
  kind.mistaken += sequel.overtaken || (sequel.disturbed && sequel.quiet_for < kUsualHoldUs) ? 1 : 0;
  for (uint32_t lane = 0; lane < kHoldLengths; ++lane)
    kind.prompt[lane] += sequel.hold_needed <= static_cast<float>(HoldOfLane(lane)) ? 1 : 0;
  if (sequel.hold_needed <= kUsualHoldUs) {
    link.unproved = std::lerp(sequel.unproved ? 1.F : 0.F, link.unproved, kMemoryOfUnproved);
    link.with_later = std::lerp(sequel.has_later ? 1.F : 0.F, link.with_later, kMemoryOfUnproved);
  }
  return any_usable;
}

void PromptBets::Fade(Callee& callee) {
  for (float* count : {&callee.calls, &callee.traced, &callee.usable}) *count /= 2;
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

PromptBets::Prospect PromptBets::ProspectOf(ServiceId caller, ServiceId callee) const {
  const auto found = callees_.find(callee);
  if (found == callees_.end() || !found->second.links.contains(caller)) return {};
  const Link& link = found->second.links.at(caller);
  double sum = 0;
  for (const Kind& kind : link.kinds)
    sum += kind.calls * Through({.hold_us = kUsualHoldUs}, link, kind).Information();
  return {link.belief.Strength(kChanceOfWait) * sum / std::max(found->second.traced, 1.F), link.relayed};
}

}  // namespace ripplemap
