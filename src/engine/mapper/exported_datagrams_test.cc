// The senders of datagrams to a host that has a flow exporter.
#include <gtest/gtest-spi.h>

#include "engine/mapper/test_clients.h"

namespace ripplemap {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using testing::UnorderedElementsAre;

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
