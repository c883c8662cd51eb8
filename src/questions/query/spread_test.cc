// Which chains are inferred, and which are ruled out.
#include <gmock/gmock.h>

#include <map>
#include <random>
#include <set>

#include "questions/query/blast_radius.h"
#include "questions/query/dependencies.h"
#include "questions/query/test_maps.h"
#include "questions/query/why.h"

namespace ripplemap::query {
namespace {

using testing::HasSubstr;

std::string BasisIn(const auto& hits, const std::string& service) {
  const auto hit = std::ranges::find(hits, service, &pb::BlastRadius::Hit::service);
  return hit == hits.end() ? "" : hit->no_delay_passed() ? "no delay" : hit->basis();
}

// The two questions must agree.
std::string BasisOf(const Graph& graph, const std::string& from, const std::string& to) {
  std::string basis = BasisIn(FindBlastRadius(graph, to).affected(), from);
  EXPECT_EQ(BasisIn(FindDependencies(graph, from).dependencies(), to), basis) << from << " on " << to;
  return basis;
}

// `api` has two callers, and the given share of its requests wait for `db`.
pb::Map TwoCallersWithoutGains(double share) {
  pb::Map map;
  AddWait(map, "api", "db", share);
  AddWait(map, "busy", "api", 1).set_calls_per_s(90);
  AddWait(map, "quiet", "api", 1).set_calls_per_s(10);
  (*map.mutable_requests_per_s())["api"] = 100;
  return map;
}

Graph TwoCallers(double share) { return GraphOf(WithGains(TwoCallersWithoutGains(share))); }

TEST(Spread, ACallerThatMayUseAnotherEndpointIsOnlyPossible) {
  EXPECT_EQ(BasisOf(TwoCallers(0.5), "busy", "db"), "inferred");
  EXPECT_EQ(BasisOf(TwoCallers(0.5), "quiet", "db"), "possible");
  EXPECT_EQ(BasisOf(TwoCallers(1), "quiet", "db"), "inferred");
  EXPECT_EQ(BasisOf(TwoCallers(0.1), "busy", "db"), "possible");
  EXPECT_THAT(ExplainPair(TwoCallers(1), "busy", "db", {}).verdict(), HasSubstr("A wait is inferred"));
}

TEST(Spread, NothingIsInferredFromAnUnknownRate) {
  pb::Map map = WithGains(TwoCallersWithoutGains(0.25));
  ASSERT_EQ(BasisOf(GraphOf(map), "busy", "db"), "inferred");
  AddSeen(map, "", "api").set_client_address("192.0.2.0/24");
  for (const double requests_per_s : {130, 0}) {
    (*map.mutable_requests_per_s())["api"] = requests_per_s;
    EXPECT_EQ(BasisOf(GraphOf(map), "busy", "db"), "possible");
  }
}

TEST(Spread, ATenthOfTheRequestsMayMakeAllOfTheCalls) {
  pb::Map map = WithGains(TwoCallersWithoutGains(1));
  map.mutable_edges(0)->mutable_waits()->clear_share();
  EXPECT_EQ(BasisOf(GraphOf(map), "busy", "db"), "possible");
  map.mutable_edges(1)->set_calls_per_s(100);
  for (const int quiets : {5, 2}) map.mutable_edges()->DeleteSubrange(quiets, 1);
  EXPECT_EQ(BasisOf(GraphOf(map), "busy", "db"), "inferred") << "it is the only caller";
}

TEST(Spread, NoChainIsInferredThroughAStepWithoutAGain) {
  pb::Map map = TwoCallersWithoutGains(1);
  EXPECT_EQ(BasisOf(GraphOf(map), "api", "db"), "measured");
  EXPECT_EQ(BasisOf(GraphOf(map), "quiet", "db"), "possible");
  pb::Edge& depends = AddEdge(map, "api", "db", "depends");
  depends.set_gain(0.6);  // and `busy` may wait only for the other requests
  EXPECT_EQ(BasisOf(GraphOf(map), "busy", "db"), "possible");
  depends.set_gain(1);
  EXPECT_EQ(BasisOf(GraphOf(map), "quiet", "db"), "inferred");
}

TEST(Spread, ALowGainShowsThatMostRequestsCallWithoutWaiting) {
  pb::Map map = TwoCallersWithoutGains(1);
  pb::Edge& depends = AddEdge(map, "api", "db", "depends");
  depends.set_gain(0.27);
  depends.set_gain_low(0.18);
  depends.set_gain_high(0.38);
  EXPECT_EQ(BasisOf(GraphOf(map), "quiet", "db"), "possible");
  const pb::BlastRadius::Hit db = FindDependencies(GraphOf(map), "api").dependencies(0);
  EXPECT_FALSE(db.has_share());
}

TEST(Spread, ALongerEdgeImpliesTheWaitsOnItsOnlyPath) {
  pb::Map map;
  AddEdge(map, "web", "search");
  AddEdge(map, "search", "index");
  AddEdge(map, "web", "index", "depends");
  EXPECT_EQ(BasisOf(GraphOf(map), "search", "index"), "inferred");
  EXPECT_EQ(BasisOf(GraphOf(map), "web", "search"), "inferred");

  pb::Unexplained& other_way = AddSeen(map, "", "index");
  other_way.set_requests_per_s(1);
  EXPECT_EQ(BasisOf(GraphOf(map), "search", "index"), "inferred");
  AddSeen(map, "web", "").set_requests_per_s(1);
  EXPECT_EQ(BasisOf(GraphOf(map), "search", "index"), "possible");
  other_way.set_from("admin");
  EXPECT_EQ(BasisOf(GraphOf(map), "search", "index"), "inferred");
  AddEdge(map, "search", "admin");
  EXPECT_EQ(BasisOf(GraphOf(map), "search", "index"), "possible");
  EXPECT_EQ(BasisOf(GraphOf(map), "web", "search"), "inferred");
  AddEdge(map, "web", "admin");
  EXPECT_EQ(BasisOf(GraphOf(map), "web", "search"), "possible");
}

TEST(Spread, ABoundRulesOutOnlyThePathsThroughIt) {
  pb::Map map;
  pb::Edge& call = AddEdge(map, "orders", "statsd");
  call.set_calls_per_request(1);
  AddWait(map, "web", "orders", 1);
  AddWait(map, "admin", "orders", 1);
  AddEdge(map, "admin", "statsd");
  pb::GainBound& bound = *map.add_gain_bounds();
  bound.set_from("orders");
  bound.set_to("statsd");
  bound.set_gain_high(0.05);
  EXPECT_EQ(BasisOf(GraphOf(map), "orders", "statsd"), "no delay");
  EXPECT_EQ(BasisOf(GraphOf(map), "web", "statsd"), "no delay");
  EXPECT_EQ(BasisOf(GraphOf(map), "admin", "statsd"), "possible");
  const pb::BlastRadius answer = FindBlastRadius(GraphOf(map), "statsd");
  EXPECT_EQ(answer.affected(0).service(), "admin");
  EXPECT_EQ(answer.affected(1).gain_high(), 0.05);

  call.set_calls_per_request(0.02);  // such a gain is then just what a wait would give
  EXPECT_EQ(BasisOf(GraphOf(map), "orders", "statsd"), "possible");
}

// Services with two endpoints each, whose calls are all waited for. The map has only their sums.
struct HiddenEndpoints {
  static constexpr int kServices = 8;

  explicit HiddenEndpoints(std::mt19937& random) {
    std::map<std::pair<int, int>, double> calls_per_s;
    for (int from = 0; from < 2 * kServices; ++from) {
      if (rates[from] == 0) {
        pb::Unexplained& users = AddSeen(map, "", Name(from / 2));
        users.set_requests_per_s(rates[from] = 1 << random() % 8);
      }
      (*map.mutable_requests_per_s())[Name(from / 2)] += rates[from];
      for (int service = from / 2 + 1; service < kServices; ++service) {
        if (random() % 4 != 0) continue;
        rates[callees[from].emplace_back(2 * service + random() % 2)] += rates[from];
        calls_per_s[{from / 2, service}] += rates[from];
      }
    }
    for (const auto& [pair, rate] : calls_per_s)
      AddWait(map, Name(pair.first), Name(pair.second), rate / map.requests_per_s().at(Name(pair.first)));
  }

  static std::string Name(int service) { return std::to_string(service); }
  bool Reaches(int endpoint, int service) {
    return endpoint / 2 == service ||
           std::ranges::any_of(callees[endpoint], [&](int next) { return Reaches(next, service); });
  }

  double ShareOf(int from, int to) {
    return (rates[2 * from] * Reaches(2 * from, to) + rates[2 * from + 1] * Reaches(2 * from + 1, to)) /
           (rates[2 * from] + rates[2 * from + 1]);
  }

  pb::Map map;
  std::map<int, double> rates;
  std::map<int, std::vector<int>> callees;
};

TEST(Spread, WhatIsInferredIsTrueOfTheHiddenEndpoints) {
  std::mt19937 random(1);
  int inferred = 0;
  int wrong = 0;
  for (int round = 0; round < 100; ++round) {
    HiddenEndpoints mesh(random);
    const Graph graph = GraphOf(WithGains(mesh.map));
    for (const ServiceId a : graph.services()) {
      for (const ServiceId b : graph.services()) {
        if (BasisOf(graph, graph.name(a), graph.name(b)) != "inferred") continue;
        const int from = std::stoi(graph.name(a));
        const int to = std::stoi(graph.name(b));
        ++inferred;
        wrong += !mesh.Reaches(2 * from, to) && !mesh.Reaches(2 * from + 1, to);
      }
    }
  }
  EXPECT_GT(inferred, 100);
  EXPECT_LT(wrong, inferred / 20);
}

pb::Map WithoutSomeFigures(pb::Map map, std::mt19937& random) {
  const auto forgets = [&] { return random() % 5 == 0; };
  for (int service = 0; service < HiddenEndpoints::kServices; ++service) {
    if (forgets()) map.mutable_requests_per_s()->erase(HiddenEndpoints::Name(service));
  }
  for (pb::Unexplained& users : *map.mutable_unexplained()) {
    if (forgets()) users.clear_requests_per_s();
  }
  for (pb::Edge& edge : *map.mutable_edges()) {
    if (forgets()) edge.clear_calls_per_request();
    if (edge.has_waits() && forgets()) edge.mutable_waits()->clear_share();
    if (forgets()) edge.clear_waits();
  }
  if (forgets()) map.mutable_edges()->RemoveLast();  // a gain
  return map;
}

void ExpectNoSurer(const pb::BlastRadius::Hit& less, const pb::BlastRadius::Hit& more, double truth) {
  const auto sureness = [](const auto& hit) {
    return (hit.basis() == "measured") + (hit.basis() != "possible");
  };
  EXPECT_LE(sureness(less), sureness(more));
  EXPECT_LE(less.has_share(), more.has_share());
  EXPECT_LE(less.gain_range().has_high(), more.gain_range().has_high());
  EXPECT_LE(less.basis() == "possible" ? 0 : less.gain_range().low(), more.gain_range().low() + 0.01);
  EXPECT_GE(IntervalIn(less.gain_range()).high, more.gain_range().high() - 0.01);
  for (const auto* hit : {&less, &more}) {
    EXPECT_TRUE(truth > 0 || hit->basis() == "possible");
    EXPECT_NEAR(hit->has_share() ? hit->share() : truth, truth, 0.18 * truth);
  }
}

TEST(Spread, KnowingLessNeverMakesAnAnswerSurerOrWrong) {
  std::mt19937 random(1);
  int measured_shares = 0;
  for (int round = 0; round < 300 && !HasFailure(); ++round) {
    HiddenEndpoints mesh(random);
    const Graph whole = GraphOf(WithGains(mesh.map));
    const Graph part = GraphOf(WithoutSomeFigures(whole.map(), random));
    for (int asked = 0; asked < HiddenEndpoints::kServices; ++asked) {
      const std::string name = HiddenEndpoints::Name(asked);
      const auto compare = [&](const auto& less, const auto& more, bool reverse) {
        ASSERT_EQ(less.size(), more.size());
        for (const pb::BlastRadius::Hit& hit : less) {
          SCOPED_TRACE(fmt::format("round {}: {}", round, fmt::join(hit.path(), ">")));
          const int other = std::stoi(hit.service());
          ExpectNoSurer(hit, *std::ranges::find(more, hit.service(), &pb::BlastRadius::Hit::service),
                        reverse ? mesh.ShareOf(asked, other) : mesh.ShareOf(other, asked));
          measured_shares += hit.has_share();
        }
      };
      compare(FindBlastRadius(part, name).affected(), FindBlastRadius(whole, name).affected(), false);
      compare(FindDependencies(part, name).dependencies(), FindDependencies(whole, name).dependencies(),
              true);
    }
  }
  EXPECT_GT(measured_shares, 1000);
}

}  // namespace
}  // namespace ripplemap::query
