#include "engine/analyzer/waits.h"

namespace ripplemap {

bool WaitLink::follows_replies() const {
  constexpr float kLeastPeak = 0.7F;
  // A longer law may be cut off where counting ends, and seem narrow.
  constexpr Offset kLongestLag = 1300;
  return law.mean() < kLongestLag && presence.genuine() && peak.sum > kLeastPeak * presence.mass().sum &&
         steadiness.after_end() && !trust.refuted();
}

void Waits::Count(const Call* next, Offset moment, float weight, const Timeline& timeline) {
  LagCounts& counts = Before(next).counts();
  const Offset anchor = moment + kLead;
  counts.AddAnchor(weight);
  timeline.replies().ForEach(anchor - counts.reach(), anchor, [&](const Call& call, Offset end) {
    if (&call != next && !call.late()) counts.Add(call.channel, anchor - end, weight);
  });
}

void Waits::Learn(float requests, const Timeline& timeline) {
  constexpr size_t kCallsOnQuietChannel = 25;  // in a span
  constexpr float kLeastPeak = 0.2F;
  for (LagTable<WaitLink>* table : {&before_answer_, &before_call_}) {
    table->ForEach([&](Slot channel, WaitLink& link) {
      link.presence.AddAnchors(requests);
      if (link.presence.Review()) {
        link.peak.Halve();
        link.steadiness.Halve();
      }
      link.peaked =
          link.peak.Above(kStillSignificant) && link.peak.sum > kLeastPeak * link.presence.mass().sum;
      link.quiet = timeline.CallsTo(channel).all().size() <= kCallsOnQuietChannel;
    });
    table->Refit(timeline);
  }
}

}  // namespace ripplemap
