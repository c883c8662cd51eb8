#include "questions/query/pair_state.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "questions/query/blast_radius.h"
#include "questions/query/coverage.h"
#include "questions/query/test_maps.h"
#include "questions/query/why.h"

namespace ripplemap::query {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// web calls orders, which calls ledger.
class States : public testing::Test {
 protected:
  States() {
    AddEdge(map_, "web", "orders").set_calls_per_s(10);
    AddEdge(map_, "orders", "ledger").set_calls_per_s(10);
  }

  pb::OpenTest& AddTest(const char* from, const char* to, const char* obstacle = "") {
    pb::OpenTest& test = *map_.add_open_tests();
    test.set_from(from);
    test.set_to(to);
    test.set_obstacle(obstacle);
    return test;
  }
  void AddUntested(const char* service, const char* obstacle) {
    pb::Untested& entry = *map_.add_untested();
    entry.set_service(service);
    entry.set_obstacle(obstacle);
    entry.set_reason("of its own reason");
  }
  void Ignore(const char* from, const char* to) {
    pb::Trace& trace = *map_.add_traces();
    trace.set_from(from);
    trace.set_to(to);
    trace.set_ignored(true);
  }
  pb::PairState State(const char* from, const char* to) const {
    const Graph graph = GraphOf(map_);
    return StateOf(graph, graph.Require(from), graph.Require(to));
  }
  std::string Brief(const char* from, const char* to) const {
    const pb::PairState state = State(from, to);
    return fmt::format("{} {} {}>{}", state.state(), state.obstacle(), state.caller(), state.callee());
  }

  pb::Map map_ = WatchedShop();
};

TEST_F(States, OnlyAnEdgeProves) {
  EXPECT_EQ(State("web", "ledger").state(), kTesting);
  EXPECT_EQ(State("ledger", "web").state(), kUnrelated);
  AddEdge(map_, "web", "orders", "depends");
  AddEdge(map_, "orders", "ledger", "depends");
  EXPECT_EQ(State("web", "orders").state(), kProved);
  EXPECT_EQ(State("web", "ledger").obstacle(), "other-requests");
  AddEdge(map_, "web", "ledger", "depends");
  EXPECT_EQ(State("web", "ledger").state(), kProved);
}

TEST_F(States, AnOpenTestShowsItsWeakestStep) {
  pb::OpenTest& test = AddTest("web", "ledger");
  test.add_through("orders");
  test.set_holds(3);
  test.set_statistic(7);
  test.set_threshold(13);
  test.set_seconds_left(300);
  EXPECT_EQ(State("web", "ledger").summary(),
            "Being tested: 3 holds at orders -> ledger, evidence 7 of 13, about 5 minutes to go.");
  test.set_obstacle("few-holds");
  EXPECT_THAT(State("web", "ledger").remedy(), HasSubstr("ripplemap test web ledger"));
  test.set_obstacle("rare");
  AddTest("orders", "ledger", "parallel-call");
  EXPECT_EQ(Brief("web", "ledger"), "testing parallel-call orders>ledger");
  test.clear_seconds_left();
  test.set_step(1);
  test.set_obstacle("no-holds");
  EXPECT_EQ(Brief("web", "ledger"), "blocked no-holds web>orders");
  AddUntested("orders", "own-clients");
  EXPECT_EQ(Brief("web", "ledger"), "blocked own-clients web>orders");
}

TEST_F(States, AChainIsBlockedByTheCallThatHoldsCannotTest) {
  AddTest("orders", "ledger", "parallel-call");
  EXPECT_EQ(Brief("web", "ledger"), "blocked parallel-call orders>ledger");
  AddTest("web", "ledger", "rare").add_through("orders");
  EXPECT_EQ(Brief("web", "ledger"), "blocked parallel-call orders>ledger");
  const pb::Coverage coverage = FindCoverage(GraphOf(map_), 10);
  EXPECT_EQ(coverage.pair_counts().at("blocked"), 2);
  EXPECT_EQ(coverage.pair_counts().at("testing"), 1);
  EXPECT_EQ(coverage.pair_obstacles(0).count(), 2);
}

TEST_F(States, AnExemptionBlocksEvenATestThatIsUnderWay) {
  AddTest("orders", "ledger").set_seconds_left(30);
  AddUntested("ledger", "exempt");
  EXPECT_EQ(State("orders", "ledger").summary(), "Blocked: ledger is untested, as of its own reason.");
}

TEST_F(States, NothingIsBeingTestedDuringAPause) {
  AddTest("orders", "ledger").set_seconds_left(30);
  const Graph graph = GraphOf(map_);
  for (const char* from : {"web", "orders"}) {
    EXPECT_EQ(ExplainPair(graph, from, "ledger", {}, /*paused=*/true).state().summary(),
              "Blocked: experiments are paused.");
  }
  EXPECT_EQ(FindCoverage(graph, 10).pair_counts().at("testing"), 2);
  const pb::Coverage paused = FindCoverage(graph, 10, /*paused=*/true);
  EXPECT_FALSE(paused.pair_counts().contains("testing"));
  EXPECT_EQ(paused.pair_obstacles(0).name(), "paused");
}

TEST_F(States, AUnixServerBlocksOnlyIfItMakesNoCall) {
  AddSeen(map_, "admin", "orders").set_transport("unix");
  AddSeen(map_, "admin", "auth").set_transport("unix");
  for (pb::Unexplained& call : *map_.mutable_unexplained()) call.set_requests_per_s(10);
  EXPECT_EQ(State("admin", "orders").state(), kTesting);
  EXPECT_EQ(Brief("admin", "auth"), "blocked unix-socket admin>auth");
}

TEST_F(States, NoWaitNeedsEveryPathToPassNoDelay) {
  Ignore("orders", "ledger");
  AddTest("orders", "ledger", "answered-first");
  EXPECT_EQ(Brief("web", "ledger"), "no-wait  orders>ledger");
  AddEdge(map_, "orders", "auth").set_calls_per_s(10);
  AddEdge(map_, "auth", "ledger").set_calls_per_s(10);
  EXPECT_THAT(State("orders", "ledger").path(), ElementsAre("orders", "auth", "ledger"));
  EXPECT_EQ(State("orders", "ledger").state(), kTesting);
}

TEST_F(States, NoWaitGivesItsBoundAndSinceWhenItWasSampled) {
  Ignore("orders", "ledger");
  pb::OpenTest& test = AddTest("orders", "ledger", "answered-first");
  test.mutable_since()->set_seconds(100);
  EXPECT_FALSE(State("web", "ledger").has_as_of());
  test.set_most_waiting(0.005);
  EXPECT_EQ(State("web", "ledger").as_of().seconds(), 100);
  EXPECT_THAT(State("web", "ledger").summary(), HasSubstr("at most 0.5% of its requests"));
}

TEST_F(States, NoWaitIsAsOldAsTheOldestSamplesOfAnyPath) {
  const auto sample = [&](const char* from, const char* to, int64_t since) -> pb::OpenTest& {
    Ignore(from, to);
    pb::OpenTest& test = AddTest(from, to, "answered-first");
    test.mutable_since()->set_seconds(since);
    test.set_most_waiting(0.005);
    return test;
  };
  AddEdge(map_, "web", "ledger").set_calls_per_s(10);
  AddEdge(map_, "web", "auth").set_calls_per_s(10);
  sample("web", "ledger", 300);
  sample("web", "auth", 100);  // on no path to ledger
  pb::OpenTest& second = sample("orders", "ledger", 200);
  EXPECT_EQ(Brief("web", "ledger"), "no-wait  web>ledger");
  EXPECT_EQ(State("web", "ledger").as_of().seconds(), 200);
  second.mutable_since()->set_seconds(400);
  EXPECT_EQ(State("web", "ledger").as_of().seconds(), 300);
  second.clear_most_waiting();
  EXPECT_FALSE(State("web", "ledger").has_as_of());
}

TEST_F(States, ACallbackMayCarryAWait) {
  Ignore("orders", "ledger");
  AddEdge(map_, "ledger", "auth").set_calls_per_s(10);
  EXPECT_EQ(State("web", "ledger").state(), kNoWait);
  AddSeen(map_, "auth", "orders");
  EXPECT_EQ(Brief("web", "ledger"), "blocked another-way orders>ledger");
  EXPECT_EQ(FindBlastRadius(GraphOf(map_), "ledger").no_delay_count(), 0);
}

TEST_F(States, SoMayACallThatIsDeclaredAsNeeded) {
  Ignore("orders", "ledger");
  pb::Catalog::DeclaredCall& call = *map_.mutable_catalog()->add_declared();
  call.set_from("orders");
  call.set_to("ledger");
  EXPECT_EQ(Brief("orders", "ledger"), "blocked another-way orders>ledger");
  call.set_optional(true);
  EXPECT_EQ(State("orders", "ledger").state(), kNoWait);
}

TEST_F(States, SoMayARelayThatTheCatalogLacks) {
  Ignore("orders", "ledger");
  AddSeen(map_, "orders", "").set_server_address("10.9.9.9");
  EXPECT_EQ(State("orders", "ledger").state(), kNoWait);
  pb::Unexplained& relayed = *map_.add_unexplained();
  relayed.set_client_address("10.9.9.9");
  relayed.set_to("ledger");
  EXPECT_EQ(Brief("web", "ledger"), "blocked another-way orders>ledger");
  EXPECT_EQ(FindBlastRadius(GraphOf(map_), "ledger").no_delay_count(), 0);
}

TEST_F(States, SoMayACallbackThroughSuchARelay) {
  Ignore("orders", "ledger");
  AddSeen(map_, "ledger", "").set_server_address("10.9.9.9");
  pb::Unexplained& relayed = *map_.add_unexplained();
  relayed.set_client_address("10.9.9.8");
  relayed.set_to("web");
  EXPECT_EQ(State("web", "ledger").state(), kNoWait);
  relayed.set_client_address("10.9.9.9");
  EXPECT_EQ(Brief("web", "ledger"), "blocked another-way orders>ledger");
}

TEST_F(States, AProofGivesWayToItsRetestOnlyIfItIsStaleOrSomebodyHasAskedSince) {
  pb::Edge& edge = AddEdge(map_, "web", "orders", "depends");
  edge.mutable_last_confirmed()->set_seconds(100);
  pb::OpenTest& test = AddTest("web", "orders", "answered-first");
  test.mutable_since()->set_seconds(200);
  EXPECT_EQ(State("web", "orders").state(), kProved);
  test.set_asked(true);
  EXPECT_EQ(Brief("web", "orders"), "blocked answered-first web>orders");
  EXPECT_THAT(State("web", "orders").summary(), HasSubstr("It was last proved at"));
  edge.mutable_last_confirmed()->set_seconds(300);
  EXPECT_EQ(State("web", "orders").state(), kProved);
  edge.set_stale(true);
  EXPECT_EQ(State("web", "orders").state(), kBlocked);
}

TEST_F(States, NoTimeIsPromisedBeforeAHoldHasCounted) {
  AddTest("orders", "ledger").set_seconds_left(40);
  EXPECT_EQ(State("orders", "ledger").summary(),
            "Being tested: no hold has counted yet at orders -> ledger.");
}

TEST_F(States, HostsThatMakeNoHoldsAreTheObstacle) {
  AddTest("orders", "ledger").set_seconds_left(40);
  AddUntested("ledger", "own-clients");
  const Graph graph = GraphOf(map_);
  pb::ClusterStatus status;
  pb::ClusterStatus::Problem& problem = *status.add_problems();
  problem.set_reason("refused: late timers");
  for (const HostId host : graph.HostsOf(graph.Require("ledger")))
    problem.add_hosts(graph.catalog().host(host).name());
  const auto state_of = [&](const char* from) {
    pb::Why why = ExplainPair(graph, from, "ledger", {});
    HoldStops(status).Explain(graph, why);
    return why.state();
  };
  EXPECT_EQ(state_of("orders").state(), kTesting);
  problem.set_stops_holds(true);
  for (const char* from : {"web", "orders"}) {
    EXPECT_EQ(state_of(from).obstacle(), "holds-stopped");
    EXPECT_THAT(state_of(from).summary(), testing::AllOf(HasSubstr("Blocked"), HasSubstr("late timers")));
    EXPECT_FALSE(state_of(from).has_seconds_left());
  }
  const pb::Coverage coverage = FindCoverage(graph, 10, /*paused=*/false, HoldStops(status));
  EXPECT_EQ(coverage.pair_obstacles(0).name(), "holds-stopped");
  const auto entry = std::ranges::find(coverage.untested(), "ledger", &pb::Untested::service);
  EXPECT_THAT(entry->reason(), HasSubstr("late timers"));
}

}  // namespace
}  // namespace ripplemap::query
