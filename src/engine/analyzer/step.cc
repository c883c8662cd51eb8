#include "engine/analyzer/step.h"

#include "engine/span/scatter.h"

namespace ripplemap {
namespace {

// Background is counted before the anchor, leaving out the moments that led straight up to it.
constexpr Offset kFlankGap = 2000;
constexpr Offset kNearFlank = 8000;
// Long lags cost in proportion to the host's traffic, so fewer anchors are followed that far.
constexpr float kFarEventsPerAnchor = 30;
constexpr float kLeastFarEvents = 2000;
constexpr float kFarReach = 2.5F;  // times the usual time until the request's answer

}  // namespace

bool Step::Learn(std::span<const Anchor> anchors, const Timeline& timeline, const HostFacts& facts) {
  if (anchors.empty()) return false;
  const uint64_t standing = Standing();
  seen_.resize(timeline.channel_count());
  float added = 0;
  for (const Anchor& anchor : anchors) {
    if (anchor.weight <= 0 || !timeline.Covers(anchor.time, kFlankGap + kNearFlank, kNearLag)) continue;
    CountNear(anchor, timeline);
    added += anchor.weight;
  }
  const bool refit = clock_.RefitDue(added);
  for (int bin = 0; bin < kNearBins; ++bin) watched_.bins[bin] += added * LagBinWidth(bin);
  watched_.near_flank += added * kNearFlank;
  CountFar(anchors, timeline);

  if (refit) Refit(facts);
  for (Link& link : links_) link.Audit(anchors, timeline, DoorwayOf(link, timeline, facts));
  DropVanished();
  linked_.assign(seen_.size(), false);
  for (const Link& link : links_) {
    if (link.genuine()) linked_[link.channel()] = true;
  }

  if (clock_.HalvingDue()) {
    for (LagHistogram& histogram : seen_) histogram.Scale(0.5F);

    watched_.Scale(0.5F);
    time_to_answer_ /= 2;
  }
  return Standing() != standing;
}

void Step::CountNear(const Anchor& anchor, const Timeline& timeline) {
  for (const Call& call : timeline.calls().From(anchor.time - kFlankGap - kNearFlank)) {
    const Offset lag = call.start - anchor.time;
    if (lag >= kNearLag) break;
    if (lag >= 0) {
      seen_[call.channel].bins[LagBin(lag)] += anchor.weight;
    } else if (lag < -kFlankGap) {
      seen_[call.channel].near_flank += anchor.weight;
    }
  }
  if (!anchor.answer.known()) return;
  const Offset lag = anchor.answer.end() - anchor.time;
  time_to_answer_ += anchor.weight * static_cast<float>(std::clamp(lag, 0, kFarLag));
}

void Step::CountFar(std::span<const Anchor> anchors, const Timeline& timeline) {
  const float wanted = clock_.anchors() > 0 ? kFarReach * time_to_answer_ / clock_.anchors() : 0;
  if (wanted < kNearLag) return;
  const int bins = LagBin(std::min(static_cast<Offset>(wanted), kFarLag - 1)) + 1;
  const Offset reach = kLagEdges[bins];
  const float events_allowed = kLeastFarEvents + kFarEventsPerAnchor * static_cast<float>(anchors.size());
  const float events_each =
      2.0F * static_cast<float>(reach) / kSpanLength * static_cast<float>(timeline.calls().all().size());
  const auto stride =
      static_cast<size_t>(events_each * static_cast<float>(anchors.size()) / events_allowed) + 1;
  float followed = 0;
  for (size_t i = stride / 2; i < anchors.size(); i += stride) {
    const Anchor& anchor = anchors[i];
    if (anchor.weight <= 0 || !timeline.Covers(anchor.time, reach + kFlankGap, reach)) continue;
    followed += anchor.weight;
    for (const Call& call : timeline.calls().From(anchor.time - kFlankGap - reach)) {
      const Offset lag = call.start - anchor.time;
      if (lag >= reach) break;
      if (lag >= kNearLag) {
        seen_[call.channel].bins[LagBin(lag)] += anchor.weight;
      } else if (lag < -kFlankGap) {
        seen_[call.channel].far_flank += anchor.weight;
      }
    }
  }
  for (int bin = kNearBins; bin < bins; ++bin) watched_.bins[bin] += followed * LagBinWidth(bin);
  watched_.far_flank += followed * static_cast<float>(reach);
}

void Step::Refit(const HostFacts& facts) {
  std::vector<Link> refitted;
  auto next = links_.begin();
  for (Slot channel = 0; channel < seen_.size(); ++channel) {
    const auto first = next;
    while (next != links_.end() && next->channel() == channel) ++next;
    // A local request is itself one of the host's calls.
    if (facts.channels.service(channel) != caller_)
      RefitChannel(channel, facts.tick <= kTogether, {first, next}, refitted);
  }
  links_ = std::move(refitted);
}

void Step::RefitChannel(Slot channel, bool fine_clock, std::span<Link> old, std::vector<Link>& refitted) {
  std::vector<LagLaw> laws = FitLagLaws(seen_[channel], watched_);
  // No request is read, and acted on, the moment that its connection starts.
  if (is_arrival() && fine_clock) std::erase_if(laws, [](const LagLaw& law) { return law.at_once(); });
  std::vector<bool> taken(old.size());
  for (const LagLaw& law : laws) {
    size_t same = 0;
    while (same < old.size() && (taken[same] || !old[same].law().SamePeak(law))) ++same;
    if (same == old.size()) {
      refitted.emplace_back(channel, law);
      continue;
    }
    taken[same] = true;
    refitted.push_back(std::move(old[same]));
    refitted.back().Refit(law);
  }
  if (!laws.empty()) return;
  for (Link& link : old) {
    if (link.genuine()) refitted.push_back(std::move(link));  // its own audit knows better
  }
}

// The counts would bring a vanished link back, and drown whatever has taken its place, so they go too.
void Step::DropVanished() {
  if (std::erase_if(links_, [](const Link& link) { return link.vanished(); }) == 0) return;
  seen_.assign(seen_.size(), {});
  watched_ = {};
  time_to_answer_ = 0;
  clock_.Restart();
}

uint64_t Step::Standing() const {
  uint64_t standing = 0;
  for (const Link& link : links_) {
    if (!link.genuine()) continue;
    standing = Scatter(standing + 2 * link.channel() + (link.clear() ? 1 : 0));
  }
  return standing;
}

}  // namespace ripplemap
