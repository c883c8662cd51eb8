#include "engine/analyzer/handshakes.h"

#include <algorithm>

namespace ripplemap {
namespace {

constexpr Micros kNearRoundTrip = 250;
constexpr float kSamplesRemembered = 32;
// A sample counts as at most this much over the estimate. That ignores packets that queued, and keeps the
// estimate low: a door into a neighbour must not be taken to open later than it does.
constexpr float kMostRiseUs = 80;
// One sample this far below the estimate shows that the route has changed. Above it, a run of them does.
constexpr float kAnotherRouteUs = 1000;
constexpr int kSlowSamplesOfAnotherRoute = 8;

Micros BetweenSites(const std::string& site, const pb::Briefing& briefing) {
  const auto found = std::ranges::find(briefing.round_trips(), site, &pb::Briefing::RoundTrip::site);
  return found != briefing.round_trips().end() ? found->us() : 0;
}

}  // namespace

Micros Handshakes::From(HostId peer, const Catalog& catalog, const pb::Briefing& briefing) {
  const auto [known, added] = in_this_span_.try_emplace(peer, 0);
  if (!added || peer >= catalog.host_count()) return known->second;
  const auto timed = timed_.find(peer);
  const Micros round_trip = timed != timed_.end() ? static_cast<Micros>(timed->second.us)
                                                  : BetweenSites(catalog.host(peer).site(), briefing);
  return known->second = std::max<Micros>(round_trip - kNearRoundTrip, 0);
}

void Handshakes::Learn(const HostSpan& span) {
  in_this_span_.clear();
  for (const Connection& connection : span.inbound) {
    if (connection.round_trip.timed() && connection.peer != kNoHost)
      timed_[connection.peer].Add(static_cast<float>(connection.round_trip.us()));
  }
}

void Handshakes::Estimate::Add(float sample_us) {
  slow_in_a_row = sample_us > us + kAnotherRouteUs ? slow_in_a_row + 1 : 0;
  if (samples == 0 || sample_us < us - kAnotherRouteUs || slow_in_a_row == kSlowSamplesOfAnotherRoute)
    *this = {.us = sample_us};
  samples = std::min(samples + 1, kSamplesRemembered);
  us += std::min(sample_us - us, kMostRiseUs) / samples;
}

}  // namespace ripplemap
