// A call that was recorded stays on the map for a day, whatever happens to the catalog or to the recorder.
#include <gtest/gtest-spi.h>

#include "engine/mapper/inventory.h"
#include "engine/mapper/shards.h"
#include "engine/mapper/test_estate.h"

namespace ripplemap {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using testing::UnorderedElementsAre;

std::string BytesOf(const std::string& text) {
  const Address address = Address::Parse(text).value_or(Address());
  return {address.bytes.begin(), address.bytes.end()};
}

pb::HostSummary::Flow RequestsTo(ServiceId service) {
  pb::HostSummary::Flow flow = CallsBy({}, service);
  flow.set_inbound(true);
  return flow;
}

pb::HostSummary::Flow VisitTo(ServiceId service) {
  pb::HostSummary::Flow flow = RequestsTo(service);
  flow.set_address(BytesOf("11.0.0.1"));
  return flow;
}

class Clients : public EstateTest {
 protected:
  // The flow is in one summary of kData's.
  void SeeOnce(const pb::HostSummary::Flow& flow) {
    flows_[kData] = {flow};
    Pass(kMinute);
    flows_[kData].clear();
  }
  void Apply() {
    edited_.set_version(edited_.version() + 1);
    mapper_->SetCatalog(catalog_ = std::make_shared<const Catalog>(edited_));
    Pass(kMinute);
  }
  void Restart() {
    const std::string saved = mapper_->Save();
    mapper_ = std::make_unique<Mapper>(catalog_, MapperOptions());
    mapper_->Restore(std::vector<std::string_view>{saved});
  }
  void AddService(const std::string& name, uint32_t port) {
    pb::Catalog::Service& service = *edited_.add_services();
    service.set_name(name);
    service.set_port(port);
    service.add_hosts("data");
  }
  std::vector<std::string> Seen() const {
    std::vector<std::string> lines;
    for (const pb::Unexplained& entry : map_.unexplained())
      lines.push_back(entry.host() + entry.client_address() + " > " + entry.to() + entry.server_address());
    return lines;
  }

  pb::Catalog edited_ = TestCatalog();
};

TEST_F(Clients, OfAnIncompleteSpanAreListedButNotCounted) {
  pb::HostReport report;
  report.set_host(kData);
  report.set_span(span_);
  report.set_untested(true);
  *report.mutable_sightings()->add_flows() = VisitTo(kStore);
  (*report.mutable_sightings()->add_flows() = RequestsTo(kStore)).add_clients(kEdge);
  mapper_->Absorb(SplitReport(report, 1)[0]);
  Pass(kMinute);
  EXPECT_THAT(Seen(), UnorderedElementsAre("app > store", "edge > store", "11.0.0.1 > store"));
  EXPECT_EQ(map_.requests_per_s().at("store"), 0);
}

TEST_F(Clients, OfALateReportAreListedAndShutOutNoOther) {
  pb::HostReport late;
  late.set_host(kData);
  late.set_span(span_ + 1);
  late.set_late(true);
  *late.mutable_sightings()->add_flows() = VisitTo(kStore);
  mapper_->Absorb(SplitReport(late, 1)[0]);
  EXPECT_TRUE(mapper_->Absorb(ReportOf(kData)));
  Pass(kMinute);
  EXPECT_THAT(Seen(), Contains("11.0.0.1 > store"));
}

TEST_F(Clients, ThatRecordedTheirCallAreNotListedAgainWhenTheServersRecordIsReadAgain) {
  pb::HostReport again;
  again.set_host(kData);
  again.set_span(span_);
  again.set_late(true);
  (*again.mutable_sightings()->add_flows() = RequestsTo(kStore)).add_clients(kApp);
  flows_[kApp] = {CallsBy({kFront}, kStore)};
  Pass(kMinute);
  flows_[kApp] = {};
  Pass(10 * kMinute);
  const int listed = map_.unexplained_size();
  mapper_->Absorb(SplitReport(again, 1)[0]);
  Pass(kMinute);
  EXPECT_EQ(map_.unexplained_size(), listed);
}

class StoppedCall : public Clients {
 protected:
  StoppedCall() {
    Pass(kMinute);
    Prove();
    last_call_ = span_;
    flows_[kApp].clear();
    Pass(kHour);
    Restart();
  }
  void TellLate(SpanId span) {
    pb::HostReport late;
    late.set_host(kApp);
    late.set_span(span);
    late.set_late(true);
    *late.mutable_sightings()->add_flows() = CallsBy({kFront}, kStore, 1);
    mapper_->Absorb(late);
    Pass(5 * kMinute);
  }

  SpanId last_call_ = 0;
};

TEST_F(StoppedCall, StaysStaleAndGoesOnTimeThoughItsRecordIsReadAgain) {
  TellLate(last_call_ - 1);
  EXPECT_THAT(Edges(), Contains("front calls store, stale"));
  Pass(kDay - 30 * kMinute);
  EXPECT_THAT(Edges(), IsEmpty());
}

TEST_F(StoppedCall, IsRenewedByALateRecordOfALaterCall) {
  TellLate(span_ - 100);
  Pass(kDay - 30 * kMinute);
  EXPECT_THAT(Edges(), Contains(testing::StartsWith("front calls store")));
}

TEST_F(Clients, OfARenamedServiceHaveTheirWholeRateAtOnce) {
  flows_[kApp].push_back(RequestsTo(kFront));
  flows_[kData] = {RequestsTo(kStore)};
  Pass(kHour);
  const auto depot = static_cast<ServiceId>(edited_.services_size());
  edited_.mutable_services(kStore)->set_retired(true);
  AddService("depot", 8003);
  edited_.mutable_applied()->set_seconds(SpanStart(span_) / kSecond);
  flows_[kApp][0].set_service(depot);
  flows_[kData][0].set_service(depot);
  Apply();
  Restart();
  Prove(ClaimOf(kFront, ClaimKind::kCalls, depot));
  EXPECT_NEAR(map_.edges(0).calls_per_request(), 1, 0.1);
  EXPECT_NEAR(map_.requests_per_s().at("depot"), 10, 1);
}

TEST_F(Clients, OutlastALeaderWhoseClockIsDaysAhead) {
  SeeOnce(VisitTo(kStore));
  mapper_->Round(SpanStart(span_) + 2 * kDay);
  Restart();
  Pass(kMinute);
  EXPECT_THAT(Seen(), Contains("11.0.0.1 > store"));
}

TEST_F(Clients, ThatALaggingShardMissedAreListedAfterANewSplit) {
  const std::string lagging = mapper_->Save();
  Pass(kMinute);
  const std::string ahead = mapper_->Save();
  mapper_->Restore(std::vector<std::string_view>{lagging, ahead});
  pb::HostReport again = ReportOf(kData);
  *again.mutable_summary()->add_flows() = VisitTo(kStore);
  EXPECT_FALSE(mapper_->Absorb(again));
  Pass(kMinute);
  EXPECT_THAT(Seen(), Contains("11.0.0.1 > store"));
}

TEST_F(Clients, FollowARenamedServiceForADay) {
  SeeOnce(VisitTo(kStore));
  flows_[kApp].clear();
  edited_.mutable_services(kStore)->set_retired(true);
  AddService("depot", 8003);
  AddService("other", 8005);
  Apply();
  EXPECT_THAT(Seen(), UnorderedElementsAre("app > depot", "11.0.0.1 > depot"));
  Pass(kDay + 2 * kHour);
  EXPECT_THAT(Seen(), IsEmpty());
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
  Pass(kHour);
  EXPECT_THAT(map_.watched_hosts(), IsEmpty());
}

TEST_F(Clients, FollowARenamedHost) {
  Pass(kMinute);
  flows_.erase(kApp);
  (*edited_.add_hosts() = edited_.hosts(kApp)).set_name("web");
  edited_.mutable_hosts(kApp)->set_retired(true);
  for (const ServiceId id : {kFront, kSide})
    edited_.mutable_services(static_cast<int>(id))->set_hosts(0, "web");
  Apply();
  EXPECT_THAT(Seen(), ElementsAre("web > store"));
}

TEST_F(Clients, GetTheirHostsNameOnceTheCatalogHasIt) {
  SeeOnce(VisitTo(kStore));
  edited_.mutable_hosts(kEdge)->add_addresses("11.0.0.1");
  Apply();
  EXPECT_THAT(Seen(), Contains("edge > store"));
}

TEST_F(Clients, OfAnUnlistedSocketGoToTheServiceThatIsListedLater) {
  pb::HostSummary::Flow flow = VisitTo(kNoService);
  flow.set_server_address(BytesOf("10.0.0.2"));
  flow.set_port(6379);
  SeeOnce(flow);
  EXPECT_THAT(Seen(), Contains("11.0.0.1 > 10.0.0.2"));
  Restart();
  AddService("cache", 6379);
  Apply();
  EXPECT_THAT(Seen(), Contains("11.0.0.1 > cache"));
  Pass(kDay + 2 * kHour);
  EXPECT_THAT(Seen(), Not(Contains("11.0.0.1 > cache")));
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

TEST_F(Clients, FollowAPortThatIsSplitOffAListedServiceForADay) {
  SeeOnce(VisitTo(kStore));
  edited_.mutable_services(kStore)->set_port(8009);
  Apply();
  pb::HostSummary::Flow newcomer = VisitTo(kStore);
  newcomer.set_address(BytesOf("11.0.0.2"));
  SeeOnce(newcomer);
  Restart();
  AddService("depot", 8003);
  Apply();
  EXPECT_THAT(Seen(), UnorderedElementsAre("app > store", "11.0.0.1 > store", "11.0.0.2 > store",
                                           "app > depot", "11.0.0.1 > depot"));
  Pass(kDay + 2 * kHour);
  EXPECT_THAT(Seen(), ElementsAre("app > store"));
}

TEST_F(Clients, FollowAPortThatWasSplitOffBeforeTheirCallsWereRead) {
  flows_ = {{kEdge, {}}};
  Pass(kMinute);
  const SpanId split = span_;
  edited_.mutable_services(kStore)->set_port(8009);
  AddService("depot", 8003);
  edited_.mutable_applied()->set_seconds(SpanStart(split) / kSecond);
  Apply();
  Pass(10 * kMinute);
  Restart();
  const auto tell = [&](HostId host, SpanId span, const pb::HostSummary::Flow& flow) {
    pb::HostReport report;
    report.set_host(host);
    report.set_span(span);
    *report.mutable_sightings()->add_flows() = flow;
    mapper_->Absorb(report);
  };
  pb::HostSummary::Flow visit = VisitTo(kStore);
  tell(kData, split - 2, visit);
  visit.set_address(BytesOf("11.0.0.2"));
  tell(kData, split + 1, visit);
  pb::HostSummary::Flow requests = RequestsTo(kStore);
  requests.add_clients(kEdge);
  tell(kData, split - 1, requests);  // out of turn
  tell(kApp, split - 1, CallsBy({kFront}, kStore));
  Pass(kMinute);
  EXPECT_THAT(Seen(), testing::IsSupersetOf({"11.0.0.1 > depot", "edge > depot", "app > depot"}));
  EXPECT_THAT(Seen(), Not(Contains("11.0.0.2 > depot")));
}

TEST_F(Clients, StayWithAPortThatIsSplitOffThoughItsServiceThenRetires) {
  SeeOnce(VisitTo(kStore));
  edited_.mutable_services(kStore)->set_port(8009);
  AddService("depot", 8003);
  Apply();
  edited_.mutable_services(kStore)->set_retired(true);
  Apply();
  EXPECT_THAT(Seen(), Contains("11.0.0.1 > depot"));
}

// kData has an exporter and no agent.
class ExportedClients : public Clients {
 protected:
  ExportedClients() {
    sensor_ = Sensor::kConnections;
    flows_[kApp].clear();
  }
  void Send(const std::string& address, uint32_t port, bool answered, HostId host = kNoHost) {
    pb::HostSummary::Flow& flow = flows_[kData].emplace_back(RequestsTo(kStore));
    flow.set_address(BytesOf(address));
    flow.set_udp(true);
    flow.set_datagrams(true);
    if (host != kNoHost) flow.add_clients(host);
    if (answered) flow.add_answered_ports(port);
    if (!answered) flow.set_unanswered_port(port);
  }
  std::vector<std::string> Transports() const {
    std::vector<std::string> lines;
    for (const pb::Unexplained& entry : map_.unexplained())
      lines.push_back(entry.host() + entry.client_address() + " " + entry.transport());
    return lines;
  }
};

TEST_F(ExportedClients, ThatGetNoReplyFromAPortThatRepliesAreUnconfirmed) {
  Send("11.0.0.1", 53, /*answered=*/true);
  Pass(kMinute);
  Restart();
  flows_[kData].clear();
  Send("11.0.0.1", 53, /*answered=*/false);
  Send("11.0.0.2", 53, /*answered=*/false);
  Send("10.0.0.1", 53, /*answered=*/false, kApp);
  Send("11.0.0.3", 514, /*answered=*/false);
  flows_[kApp].emplace_back(CallsBy({kFront}, kStore)).set_udp(true);
  flows_[kApp][0].set_unconfirmed(true);
  Pass(2 * kMinute);
  EXPECT_THAT(Transports(), UnorderedElementsAre("11.0.0.1 udp", "11.0.0.2 udp-unanswered",
                                                 "app udp-unanswered", "11.0.0.3 udp-one-way"));
}

TEST_F(ExportedClients, OfAnInstanceWhoseExporterSeesNoRepliesAreInDoubt) {
  Send("11.0.0.1", 53, /*answered=*/true);
  flows_[kApp].swap(flows_[kData]);
  Send("11.0.0.2", 53, /*answered=*/false);
  Pass(2 * kMinute);
  EXPECT_THAT(Transports(), UnorderedElementsAre("11.0.0.1 udp", "11.0.0.2 udp-one-way"));
  ASSERT_EQ(map_.replying_ports_size(), 1);
  EXPECT_EQ(map_.replying_ports(0).host(), "app");
  EXPECT_EQ(map_.replying_ports(0).port(), 53);
}

TEST_F(ExportedClients, ThatCameBeforeThePortsFirstReplyAreJudgedByItUnderAnyLeader) {
  for (const char* sender : {"11.0.0.1", "11.0.0.2", "11.0.0.3"}) Send(sender, 53, /*answered=*/false);
  Send("11.0.0.3", 514, /*answered=*/false);
  Send("10.0.0.1", 53, /*answered=*/false, kApp);
  Pass(kMinute);
  Restart();
  flows_[kData].clear();
  Send("11.0.0.1", 53, /*answered=*/true);
  Pass(2 * kMinute);
  EXPECT_THAT(Transports(),
              UnorderedElementsAre("11.0.0.1 udp", "11.0.0.2 udp-unanswered", "11.0.0.3 udp-unanswered",
                                   "11.0.0.3 udp-one-way", "app udp-unanswered"));
}

TEST_F(ExportedClients, ThatAnotherPortHasAnsweredStayClients) {
  Send("11.0.0.1", 5353, /*answered=*/true);
  Pass(kMinute);
  flows_[kData].clear();
  Send("11.0.0.1", 53, /*answered=*/false);
  Pass(kMinute);
  Send("11.0.0.2", 53, /*answered=*/true);
  Pass(2 * kMinute);
  EXPECT_THAT(Transports(), UnorderedElementsAre("11.0.0.1 udp", "11.0.0.2 udp"));
}

TEST_F(ExportedClients, ThatSendOneWayBesideAPortThatRepliesAreProvedAndStayInDoubt) {
  Send("11.0.0.1", 53, /*answered=*/true);
  Send("10.0.0.1", 514, /*answered=*/false, kApp);
  flows_[kApp].emplace_back(CallsBy({kFront}, kStore)).set_udp(true);
  flows_[kApp][0].set_unconfirmed(true);
  Pass(kMinute);
  Prove();
  Pass(3 * kDay);
  EXPECT_THAT(Edges(), Contains(testing::StartsWith("front calls store")));
  EXPECT_THAT(Transports(), UnorderedElementsAre("11.0.0.1 udp", "app udp-one-way"));
}

TEST_F(ExportedClients, InAGapOfAnAgentsRecordsAreLeftToTheAgent) {
  sensor_ = Sensor::kOwners;
  Pass(kMinute);
  sensor_ = Sensor::kConnections;
  Pass(kMinute);
  Restart();
  Send("11.0.0.2", 514, /*answered=*/false);
  Pass(11 * kHour);
  flows_[kData].clear();
  Restart();
  Pass(kHour);
  Send("11.0.0.3", 514, /*answered=*/false);
  Pass(kMinute);
  EXPECT_THAT(Transports(), UnorderedElementsAre("11.0.0.2 udp-unanswered", "11.0.0.3 udp-one-way"));
}

TEST_F(ExportedClients, ThatSendToAGroupAreNeverTakenForOneWaySenders) {
  Send("11.0.0.2", 514, /*answered=*/false);
  flows_[kData].back().set_to_group(true);
  Pass(kMinute);
  EXPECT_THAT(Transports(), ElementsAre("11.0.0.2 udp-unanswered"));
}

TEST_F(ExportedClients, AHostWithAnAgentIsListedThoughItOnlySendsToAGroup) {
  sensor_ = Sensor::kOwners;
  Send("10.0.0.1", 8003, /*answered=*/false, kApp);
  flows_[kData].back().set_to_group(true);
  flows_[kApp] = {CallsBy({kFront}, kStore)};
  flows_[kApp][0].set_udp(true);
  flows_[kApp][0].set_unconfirmed(true);
  Pass(2 * kMinute);
  EXPECT_THAT(Transports(), ElementsAre("app udp-unanswered"));
}

TEST_F(ExportedClients, InDoubtFollowTheirPortForADay) {
  Send("11.0.0.2", 8003, /*answered=*/false);
  Pass(kMinute);
  flows_[kData].clear();
  edited_.mutable_services(kStore)->set_retired(true);
  AddService("depot", 8003);
  Apply();
  EXPECT_THAT(Seen(), ElementsAre("11.0.0.2 > depot"));
  EXPECT_THAT(Transports(), ElementsAre("11.0.0.2 udp-one-way"));
  Pass(kDay + 2 * kHour);
  EXPECT_THAT(Seen(), IsEmpty());
}

TEST_F(ExportedClients, OfAServiceThatIsListedLateAreInDoubtUnlessAnswered) {
  for (const auto& [sender, answered] :
       {std::pair("11.0.0.1", true), {"11.0.0.1", false}, {"11.0.0.2", false}, {"11.0.0.3", false}}) {
    pb::HostSummary::Flow& flow = flows_[kData].emplace_back(RequestsTo(kNoService));
    flow.set_address(BytesOf(sender));
    flow.set_server_address(BytesOf("10.0.0.2"));
    flow.set_port(sender == std::string("11.0.0.3") ? 514 : 53);
    flow.set_udp(true);
    flow.set_unconfirmed(!answered);
  }
  Pass(kMinute);
  flows_[kData].clear();
  Restart();
  AddService("dns", 53);
  AddService("syslog", 514);
  Apply();
  EXPECT_THAT(Transports(),
              UnorderedElementsAre("11.0.0.1 udp", "11.0.0.2 udp-unanswered", "11.0.0.3 udp-one-way"));
}

TEST_F(ExportedClients, OfAServiceThatIsListedLateAreLeftToTheAgentInAGapOfItsRecords) {
  const auto send_once = [&](const char* sender) {
    pb::HostSummary::Flow flow = RequestsTo(kNoService);
    flow.set_address(BytesOf(sender));
    flow.set_server_address(BytesOf("10.0.0.2"));
    flow.set_port(514);
    flow.set_udp(true);
    flow.set_unconfirmed(true);
    SeeOnce(flow);
  };
  send_once("11.0.0.1");
  sensor_ = Sensor::kOwners;
  Pass(kMinute);
  sensor_ = Sensor::kConnections;
  send_once("11.0.0.2");
  Restart();
  AddService("syslog", 514);
  Apply();
  EXPECT_THAT(Transports(), UnorderedElementsAre("11.0.0.1 udp-one-way", "11.0.0.2 udp-unanswered"));
}

using KnownIssue = ExportedClients;

// The records are the same whether or not the firewall drops them.
TEST_F(KnownIssue, AnExporterCannotTellAStrangerAtAPortThatNeverReplies) {
  Send("11.0.0.2", 514, /*answered=*/false);
  Pass(kMinute);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(Transports(), Not(Contains("11.0.0.2 udp-one-way"))), "11.0.0.2");
}

// The records are those of a true client at an instance whose exporter sees no replies.
TEST_F(KnownIssue, AStrangerAtAStandbyInstanceIsNotAdmitted) {
  Send("11.0.0.1", 53, /*answered=*/true);
  flows_[kApp].swap(flows_[kData]);
  Send("11.0.0.2", 53, /*answered=*/false);
  Pass(2 * kMinute);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_THAT(Transports(), UnorderedElementsAre("11.0.0.1 udp", "11.0.0.2 udp-unanswered")),
      "11.0.0.2 udp-one-way");
}

// The records are those of a true sender to a host whose agent was removed.
TEST_F(KnownIssue, AStrangerIsNotAdmittedAfterTheAgentHasBeenDownFor12Hours) {
  sensor_ = Sensor::kOwners;
  Pass(kMinute);
  sensor_ = Sensor::kConnections;
  Pass(13 * kHour);
  Send("11.0.0.2", 514, /*answered=*/false);
  Pass(kMinute);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(Transports(), ElementsAre("11.0.0.2 udp-unanswered")),
                          "11.0.0.2 udp-one-way");
}

}  // namespace
}  // namespace ripplemap
