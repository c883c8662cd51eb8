#include "engine/mapper/pooled_signs.h"

#include <absl/container/flat_hash_map.h>

#include <cmath>
#include <tuple>

namespace ripplemap {
namespace {

// What each sign multiplies a path's chance by.
constexpr float kWeakSign = 1.0F / 6;
constexpr float kStrongSign = 1.0F / 60;

// Two links are alike if these figures are within these ratios.
constexpr float kSharpLagsAlike = 0.9F;
constexpr float kWideLagsAlike = 0.75F;
constexpr float kCallsAlike = 0.67F;

// A rate is clearly below another if it is under this share of it, less three standard errors.
constexpr float kRateMargin = 0.6F;
constexpr float kRateSeconds = 120;  // what a moving average is worth
constexpr float kSmallPart = 0.3F;
constexpr float kShareMargin = 1.3F;
constexpr float kErrorsOfShare = 2;
constexpr Micros kTimeToShowRepeats = 2 * kMinute;

// Requests a second that are enough to show what a service calls.
constexpr float kEnoughRequests = 1;
constexpr float kEnoughFromOneHost = 0.5F;
constexpr float kEnoughToConnect = 0.3F;
constexpr float kComparableLoad = 0.2F;
constexpr float kMostDilution = 20;

// A link takes time to show. The lack of one counts after this many requests...
constexpr float kRequestsToShowLink = 100;
// ...or, where nothing else is asked for, after this many, or so many of the calls that the sample must be as
// large.
constexpr float kSampleToRelyOn = 200;
constexpr float kCallsToRelyOnSample = 3000;

bool Within(float ratio, float a, float b) { return std::min(a, b) >= ratio * std::max(a, b); }

bool Follows(const LinkSummary& link) { return link.tie() == LinkSummary::FOLLOWS; }

// Only a link that follows a step counts its calls from there.
ServiceId BaseOf(const LinkSummary& link) { return Follows(link) ? link.after() : kNoService; }
float CallsFromBase(const LinkSummary& link) {
  return Follows(link) ? link.calls_per_step() : link.calls_per_request();
}

// A repeated call follows its own reply in the same way whoever makes it.
bool IsRepeat(const LinkSummary& link) { return Follows(link) && link.after() == link.callee(); }

bool SameKind(const LinkSummary& a, const LinkSummary& b) {
  return a.tie() == b.tie() && a.after() == b.after() && a.sharp() == b.sharp() && !a.refuted() &&
         !b.refuted();
}

// Those of `link` and of all others of its kind, clear or not.
float CallsOfKind(const LinkSummary& link, std::span<const LinkSummary> links) {
  float calls = 0;
  for (const LinkSummary& other : links) calls += SameKind(link, other) ? CallsFromBase(other) : 0;
  return calls;
}

// The strongest clear link of the same kind among another host's. With a choice of several, one would too
// often be alike by chance.
const LinkSummary* Counterpart(const LinkSummary& link, std::span<const LinkSummary> others) {
  const LinkSummary* best = nullptr;
  for (const LinkSummary& other : others) {
    if (other.clear() && SameKind(link, other) &&
        (best == nullptr || other.information() > best->information()))
      best = &other;
  }
  return best;
}

bool Alike(const LinkSummary& a, const LinkSummary& b) {
  return !IsRepeat(a) &&
         Within(a.sharp() ? kSharpLagsAlike : kWideLagsAlike, static_cast<float>(a.lag_us()),
                static_cast<float>(b.lag_us())) &&
         Within(kCallsAlike, CallsFromBase(a), CallsFromBase(b));
}

// How many events at this rate the host's analyzer has learned from.
float Learned(const HostView& host, float per_s) {
  return per_s * static_cast<float>(host.spans_learned * kSpanLength) / kSecond;
}

bool ClearlyBelow(float rate, float other) {
  return rate < kRateMargin * other - 3 * std::sqrt(other / kRateSeconds);
}

// Calls for each request, by the one chain of clear links that gives most. A sum over all chains would count
// some calls many times.
float LeastShare(const HostView& host, PairKey pair, const LinkSummary* in_question) {
  absl::flat_hash_map<ServiceId, float> shares = {{kNoService, 1}};
  for (bool changed = true; std::exchange(changed, false);) {
    for (const LinkSummary& link : host.LinksOf(FirstOf(pair))) {
      if (!(link.clear() || &link == in_question) || link.refuted()) continue;
      const float share = shares[BaseOf(link)] * std::clamp(CallsFromBase(link), 0.0F, 1.0F);
      if (share <= shares[link.callee()]) continue;
      shares[link.callee()] = share;
      changed = true;
    }
  }
  return shares[SecondOf(pair)];
}

// Only links that count their calls for each request will do. A chain of links may count a call twice.
float LeastShareOfChannel(std::span<const LinkSummary> links, const LinkSummary* in_question) {
  float most = 0;
  for (const LinkSummary& link : links) {
    if (!(link.clear() || &link == in_question) || link.refuted() || !link.sharp() ||
        BaseOf(link) != kNoService || link.channel_load() <= 0)
      continue;
    const float calls = std::min(CallsFromBase(link) * (1 - kErrorsOfShare * link.error()), 1.0F);
    most = std::max(most, std::min(calls / link.channel_load(), 1.0F));
  }
  return most;
}

}  // namespace

PooledSigns::PooledSigns(const PooledCalls& calls, HostId host, PairKey pair, const LinkSummary* in_question)
    : calls_(calls),
      host_(host),
      here_(calls.host(host)),
      caller_(FirstOf(pair)),
      callee_(SecondOf(pair)),
      links_(here_.LinksOf(caller_, callee_)),
      witnesses_(calls.Twins(caller_, host)) {
  if (links_.empty()) return;
  const LinkSummary& strongest = *std::ranges::max_element(links_, {}, [](const LinkSummary& link) {
    return std::tuple(link.clear() && !link.refuted(), !IsRepeat(link), link.tie() != LinkSummary::IN_LINE,
                      link.information());
  });
  in_flight_ = strongest.awaited() || (!Follows(strongest) && strongest.tie() != LinkSummary::IN_LINE);
  showing_ = HostsShowing(strongest);
  witnesses_.insert(witnesses_.end(), showing_.begin(), showing_.end());
  shown_everywhere_ = !showing_.empty() && showing_.size() + 1 == calls.catalog().HostsOf(caller_).size();
  const float share = LeastShare(here_, pair, in_question);
  const auto lacks_calls = [&](HostId id) {
    const float expected = share * calls.host(id).RequestsTo(caller_).per_s;
    return Comparable(id) &&
           (!calls.Connects(id, callee_) || ClearlyBelow(calls.host(id).CallsTo(callee_).per_s, expected));
  };
  uneven_ = std::ranges::any_of(calls.catalog().HostsOf(caller_), lacks_calls);
  share_ = uneven_ ? 0 : share;
  if (!uneven_) share_of_channel_ = LeastShareOfChannel(links_, in_question);
  clustering_ = strongest.clustering();
}

bool PooledSigns::Comparable(HostId id) const {
  return calls_.Reports(id) &&
         calls_.host(id).RequestsTo(caller_).per_s > kComparableLoad * here_.RequestsTo(caller_).per_s;
}

std::vector<HostId> PooledSigns::HostsShowing(const LinkSummary& link) const {
  std::vector<HostId> hosts;
  for (const HostId other : calls_.catalog().HostsOf(caller_)) {
    if (other == host_) continue;
    const std::span<const LinkSummary> links = calls_.host(other).LinksOf(caller_, callee_);
    const LinkSummary* there = Counterpart(link, links);
    if (there != nullptr && Alike(link, *there) &&
        Within(kCallsAlike, CallsOfKind(link, links_), CallsOfKind(link, links)))
      hosts.push_back(other);
  }
  return hosts;
}

float PooledSigns::CallsPerSecond() const {
  return std::min(share_ * here_.RequestsTo(caller_).per_s, here_.CallsTo(callee_).per_s);
}

bool PooledSigns::SampleSuffices(HostId client, ServiceId service, HostId server) const {
  return calls_.Sampled(client, service, server) &&
         (Learned(here_, calls_.host(client).CallsTo(service, server).per_s) >= kSampleToRelyOn ||
          Learned(here_, CallsPerSecond()) >= kCallsToRelyOnSample);
}

template <typename Shares>
bool PooledSigns::TooFewForTwins(Shares shares) const {
  const float own_per_s = here_.RequestsTo(caller_).per_s;
  float requests_per_s = 0;
  for (const HostId twin : calls_.Twins(caller_, host_)) {
    const HostView& there = calls_.host(twin);
    if (shares(there)) requests_per_s += std::min(there.RequestsTo(caller_).per_s, own_per_s);
  }
  // The requests that come with one of its own go to all of those instances, and their calls come here too.
  return share_of_channel_ * requests_per_s > kShareMargin * (own_per_s + clustering_ * requests_per_s);
}

bool PooledSigns::TooFewBehind(ServiceId service, HostId server) const {
  const float least_per_s = kRateMargin * std::min(here_.CallsTo(service, server).per_s, CallsPerSecond());
  return TooFewForTwins(
      [&](const HostView& twin) { return twin.CallsTo(service, server).per_s >= least_per_s; });
}

bool PooledSigns::MayOwn(ServiceId service, HostId server) const {
  if (TooFewForTwins([&](const HostView& twin) { return twin.pooled_out.contains(PairOf(service, server)); }))
    return false;
  if (SampleSuffices(host_, service, server) && !calls_.Linked(caller_, service)) return false;
  return std::ranges::all_of(
      witnesses_, [&](HostId witness) { return calls_.MayPool(caller_, witness, service, in_flight_); });
}

bool PooledSigns::Possible(ServiceId neighbour, HostId source) const {
  if (neighbour == caller_ || neighbour == callee_ || source == kNoHost) return false;
  const bool swamped = here_.RequestsTo(neighbour).per_s > kMostDilution * here_.RequestsTo(caller_).per_s;
  if (!swamped && SampleSuffices(source, neighbour, host_) && !calls_.Linked(neighbour, callee_))
    return false;

  // Each of its other instances gets as many of the caller's requests as this one.
  return calls_.AllInstancesUsed(source, neighbour, [&](HostId instance) {
    return calls_.Connects(instance, callee_) &&
           !ClearlyBelow(calls_.host(instance).CallsTo(callee_).per_s, CallsPerSecond());
  });
}

bool PooledSigns::TwinLacksCalls(ServiceId neighbour) const {
  if (here_.RequestsTo(neighbour).per_s <= 0) return false;
  return std::ranges::any_of(calls_.Twins(neighbour, host_), [&](HostId twin) {
    const HostView& there = calls_.host(twin);
    return twin != host_ && 2 * there.spans_learned >= here_.spans_learned &&
           (!calls_.Connects(twin, callee_) ||
            ClearlyBelow(there.CallsTo(callee_).per_s, kSmallPart * CallsPerSecond()));
  });
}

float PooledSigns::Chance(ServiceId neighbour, HostId source) const {
  if (uneven_) return 1;
  float chance = 1;
  // Where it doesn't run, another neighbour would have to stand in for it, with the same lag and as often.
  const std::span<const HostId> its_hosts = calls_.catalog().HostsOf(neighbour);
  if (std::ranges::any_of(showing_, [&](HostId id) { return std::ranges::count(its_hosts, id) == 0; }))
    chance *= kStrongSign * kWeakSign;
  if (TooManyCalls(neighbour, source)) chance *= shown_everywhere_ ? kStrongSign * kWeakSign : kStrongSign;

  // It would have to keep the call to an endpoint that only pools lead to, and only in some sites.
  const float requests_per_s = here_.RequestsTo(neighbour).per_s;
  if (requests_per_s > kEnoughRequests && Learned(here_, requests_per_s) >= kRequestsToShowLink &&
      !calls_.Linked(neighbour, callee_)) {
    // Its own host has too many callers for their requests to be taken for a sample of the pool's.
    const bool sampled =
        source != host_ && calls_.host(source).CallsTo(neighbour, host_).per_s > kEnoughFromOneHost;
    chance *= sampled ? kWeakSign * kWeakSign : kWeakSign;
  }
  const auto never_connects = [&](HostId id) {
    return calls_.Reports(id) && calls_.host(id).RequestsTo(neighbour).per_s > kEnoughToConnect &&
           !calls_.Connects(id, callee_);
  };
  if (std::ranges::any_of(its_hosts, never_connects)) chance *= kWeakSign;
  return chance;
}

// Of the requests that go to one of several instances, few come back to this host, unless they go again.
bool PooledSigns::TooManyCalls(ServiceId neighbour, HostId source) const {
  const auto instances = static_cast<float>(calls_.host(source).PooledInstances(neighbour).size());
  if (share_ * instances <= kShareMargin || here_.spans_learned * kSpanLength < kTimeToShowRepeats)
    return false;
  const auto links_on = [&](HostId id) { return calls_.host(id).LinksOf(caller_, callee_); };
  const auto goes_again = [](const LinkSummary& link) { return IsRepeat(link) || link.multiple(); };
  // So many calls of the caller's own would show on all of its twins.
  return std::ranges::none_of(witnesses_, [&](HostId id) { return links_on(id).empty(); }) &&
         std::ranges::none_of(calls_.catalog().HostsOf(caller_),
                              [&](HostId id) { return std::ranges::any_of(links_on(id), goes_again); });
}

float PooledSigns::ChanceOfOwning(ServiceId service) const {
  if (uneven_) return 1;
  const auto does_without = [&](HostId id) { return Comparable(id) && !calls_.host(id).PoolsTo(service); };
  return (std::ranges::any_of(calls_.catalog().HostsOf(caller_), does_without) ? kWeakSign : 1) *
         (RivalOpened(service) ? kWeakSign : 1);
}

// Whether another service had a request in flight at every opening, and the caller had not.
bool PooledSigns::RivalOpened(ServiceId service) const {
  PoolOpenings all;
  for (const HostId server : here_.PooledInstances(service)) {
    const PoolOpenings* openings = here_.pool_history.Complete(PairOf(service, server));
    if (openings == nullptr) return false;
    all.Add(*openings);
  }
  const auto opened_all = [&](ServiceId id) { return id != service && all.in_flight[id] == all.count; };
  return !opened_all(caller_) && std::ranges::any_of(calls_.catalog().ServicesOn(host_), opened_all);
}

}  // namespace ripplemap
