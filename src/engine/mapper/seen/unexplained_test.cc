// A call that was recorded stays on the map for a day, whatever happens to the recorder.
#include "engine/mapper/seen/inventory.h"
#include "engine/mapper/test_clients.h"

namespace ripplemap {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

TEST_F(Clients, OutlastALeaderWhoseClockIsDaysAhead) {
  SeeOnce(VisitTo(kStore));
  mapper_->Round(SpanStart(span_) + 2 * kDay);
  Restart();
  Pass(kMinute);
  EXPECT_THAT(Seen(), Contains("11.0.0.1 > store"));
}

TEST_F(Clients, OfAnUnlistedServerAreAnsweredForADayAfterAReply) {
  pb::HostSummary::Flow lookups = Datagrams(At("11.0.0.1", 53, CallsBy({}, kNoService)), Doubt::kOneWay);
  const auto answered_after = [&](Micros time) {
    flows_[kData] = {lookups};
    Pass(time);
    return std::ranges::count(map_.unexplained(), true, &pb::Unexplained::answered) > 0;
  };
  EXPECT_FALSE(answered_after(kMinute));
  lookups = Datagrams(lookups);
  EXPECT_TRUE(answered_after(kMinute));
  lookups = Datagrams(lookups, Doubt::kOneWay);
  Restart();
  EXPECT_TRUE(answered_after(kHour));
  EXPECT_FALSE(answered_after(kDay + kHour));
}

TEST_F(Clients, HostsAreListedAsWatchedWhileTheirAgentsRecordRequests) {
  Pass(kMinute);
  EXPECT_THAT(map_.watched_hosts(), UnorderedElementsAre("app", "data"));
  sensor_ = Sensor::kConnections;
  Pass(kLongestUnsummarized - kMinute);
  EXPECT_THAT(map_.watched_hosts(), UnorderedElementsAre("app", "data")) << "the agents may be restarting";
  Pass(2 * kMinute);
  EXPECT_THAT(map_.watched_hosts(), IsEmpty());
}

TEST_F(Clients, ThatAnExporterSeesAtAnUnlistedAddressMayBeThoseOfThePortsService) {
  sensor_ = Sensor::kConnections;
  const auto answered = Datagrams(At("11.0.0.2", 8003, VisitTo(kNoService)));
  const auto dropped = Datagrams(At("11.0.0.2", 8003, VisitTo(kNoService, "11.0.0.66")), Doubt::kOneWay);
  flows_ = {{kData, {answered, dropped}}};
  Pass(2 * kMinute);
  ASSERT_EQ(map_.possible_listeners_size(), 1);
  EXPECT_EQ(map_.possible_listeners(0).service(), "store");
  ASSERT_EQ(map_.unexplained_size(), 2);
  for (const pb::Unexplained& entry : map_.unexplained())
    EXPECT_EQ(entry.transport(), entry.client_address() == "11.0.0.1" ? "udp" : "udp-unanswered");
}

TEST_F(Clients, WhoseAgentHasDiedAreListedFromTheServersRecords) {
  flows_[kData].emplace_back(RequestsTo(kStore)).add_clients(kApp);
  Pass(2 * kMinute);
  EXPECT_EQ(map_.unexplained_size(), 1);
  flows_.erase(kApp);
  Pass(2 * kMinute);
  ASSERT_EQ(map_.unexplained_size(), 2);
  Pass(kDay + 2 * kHour);
  ASSERT_THAT(Seen(), ElementsAre("app > store"));
  EXPECT_THAT(map_.unexplained(0).candidates(), ElementsAre("front", "side"));
}

TEST_F(Clients, InDoubtAtBothEndsAreListedOnce) {
  sensor_ = Sensor::kConnections;
  flows_ = {{kApp, {CallsBy({}, kStore)}}, {kData, {RequestsTo(kStore)}}};
  flows_[kData][0].add_clients(kApp);
  for (auto& [host, flows] : flows_) flows[0].set_doubt(static_cast<uint32_t>(Doubt::kHandshake));
  Pass(2 * kMinute);
  EXPECT_THAT(Doubts(), ElementsAre("app HANDSHAKE"));
}

// A daily job, which calls at the start. Its next call falls in an outage of the only host that records it.
class DailyClients : public Clients {
 protected:
  void ExpectKeptThroughOutage(HostId recorder, const pb::HostSummary::Flow& call, const std::string& line) {
    flows_ = {{kApp, {}}, {kData, {}}};
    flows_[recorder] = {call};
    Pass(kMinute);
    flows_[recorder].clear();
    Pass(23 * kHour);
    flows_.erase(recorder);
    Pass(2 * kHour);
    Restart();
    flows_[recorder] = {};
    Pass(kHour);
    Restart();
    Pass(22 * kHour);
    EXPECT_THAT(Seen(), ElementsAre(line)) << "it is due again just now";
    Pass(2 * kHour);
    EXPECT_THAT(Seen(), IsEmpty()) << "this time its host would have seen it";
  }
};

TEST_F(DailyClients, StayListedIfTheirOwnAgentWasDownAtTheirHour) {
  ExpectKeptThroughOutage(kApp, CallsBy({kFront}, kStore), "app > store");
}

TEST_F(DailyClients, StayListedIfTheirServersAgentWasDownAtTheirHour) {
  ExpectKeptThroughOutage(kData, VisitTo(kStore), "11.0.0.1 > store");
}

TEST_F(DailyClients, GoInTimeIfTheOutageWasAtAnotherHour) {
  flows_[kApp].clear();
  SeeOnce(VisitTo(kStore));
  Pass(5 * kHour);
  flows_.erase(kData);
  Pass(2 * kHour);
  flows_[kData] = {};
  Pass(17 * kHour + 15 * kMinute);
  EXPECT_THAT(Seen(), IsEmpty());
}

TEST_F(Clients, WhoseAgentMissedTheirDailyCallStayListed) {
  Pass(kMinute);
  flows_[kApp].clear();
  Pass(kDay);
  pb::HostSummary::Flow flow = RequestsTo(kStore);
  flow.add_clients(kApp);
  SeeOnce(flow);
  Pass(2 * kHour);
  EXPECT_THAT(Seen(), ElementsAre("app > store"));
}

TEST_F(Clients, OfAnUnlistedSocketStayListedWhenTheirHostGetsAnAgent) {
  SeeOnce(At("10.0.0.2", 6379, VisitTo(kNoService, "10.0.0.3")));
  flows_[kEdge] = {};
  AddService("cache", 6379);
  Apply();
  EXPECT_THAT(Seen(), Contains("edge > cache"));

  pb::HostSummary::Flow& own = flows_[kEdge].emplace_back(CallsBy({kFront}, kNoService));
  own.set_address(BytesOf("10.0.0.2"));
  own.set_port(6379);
  own.set_peer(kData);
  Pass(kMinute);
  EXPECT_THAT(Seen(), UnorderedElementsAre("app > store", "edge > cache"));
  EXPECT_TRUE(Concerns(own, kEdge, {.index = kData, .count = 4}));
}

TEST_F(Clients, WhoseRequestsAreNeverHeldAreListedAsUntestedWhileTheyHaveACallToProve) {
  const auto untested_after = [&](Micros time) {
    Pass(time);
    return std::ranges::count(map_.untested(), "front", &pb::Untested::service) > 0;
  };
  pb::HostSummary::Flow& requests = flows_[kApp].emplace_back(RequestsTo(kFront));
  EXPECT_FALSE(untested_after(2 * kMinute));
  EXPECT_TRUE(untested_after(2 * kMinute));
  requests.set_tried(true);
  EXPECT_FALSE(untested_after(kMinute));
  requests.set_tried(false);
  Prove();
  EXPECT_FALSE(untested_after(kHour));
}

TEST_F(Clients, OfAUnixSocketAreListedWithTheirTransport) {
  flows_[kApp] = {CallsBy({kFront}, kSide), CallsBy({kFront}, kNoService)};
  flows_[kApp][0].set_path("/run/side.sock");
  flows_[kApp][1].set_path("/run/other.sock");
  Pass(kMinute);
  Restart();
  Pass(kMinute);
  EXPECT_THAT(Seen(), ElementsAre("app > side", "app > /run/other.sock"));
  for (const pb::Unexplained& entry : map_.unexplained()) EXPECT_EQ(entry.transport(), "unix");
}

TEST_F(Clients, OfAUnixSocketCountInTheServicesRate) {
  flows_[kApp] = {CallsBy({kFront}, kSide)};
  flows_[kApp][0].set_path("/run/side.sock");
  Pass(3 * kMinute);
  EXPECT_EQ(map_.requests_per_s().at("side"), 10);
}

TEST_F(Clients, HostsAreListedAsSilentWithinTwoMinutes) {
  Pass(5 * kHour);
  EXPECT_THAT(map_.silent_hosts(), IsEmpty());
  flows_.erase(kData);
  Pass(2 * kMinute);
  EXPECT_THAT(map_.silent_hosts(), ElementsAre("data"));
  flows_[kData] = {};
  Pass(kMinute);
  EXPECT_THAT(map_.silent_hosts(), IsEmpty());
}

TEST_F(Clients, WithTooFewCallsForARateHaveACountWhileTheyAreWatched) {
  flows_[kApp] = {CallsBy({kFront}, kStore, 2)};
  Pass(3 * kMinute);
  EXPECT_EQ(map_.unexplained(0).requests_per_s(), 0);
  EXPECT_EQ(map_.unexplained(0).few_calls().count(), 2);
  EXPECT_TRUE(map_.unexplained(0).few_calls().whole());
  flows_.erase(kApp);
  Pass(2 * kMinute);
  EXPECT_FALSE(map_.unexplained(0).few_calls().whole());
}

}  // namespace
}  // namespace ripplemap
