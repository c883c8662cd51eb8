#include "engine/analyzer/chain_tests.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <set>
#include <tuple>

#include "engine/analyzer/request_gaps.h"
#include "engine/core/equal_range.h"
#include "engine/core/market.h"
#include "engine/depends/way.h"
#include "engine/span/due_span.h"
#include "engine/span/scatter.h"
#include "engine/stats/tally.h"

namespace ripplemap {
namespace {

using Step = LinkedCalls::Step;

constexpr SpanId kSpansKept = (Way::kMostSteps - 1) * kSpansToRelay;
constexpr SpanId kLifeOfRelays = 6 * kHour / kSpanLength;
constexpr SpanId kYouthOfLink = 20 * kMinute / kSpanLength;
constexpr SpanId kSpansToLearn = 2;  // until then, no call of a link passes
// Of one chain, to one host, in a span: those with no trial, and those with one.
constexpr size_t kMostPlainWays = 128;
constexpr size_t kMostTriedWays = 512;
// Each hold may overrun and rest its host, so a link's marks are limited by how many of them count. These are
// for each of the callee's hosts, in a second, and were fitted in the simulator.
constexpr double kMostMarks = 1;  // if all of them count
constexpr double kMostMarksIfAsked = 4;
constexpr double kMarksToLearn = 0.2;  // whether holds can test a kind of call at all
// A link's marks give way on a host that has overrun if a smaller share of them count, and they are more than
// the second in a second.
constexpr double kLeastShareCounted = 0.03;
constexpr double kFewMarks = 0.03;

// What all shards' open chains need of one link.
struct Wanted {
  double chance = 0;
  double worth = 0;
  bool asked = false;

  // Returns whether it has grown.
  bool Cover(const Wanted& other) {
    const bool grows = other.chance > chance || other.worth > worth || (other.asked && !asked);
    *this = {std::max(chance, other.chance), std::max(worth, other.worth), asked || other.asked};
    return grows;
  }
};

// `instances` is how many the caller has, all of which make marks for the same tests. `crowd` is as in
// Demand.
ChainBid BidFor(const LinkedCalls::Link& link, const Wanted& wanted, double instances, double crowd) {
  const double replies_per_s = link.per_s * link.followed * crowd;
  const double counted = std::min(wanted.worth / (instances * replies_per_s), 1.0);
  const double servers = static_cast<double>(link.servers.size()) / instances;
  const double most = wanted.asked ? kMostMarksIfAsked : kMostMarks * std::sqrt(counted) * servers;
  const double holds_per_s =
      std::max(std::min(wanted.chance * replies_per_s, most), link.WantsMarks() ? kMarksToLearn : 0);
  const bool is_dear = counted < kLeastShareCounted && holds_per_s > kFewMarks * servers;
  return {.marks_per_s = holds_per_s / crowd, .yields = is_dear && !wanted.asked, .asked = wanted.asked};
}

}  // namespace

// Takes ways up through the host's steps, and adds up what they show.
class ChainTests::Climb {
 public:
  explicit Climb(HostId host) : host_(host) {}

  // The way has led to that service's message with that name.
  void Reach(Way way, ServiceId sender, LinkedCalls::Name name, Kept& kept) {
    const auto steps = EqualRange(kept.steps, name, &Step::reply);
    if (steps.size() == 1 && steps[0].callee == sender)
      Pass(std::move(way), steps.data() - kept.steps.data(), kept);
  }

  void Pass(Way way, size_t place, Kept& kept) {
    const Step& step = kept.steps[place];
    // Several ways of one chain can lead to one reply, whose coin must count once.
    uint64_t hash = 0;
    for (const ServiceId service : way.chain) hash = Scatter(hash + service + 1);
    const uint64_t bit = way.stops == 0 ? uint64_t{1} << Scatter(hash + step.reply.second) % 64 : 0;
    const bool is_first = (bit & ~std::exchange(kept.chains[place], kept.chains[place] | bit)) != 0;
    // Both of a mingled reply's messages are the callee's, but a way from below has led to only one of them.
    const bool is_sure = way.chain.empty() || !step.mingled;
    const StepBet bet = is_sure ? step.bets.For(way.reach) : step.bets.doubted;
    way.Add(step.callee, is_first ? bet : StepBet(), step.passes && is_sure);
    way.linked &=
        step.traced && is_sure && (way.reach >= step.bets.least_reach || step.passing == Passing::kAll);
    way.reach = step.bets.ReachAfter(way.reach);
    way.absorbed |= step.passing == Passing::kNone;
    way.answer = step.answer.second;
    if (step.answers && step.caller != step.callee && step.caller != way.chain.front()) Count(way, step);
    way.linked &= !step.follows_hint;  // it has the hint's name
    if (step.client == kNoHost || !way.GoesOn()) return;
    if (step.client == host_) return Reach(std::move(way), step.caller, step.answer, kept);
    Relayed& relayed = relayed_[{step.caller, step.client, kept.span}][way.chain];
    const bool has_trial = step.tried || std::ranges::any_of(way.bets, &StepBet::odds);
    (has_trial ? relayed.tried : relayed.plain).push_back(std::move(way));
  }

  void CountCalls(const std::map<LinkedCalls::Pair, LinkedCalls::Link>& links, const HostSpan& span) {
    for (const auto& [pair, link] : links) {
      // No row has named a caller yet if the links lead nowhere.
      for (const ServiceId caller : link.callers.empty() ? std::vector{pair.first} : link.callers) {
        if (link.calls == 0 || caller == pair.second) continue;
        pb::Evidence::Links& counts = bets_[{caller, {pair.second}, false}].links;
        counts.set_calls(link.calls);
        if (link.last_seen - link.first_seen >= kSpansToLearn) CountObstacles(link, counts);
        // One service's share of a process's calls is unknown.
        if (link.callers.size() != 1) continue;
        counts.set_ignored(link.ignored);
        if (!link.habit.IsLinked() && (link.ignored > 0 || link.untold_ignored >= 1))
          *counts.mutable_waits() = CountOwnWaits(span, pair.first, pair.second);
      }
    }
  }

  void Report(pb::HostReport& report) && {
    for (const auto& [key, bets] : bets_) {
      const auto& [caller, chain, of_consumer] = key;
      pb::Evidence& evidence = *report.add_evidence();
      evidence.set_claim(ClaimOf(caller, ClaimKind::kDepends, chain.front()));
      evidence.set_input(KeyOf(chain.back(), false));
      evidence.set_output(KeyOf(caller, true));
      evidence.set_reading(pb::DURING_HOLD);
      evidence.set_of_consumer(of_consumer);
      *evidence.mutable_links() = bets.links;
      bets.steps[0].Store(*evidence.mutable_tally());
      for (size_t i = 1; i < chain.size(); ++i) {
        pb::Evidence::Step& step = *evidence.add_steps();
        step.set_service(chain[i]);
        bets.steps[i].Store(*step.mutable_tally());
      }
    }
    for (auto& [key, chains] : relayed_) {
      const auto [service, client, span] = key;
      pb::Relay& relay = *report.add_relays();
      relay.set_service(service);
      relay.set_server(client);
      relay.set_span(report.span());
      relay.set_answered_in(span);
      for (auto& [chain, ways] : chains) {
        Sample(kMostPlainWays, ways.plain);
        Sample(kMostTriedWays, ways.tried);
        std::ranges::move(ways.tried, std::back_inserter(ways.plain));
        PackWays(ways.plain, *relay.add_ways());
      }
    }
  }

 private:
  struct Bets {
    std::array<Tally, Way::kMostSteps> steps;
    pb::Evidence::Links links;
  };
  // A hold is wasted if its way is left out, so the ways with a trial, at a step so far or at the next, are
  // sampled apart. A trial is chosen before its coin is flipped.
  struct Relayed {
    std::vector<Way> plain;
    std::vector<Way> tried;
  };

  // No coin has a part in a name.
  static void Sample(size_t most, std::vector<Way>& ways) {
    if (ways.size() <= most) return;
    std::ranges::stable_sort(ways, {}, [](const Way& way) { return Scatter(way.answer); });
    ways.resize(most);
  }

  static void CountObstacles(const LinkedCalls::Link& link, pb::Evidence::Links& counts) {
    std::array calls = link.hindered;
    const uint32_t judged = std::accumulate(calls.begin(), calls.end(), 0U);
    calls[static_cast<size_t>(Obstacle::kUnlinked)] += link.calls - std::min(judged, link.calls);
    calls[static_cast<size_t>(Obstacle::kNone)] = 0;
    if (std::ranges::max(calls) > 0) counts.mutable_hindered()->Assign(calls.begin(), calls.end());
  }

  // A mark wins only by a message that is itself shown to be an answer.
  void Count(const Way& way, const Step& last) {
    if (!way.linked && std::popcount(way.stops) > 1) return;
    Bets& bets = bets_[{last.caller, way.chain, last.answer.first == Carrier::kDelivery}];
    for (size_t i = 0; i < way.bets.size(); ++i) {
      const StepBet& bet = way.bets[i];
      const int level = bet.marked && !last.shown ? std::min<int>(bet.level, 0) : bet.level;
      if (way.Tests(i)) bets.steps[i].Add({.odds = bet.odds, .marked = bet.marked}, level);
    }
    if (way.linked && last.shown) {
      way.absorbed ? bets.links.set_refuted(bets.links.refuted() + 1)
                   : bets.links.set_linked(bets.links.linked() + 1);
    }
    bets.links.set_prompt(bets.links.prompt() + (way.stops == 0 ? 1 : 0));
  }

  HostId host_;
  // By the service at the top, the chain, and whether that service is taken for a consumer.
  std::map<std::tuple<ServiceId, Way::Chain, bool>, Bets> bets_;
  std::map<std::tuple<ServiceId, HostId, SpanId>, std::map<Way::Chain, Relayed>> relayed_;
};

void ChainTests::Analyze(const Catalog& catalog, const pb::Briefing& briefing, const HostSpan& span,
                         pb::HostReport& report, const std::set<ServiceId>& sparing) {
  span_ = span.span;
  std::erase_if(kept_,
                [&](const Kept& kept) { return kept.span >= span_ || kept.span < span_ - kSpansKept; });
  Climb climb(span.host);
  Kept now{.span = span_, .steps = calls_.Add(catalog, span, sparing)};
  now.chains.resize(now.steps.size());
  for (size_t i = 0; i < now.steps.size(); ++i) {
    if (now.steps[i].caller != now.steps[i].callee) climb.Pass({}, i, now);
  }
  climb.CountCalls(calls_.links(), span);

  absl::flat_hash_set<std::string> seen;  // a relay that comes twice counts once
  for (const pb::Relay& relay : briefing.relays()) {
    if (DueSpan(relay) != span_ || relay.ways().empty() || !seen.insert(relay.SerializeAsString()).second)
      continue;
    Relays& relays = relays_[relay.service()];
    relays.last = span_;
    relays.delays.emplace(std::clamp<SpanId>(span_ - relay.answered_in(), 0, kSpansKept),
                          relay.answered_in());
    const auto kept = std::ranges::find(kept_, relay.answered_in(), &Kept::span);
    if (kept == kept_.end()) continue;
    for (const pb::Relay::Ways& packed : relay.ways()) {
      for (Way& way : UnpackWays(packed, catalog.service_count())) {
        const LinkedCalls::Name name(Carrier::kNetwork, way.answer);
        climb.Reach(std::move(way), relay.service(), name, *kept);
      }
    }
  }
  std::move(climb).Report(report);

  kept_.push_back(std::move(now));
  for (Kept& kept : kept_) {
    if ((span_ - kept.span) % kSpansToRelay == 0) DropUnawaited(span.host, kept);
  }
  std::erase_if(kept_, [](const Kept& kept) { return kept.steps.empty(); });
}

SpanId ChainTests::Relays::LongestBefore(SpanId span) const {
  SpanId longest = 0;
  for (const auto& [delay, first] : delays) longest = first < span ? delay : longest;
  return longest;
}

// Steps are most of a detector's memory. Most calls go to services that call nothing, and most chains are
// short. So a step waits for one relay more than any of its callee's ways has needed.
SpanId ChainTests::WaitFor(LinkedCalls::Pair pair, SpanId span, HostId host) const {
  const auto link = calls_.links().find(pair);
  if (link == calls_.links().end()) return 0;
  const bool is_local = link->second.handed || std::ranges::count(link->second.servers, host) > 0;
  SpanId longest = 0;
  for (const auto& [callee, relays] : relays_) {
    if ((is_local || callee == pair.second) && span - relays.last < kLifeOfRelays)
      longest = std::max(longest, relays.LongestBefore(span));
  }
  const bool may_come = longest > 0 || is_local || span - link->second.first_seen < kYouthOfLink;
  return may_come ? longest + kSpansToRelay : 0;
}

void ChainTests::DropUnawaited(HostId host, Kept& kept) const {
  absl::flat_hash_map<LinkedCalls::Pair, bool> awaited;
  size_t count = 0;
  for (size_t i = 0; i < kept.steps.size(); ++i) {
    const Step& step = kept.steps[i];
    const auto [entry, added] = awaited.try_emplace({step.process, step.callee});
    if (added) entry->second = span_ - kept.span < WaitFor(entry->first, kept.span, host);
    if (!entry->second) continue;
    kept.steps[count] = step;
    kept.chains[count++] = kept.chains[i];
  }
  kept.steps.resize(count);
  kept.steps.shrink_to_fit();
  kept.chains.resize(count);
  kept.chains.shrink_to_fit();
}

void ChainTests::AddWishes(const Catalog& catalog, const pb::Briefing& briefing, const HostCallRates& host,
                           pb::Wishes& wishes) const {
  absl::flat_hash_map<ClaimKey, Wanted> open;
  for (const pb::Briefing::OpenStep& step : briefing.steps()) {
    Wanted& wanted = open[step.step()];
    wanted.Cover({.chance = step.chance(), .worth = wanted.worth + step.worth(), .asked = step.asked()});
  }
  std::map<ServiceId, Wanted> handing;  // services whose answers need the coins of their own calls
  const auto wanted_of = [&](const LinkedCalls::Pair& pair, const LinkedCalls::Link& link) {
    Wanted wanted;
    for (const ServiceId caller : link.callers) {
      if (const auto step = open.find(ClaimOf(caller, ClaimKind::kDepends, pair.second)); step != open.end())
        wanted.Cover(step->second);
      if (const auto above = handing.find(caller); above != handing.end()) wanted.Cover(above->second);
    }
    return wanted;
  };
  for (bool more = true; std::exchange(more, false);) {
    for (const auto& [pair, link] : calls_.links()) {
      if (!link.handed) continue;
      Wanted wanted = wanted_of(pair, link);
      if (link.WantsMarks()) wanted.Cover({.chance = 1, .worth = 1});
      more |= handing[pair.second].Cover(wanted);
    }
  }
  for (const auto& [pair, link] : calls_.links()) {
    if (link.per_s == 0 || std::ranges::count(briefing.unfollowed(), pair.first) > 0) continue;
    const size_t instances = std::max<size_t>(catalog.HostsOf(pair.first).size(), 1);
    const double crowd = host.CrowdOf(pair.second, link.per_s);
    const Demand demand{.input = KeyOf(pair.second, false),
                        .per_s = link.per_s,
                        .servers = link.servers,
                        .chains = BidFor(link, wanted_of(pair, link), static_cast<double>(instances), crowd),
                        .recorded = link.followed,
                        .crowd = crowd};
    ripplemap::AddWishes(pair.first, {&demand, 1}, wishes);
  }
}

}  // namespace ripplemap
