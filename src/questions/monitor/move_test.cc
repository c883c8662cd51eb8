#include "questions/monitor/move.h"

#include <gmock/gmock.h>

#include "questions/query/saved_maps.h"
#include "questions/query/test_maps.h"

namespace ripplemap::monitor {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// web takes 100 requests a second, and calls api for half of them.
class MoveTest : public testing::Test, query::SavedMaps {
 protected:
  MoveTest() : SavedMaps({query::ShopMap()}, {}) {
    for (const char* name : {"one", "two"}) {
      pb::Catalog::Host& host = *map_.mutable_catalog()->add_hosts();
      host.set_name(name);
      host.set_site("main");
      host.add_addresses(fmt::format("192.0.2.{}", map_.catalog().hosts_size()));
    }
    for (const char* name : {"web", "api", "pooler", "db", "cache"}) {
      pb::Catalog::Service& service = *map_.mutable_catalog()->add_services();
      service.set_name(name);
      service.set_port(map_.catalog().services_size());
      service.add_hosts("one");
    }
    map_.mutable_catalog()->mutable_services(0)->add_hosts("two");
    (*map_.mutable_requests_per_s())["web"] = 100;
    Call("web", "api", 50);
  }

  // Returns its `depends` edge, whose gain says that all of the calls are waited for.
  pb::Edge& Call(const std::string& from, const std::string& to, double per_s) {
    const double each = per_s / map_.requests_per_s().at(from);
    query::AddWait(map_, from, to, each).set_calls_per_s(per_s);
    (*map_.mutable_requests_per_s())[to] += per_s;
    return Depend(from, to, each);
  }
  pb::Edge& Depend(const std::string& from, const std::string& to, double gain) {
    pb::Edge& depends = query::AddEdge(map_, from, to, "depends");
    depends.set_gain(gain);
    depends.set_gain_low(gain);
    return depends;
  }
  // What the agents have counted of each call.
  pb::Exchanges& Count(ServiceId from, ServiceId to, float turns, float openings) {
    pb::HealthCounts::Edge& edge = *counts_.add_edges();
    edge.set_caller(from);
    edge.set_callee(to);
    edge.mutable_change()->set_calm_windows(20);
    pb::Exchanges& usual = *edge.mutable_change()->mutable_usual();
    usual.set_requests(100);
    usual.add_answered(100 * turns);
    usual.set_openings(100 * openings);
    return usual;
  }

  pb::Move Plan(const std::vector<std::string>& names, const std::string& rtt = "10ms") {
    return PlanMove(this, query::GraphOf(map_), {names, rtt, 10});
  }
  pb::Move::Loss Loss(const std::vector<std::string>& names) { return Plan(names).entries().at(0).loss(); }

  pb::Map map_;

 private:
  pb::HealthCounts GetHealth(const pb::HealthRequest& /*request*/) override { return counts_; }

  pb::HealthCounts counts_;
};

TEST_F(MoveTest, CallsCountWhicheverWayTheyCrossAndNotAmongThoseThatMove) {
  Call("api", "db", 150);
  EXPECT_DOUBLE_EQ(Loss({"db"}).ms(), 15);
  EXPECT_DOUBLE_EQ(Loss({"api"}).ms(), 20);
  EXPECT_DOUBLE_EQ(Loss({"api", "db"}).ms(), 5);
  EXPECT_EQ(Plan({"api"}).crossing_count(), 2);
  EXPECT_THAT(Plan({"cache"}).summary(0), HasSubstr("no entry point"));
}

TEST_F(MoveTest, ANewConnectionPaysForItsHandshakeAndItsLogin) {
  Call("api", "db", 50);
  Depend("web", "db", 0.5);
  Count(1, 3, 4, 1);
  const pb::Move::Loss loss = Loss({"db"});
  EXPECT_DOUBLE_EQ(loss.ms(), 25);
  EXPECT_GT(loss.least_ms(), 20);
  EXPECT_GT(loss.most_ms(), 25);
  EXPECT_EQ(Plan({"db"}).crossings(0).round_trips_per_call(), 5);
}

TEST_F(MoveTest, ACallThatNobodyWaitsForCostsNothingAndAnUnknownOneMay) {
  query::AddSeen(map_, "api", "db").set_requests_per_s(50);
  EXPECT_DOUBLE_EQ(Loss({"db"}).ms(), 5);
  EXPECT_EQ(Loss({"db"}).least_ms(), 0);
  pb::Trace& trace = *map_.add_traces();
  trace.set_from("api");
  trace.set_to("db");
  trace.set_ignored(true);
  EXPECT_EQ(Plan({"db"}).entry_count(), 0);
  EXPECT_EQ(Plan({"db"}).crossings(0).basis(), "none");
}

TEST_F(MoveTest, AnUnknownRateLeavesNoEstimateAndNoCeiling) {
  query::AddSeen(map_, "api", "db");
  const pb::Move::Loss loss = Loss({"db"});
  EXPECT_FALSE(loss.has_ms());
  EXPECT_FALSE(loss.has_most_ms());
}

TEST_F(MoveTest, CallsSideBySideCostAsMuchAsTheSlower) {
  Call("api", "db", 50);
  pb::Edge& quicker = Call("api", "cache", 50);
  quicker.set_gain(0);
  quicker.set_gain_low(0);
  EXPECT_DOUBLE_EQ(Loss({"cache"}).ms(), 5);
  EXPECT_DOUBLE_EQ(Loss({"cache", "db"}).ms(), 5);
  EXPECT_GE(Loss({"cache", "db"}).most_ms(), 10);
}

TEST_F(MoveTest, SixCallsAtOnceCostOneRoundTrip) {
  pb::Edge& depends = Call("web", "db", 600);
  depends.set_gain(1);
  depends.set_gain_low(0.8);
  const pb::Move::Loss loss = Loss({"db"});
  EXPECT_DOUBLE_EQ(loss.ms(), 10);
  EXPECT_DOUBLE_EQ(loss.least_ms(), 8);
}

TEST_F(MoveTest, CallsWhoseOrderIsUnknownGiveBothFiguresAndNoFloor) {
  query::AddWait(map_, "web", "db", 6).set_calls_per_s(600);
  const pb::Move::Loss loss = Loss({"db"});
  EXPECT_FALSE(loss.has_ms());
  EXPECT_EQ(loss.least_ms(), 0);
  EXPECT_THAT(loss.text(), HasSubstr("~60 ms if calls go one after another, and ~10 ms if side by side"));
}

TEST_F(MoveTest, AWaitThatPaddingMayAbsorbGivesNoFloor) {
  Call("web", "db", 100).set_gain_low(0);
  EXPECT_EQ(Loss({"db"}).least_ms(), 0);
}

TEST_F(MoveTest, TheRangeHoldsWhicheverCallersRequestsCross) {
  (*map_.mutable_requests_per_s())["pooler"] = 950;
  Call("pooler", "api", 950);
  Call("api", "db", 100);
  const auto of_web = [this] {
    const pb::Move move = Plan({"db"});
    return std::ranges::find(move.entries(), "web", &pb::Move::Entry::service)->loss();
  };
  EXPECT_EQ(of_web().least_ms(), 0) << "none of the calls to db may be for web";
  EXPECT_GE(of_web().most_ms(), 10) << "or all of them";
  Depend("web", "db", 0.04).set_gain_high(0.06);
  EXPECT_DOUBLE_EQ(of_web().least_ms(), 0.4);
  EXPECT_LT(of_web().most_ms(), 2.5);
}

TEST_F(MoveTest, WaitsThatMayStayOnOneSideAreNotInTheFloor) {
  Call("api", "db", 50);
  Call("web", "db", 100).set_gain_low(1.5);
  EXPECT_DOUBLE_EQ(Loss({"db"}).least_ms(), 15);
  EXPECT_THAT(Loss({"api", "db"}).least_ms(), testing::AllOf(testing::Gt(14), testing::Le(15)));
}

TEST_F(MoveTest, RequestsThatAlreadyQueueRaiseTheCeiling) {
  pb::Edge& depends = Call("api", "db", 50);
  const double without = Loss({"db"}).most_ms();
  depends.clear_gain();
  depends.set_why_no_gain("its requests queue");
  EXPECT_GT(Loss({"db"}).most_ms(), 1.5 * without);
}

TEST_F(MoveTest, EachPieceOfAReplyMayCostARoundTrip) {
  Call("web", "db", 100);
  Count(0, 3, 1, 0).set_replies(300);
  EXPECT_DOUBLE_EQ(Loss({"db"}).ms(), 10);
  EXPECT_GE(Loss({"db"}).most_ms(), 30);
}

TEST_F(MoveTest, ARingOfCallsCountsEachRoundTripOnce) {
  Call("api", "db", 100);
  Call("db", "api", 50);
  map_.mutable_edges(2)->set_calls_per_request(1);
  EXPECT_NEAR(Loss({"db"}).ms(), 15, 0.1);
}

TEST_F(MoveTest, ADatabaseFollowsItsPoolerThoughThatAloneSavesNothing) {
  Call("api", "pooler", 200);
  Call("pooler", "db", 200);
  Call("api", "cache", 5);
  const pb::Move move = Plan({"api"});
  ASSERT_EQ(move.companions_size(), 2);
  EXPECT_EQ(move.companions(0).service(), "pooler");
  EXPECT_EQ(move.companions(1).service(), "db");
  EXPECT_DOUBLE_EQ(move.companions(1).loss().ms(), 5.5);
  EXPECT_EQ(Plan({"api", "pooler", "db"}).companions_size(), 0);
}

TEST_F(MoveTest, ABadQuestionGetsItsReason) {
  for (const char* rtt : {"20", "0ms", "-1ms", "1h", "inf"})
    EXPECT_THAT([&] { Plan({"db"}, rtt); }, ThrowsMessage<Error>(HasSubstr("such as 20ms")));
  EXPECT_THAT([&] { Plan({"two"}); }, ThrowsMessage<Error>(HasSubstr("only some instances of web")));
  EXPECT_THROW(Plan({"nothing"}), Error);
}

}  // namespace
}  // namespace ripplemap::monitor
