// What a map says beside its claims: which end leads a call, and why something is not proved.
#include "engine/mapper/test_clients.h"

namespace ripplemap {
namespace {

using testing::HasSubstr;

class Drawing : public Clients {
 protected:
  void PassLed(Micros time, uint32_t by_client, uint32_t by_server) {
    flows_[kApp][0].mutable_leads()->set_client(by_client);
    flows_[kApp][0].mutable_leads()->set_server(by_server);
    Pass(time);
  }
  std::string ReasonFor(const std::string& service) const {
    const auto entry = std::ranges::find(map_.untested(), service, &pb::Untested::service);
    return entry == map_.untested().end() ? "" : entry->reason();
  }
};

TEST_F(Drawing, AServerThatLedInTheQuietHoursStillLeadsAfterARestartAndAProof) {
  PassLed(kHour, 0, 12);
  PassLed(3 * kHour, 12, 0);
  EXPECT_EQ(map_.unexplained(0).lead(), pb::SERVER_LEADS);
  Restart();
  Prove();
  EXPECT_EQ(map_.edges(0).lead(), pb::SERVER_LEADS);
}

TEST_F(Drawing, AStallMarksAPoolOnlyWhileItLasts) {
  PassLed(kHour, 12, 0);
  PassLed(2 * kMinute, 0, 12);
  EXPECT_EQ(map_.unexplained(0).lead(), pb::SERVER_LEADS);
  PassLed(2 * kMinute, 12, 0);
  EXPECT_EQ(map_.unexplained(0).lead(), pb::UNSHOWN);
  PassLed(3 * kHour, 12, 0);
  EXPECT_FALSE(map_.unexplained(0).has_lead());
}

TEST_F(Drawing, AServerWhoseFirstSpanHasARelayIsNotYetKnown) {
  flows_[kData] = {RequestsTo(kStore)};
  flows_[kData][0].mutable_leads()->set_passed_on(1);
  Pass(kMinute);
  flows_[kData][0].clear_leads();
  Pass(kHour);
  EXPECT_FALSE(map_.serving().contains("store"));
}

TEST_F(Drawing, AServerAnswersAloneOnlyIfItsRecordsWouldShowARelay) {
  flows_[kData] = {RequestsTo(kStore)};
  flows_[kData][0].mutable_leads()->set_client(12);
  Pass(kHour);
  EXPECT_EQ(map_.serving().at("store"), pb::ALONE);
  flows_[kData][0].set_requests(60'000);
  Pass(2 * kHour);
  EXPECT_FALSE(map_.serving().contains("store")) << "it is too busy to tell";
  flows_[kData][0].mutable_leads()->set_server(1);
  Pass(2 * kMinute);
  Restart();
  Pass(2 * kHour);
  EXPECT_EQ(map_.serving().at("store"), pb::RELAYS);
}

TEST_F(Drawing, AServerOnlyPushesUntilSomebodyIsSeenToWait) {
  pb::HostSummary::Leads& leads = *flows_[kData].emplace_back(RequestsTo(kStore)).mutable_leads();
  leads.set_passed_on(12);
  Pass(kHour);
  EXPECT_EQ(map_.serving().at("store"), pb::RELAYS);
  leads.set_server(12);
  Pass(2 * kMinute);
  EXPECT_EQ(map_.serving().at("store"), pb::WAITS);
}

TEST_F(Drawing, AnOwnerlessConnectionIsNoPoolOnceItHasEnded) {
  flows_[kApp] = {CallsBy({}, kStore, 0)};
  flows_[kApp][0].set_open_connections(1);
  Pass(2 * kMinute);
  EXPECT_EQ(map_.unexplained(0).transport(), "pooled");
  flows_[kApp].clear();
  Pass(2 * kMinute);
  EXPECT_EQ(map_.unexplained(0).transport(), "tcp");
}

TEST_F(Drawing, AnExportersPoolHasNoKnownLead) {
  sensor_ = Sensor::kConnections;
  flows_[kApp][0].set_open_connections(1);
  Pass(2 * kMinute);
  EXPECT_EQ(map_.unexplained(0).lead(), pb::UNTIMED);
}

TEST_F(Drawing, AnExportersConnectionsAreNoRateOfRequestsWhileSomeArePooled) {
  sensor_ = Sensor::kConnections;
  flows_[kData] = {RequestsTo(kStore)};
  Pass(10 * kMinute);
  EXPECT_GT(map_.requests_per_s().at("store"), 0);
  flows_[kData][0].set_open_connections(4);
  Pass(kHour);
  EXPECT_EQ(map_.requests_per_s().at("store"), 0);
  EXPECT_GT(map_.request_ranges().at("store").low(), 0);
  EXPECT_FALSE(map_.request_ranges().at("store").has_high());
}

TEST_F(Drawing, WhoTookRequestsAtAnUnlistedPortStaysListedThroughARestart) {
  pb::HostReport report = ReportOf(kData);
  report.set_span(++span_);
  pb::HostSummary::Flow& server = *report.mutable_summary()->add_unlisted_servers();
  server.set_port(6432);
  server.mutable_owner()->set_name("pooler");
  mapper_->Absorb(report);
  Pass(kMinute);
  Restart();
  Pass(kHour);
  ASSERT_EQ(map_.unlisted_servers_size(), 1);
  EXPECT_EQ(map_.unlisted_servers(0).owner(), "pooler");
  Pass(kDay + kHour);
  EXPECT_EQ(map_.unlisted_servers_size(), 0);
}

TEST_F(Drawing, AHostIsYoungUntilItHasADayOfRecords) {
  Pass(23 * kHour);
  EXPECT_NEAR(map_.young_hosts().at("app").seconds(),
              static_cast<double>(SpanStart(kFirstSpan) + kDay) / kSecond, double{kHour} / kSecond + 60);
  Pass(kHour + 2 * kMinute);
  EXPECT_FALSE(map_.young_hosts().contains("app"));
}

TEST_F(Drawing, ABusyServerOnAUnixSocketAndAWorkerAreNotCalledUntested) {
  flows_[kApp].emplace_back(CallsBy({kFront}, kSide)).set_path("/run/side.sock");
  Pass(3 * kMinute);
  EXPECT_EQ(ReasonFor("side"), "");
  EXPECT_EQ(ReasonFor("front"), "");
  EXPECT_THAT(ReasonFor("store"), HasSubstr("too few requests"));
}

TEST_F(Drawing, AServiceThatCallsItselfIsToldSo) {
  flows_[kApp].push_back(RequestsTo(kFront));
  pb::Wish& wish = *wishes_.add_list();
  wish.set_kind(pb::Wish::OWN_CALLS);
  wish.set_caller(kFront);
  wish.set_service(kFront);
  wish.mutable_own_clients()->add_hosts(kApp);
  Pass(6 * kMinute);
  EXPECT_THAT(ReasonFor("front"), HasSubstr("calls itself"));
}

TEST_F(Drawing, ASoundAgentIsNotBlamedForCallsFromItsAddress) {
  flows_ = {{kApp, {}}, {kData, {RequestsTo(kStore)}}};
  flows_[kData][0].add_clients(kApp);
  Pass(3 * kMinute);
  EXPECT_THAT(map_.unexplained(0).remedy(), HasSubstr("transparent proxy"));
  flows_.erase(kApp);
  Pass(2 * kHour);
  EXPECT_THAT(map_.unexplained(0).remedy(), HasSubstr("Check the agent"));
}

}  // namespace
}  // namespace ripplemap
