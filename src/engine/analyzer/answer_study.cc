#include "engine/analyzer/answer_study.h"

namespace ripplemap {
namespace {

// A trial whose hold differs from the usual one by more than this isn't scored.
constexpr Offset kHoldTolerance = 200;
// Doors are missed now and then, and those calls would add up to a proof in the end. So a reply that moves
// the answer through a door counts against the call by this much.
constexpr float kDoorPenalty = 0.25F;

void AddToPeaks(const Retrace& trace, float sign) {
  for (const Retrace::Find& find : trace.finds) {
    if (find.clear && !find.call->late()) find.link->peak.Add(sign * find.weight);
  }
}

}  // namespace

AnswerStudy::AnswerStudy(const Timeline& timeline, const HostFacts& facts, ServiceModel& model,
                         EvidenceBook& book)
    : scene_{timeline, facts},
      model_(model),
      book_(book),
      retracer_(timeline, facts, model.waits()),
      hold_(timeline.reply_hold()) {}

bool AnswerStudy::Read(const Request& request) {
  const Timeline& timeline = scene_.timeline;
  // A lingering client's own calls put off the close too.
  if (request.end == kNever || request.reply_held || request.lingers > 0 ||
      !timeline.Covers(request.end, 0, 2 * hold_))
    return false;
  ++requests_;
  const Offset answer = timeline.WithinTick(request.answered());
  retracer_.Follow(request, real_);
  retracer_.FollowDecoys(request, real_, hold_, late_);
  AddTrials(request, real_, true, 1);
  AddTrials(request, late_, true, -1);
  retracer_.FollowDecoys(request, real_, -hold_, early_);
  AddTrials(request, early_, false, 1);
  AddTrials(request, real_, false, -1);
  AddToPeaks(real_, 1);
  AddToPeaks(early_, -1);

  model_.waits().Count(nullptr, answer, 1, timeline);
  for (const Retrace::Find& hop : real_.path)
    model_.waits().Count(hop.call, hop.call->start, hop.weight, timeline);
  Teach(request, real_, 1);
  Teach(request, late_, -1);
  return true;
}

void AnswerStudy::AddTrials(const Request& request, const Retrace& trace, bool late, float sign) {
  for (const Retrace::Find& find : trace.finds) {
    const Call& call = *find.call;
    if (!call.reply_coin.flipped() || std::abs(call.reply_coin.hold_us - hold_) > kHoldTolerance) continue;
    if (call.late() != late) continue;
    Verdict& verdict = verdicts_[&call];
    verdict.request = &request;
    verdict.link = find.link;
    verdict.ripple += sign * find.score;
    const float moved = find.score * (find.clear ? sign : -kDoorPenalty * std::max(sign, 0.0F));
    verdict.moved += moved;
    if (find.trusted && find.link->peaked) verdict.moved_trusted += moved;
  }
}

void AnswerStudy::Teach(const Request& request, const Retrace& trace, float sign) {
  for (const Retrace::Find& find : trace.finds) {
    if (find.clear && !find.call->late()) find.link->presence.AddMass(sign * find.weight);
  }
  for (const Retrace::Find& hop : trace.path) {
    if (!hop.sole) continue;
    model_.companions().Count({&request, hop.call, sign * hop.weight, hop.after_reply}, scene_);
    if (!hop.trusted || !hop.link->peaked || !hop.link->trust.trusted()) continue;
    const ServiceId lead = scene_.facts.channels.service(hop.call->channel);
    model_.companions().Score(request, *hop.call, scene_,
                              [&](Slot channel, const Companions::Sighting& beside) {
                                const ServiceId callee = scene_.facts.channels.service(channel);
                                if (!beside.contested && book_.Wants(model_.service(), callee))
                                  book_.AddScore({model_.service(), callee, pb::Evidence::COMPANION, lead},
                                                 {.marked = true}, BothScore(sign * hop.score, beside.score));
                              });
  }
}

void AnswerStudy::Score(Scorer& scorer) {
  const ServiceId caller = model_.service();
  for (const auto& entry : verdicts_) {
    const Call& call = *entry.first;
    const Verdict& verdict = entry.second;
    const Coin& coin = call.reply_coin;
    const float moved = coin.marked ? verdict.moved_trusted : 0;
    if (coin.marked) verdict.link->trust.Add(coin, verdict.moved);
    const auto add = [&](Slot channel, pb::Evidence::Kind kind, float ripple, float owned) {
      const ServiceId callee = scene_.facts.channels.service(channel);
      if (!book_.Wants(caller, callee)) return;
      book_.AddScore({caller, callee, pb::Evidence::ANSWER_RIPPLE}, coin, ripple);
      book_.AddScore({caller, callee, kind}, coin, owned);
    };
    add(call.channel, pb::Evidence::AWAITED_CALL, verdict.ripple, moved);
    model_.companions().Score(*verdict.request, call, scene_,
                              [&](Slot channel, const Companions::Sighting& beside) {
                                add(channel, pb::Evidence::CALL_BESIDE_AWAITED,
                                    beside.score > 0 ? verdict.ripple : 0, BothScore(moved, beside.score));
                              });
    if (moved != 0)
      scorer.ScoreAfterAwaited(call, Answer(*verdict.request).Shifted(moved > 0 ? 0 : hold_), moved);
  }
}

void AnswerStudy::Learn() {
  if (requests_ == 0) return;
  std::vector<bool> follows(scene_.timeline.channel_count());
  for (const Step& step : model_.steps()) {
    for (const Link& link : step.links()) follows[link.channel()] = follows[link.channel()] || link.genuine();
  }
  model_.waits().Learn(requests_, scene_.timeline);
  model_.companions().Learn(requests_, follows, scene_.timeline);
}

}  // namespace ripplemap
