#include "engine/analyzer/companion_study.h"

#include <cmath>

namespace ripplemap {
namespace {

constexpr size_t kLeadsOfAStep = 2;
constexpr float kLeastCallsToLead = 0.25F;  // of those of the step's busiest link
constexpr float kMostLeadWeight = 0.99F;
constexpr Offset kLongestLockstep = 3000;
constexpr float kLeastSeedWeight = 0.5F;
constexpr Offset kLongestLagBetween = 3000;

// Kinds of sighting, by rising strength.
constexpr int kBeside = 1;
constexpr int kBetween = 2;
constexpr int kInLine = 3;
constexpr int kSurelyInLine = 4;

// The log odds that the lead is the request's own; below 0 for a decoy.
float ScoreOf(const Companions::Lead& lead) {
  return std::copysign(std::log1p(-std::min(std::abs(lead.weight), kMostLeadWeight)), lead.weight);
}

}  // namespace

// A step's proved calls lead its others in. The last to start are best, since they vouch for more.
CompanionStudy::CompanionStudy(const Timeline& timeline, const HostFacts& facts, ServiceModel& model,
                               EvidenceBook& book)
    : scene_{timeline, facts}, model_(model), book_(book), reading_{timeline, facts, [this](Slot channel) {
                                                                      return book_.Proved(
                                                                          model_.service(),
                                                                          scene_.facts.channels.service(
                                                                              channel));
                                                                    }} {
  for (const Step& step : model.steps()) {
    std::vector<const Link*> proved;
    float most_calls = 0;
    bool open = false;
    for (const Link& link : step.links()) {
      if (!link.leads_on() || link.law().broad()) continue;
      most_calls = std::max(most_calls, link.calls_per_anchor());
      if (book.Wants(model.service(), facts.channels.service(link.channel()))) {
        open = true;
      } else if (link.trusted()) {
        proved.push_back(&link);
      }
    }
    if (!open) continue;
    std::erase_if(
        proved, [&](const Link* link) { return link->calls_per_anchor() < kLeastCallsToLead * most_calls; });
    std::ranges::stable_sort(proved, {}, [](const Link* link) { return -link->law().mean(); });
    proved.resize(std::min(proved.size(), kLeadsOfAStep));
    leading_.insert(leading_.end(), proved.begin(), proved.end());
  }
}

void CompanionStudy::BeginRequest(const Request& request, const std::vector<bool>* only) {
  requests_ += only == nullptr ? 1 : 0;
  request_ = &request;
  reading_.service = request.service;
  own_after_ = ClientsCallsEnd(scene_.timeline, request);
  reading_.only = only;
  reading_.lined_up.clear();
  reading_.sighted.clear();
  proved_ = kNoService;
  led_.clear();
  seeds_.clear();
  verdicts_.clear();
}

void CompanionStudy::ReadAwaited(const Retrace& trace, const Trace& forwards, float sign) {
  for (const Retrace::Find& hop : trace.path) {
    if (sign > 0 && hop.firm) NoteOwnCall(CalleeOf(*hop.call));
    // A repeat is made alone.
    if (!hop.sole || (hop.before != nullptr && hop.before->channel == hop.call->channel)) continue;
    const Trace::Stop* stop = forwards.Reaching(*hop.call);
    const bool from_both_ends = stop != nullptr && stop->narrow;
    const bool own = hop.link->trust.trusted() || (hop.link->passable() && from_both_ends);
    const bool proved = hop.trusted && hop.link->peaked && own;
    const Companions::Lead lead{request_, hop.call, sign * hop.weight,
                                hop.before == nullptr ? kNever : hop.before->end, own_after_};
    AddLead(lead, proved);
    if (proved && hop.firm) AddSeed(lead);
    // It started in step with the request, which then waited for it. That needs no coin, so it is
    // left to callers that have few.
    if (model_.too_quiet() && hop.firm && hop.link->follows_replies() && from_both_ends &&
        stop->link->law().mean() <= kLongestLagBetween)
      AddVerdict(hop.call->channel, {kBetween, ScoreOf(lead), CalleeOf(*hop.call)});
  }
}

void CompanionStudy::ReadStop(const Trace::Stop& from, const Trace::Stop& stop, float sign) {
  if (!stop.clear || stop.exposed || !stop.sole || !stop.narrow ||
      (from.call != nullptr && from.call->channel == stop.call->channel))
    return;
  const bool first = from.call == nullptr;
  const Companions::Lead lead{.request = request_,
                              .call = stop.call,
                              .weight = sign * stop.weight,
                              .after_reply = first ? kNever : from.time,
                              .own_after = sign > 0 ? own_after_ : -kNever,
                              .may_be_in_lockstep = first && !request_->coin.marked && !stop.link->pure()};
  // A client on this host may have made the earlier call, together with the request. So may a neighbour that
  // was called together with it, unless coins have moved every call on the way.
  if (std::ranges::count(leading_, stop.link) != 0 && (first || !request_->local)) AddLead(lead, stop.proved);
  if (stop.proved) AddSeed(lead);
  if (stop.proved && sign > 0) NoteOwnCall(CalleeOf(*stop.call));
}

void CompanionStudy::AddLead(const Companions::Lead& lead, bool proved) {
  if (reading_.only != nullptr) return;
  if (lead.weight > 0) {
    if (std::ranges::count(led_, lead.call->tag) != 0) return;
    led_.push_back(lead.call->tag);
  }
  model_.companions().Count(lead, scene_);
  // A neighbour that was called together with the request is delayed as much by the rest of their client's
  // burst, and so seems to keep in step. A hold parts the two.
  const bool first = lead.after_reply == kNever && lead.call->start - request_->released() < kLongestLockstep;
  if (!proved || (first && !request_->coin.marked && !model_.too_quiet())) return;
  model_.companions().Score(lead, scene_, [&](Slot channel, float beside) {
    AddVerdict(channel, {kBeside, BothScore(ScoreOf(lead), beside), CalleeOf(*lead.call)});
  });
}

void CompanionStudy::AddSeed(const Companions::Lead& lead) {
  if (std::abs(lead.weight) >= kLeastSeedWeight) seeds_.push_back(lead);
}

ServiceId CompanionStudy::CalleeOf(const Call& call) const {
  return scene_.facts.channels.service(call.channel);
}

void CompanionStudy::NoteOwnCall(ServiceId callee) {
  if (book_.Proved(model_.service(), callee)) proved_ = std::min(proved_, callee);
}

// A burst is read once, from the call whose edge the others can best rest on.
void CompanionStudy::ReadBursts() {
  std::ranges::stable_sort(seeds_, {}, [&](const Companions::Lead& seed) {
    const ServiceId callee = CalleeOf(*seed.call);
    return std::tuple(seed.weight < 0, !book_.Vouches(model_.service(), callee),
                      !book_.Proved(model_.service(), callee), seed.call->channel);
  });
  for (const Companions::Lead& seed : seeds_) {
    model_.bursts().Read(seed, reading_);
    for (const Bursts::Sighting& sighting : reading_.sightings) {
      if (sighting.sign > 0 && sighting.sure) NoteOwnCall(scene_.facts.channels.service(sighting.channel));
      AddVerdict(sighting.channel, {sighting.sure ? kSurelyInLine : kInLine,
                                    sighting.sign * std::abs(ScoreOf(seed)), CalleeOf(*seed.call)});
    }
  }
}

void CompanionStudy::AddVerdict(Slot channel, const Verdict& verdict) {
  if (verdict.score == 0 || !book_.Wants(model_.service(), scene_.facts.channels.service(channel))) return;
  Verdict& kept = verdicts_[channel];
  if (verdict.strength > kept.strength) {
    kept = verdict;
  } else if (verdict.strength == kept.strength) {
    kept.score += verdict.score;
  }
}

// Where the lead's own edge isn't proved, another of the request's stands in for it. That one is made at
// another time, so it can't rule out a pooled neighbour.
void CompanionStudy::EndRequest() {
  ReadBursts();
  for (const auto& [channel, verdict] : verdicts_) {
    const bool stands_in =
        proved_ != kNoService && verdict.strength != kBeside && !book_.Proved(model_.service(), verdict.lead);
    const pb::Evidence::Kind kind = verdict.strength == kSurelyInLine && !stands_in
                                        ? pb::Evidence::SURE_COMPANION
                                        : pb::Evidence::COMPANION;
    book_.AddScore(
        {model_.service(), scene_.facts.channels.service(channel), kind, stands_in ? proved_ : verdict.lead},
        {.marked = true}, verdict.score);
  }
}

void CompanionStudy::Learn(absl::FunctionRef<float(Slot)> requests) {
  if (requests_ > 0) model_.companions().Learn(reading_.service, requests_, scene_);
  model_.bursts().EndSpan(requests);
}

}  // namespace ripplemap
