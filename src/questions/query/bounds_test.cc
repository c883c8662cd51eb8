// Every printed range holds, however requests are divided among the paths.
#include <gmock/gmock.h>

#include <map>
#include <random>
#include <set>

#include "questions/query/blast_radius.h"
#include "questions/query/dependencies.h"
#include "questions/query/test_maps.h"

namespace ripplemap::query {
namespace {

// Kinds of request, each with its own tree of calls. So paths may exclude each other or go together, callers
// may be treated quite unlike, and calls may repeat, go round a ring, or begin with a login. All are waited
// for.
class TracedEstate {
 public:
  static constexpr int kServices = 6;

  explicit TracedEstate(std::mt19937& random) : random_(random), has_rings_(random() % 3 == 0) {
    for (int kind = 0; kind < 5; ++kind) {
      const int service = static_cast<int>(random() % 3);
      const double per_s = 1 << random() % 7;
      AddSeen(map, "", std::to_string(service)).set_requests_per_s(per_s);
      Serve(service, per_s, 0);
    }
    for (const auto& [service, per_s] : requests_) {
      const std::string name = std::to_string(service);
      (*map.mutable_requests_per_s())[name] = Blur(per_s, per_s, (*map.mutable_request_ranges())[name]);
    }
    for (const auto& [pair, calls] : calls_) {
      pb::Edge& edge = AddEdge(map, std::to_string(pair.first), std::to_string(pair.second));
      edge.set_calls_per_s(Blur(calls.per_s, calls.round_trips_per_s, *edge.mutable_calls_range()));
      if (random() % 2 == 0) edge.mutable_waits()->set_share(calls.callers_per_s / requests_[pair.first]);
    }
  }

  double RateOf(int service) const { return requests_.at(service); }
  double HitPerSecond(int from, int to) { return hit_[{from, to}]; }
  double GainOf(int from, int to) { return waits_[{from, to}] / RateOf(from); }

  pb::Map map;

 private:
  struct Calls {
    double per_s = 0;
    double round_trips_per_s = 0;
    double callers_per_s = 0;
  };

  // Returns the round trips to each service that one such request waits for. A request that comes back to a
  // service counts there too, so no tree passes one twice.
  std::map<int, double> Serve(int service, double per_s, unsigned above) {
    requests_[service] += per_s;
    std::map<int, double> waits;
    for (int callee = has_rings_ ? 0 : service; callee < kServices; ++callee) {
      if (callee == service || (above >> callee & 1) != 0 || random_() % 3 != 0) continue;
      const int count = random_() % 4 == 0 ? 5 : 1;
      const int round_trips = random_() % 4 == 0 ? 4 * count : count;
      Calls& calls = calls_[{service, callee}];
      calls = {calls.per_s + count * per_s, calls.round_trips_per_s + round_trips * per_s,
               calls.callers_per_s + per_s};
      waits[callee] += round_trips;
      for (const auto& [further, times] : Serve(callee, count * per_s, above | 1 << service))
        waits[further] += count * times;
    }
    for (const auto& [callee, times] : waits) {
      hit_[{service, callee}] += per_s;
      waits_[{service, callee}] += times * per_s;
    }
    return waits;
  }

  // Returns a guess within the range, or 0.
  double Blur(double per_s, double messages_per_s, pb::RateRange& range) {
    std::uniform_real_distribution<> error(1, 1.15);
    range.set_low(per_s / error(random_));
    if (random_() % 20 == 0) return 0;
    range.set_high(messages_per_s * error(random_));
    return range.low() * error(random_);
  }

  std::mt19937& random_;
  bool has_rings_;
  std::map<int, double> requests_;
  std::map<std::pair<int, int>, Calls> calls_;
  std::map<std::pair<int, int>, double> hit_;
  std::map<std::pair<int, int>, double> waits_;
};

MATCHER_P(Holds, truth, "") {
  return arg.low() <= truth * (1 + 1e-9) && (!arg.has_high() || truth <= arg.high() * (1 + 1e-9));
}

TEST(Bounds, HoldTheFiguresOfTracedRequests) {
  std::mt19937 random(1);
  int rows = 0;
  int tight_shares = 0;
  int tight_gains = 0;
  for (int round = 0; round < 500 && !HasFailure(); ++round) {
    TracedEstate estate(random);
    const Graph graph = GraphOf(estate.map);
    const auto check = [&](const pb::BlastRadius::Hit& hit, int from, int to) {
      SCOPED_TRACE(fmt::format("round {}, {} on {}: {}", round, from, to, hit.ShortDebugString()));
      const double share = estate.HitPerSecond(from, to) / estate.RateOf(from);
      EXPECT_THAT(hit.share_range(), Holds(share));
      EXPECT_THAT(hit.per_s_range(), Holds(estate.HitPerSecond(from, to)));
      EXPECT_THAT(hit.gain_range(), Holds(estate.GainOf(from, to)));
      ++rows;
      EXPECT_NEAR(hit.has_share() ? hit.share() : share, share, 0.18 * share);
      tight_shares +=
          (hit.has_share() ? hit.share() : IntervalIn(hit.share_range()).high) < std::min(1.5 * share, 1.0);
      tight_gains += IntervalIn(hit.gain_range()).high < 1.5 * estate.GainOf(from, to);
    };
    for (const ServiceId id : graph.services()) {
      const std::string& name = graph.name(id);
      const pb::BlastRadius radius = FindBlastRadius(graph, name);
      for (const auto& hit : radius.affected()) check(hit, std::stoi(hit.service()), std::stoi(name));
      const pb::Dependencies reverse = FindDependencies(graph, name);
      for (const auto& hit : reverse.dependencies()) check(hit, std::stoi(name), std::stoi(hit.service()));
    }
  }
  // Bounds that say nothing would hold too.
  EXPECT_GT(tight_shares, rows / 10);
  EXPECT_GT(tight_gains, rows / 3);
}

std::string EntryPointsOf(const pb::Map& map, double slow_ms = 0) {
  const pb::BlastRadius answer = FindBlastRadius(GraphOf(map), {.names = {"store"}, .slow_ms = slow_ms});
  const auto line =
      std::ranges::find_if(answer.summary(), [](const auto& line) { return line.starts_with("Entry"); });
  return line == answer.summary().end() ? "" : *line;
}

TEST(Bounds, ARoutersPathsExcludeEachOther) {
  pb::Map map;
  (*map.mutable_requests_per_s())["router"] = 80;
  for (const char* part : {"a", "b", "c", "d"}) {
    (*map.mutable_requests_per_s())[part] = 20;
    AddSeen(map, "router", part).set_requests_per_s(20);
    AddSeen(map, part, "store").set_requests_per_s(20);
  }
  EXPECT_EQ(EntryPointsOf(map), "Entry points hit: router (~68%, up to 100%, possible).");
}

TEST(Bounds, AllowForTheErrorOfMeasuredShares) {
  pb::Map map;
  (*map.mutable_requests_per_s())["router"] = 80;
  for (const char* part : {"a", "b"}) {
    (*map.mutable_requests_per_s())[part] = 40;
    AddWait(map, "router", part, 0.5).mutable_waits()->set_share(0.47);
    AddWait(map, part, "store", 1);
  }
  EXPECT_THAT(EntryPointsOf(map), testing::HasSubstr(" to 100%"));
}

TEST(Bounds, ASlowServerDelaysEachStepOfALogin) {
  pb::Map map;
  (*map.mutable_requests_per_s())["shop"] = 25;
  pb::Unexplained& calls = AddSeen(map, "shop", "store");
  calls.set_requests_per_s(25);
  calls.mutable_requests_range()->set_low(23);
  EXPECT_EQ(EntryPointsOf(map, 20), "Entry points hit: shop (possible).");
  calls.mutable_requests_range()->set_high(101);
  EXPECT_EQ(EntryPointsOf(map, 20), "Entry points hit: shop (up to 81 ms slower, possible).");
  AddEdge(map, "shop", "store", "depends").set_gain(1);
  EXPECT_EQ(EntryPointsOf(map, 20), "Entry points hit: shop (up to 81 ms slower, measured).");
}

TEST(Bounds, APoolThatNobodyCountsMayBringAllOfAServersRequests) {
  pb::Map map;
  (*map.mutable_requests_per_s())["store"] = 20;
  pb::Unexplained& pool = On("box", "", AddSeen(map, "", "store"));
  pool.add_candidates("middle");
  AddEdge(map, "front", "middle");
  pool.set_open_connections(1);
  pool.mutable_few_calls()->set_whole(true);
  pool.mutable_requests_range();
  EXPECT_EQ(EntryPointsOf(map), "");
}

TEST(Bounds, AQueueMakesTheMeasuredIntervalTheCeiling) {
  pb::Map map;
  (*map.mutable_requests_per_s())["shop"] = 25;
  AddWait(map, "shop", "store", 1);
  pb::Edge& depends = AddEdge(map, "shop", "store", "depends");
  depends.set_why_no_gain("requests queue");
  depends.set_gain_low(0.5);
  depends.set_gain_high(6);
  EXPECT_EQ(EntryPointsOf(map, 10), "Entry points hit: shop (5 to 60 ms slower, measured).");
}

}  // namespace
}  // namespace ripplemap::query
