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
      retracer_(timeline, facts, model.waits(), model.companions()),
      hold_(timeline.reply_hold()) {}

bool AnswerStudy::Read(const Request& request, const Trace& forwards) {
  const Timeline& timeline = scene_.timeline;
  // A lingering client's own calls put off the close too.
  if (request.end == kNever || request.reply_held || request.lingers > 0 ||
      !timeline.Covers(request.end, 0, 2 * hold_))
    return false;
  ++requests_;
  slot_ = request.service;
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
    model_.waits().Count(hop.call, hop.group_start, hop.weight, timeline);
  Teach(request, forwards, real_, 1);
  Teach(request, forwards, late_, -1);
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
    // Doors may be open more often at the decoys' times, so those count with or without.
    const float moved = sign * find.score * (find.clear || sign < 0 ? 1 : -kDoorPenalty);
    verdict.moved += moved;
    if (find.trusted && find.link->peaked) verdict.moved_trusted += moved;
  }
}

void AnswerStudy::Teach(const Request& request, const Trace& forwards, const Retrace& trace, float sign) {
  for (const Retrace::Find& find : trace.finds) {
    if (find.clear && !find.call->late()) find.link->presence.AddMass(sign * find.weight);
  }
  for (const Retrace::Find& hop : trace.path) {
    if (!hop.sole) continue;
    model_.companions().Count({&request, hop.call, sign * hop.weight, hop.after_reply}, scene_);
    // The lead's edge may have been proved of other calls than this link's.
    const bool own = hop.link->trust.promising() || (hop.link->passable() && forwards.Reaches(*hop.call));
    if (!hop.trusted || !hop.link->peaked || !own) continue;
    const ServiceId lead = scene_.facts.channels.service(hop.call->channel);
    model_.companions().Score(request, *hop.call, scene_, [&](Slot channel, float beside) {
      const ServiceId callee = scene_.facts.channels.service(channel);
      if (book_.Wants(model_.service(), callee))
        book_.AddScore({model_.service(), callee, pb::Evidence::COMPANION, lead}, {.marked = true},
                       BothScore(sign * hop.score, beside));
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
    if (const ServiceId callee = scene_.facts.channels.service(call.channel); book_.Wants(caller, callee)) {
      book_.AddScore({caller, callee, pb::Evidence::ANSWER_RIPPLE}, coin, verdict.ripple);
      book_.AddScore({caller, callee, pb::Evidence::AWAITED_CALL}, coin, moved);
    }
    if (moved != 0)
      scorer.ScoreAfterAwaited(call, Answer(*verdict.request).Shifted(moved > 0 ? 0 : hold_), moved);
  }
}

void AnswerStudy::Learn() {
  if (requests_ == 0) return;
  model_.waits().Learn(requests_, scene_.timeline);
  model_.companions().Learn(slot_, requests_, scene_);
}

}  // namespace ripplemap
