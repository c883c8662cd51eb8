#include "engine/analyzer/answer_study.h"

namespace ripplemap {
namespace {

// A trial whose hold differs from the usual one by more than this isn't scored.
constexpr Offset kHoldTolerance = 200;
// Doors are missed now and then, and those calls would add up to a proof in the end. So a reply that moves
// the answer through a door counts against the call by this much.
constexpr float kDoorPenalty = 0.25F;

void AddToPresence(const Retrace& trace, float sign) {
  for (const Retrace::Find& find : trace.finds) {
    if (find.clear && !find.call->late()) find.link->presence.AddMass(sign * find.weight);
  }
}

void AddToPeaks(const Retrace& trace, float sign) {
  for (const Retrace::Find& find : trace.finds) {
    if (find.clear && !find.call->late()) find.link->peak.Add(sign * find.weight);
  }
}

}  // namespace

AnswerStudy::AnswerStudy(const Timeline& timeline, const HostFacts& facts, ServiceModel& model,
                         EvidenceBook& book)
    : timeline_(timeline),
      facts_(facts),
      model_(model),
      book_(book),
      retracer_(timeline, facts, model.waits(), model.companions()),
      hold_(timeline.reply_hold()) {}

bool AnswerStudy::Follow(const Request& request) {
  // A lingering client's own calls put off the close too.
  if (request.end == kNever || request.reply_held || request.lingers > 0 ||
      !timeline_.Covers(request.end, 0, 2 * hold_))
    return false;
  retracer_.Follow(request, real_);
  retracer_.FollowDecoys(request, real_, hold_, late_);
  retracer_.FollowDecoys(request, real_, -hold_, early_);
  return true;
}

void AnswerStudy::TakeLesson(const Request& request) {
  ++requests_;
  Waits& waits = model_.waits();
  waits.Count(nullptr, timeline_.WithinTick(request.answered()), 1, timeline_);
  for (const Retrace::Find& hop : real_.path) {
    waits.Count(hop.call, hop.group_start, hop.weight, timeline_);
    if (!hop.call->late()) hop.link->steadiness.Add(hop.call->end - hop.call->start, hop.lag);
  }
  AddToPresence(real_, 1);
  AddToPresence(late_, -1);
  AddToPeaks(real_, 1);
  AddToPeaks(early_, -1);
}

void AnswerStudy::AddTrials(const Request& request) {
  AddTrials(request, real_, true, 1);
  AddTrials(request, late_, true, -1);
  AddTrials(request, early_, false, 1);
  AddTrials(request, real_, false, -1);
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

void AnswerStudy::Score(Scorer& scorer) {
  const ServiceId caller = model_.service();
  for (const auto& entry : verdicts_) {
    const Call& call = *entry.first;
    const Verdict& verdict = entry.second;
    const Coin& coin = call.reply_coin;
    const float moved = coin.marked ? verdict.moved_trusted : 0;
    if (coin.marked) verdict.link->trust.Add(coin, verdict.moved);
    if (const ServiceId callee = facts_.channels.service(call.channel); book_.Wants(caller, callee)) {
      book_.AddScore({caller, callee, pb::Evidence::ANSWER_RIPPLE}, coin, verdict.ripple);
      book_.AddScore({caller, callee, pb::Evidence::AWAITED_CALL}, coin, moved);
    }
    if (moved != 0)
      scorer.ScoreAfterAwaited(call, Answer(*verdict.request).Shifted(moved > 0 ? 0 : hold_), moved);
  }
}

void AnswerStudy::Learn() {
  if (requests_ > 0) model_.waits().Learn(requests_, timeline_);
}

}  // namespace ripplemap
