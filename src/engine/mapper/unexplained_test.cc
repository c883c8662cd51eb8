// A call that was recorded stays on the map for a day, whatever happens to the recorder.
#include "engine/mapper/inventory.h"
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
  pb::HostSummary::Flow lookups = VisitTo(kNoService);
  lookups.set_inbound(false);
  lookups.set_udp(true);
  lookups.set_port(53);
  const auto answered_after = [&](Micros time) {
    flows_[kData] = {lookups};
    Pass(time);
    return std::ranges::count(map_.unexplained(), true, &pb::Unexplained::answered) > 0;
  };
  EXPECT_FALSE(answered_after(kMinute));
  lookups.set_answered(true);
  EXPECT_TRUE(answered_after(kMinute));
  lookups.set_answered(false);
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
  pb::HostSummary::Flow answered = VisitTo(kNoService);
  answered.set_server_address(BytesOf("11.0.0.2"));
  answered.set_port(catalog_->PortsOf(kStore).at(0));
  answered.set_udp(true);
  pb::HostSummary::Flow dropped = answered;
  dropped.set_address(BytesOf("11.0.0.66"));
  dropped.set_unconfirmed(true);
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
  pb::HostSummary::Flow flow = RequestsTo(kNoService);
  flow.set_address(BytesOf("10.0.0.3"));
  flow.set_server_address(BytesOf("10.0.0.2"));
  flow.set_port(6379);
  SeeOnce(flow);
  flows_[kEdge] = {};
  AddService("cache", 6379);
  Apply();
  EXPECT_THAT(Seen(), Contains("edge > cache"));

  pb::HostSummary::Flow& own = flows_[kEdge].emplace_back(CallsBy({kFront}, kNoService));
  own.set_address(BytesOf("10.0.0.2"));
  own.set_port(6379);
  own.set_server(kData);
  Pass(kMinute);
  EXPECT_THAT(Seen(), UnorderedElementsAre("app > store", "edge > 10.0.0.2"));
  EXPECT_TRUE(Concerns(own, kEdge, {.index = kData, .count = 4}));
}

TEST_F(Clients, WhoseDatagramsNoLongerArriveGoAfterADayThoughTheySend) {
  flows_[kApp][0].set_udp(true);
  Pass(kMinute);
  flows_[kApp][0].set_unconfirmed(true);
  Pass(kDay);
  Restart();
  Pass(kMinute);
  EXPECT_EQ(map_.unexplained_size(), 1);
  Pass(30 * kMinute);
  EXPECT_EQ(map_.unexplained_size(), 0);
}

TEST_F(Clients, WhoseDatagramsNoLongerArriveLoseTheirEdge) {
  flows_[kApp][0].set_udp(true);
  Prove();
  flows_[kApp][0].set_unconfirmed(true);
  Pass(kDay);
  EXPECT_THAT(Edges(), Contains("front calls store"));
  Pass(kDay + kHour);
  EXPECT_THAT(Edges(), IsEmpty());
}

TEST_F(Clients, WhoseDatagramsGoOnArrivingStay) {
  flows_[kApp][0].set_udp(true);
  flows_[kApp][0].set_unconfirmed(true);
  flows_[kData].emplace_back(RequestsTo(kStore)).add_clients(kApp);
  flows_[kData][0].set_datagrams(true);
  Prove();
  Prove();
  Pass(3 * kDay);
  EXPECT_THAT(Edges(), Contains(testing::StartsWith("front calls store")));
}

}  // namespace
}  // namespace ripplemap
