#include "engine/attribution/route_tester.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cmath>

#include "engine/attribution/race_rules.h"
#include "engine/core/times.h"

namespace ripplemap {
namespace {

// A run counts only if chance would make it stay less often than this, over all of its legs.
constexpr double kMostDoubt = 1.0 / 3;
// A route is bet on while it has at most this many stays in a round. A false one has at least 1.
constexpr double kMostStays = 0.5;
// A leg that is this many marks ahead of the slowest waits for it, since more would only add chance stays.
constexpr double kMostCredit = 0.5;
// A route is left out if another to the same callee is this many times as busy.
constexpr double kBusier = 8;
// A tally holds each round as this many shams, and each stay as a mark, all with the same score.
constexpr int kShamsInRound = 64;
constexpr double kScore = -3;
constexpr size_t kMostRoutes = 2000;
constexpr size_t kMostLegs = 10;

void AddToTally(bool marked, uint64_t count, Tally& tally) {
  tally.Add({.odds = kTrialChanceScale / kShamsInRound, .marked = marked}, LevelOf(kScore), count);
}

// Whether another request is at work so close to this one that its calls would pass for stays.
bool IsCrowded(const Exchanges& requests, size_t i) {
  const std::vector<Flip>& all = requests.inputs;
  if (i + 1 < all.size() && all[i + 1].ready - all[i].ready < kShortestHoldUs) return true;
  if (i == 0 || all[i].ready - all[i - 1].ready >= kShortestHoldUs) return false;
  const Stream& stream = requests.stream;
  const std::span asked = std::span(stream.asked).first(CountBefore(stream.outputs, all[i].ready));
  return std::ranges::count(asked.subspan(CountBefore(stream.outputs, all[i - 1].ready)), all[i - 1].ready) ==
         0;
}

}  // namespace

// Follows one span's requests. After a mark it goes on from when the input would have come, and ignores the
// doors, which the mark may have moved. So it finds every stay, and some by chance.
class RouteTester::Walker {
 public:
  Walker(RouteTester& tester, const Calls& calls, const Doors& doors)
      : tester_(tester), calls_(calls), doors_(doors) {}

  void Start(const Exchanges& requests, const Flip& request) {
    counted_.clear();
    Follow(tester_.routes_.front(), requests, request, {});
  }

  Tallies tallies;
  absl::btree_map<ChannelKey, Stream> reached;  // the inputs that it came to with no hold

 private:
  static constexpr size_t kNoLeg = kMostLegs;
  struct Walk {
    double doubt = 0;
    double weight = 1;  // 0 once it has lost a race
    size_t held = kNoLeg;
  };

  void Follow(Route& route, const Exchanges& from, const Flip& input, Walk walk) {
    const size_t leg = route.legs.size();
    if (leg == kMostLegs || input.ready + kHoldLimitUs > doors_.until()) return;
    const Channel& channel = *from.stream.channel;
    const Offset at = input.ready - from.stream.lead;
    odds_[leg] = input.coin.odds / double{kTrialChanceScale};
    if (walk.held == kNoLeg && input.coin.marked) walk = {.doubt = walk.doubt, .weight = 0, .held = leg};
    if (walk.held == kNoLeg) reached[from.stream.key].inputs.push_back(at);
    const Offset error = walk.held == leg && !channel.inbound ? kHoldError + from.stream.lead : 0;
    const auto links = tester_.links_.find(from.stream.key);
    if (links == tester_.links_.end()) return;
    for (const auto& [key, link] : links->second) {
      const auto to = link.end > 0 ? calls_.find(key) : calls_.end();
      if (to == calls_.end()) continue;
      const std::vector<Offset>& outputs = to->second->stream.outputs;
      for (size_t i = CountBefore(outputs, at + link.first - error);
           i < outputs.size() && outputs[i] < at + link.end + error; ++i) {
        Walk next = walk;
        next.doubt += std::exp(-WeightOf(link.pair.law(), outputs[i] - at, error));
        if (next.doubt > kMostDoubt) continue;
        if (next.weight > 0) next.weight *= doors_.WeightOfWin(channel, input, outputs[i]);
        if (next.weight > 0 && !route.longer.contains(key)) Branch(route, from.stream.key, key);
        const auto longer = route.longer.find(key);
        if (longer == route.longer.end() || (walk.held == kNoLeg && !followed_.emplace(key, i).second))
          continue;
        Count(*longer->second, next);
        FollowReplies(*longer->second, *to->second, to->second->calls[i], next);
      }
    }
  }

  // A mark can make calls overlap that otherwise wouldn't, so after one every possible reply is followed.
  void FollowReplies(Route& route, const Exchanges& callee, Exchanges::Call call, const Walk& walk) {
    size_t left = walk.held == kNoLeg ? static_cast<size_t>(call.sure) : kMostLegs;
    for (uint32_t reply = call.reply; reply != kUnrecorded && left-- > 0; reply = callee.next_replies[reply])
      Follow(route, callee, callee.inputs[reply], walk);
  }

  void Branch(Route& route, ChannelKey input, ChannelKey output) {
    Route& longer = tester_.routes_.emplace_back(Route{.output = output});
    for (const Leg& leg : route.legs) longer.legs.push_back({.input = leg.input});
    longer.legs.push_back({.input = input});
    route.longer[output] = &longer;
  }

  // A request's coins count once for each callee. A callee's own replies are left to its other race.
  void Count(Route& route, const Walk& walk) {
    if (std::ranges::count(route.legs, route.output, &Leg::input) > 0) return;
    const auto first_for = [&](const Route* one) {
      return counted_.emplace(one, route.output, walk.held).second;
    };
    if (walk.held != kNoLeg) {
      if (route.legs[walk.held].credit >= kMostCredit) return;
      route.stays += first_for(&route) ? 1 : 0;
      if (route.trusted && first_for(nullptr)) AddToTally(true, 1, tallies[route.output]);
    } else if (first_for(route.trusted ? nullptr : &route)) {
      ++route.new_runs;
      if (walk.weight > 0) route.new_wins.push_back(walk.weight);
      for (size_t leg = 0; leg < route.legs.size(); ++leg) route.legs[leg].odds += odds_[leg];
    }
  }

  RouteTester& tester_;
  const Calls& calls_;
  const Doors& doors_;
  std::array<double, kMostLegs> odds_{};                         // of the walk's trials so far
  absl::flat_hash_set<std::pair<ChannelKey, size_t>> followed_;  // no call is in two runs
  absl::flat_hash_set<std::tuple<const Route*, ChannelKey, size_t>> counted_;
};

RouteTester::Tallies RouteTester::Run(const Exchanges& requests, const Calls& calls, const Doors& doors,
                                      size_t work) {
  if (routes_.empty() || routes_.size() > kMostRoutes) routes_.assign(1, {});
  ChooseRoutes(doors.untimed_inputs());
  Walker walker(*this, calls, doors);
  const Channel& channel = *requests.stream.channel;
  // A local client that overtakes a held request would hide a stay.
  const bool local_clients = doors.LocalShare(channel) > kGoodPart;
  for (size_t i = 0; i < requests.inputs.size(); ++i) {
    if (!IsCrowded(requests, i) && !(local_clients && doors.IsLocal(channel, channel.requests[i])))
      walker.Start(requests, requests.inputs[i]);
  }
  for (Route& route : routes_) CountRounds(route, walker.tallies);
  for (auto& [input, reached] : walker.reached) {
    reached.key = input;
    reached.until = doors.until();
    std::ranges::sort(reached.inputs);
    Learn(reached, calls, work);
  }
  return std::move(walker.tallies);
}

// The legs are seldom all on trial in one run. So each saves up the marks that its odds lead one to expect,
// and a round is paid when all have enough. The logarithm makes a heavy win as safe as many light ones.
void RouteTester::CountRounds(Route& route, Tallies& tallies) {
  constexpr double kKeptEachSpan = 1 - static_cast<double>(kSpanLength) / (6 * kHour);
  for (double* sum : {&route.spans, &route.runs, &route.wins, &route.rounds, &route.stays})
    *sum *= kKeptEachSpan;
  ++route.spans;
  const double runs = std::exchange(route.new_runs, 0);
  if (runs == 0) return;
  route.runs += runs;
  std::vector<double> weights = std::exchange(route.new_wins, {});
  for (double& weight : weights) {
    weight = std::min(weight, route.runs - route.wins);
    route.wins += weight;
  }
  for (Leg& leg : route.legs) {
    const double odds = std::exchange(leg.odds, 0) / runs;
    if (leg.credit >= kMostCredit) continue;
    for (const double weight : weights) leg.credit += std::log1p(weight * odds) * (1 - 1.0 / kHandicap);
  }
  const double shams = std::floor(std::ranges::min(route.legs, {}, &Leg::credit).credit * kShamsInRound);
  for (Leg& leg : route.legs) leg.credit -= shams / kShamsInRound;
  route.rounds += shams / kShamsInRound;
  if (route.trusted && shams > 0) AddToTally(false, static_cast<uint64_t>(shams), tallies[route.output]);
}

void RouteTester::Learn(const Stream& reached, const Calls& calls, size_t work) {
  auto& links = links_[reached.key];
  for (const auto& [key, to] : calls) links.try_emplace(key);
  for (auto& [key, link] : links) {
    const auto to = calls.find(key);
    link.pair.Learn(reached, to == calls.end() ? nullptr : &to->second->stream, work);
    link.end = 0;
    if (!link.pair.promising() || !link.pair.law().adds_outputs()) continue;
    const LagLaw& law = link.pair.law();
    for (int bin = BinOf(law.first()); BinStart(bin) < law.end(); ++bin) {
      if (WeightOf(law, BinMiddle(bin), 0) < -std::log(kMostDoubt)) continue;
      if (link.end == 0) link.first = BinStart(bin);
      link.end = BinStart(bin + 1);
    }
  }
}

// A route that has lost a little is still wanted, or it would get no marks with which to recover.
void RouteTester::ChooseRoutes(double untimed_inputs) {
  absl::flat_hash_map<ChannelKey, double> busiest;
  for (Route& route : routes_) {
    const double excess = route.stays - kMostStays * route.rounds;
    route.wanted = route.wins >= kBusier && route.wins >= kLeastShareWinning * route.runs &&
                   untimed_inputs * kHandicap * route.spans <= route.wins && excess <= kStandardErrors;
    route.trusted = route.wanted && excess <= 0;
    if (route.trusted) busiest[route.output] = std::max(busiest[route.output], route.wins);
  }
  for (Route& route : routes_) {
    if (route.wins * kBusier < busiest[route.output]) route.wanted = route.trusted = false;
  }
}

absl::btree_map<std::pair<ChannelKey, ChannelKey>, double> RouteTester::Worth() const {
  absl::btree_map<std::pair<ChannelKey, ChannelKey>, double> worth;
  for (const Route& route : routes_) {
    if (!route.wanted) continue;
    const double stays = std::min((route.stays + kMostDoubt) / (route.rounds + 1), kMostStays);
    const double nats =
        (1 - stays + stays * std::log(stays)) * route.wins / route.spans * kSecond / kSpanLength;
    for (const Leg& leg : route.legs) worth[{route.output, leg.input}] += nats;
  }
  return worth;
}

}  // namespace ripplemap
