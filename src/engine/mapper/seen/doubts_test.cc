// Traffic that is not known to be a call is listed with the reason, and neither proves nor removes an edge.
#include "engine/mapper/shards.h"
#include "engine/mapper/test_clients.h"

namespace ripplemap {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

pb::HostSummary::Flow DeliveredFrom(HostId client) {
  pb::HostSummary::Flow flow = Datagrams(RequestsTo(kStore));
  flow.add_clients(client);
  return flow;
}

// kFront sends kStore datagrams, and gets no reply.
class OneWay : public Clients {
 protected:
  OneWay() { flows_[kApp][0] = Datagrams(flows_[kApp][0], Doubt::kOneWay); }
};

TEST_F(OneWay, ThatTheServersAgentNeverGetsProveNothing) {
  flows_[kData] = {DeliveredFrom(kEdge), Datagrams(VisitTo(kStore))};
  Prove();
  Prove();
  EXPECT_THAT(Doubts(), UnorderedElementsAre("app UNDELIVERED", "edge CONFIRMED", "11.0.0.1 CONFIRMED"));
  EXPECT_THAT(Edges(), IsEmpty());
}

TEST_F(OneWay, ToAServerWithNoAgentProveNothing) {
  flows_.erase(kData);
  Prove();
  Prove();
  EXPECT_THAT(Doubts(), ElementsAre("app ONE_WAY"));
  EXPECT_EQ(map_.unexplained(0).transport(), "udp-one-way");
  EXPECT_THAT(Edges(), IsEmpty());
}

TEST_F(OneWay, FromBeforeTheServersAgentAreNotSaidToBeUndelivered) {
  flows_.erase(kData);
  Pass(kMinute);
  flows_[kApp].clear();
  Pass(kHour);
  flows_[kData] = {};
  Pass(kMinute);
  Restart();
  Pass(kMinute);
  EXPECT_THAT(Doubts(), ElementsAre("app ONE_WAY"));
}

TEST_F(Clients, WhoseCatalogIsLostAreInDoubtAtBothEndsUntilTheyCallAgain) {
  flows_[kData].emplace_back(RequestsTo(kStore)).add_clients(kEdge);
  const auto known = flows_;
  for (const HostId host : {kApp, kData}) flows_[host][0].set_doubt(static_cast<uint32_t>(Doubt::kName));
  Prove();
  EXPECT_THAT(Doubts(), UnorderedElementsAre("app NAME", "edge NAME"));
  flows_ = known;
  Pass(kMinute);
  EXPECT_THAT(Doubts(), UnorderedElementsAre("app CONFIRMED", "edge CONFIRMED"));
}

TEST_F(OneWay, AreConfirmedByTheServersAgentInEitherOrderAndInAnyShard) {
  flows_[kData] = {DeliveredFrom(kApp)};
  for (const std::vector<HostId>& order : {std::vector<HostId>{kApp, kData}, {kData, kApp}}) {
    for (const uint32_t shards : {1, 3}) {
      map_.Clear();
      for (uint32_t shard = 0; shard < shards; ++shard) {
        Mapper mapper(catalog_, {.shard = shard, .shards = shards});
        for (const HostId host : order) mapper.Absorb(SplitReport(ReportOf(host), shards)[shard]);
        map_.MergeFrom(mapper.Round(SpanStart(span_ + 1)).map.value());
      }
      ASSERT_THAT(Doubts(), ElementsAre("app CONFIRMED")) << order[0] << " first, of " << shards;
      EXPECT_EQ(map_.unexplained(0).from(), "front");
    }
  }
}

TEST_F(OneWay, ThatGoOnArrivingKeepTheirEdge) {
  flows_[kData] = {DeliveredFrom(kApp)};
  Pass(kMinute);
  Prove();
  Pass(3 * kDay);
  EXPECT_THAT(Edges(), Contains(testing::StartsWith("front calls store")));
  EXPECT_THAT(Doubts(), IsEmpty());
}

TEST_F(OneWay, ThatNoLongerArriveAreInDoubtAfterADayAndTheirEdgeIsStale) {
  SeeOnce(DeliveredFrom(kApp));
  Prove();
  Pass(kDay);
  Restart();
  Pass(kMinute);
  EXPECT_THAT(Doubts(), IsEmpty());
  Pass(30 * kMinute);
  EXPECT_THAT(Doubts(), ElementsAre("app UNDELIVERED"));
  Pass(2 * kDay);
  EXPECT_THAT(Edges(), Contains("front calls store, stale"));
  flows_[kApp].clear();
  Pass(kDay + kHour);
  EXPECT_THAT(Edges(), IsEmpty());
}

TEST_F(OneWay, ToAGroupAreInDoubtAtBothEnds) {
  flows_[kData] = {Datagrams(VisitTo(kStore, "10.0.0.1"), Doubt::kToGroup)};
  Pass(kMinute);
  EXPECT_THAT(Doubts(), UnorderedElementsAre("app UNDELIVERED", "app TO_GROUP"));
}

TEST_F(Clients, WhoseConnectionsCarryNoMessageAreLeftToTheServersAgent) {
  flows_[kApp] = {CallsBy({}, kStore, 0)};
  flows_[kApp][0].set_doubt(static_cast<uint32_t>(Doubt::kNoMessage));
  Pass(kMinute);
  EXPECT_THAT(Doubts(), IsEmpty());
  flows_.erase(kData);
  Pass(6 * kMinute);
  EXPECT_THAT(Doubts(), ElementsAre("app CONFIRMED"));
}

// kData has an exporter and no agent.
class ExportedClients : public Clients {
 protected:
  ExportedClients() {
    sensor_ = Sensor::kConnections;
    flows_[kApp].clear();
  }
  void Send(const std::string& client, uint32_t port, Doubt doubt) {
    flows_[kData].push_back(Datagrams(At("", port, VisitTo(kStore, client)), doubt));
  }
};

TEST_F(ExportedClients, AreInDoubtUntilAnsweredWhicheverRecordComesFirst) {
  for (const char* sender : {"11.0.0.1", "11.0.0.2", "10.0.0.1"}) Send(sender, 53, Doubt::kOneWay);
  Send("11.0.0.3", 514, Doubt::kOneWay);
  Pass(kMinute);
  Restart();
  flows_[kData].clear();
  Send("11.0.0.1", 53, Doubt::kConfirmed);
  Pass(kMinute);
  flows_[kData].clear();
  Send("11.0.0.1", 53, Doubt::kOneWay);
  Pass(kMinute);
  EXPECT_THAT(Doubts(), UnorderedElementsAre("11.0.0.1 CONFIRMED", "11.0.0.2 UNANSWERED", "app UNANSWERED",
                                             "11.0.0.3 ONE_WAY"));
}

// A stranger's records are the same as a client's, at a port that never replies and at a standby instance.
TEST_F(ExportedClients, OfAnInstanceThatRepliesToNobodyAreInDoubt) {
  Send("11.0.0.1", 53, Doubt::kConfirmed);
  flows_[kApp].swap(flows_[kData]);
  Send("11.0.0.2", 53, Doubt::kOneWay);
  Pass(13 * kHour);
  EXPECT_THAT(Doubts(), UnorderedElementsAre("11.0.0.1 CONFIRMED", "11.0.0.2 ONE_WAY"));
}

TEST_F(ExportedClients, ThatAnotherPortHasAnsweredAreClients) {
  Send("11.0.0.1", 5353, Doubt::kConfirmed);
  Send("11.0.0.1", 53, Doubt::kOneWay);
  Pass(kMinute);
  EXPECT_THAT(Doubts(), ElementsAre("11.0.0.1 CONFIRMED"));
}

TEST_F(ExportedClients, ThatAreHostsAreListedOnceThoughSomeOfTheirDatagramsGetNoReply) {
  flows_[kData] = {DeliveredFrom(kEdge)};
  Send("10.0.0.3", 8003, Doubt::kOneWay);
  Pass(kMinute);
  EXPECT_THAT(Doubts(), ElementsAre("edge CONFIRMED"));
}

TEST_F(ExportedClients, InDoubtFollowTheirPortForADay) {
  Send("11.0.0.2", 8003, Doubt::kOneWay);
  Pass(kMinute);
  flows_[kData].clear();
  edited_.mutable_services(kStore)->set_retired(true);
  AddService("depot", 8003);
  Apply();
  EXPECT_THAT(Seen(), ElementsAre("11.0.0.2 > depot"));
  EXPECT_THAT(Doubts(), ElementsAre("11.0.0.2 ONE_WAY"));
  Pass(kDay + 2 * kHour);
  EXPECT_THAT(Seen(), IsEmpty());
}

TEST_F(ExportedClients, OfAServiceThatIsListedLateKeepTheirDoubts) {
  const auto send = [&](const char* client, uint32_t port, Doubt doubt) {
    flows_[kData].push_back(Datagrams(At("10.0.0.2", port, VisitTo(kNoService, client)), doubt));
  };
  send("11.0.0.1", 53, Doubt::kConfirmed);
  send("11.0.0.2", 53, Doubt::kOneWay);
  send("11.0.0.3", 514, Doubt::kOneWay);
  Pass(kMinute);
  flows_[kData].clear();
  Restart();
  AddService("dns", 53);
  AddService("syslog", 514);
  Apply();
  EXPECT_THAT(Seen(), UnorderedElementsAre("11.0.0.1 > dns", "11.0.0.2 > dns", "11.0.0.3 > syslog"));
  EXPECT_THAT(Doubts(),
              UnorderedElementsAre("11.0.0.1 CONFIRMED", "11.0.0.2 UNANSWERED", "11.0.0.3 ONE_WAY"));
}

}  // namespace
}  // namespace ripplemap
