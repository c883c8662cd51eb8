#include "engine/analyzer/link.h"

namespace ripplemap {
namespace {

// In standard errors.
constexpr float kPromising = 2;

constexpr size_t kAnchorsWhenCertain = 24;
constexpr size_t kAnchorsOfWideLink = 32;
constexpr size_t kMostDoorAudits = 32;  // anchors with calls, in a span
constexpr float kLikelyOwn = 0.5F;
constexpr float kAfterAnswerAllowed = 0.25F;

// On average, the pairs among the calls that are not background. `decoys` is another draw of the background.
float PairsBeyondChance(size_t calls, size_t decoys) {
  const float excess = static_cast<float>(calls) - static_cast<float>(decoys);
  return (excess * excess - static_cast<float>(calls + decoys)) / 2;
}

}  // namespace

void Link::Refit(const LagLaw& law) {
  // What was found about doors says nothing of lags that the law did not cover then.
  const Offset slack = (audited_.last() - audited_.first()) / 4;
  if (std::abs(law.mean() - audited_.mean()) > slack) {
    *this = Link(channel_, law);
  } else {
    law_ = law;
  }
}

void Link::Audit(std::span<const Anchor> anchors, const Timeline& timeline, const Doorway& doorway) {
  if (idle_) return;
  // Holds on neighbours are rare, so a link that waits for them looks at every anchor.
  // They say nothing of a broad law's doors, since held calls stay within it.
  const bool awaits_holds = law_.narrow() && !doors_.holds_tell_all();
  size_t most = law_.sharp() ? anchors.size() : kAnchorsOfWideLink;
  if (doors_.mass().Above(kCertain) && !awaits_holds && !(after_answer_ && held_answers_ < kEnoughHolds))
    most = std::min(most, kAnchorsWhenCertain);
  const bool doors_unsure = genuine() && law_.sharp() && !doors_.mass().Above(kCertain / 2);
  size_t door_audits_left = doors_unsure ? anchors.size() : kMostDoorAudits;
  const bool promising = genuine() || (law_.sharp() && presence_.mass().Above(kPromising));
  const size_t stride = (anchors.size() + most - 1) / std::max<size_t>(most, 1);
  std::vector<Hit> hits;
  for (size_t i = stride > 1 ? spans_ % stride : 0; i < anchors.size(); i += stride) {
    const Anchor& anchor = anchors[i];
    if (!timeline.Covers(anchor.time, law_.last() + kDecoyGap, law_.last() + kNominalHold)) continue;
    const float mass = FindHits(anchor, timeline, hits);
    if (law_.sharp() && anchor.answer.held()) AddHeldAnswer(anchor, hits, timeline);
    if (!promising) continue;
    if (door_audits_left > 0) {
      doors_.Add(anchor.time, anchor.weight, hits, law_, timeline, doorway, [&](const Hit& hit) {
        raced_mass_.Add(hit.mass);
        (hit.after_answer ? after_answer_mass_ : before_answer_mass_).Add(hit.mass);
      });
      door_audits_left -= hits.empty() ? 0 : 1;
    }
    if (awaits_holds && anchor.weight > 0) doors_.AddHolds(anchor.time, mass, law_, doorway);
  }
  ++spans_;
  if (presence_.Review()) {
    calls_ /= 2;
    outlasting_ /= 2;
    outlasting_remote_.Halve();
    pairs_.Halve();
  }
  Judge(timeline.tick() > kTogether);
  if (!doors_.mass().Above(4 * kCertain)) return;
  doors_.Halve();
  for (NoisySum* sum : {&raced_mass_, &after_answer_mass_, &before_answer_mass_}) sum->Halve();
}

// A narrow link's decoy calls are those one hold later, so its mass is just what a coin can tell apart.
// A broad or wide link's are those as long before the anchor, which cancels bursts. Returns the mass.
float Link::FindHits(const Anchor& anchor, const Timeline& timeline, std::vector<Hit>& hits) {
  hits.clear();
  const Stream<Call>& calls = timeline.CallsTo(channel_);

  const auto collect = [&](Offset from, int direction, float sign) {
    const Offset begin = direction > 0 ? from + law_.first() : from - law_.last() + 1;
    float mass = 0;
    for (const Call& call : calls.From(begin)) {
      if (call.start >= begin + law_.last() - law_.first()) break;
      const Offset lag = direction * (call.start - from);
      const Offset start = anchor.time + lag;
      const Offset end = timeline.TickOf(start) + (call.end - timeline.TickOf(call.start));
      const bool after_answer = anchor.answer.MayHaveCaused(start, end, timeline);
      const float weight = law_.Weight(lag) / law_.top_weight();
      hits.push_back({lag, sign * anchor.weight * weight, after_answer});
      calls_ += sign * anchor.weight;
      if (!call.late() && !anchor.answer.Follows(end)) {
        outlasting_ += sign * anchor.weight;
        if (!anchor.answer.local()) outlasting_remote_.Add(sign * anchor.weight);
      }
      mass += weight;
    }
    return mass;
  };
  const float real = collect(anchor.time, 1, 1);
  const size_t found = hits.size();
  const float decoy =
      law_.narrow() ? collect(anchor.time + kNominalHold, 1, -1) : collect(anchor.time, -1, -1);
  pairs_.Add(anchor.weight * PairsBeyondChance(found, hits.size() - found));
  presence_.AddAnchors(anchor.weight);
  presence_.AddMass(anchor.weight * (real - decoy));
  return real - decoy;
}

bool Link::multiple() const {
  constexpr float kPairsForEachCall = 0.05F;
  return pairs_.Above(kPromising) && pairs_.sum > kPairsForEachCall * calls_;
}

void Link::AddSham(float score) {
  shams_.Add(std::tanh(score / 2));
  if (std::abs(shams_.sum) > kCertain * shams_.error()) shams_.Halve();
}

bool Link::pure() const {
  constexpr uint32_t kMovesForEachStay = 9;
  return moved_ >= kMovesForEachStay * (stayed_ + 1);
}

void Link::AddHeldAnswer(const Anchor& anchor, std::span<const Hit> hits, const Timeline& timeline) {
  if (std::abs(anchor.weight) < kLikelyOwn) return;  // a few strays would add up to a verdict
  held_answers_ += anchor.weight;
  for (const Hit& hit : hits) ahead_of_held_answer_.Add(hit.after_answer ? 0 : hit.mass);
  const Offset until = anchor.time + law_.last() + timeline.reply_hold();
  const Offset from = std::clamp(anchor.answer.first_effect(), anchor.time + law_.first(), until);
  // Far enough back to miss the client's own earlier calls, which would hide those that wait.
  constexpr Offset kBeforeClient = 60 * kMillisecond;
  const Offset earlier = until - anchor.time + kBeforeClient + ScatteredGap(anchor.time, law_);
  const Stream<Call>& calls = timeline.CallsTo(channel_);
  behind_held_answer_.Add(anchor.weight * (static_cast<float>(calls.Count(from, until)) -
                                           static_cast<float>(calls.Count(from - earlier, until - earlier))));
}

// Calls after the answer are the service's own if they come ahead of an answer that is held, and few wait
// for it.
bool Link::KeepsTimeWhenAnswerHeld() const {
  if (after_answer_mass_.sum <= kAfterAnswerAllowed / 2 * raced_mass_.sum) return false;
  const NoisySum& ahead = ahead_of_held_answer_;
  // This is asked again in every span, and once it passes nothing else stands in the way of the caller's
  // calls.
  constexpr float kBeyondChance = 5.5F;
  constexpr float kOnQuietChannel = 2.8F;
  constexpr float kLeastAhead = 0.2F;  // holds go to chosen clients, whose requests may seldom make the calls
  const bool quiet = presence_.mass().squares < presence_.mass().sum;  // hardly any decoys
  constexpr float kFewestAnswers = 8;
  return held_answers_ >= kFewestAnswers && ahead.Above(quiet ? kOnQuietChannel : kBeyondChance) &&
         behind_held_answer_.sum + behind_held_answer_.error() < ahead.sum / 2 &&
         ahead.sum / held_answers_ > kLeastAhead * presence_.mass_per_anchor();
}

void Link::Judge(bool coarse_clock) {
  if (!genuine() || doors_.anchors() <= 0 || !doors_.mass().Above(kStillSignificant)) {
    clear_ = false;
    return;
  }
  // Calls that were counted past a door that is suspect again say nothing now.
  if (doors_.Judge(law_.sharp())) raced_mass_ = after_answer_mass_ = before_answer_mass_ = {};
  const bool enough = raced_mass_.Significant(clear_);
  keeps_time_ = enough && KeepsTimeWhenAnswerHeld();
  after_answer_ = enough && !keeps_time_ && after_answer_mass_.sum > kAfterAnswerAllowed * raced_mass_.sum;
  const bool before_answer = before_answer_mass_.Significant(clear_);
  // A hold moves a wide link's doors along with its calls, so they cannot be raced.
  // On a coarse clock no call gets ahead of its own door, and many fall behind others.
  clear_ = enough && (coarse_clock || !doors_.mostly_carried()) && !after_answer_ &&
           (keeps_time_ || before_answer) && (law_.sharp() || doors_.suspects() == 0);
}

}  // namespace ripplemap
