#include "engine/mapper/removal_proof.h"

#include <cmath>
#include <map>

#include "engine/mapper/question.h"
#include "engine/mapper/removal_sightings.h"
#include "engine/mapper/shown_calls.h"

namespace ripplemap {
namespace {

using Part = pb::TestRecord::Part;

// A steady, busy call is missed soon. Any other may belong to a job that runs a few times a day.
constexpr float kBusyPerSecond = 1;
constexpr Micros kSteady = 4 * kMinute;
constexpr Micros kBusyAbsence = 35 * kMinute;
constexpr Micros kQuietAbsence = 12 * kHour;
// The nulls are that the call is still made this much less often than it was.
constexpr double kRarer = 50;
constexpr double kRarerAfterLong = 10;   // where the background is too busy for more, after kQuietAbsence
constexpr double kRarerThanEarlier = 3;  // bursts allow no more

Micros AbsenceNeeded(const Claim& claim) {
  const bool busy =
      claim.calls_per_s() >= kBusyPerSecond && claim.last_shown() - claim.showing_since() >= kSteady;
  return std::max(busy ? kBusyAbsence : kQuietAbsence, 2 * claim.longest_gap());
}

double Margin(const Claim& claim, double rarer) {
  return std::min(claim.edge().calls_per_request(), 1.0) / rarer;
}

bool Passed(const Part& part) { return part.statistic() >= part.threshold(); }

// Calls that are below the margin but plainly there may be the same call, made more seldom.
bool ShowsSomeCalls(const Part& part) {
  constexpr double kStandardErrors = 4;
  double sum = 0;
  double squares = 0;
  const Tally tally(part.tally());
  for (const Tally::Entry& entry : tally.entries()) {
    const double score = ScoreOf(entry.level());
    sum += static_cast<double>(entry.count) * score;
    squares += static_cast<double>(entry.count) * score * score;
  }
  return sum > kStandardErrors * std::sqrt(squares);
}

bool Prove(const std::vector<Part>& parts) {
  return std::ranges::all_of(parts, Passed) && !ShowsSomeCalls(parts.front());
}

using WatchedHosts = std::vector<const Claim::Watch::Host*>;

bool IsSilent(const Claim& claim, const Claim::Watch::Host& host, Micros now) {
  return now - host.silent_since() >= AbsenceNeeded(claim);
}

bool AllSilent(const Claim& claim, const WatchedHosts& hosts, Micros now) {
  return std::ranges::all_of(hosts, [&](const auto* host) { return IsSilent(claim, *host, now); });
}

ProofOfAbsence ProveBySilence(const Claim& claim, const WatchedHosts& hosts, double threshold, Micros now) {
  const bool all_silent = AllSilent(claim, hosts, now);
  ProofOfAbsence proof;
  Tally requests;
  for (const Claim::Watch::Host* host : hosts) {
    if (!IsSilent(claim, *host, now) || (!all_silent && FindSighting(claim, host->host()) == nullptr))
      continue;
    requests.Add(Coin{}, 0, host->silent_requests());
    proof.hosts.push_back(host->host());
  }
  Part part = MakePart("Requests were served with no connection to the callee", pb::TestRecord::SILENT,
                       requests, threshold, Margin(claim, kRarer));
  if (Passed(part)) proof.parts.push_back(std::move(part));
  return proof;
}

// Counting sees only calls on new connections, made while a request lasts. One that has moved to long after
// the answer would be missed, so the channel's traffic must be known to be others'.
bool CanCountOn(HostId id, const Claim& claim, const Survey& survey, const Catalog& catalog,
                const Claims& claims) {
  const ServiceId callee = SecondOf(claim.pair());
  const HostView& host = survey.host(id);
  const Claim::Sighting* sighting = FindSighting(claim, id);
  if (sighting == nullptr || host.PoolsTo(callee)) return false;
  if (std::ranges::any_of(host.LinksOf(FirstOf(claim.pair()), callee), &LinkSummary::after_answer))
    return false;
  float explained = 0;
  for (const ServiceId neighbour : OtherCallers(catalog, claims, id, claim.pair()))
    explained += FindShownCalls(host, PairOf(neighbour, callee)).per_s;
  return std::max(explained, sighting->others_per_s()) > host.CallsTo(callee).per_s / 2;
}

// Whether the host was seen to make the call, or has so much as a hint of it now.
bool MayStillCall(const Claim& claim, HostId host, const Survey& survey) {
  return FindSighting(claim, host) != nullptr ||
         std::ranges::any_of(survey.host(host).LinksOf(FirstOf(claim.pair()), SecondOf(claim.pair())),
                             [](const LinkSummary& link) { return !link.refuted(); });
}

std::vector<Part> ProveByCounting(const Claim& claim, const Claim::Watch::Host& host, double threshold,
                                  double rarer) {
  const auto part = [&](const char* name, pb::Evidence::Kind kind, double times) {
    const auto found = std::ranges::find(host.evidence(), kind, &pb::Evidence::kind);
    return MakePart(name, pb::TestRecord::ABSENT,
                    found == host.evidence().end() ? Tally() : Tally(found->tally()), threshold,
                    Margin(claim, times));
  };
  std::vector<Part> parts = {
      part("No more calls start during requests than just before them", pb::Evidence::ABSENCE, rarer),
      part("Few more start than at an earlier time", pb::Evidence::ABSENCE_BY_EARLIER, kRarerThanEarlier)};
  if (Prove(parts)) return parts;
  parts = {
      part("But for one in each call to a neighbour, no more calls start during requests than just before "
           "them",
           pb::Evidence::ABSENCE_BUT_FOR_NEIGHBOURS, rarer),
      part("Few more start than at an earlier time", pb::Evidence::ABSENCE_BUT_FOR_NEIGHBOURS_BY_EARLIER,
           kRarerThanEarlier),
      part("Few more start while that neighbour is held", pb::Evidence::ABSENCE_IN_HOLDS, kRarerThanEarlier)};
  return Prove(parts) ? parts : std::vector<Part>();
}

}  // namespace

std::vector<ServiceId> OtherCallers(const Catalog& catalog, const Claims& claims, HostId host, PairKey pair) {
  std::vector<ServiceId> callers;
  for (const ServiceId neighbour : catalog.ServicesOn(host)) {
    if (neighbour != FirstOf(pair) &&
        claims.Published(Kind::kCalls, PairOf(neighbour, SecondOf(pair))) != nullptr)
      callers.push_back(neighbour);
  }
  return callers;
}

ProofOfAbsence ProveAbsence(const Claim& claim, const Survey& survey, const Catalog& catalog,
                            const Claims& claims, double threshold, Micros now) {
  const Micros watched = now - claim.watch().since();
  if (watched < AbsenceNeeded(claim)) return {};
  const double rarer = watched >= kQuietAbsence ? kRarerAfterLong : kRarer;
  const auto prove_on = [&](const WatchedHosts& hosts) -> ProofOfAbsence {
    if (ProofOfAbsence proof = ProveBySilence(claim, hosts, threshold, now); !proof.parts.empty())
      return proof;
    for (const Claim::Watch::Host* host : hosts) {
      if (!CanCountOn(host->host(), claim, survey, catalog, claims)) continue;
      if (auto parts = ProveByCounting(claim, *host, threshold, rarer); !parts.empty())
        return {std::move(parts), {host->host()}};
    }
    return {};
  };
  WatchedHosts all;
  std::map<std::string_view, WatchedHosts> sites;
  for (const Claim::Watch::Host& host : claim.watch().hosts()) {
    all.push_back(&host);
    sites[catalog.host(host.host()).site()].push_back(&host);
  }
  if (AllSilent(claim, all, now)) return prove_on(all);

  // A site's instances share its requests, so one can speak for all. Another site's may get other requests.
  const auto may_call = [&](const auto* host) { return MayStillCall(claim, host->host(), survey); };
  ProofOfAbsence whole;
  for (const auto& [site, hosts] : sites) {
    if (std::ranges::none_of(hosts, may_call)) continue;
    const ProofOfAbsence proof = prove_on(hosts);
    if (proof.parts.empty() && !AllSilent(claim, hosts, now)) return {};
    whole.parts.insert(whole.parts.end(), proof.parts.begin(), proof.parts.end());
    whole.hosts.insert(whole.hosts.end(), proof.hosts.begin(), proof.hosts.end());
  }
  return whole;
}

}  // namespace ripplemap
