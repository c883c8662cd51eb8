#include "engine/mapper/shown_calls.h"

#include "engine/mapper/rounding.h"
#include "engine/mapper/timestamps.h"

namespace ripplemap {
namespace {

constexpr Micros kBreak = 3 * kMinute;

ShownCalls SumLinks(std::span<const LinkSummary> links, LinkSummary::Tie tie) {
  ShownCalls shown;
  const bool any_clear =
      std::ranges::any_of(links, [&](const LinkSummary& link) { return link.tie() == tie && link.clear(); });
  for (const LinkSummary& link : links) {
    if (link.tie() != tie || link.refuted() || link.clear() != any_clear) continue;
    // A sharp link that is all behind a door is what is left when a neighbour takes the call over.
    shown.linked |= link.clear() || !link.sharp() || link.doors().empty();
    shown.per_request += link.calls_per_request();
    shown.lag_us += link.calls_per_request() * static_cast<float>(link.lag_us());
  }
  if (shown.per_request > 0) shown.lag_us /= shown.per_request;
  return shown;
}

}  // namespace

ShownCalls FindShownCalls(const HostView& host, PairKey pair) {
  const auto links = host.LinksOf(FirstOf(pair), SecondOf(pair));
  ShownCalls shown = SumLinks(links, LinkSummary::FOLLOWS);
  // A call is either the last of its group to be answered or beside that one, and both are seen forwards too.
  const ShownCalls awaited = SumLinks(links, LinkSummary::AWAITED);
  const ShownCalls beside = SumLinks(links, LinkSummary::BESIDE);
  const ShownCalls in_line = SumLinks(links, LinkSummary::IN_LINE);
  shown.linked |= awaited.linked || beside.linked || in_line.linked;
  shown.per_request =
      std::max({shown.per_request, awaited.per_request + beside.per_request, in_line.per_request});
  if (shown.per_request == 0) return shown;
  // Links overlap when calls made together reply together, and the channel's own rate bounds their sum.
  const float requests_per_s = host.RequestsTo(FirstOf(pair)).per_s;
  shown.per_s = std::min(shown.per_request * requests_per_s, host.CallsTo(SecondOf(pair)).per_s);
  if (shown.per_s > 0) shown.per_request = shown.per_s / requests_per_s;
  return shown;
}

ShownCalls FindShownCalls(const Survey& survey, const Catalog& catalog, PairKey pair) {
  ShownCalls total;
  float requests_per_s = 0;
  for (const HostId id : catalog.HostsOf(FirstOf(pair))) {
    const ShownCalls shown = FindShownCalls(survey.host(id), pair);
    if (!shown.linked) continue;
    total.linked = true;
    total.per_s += shown.per_s;
    total.lag_us += shown.per_s * shown.lag_us;
    requests_per_s += survey.host(id).RequestsTo(FirstOf(pair)).per_s;
  }
  if (total.per_s > 0) {
    total.per_request = total.per_s / requests_per_s;
    total.lag_us /= total.per_s;
  }
  return total;
}

void Show(Claim& claim, const ShownCalls& shown, Micros now) {
  const Micros gap = now - claim.last_shown();
  if (claim.last_shown() != 0) claim.set_longest_gap(std::max(claim.longest_gap(), gap));
  if (gap > kBreak) claim.set_showing_since(now);
  claim.set_last_shown(now);
  // The figures are those of the time around the latest test, so that a call dying away doesn't wear them
  // down.
  if (shown.per_request <= 0 || now > InstantOf(claim.edge().last_confirmed()) + kBreak) return;
  claim.set_calls_per_s(shown.per_s);
  claim.mutable_edge()->set_calls_per_request(Rounded(shown.per_request));
  claim.mutable_edge()->set_lag_ms(Rounded(shown.lag_us / kMillisecond));
}

}  // namespace ripplemap
