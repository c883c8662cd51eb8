#include "engine/mapper/removal_sightings.h"

#include "engine/mapper/shown_calls.h"

namespace ripplemap {
namespace {

constexpr Micros kTimeToRelearn = 10 * kMinute;  // a new analyzer's lack of links means nothing until then
constexpr float kLeastShareLeft = 1.0F / 3;
constexpr float kMostUnderestimate = 1.25F;  // of a call's rate, by its links
// A weak link outlasts its calls. It is disbelieved once this many of them have failed to come.
constexpr float kCallsMissed = 30;
// ...or, where they should come this often, once only strays are left.
constexpr float kSteadyPerSecond = 0.5F;
constexpr float kStrayShare = 0.1F;

// Calls for each request. Bursts, and other services that the same users set off, leave wide links and links
// behind doors where there is no call. So a call that was once seen clearly must be seen so again.
float LinkedCalls(const HostView& host, PairKey pair, bool clearly) {
  float sum = 0;
  for (const LinkSummary& link : host.LinksOf(FirstOf(pair), SecondOf(pair))) {
    if (!link.refuted() && (!clearly || (link.clear() && link.sharp()))) sum += link.calls_per_request();
  }
  return sum;
}

bool HasFallenSilent(const Claim& claim, const HostView& host, float per_request) {
  const Rate channel = host.CallsTo(SecondOf(claim.pair()));
  const float due_per_s = std::min<float>(per_request, claim.edge().calls_per_request()) *
                          host.RequestsTo(FirstOf(claim.pair())).per_s;
  if (due_per_s >= kSteadyPerSecond) return channel.per_s < kStrayShare * due_per_s;
  return static_cast<float>(host.summarized - channel.last_seen) / kSecond * due_per_s > kCallsMissed;
}

Sight LookOnHost(const Claim& claim, const HostView& host, float usual, Micros now) {
  if (!host.Fresh(now)) return Sight::kUnknown;
  if (HasFallenSilent(claim, host, usual)) return Sight::kMissing;
  if (LinkedCalls(host, claim.pair(), claim.seen_clearly()) > kLeastShareLeft * usual) return Sight::kSeen;
  return host.spans_learned * kSpanLength < kTimeToRelearn ? Sight::kUnknown : Sight::kMissing;
}

}  // namespace

void NoteSightings(const Survey& survey, const Catalog& catalog, Claim& claim) {
  const PairKey pair = claim.pair();
  for (const bool clearly : {true, false}) {
    std::vector<Claim::Sighting> sightings;
    for (const HostId id : catalog.HostsOf(FirstOf(pair))) {
      const HostView& host = survey.host(id);
      const float per_request = LinkedCalls(host, pair, clearly);
      if (per_request <= 0 || HasFallenSilent(claim, host, per_request)) continue;
      Claim::Sighting& sighting = sightings.emplace_back();
      sighting.set_host(id);
      sighting.set_per_request(per_request);
      sighting.set_others_per_s(host.CallsTo(SecondOf(pair)).per_s -
                                kMostUnderestimate * FindShownCalls(host, pair).per_s);
    }
    if (sightings.empty()) continue;
    claim.mutable_sightings()->Assign(sightings.begin(), sightings.end());
    return claim.set_seen_clearly(clearly);
  }
}

const Claim::Sighting* FindSighting(const Claim& claim, HostId host) {
  const auto found = std::ranges::find(claim.sightings(), host, &Claim::Sighting::host);
  return found == claim.sightings().end() ? nullptr : &*found;
}

Sight LookFor(const Claim& claim, const Survey& survey, const Catalog& catalog, Micros now) {
  const auto hosts = catalog.HostsOf(FirstOf(claim.pair()));
  Sight best = hosts.empty() ? Sight::kUnknown : Sight::kMissing;
  for (const HostId id : hosts) {
    const Claim::Sighting* sighting = FindSighting(claim, id);
    const float usual =
        sighting != nullptr ? sighting->per_request() : static_cast<float>(claim.edge().calls_per_request());
    best = std::max(best, LookOnHost(claim, survey.host(id), usual, now));
  }
  return best;
}

}  // namespace ripplemap
