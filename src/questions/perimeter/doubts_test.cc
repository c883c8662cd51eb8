#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include "questions/perimeter/test_fixture.h"

namespace ripplemap::perimeter {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

class DoubtsTest : public PerimeterTest {
 protected:
  void SetUp() override {
    Merge(R"(catalog { services { name: "log" hosts: "app1" listeners { port: 514 protocol: UDP }
                                  listeners { address: "239.1.1.2" port: 514 protocol: UDP shared: true }
                                  listeners { address: "10.0.0.255" port: 514 protocol: UDP shared: true } } }
             unexplained { host: "cron1" to: "log" transport: "udp-one-way" }
             unexplained { client_address: "203.0.113.5" to: "log" transport: "udp" doubt: UNANSWERED })");
  }

  std::string Rules() const { return RulesOf(Perimeter(graph_, request_)); }
  bool Cuts(const char* client) const { return Blocks(request_, client, "10.0.0.2", 514, /*udp=*/true); }

  Request request_ = {.services = {"log"}};
};

TEST_F(DoubtsTest, NoRulesButATrialsAreWrittenUntilEachIsDecided) {
  const Perimeter perimeter(graph_, request_);
  EXPECT_EQ(AnswerByRules(perimeter).undecided_count(), 2u);
  EXPECT_THAT([&] { Rules(); }, ThrowsMessage<Undecided>(HasSubstr("--deny-doubts one-way,unanswered")));
  EXPECT_THROW(PoliciesOf(perimeter), Undecided);
  EXPECT_THAT(Firewall(perimeter).ToNftables({.trial = true}), HasSubstr("IN DOUBT without proof (one-way)"));
  request_.reviewed = {"host cron1 -> log"};
  EXPECT_THAT([&] { Rules(); }, ThrowsMessage<Undecided>(HasSubstr("1 channel is in doubt: 203.0.113.5")));
  request_.reviewed.emplace_back("deny address 203.0.113.0/24 -> log");
  EXPECT_THAT(Rules(), HasSubstr("BLOCKED without proof (unanswered)"));
  EXPECT_FALSE(Cuts("10.0.0.3"));
  EXPECT_TRUE(Cuts("203.0.113.5"));
}

TEST_F(DoubtsTest, ALineWinsOverItsReasonAndThatOverAll) {
  request_.doubts = {.allowed = {"one-way"}, .denied = {"all"}};
  EXPECT_THAT(Rules(), HasSubstr("Allowed without proof (one-way)"));
  EXPECT_FALSE(Cuts("10.0.0.3"));
  EXPECT_TRUE(Cuts("203.0.113.5"));
  request_.reviewed = {"deny host cron1 -> log", "address 203.0.113.5 -> log"};
  EXPECT_TRUE(Cuts("10.0.0.3"));
  EXPECT_FALSE(Cuts("203.0.113.5"));
}

TEST_F(DoubtsTest, StrictDeniesAllThatAreNotAllowed) {
  request_.strict = true;
  EXPECT_THAT(Rules(), HasSubstr("BLOCKED without proof (one-way)"));
  request_.doubts.allowed = {"one-way"};
  EXPECT_FALSE(Cuts("10.0.0.3"));
}

TEST_F(DoubtsTest, ADecisionHoldsAtGroupsAsAtTheServicesOwnAddresses) {
  request_.doubts = {.allowed = {"one-way"}, .denied = {"unanswered"}};
  for (const char* group : {"239.1.1.2", "10.0.0.255"}) {
    EXPECT_FALSE(Blocks(request_, "10.0.0.3", group, 514, /*udp=*/true));
    EXPECT_TRUE(Blocks(request_, "203.0.113.5", group, 514, /*udp=*/true));
  }
}

TEST_F(DoubtsTest, TheDraftLeavesASenderThatSeemsRefusedUndecidedAndKeepsDenials) {
  const std::string draft = Perimeter(graph_, request_).ToReview();
  request_.reviewed = absl::StrSplit(draft, '\n');
  EXPECT_THAT([&] { Rules(); }, ThrowsMessage<Undecided>(HasSubstr("1 channel is in doubt: 203.0.113.5")));
  request_.reviewed = absl::StrSplit(absl::StrReplaceAll(draft, {{"# address", "deny address"}}), '\n');
  request_.reviewed = absl::StrSplit(Perimeter(graph_, request_).ToReview(), '\n');
  EXPECT_THAT(Rules(), HasSubstr("BLOCKED without proof (unanswered)"));
}

TEST_F(DoubtsTest, ContradictionsAndUnknownReasonsAreRefused) {
  for (const BulkDecisions& doubts : {BulkDecisions{{"all"}, {"all"}}, BulkDecisions{{"oneway"}}})
    EXPECT_THROW(Perimeter(graph_, {.services = {"log"}, .doubts = doubts}), Error);
  request_.reviewed = {"host cron1 -> log", "deny host cron1 -> log"};
  EXPECT_THAT([&] { Rules(); }, ThrowsMessage<Error>(HasSubstr("line 2: an earlier line allows")));
}

TEST_F(PerimeterTest, ADoubtThatTheRulesLetThroughEitherWayNeedsNoDecision) {
  // The first is at a port with no protocol, and the second is a proved caller's.
  Merge(R"(unexplained { client_address: "203.0.113.5" to: "ledger" transport: "udp" doubt: ONE_WAY }
           unexplained { host: "app1" to: "ledger" transport: "tcp" doubt: HANDSHAKE })");
  const Request request = {.services = {"ledger"}};
  EXPECT_THAT(RulesOf(Perimeter(graph_, request)), Not(HasSubstr("IN DOUBT")));
  EXPECT_TRUE(Blocks(request, "203.0.113.5", "10.0.1.1", 5432));
}

TEST_F(PerimeterTest, ADoubtThatOnlySomeOfTheCallersHostsGetThroughNeedsOne) {
  Merge(R"(unexplained { from: "orders" to: "web" transport: "tcp" doubt: DIRECTION }
           unexplained { host: "app1" to: "web" transport: "tcp" })");
  EXPECT_THROW(RulesOf(Perimeter(graph_, {.services = {"web"}})), Undecided);
}

TEST_F(PerimeterTest, DatagramsThatTheServersAgentNeverGotNeedNoDecisionAndAdmitNobody) {
  Merge(R"(unexplained { host: "app2" from: "orders" to: "web" transport: "udp-unconfirmed" })");
  const Request request = {.services = {"web"}, .doubts = {.allowed = {"all"}}};
  EXPECT_TRUE(Blocks(request, "10.0.1.2", "10.0.0.1", 80));
  EXPECT_THAT(RulesOf(Perimeter(graph_, {.services = {"web"}})), HasSubstr("UNDELIVERED: 1 channel"));
  EXPECT_THAT(Perimeter(graph_, request).ToReview(), HasSubstr("\n# service orders -> web"));
}

TEST_F(PerimeterTest, OfTwoLinesForAnAddressTheNarrowerWins) {
  const Request request = {
      .services = {"ledger"},
      .reviewed = {"address 198.51.100.0/24 -> ledger", "deny address 198.51.100.7 -> ledger",
                   "deny address 192.0.2.0/24 -> ledger", "address 192.0.2.9 -> ledger"}};
  EXPECT_TRUE(Blocks(request, "198.51.100.7", "10.0.1.1", 5432));
  for (const char* client : {"198.51.100.6", "198.51.100.8", "192.0.2.9"})
    EXPECT_FALSE(Blocks(request, client, "10.0.1.1", 5432)) << client;
  EXPECT_THAT(
      PoliciesOf(Perimeter(graph_, request)),
      testing::AllOf(HasSubstr("198.51.100.4/31"), HasSubstr("Reviewed without proof (pooled): 192.0.2.9")));
}

TEST_F(PerimeterTest, ALineDeniesASeenCallButNoProvedOne) {
  const Request request = {.services = {"ledger"},
                           .reviewed = {"deny host cron1 -> ledger", "deny service orders -> ledger"}};
  EXPECT_TRUE(Blocks(request, "10.0.0.3", "10.0.1.1", 5432));
  EXPECT_FALSE(Blocks(request, "10.0.0.2", "10.0.1.1", 5432));
  EXPECT_THAT(RulesOf(Perimeter(graph_, request)), HasSubstr("NOT DENIED: the call orders -> ledger"));
}

TEST_F(PerimeterTest, ADeniedAddressIsCutThoughItsHostHasOthers) {
  Merge(R"(catalog { hosts { name: "kiosk" addresses: ["10.0.2.1", "10.0.2.2"] } }
           unexplained { host: "kiosk" to: "ledger" transport: "tcp" }
           unlisted_sources { host: "kiosk" address: "10.0.2.3" to: "ledger" })");
  const Names addresses = {"10.0.2.1", "10.0.2.2", "10.0.2.3"};
  for (const std::string& denied : addresses) {
    const Request request = {.services = {"ledger"}, .reviewed = {"deny address " + denied + " -> ledger"}};
    for (const std::string& client : addresses)
      EXPECT_EQ(Blocks(request, client.c_str(), "10.0.1.1", 5432), client == denied) << client;
    EXPECT_THAT(RulesOf(Perimeter(graph_, request)), HasSubstr("PARTLY DENIED: the call kiosk -> ledger"));
  }
}

TEST_F(PerimeterTest, EveryDenialWithNoEffectIsWarnedOf) {
  const auto rules = [&](const std::string& client) {
    return RulesOf(
        Perimeter(graph_, {.services = {"ledger"}, .reviewed = {"deny " + client + " -> ledger"}}));
  };
  for (const char* client : {"host app1", "address 10.0.1.2", "address fd00::/64", "host db1"})
    EXPECT_THAT(rules(client), HasSubstr("NOT DENIED")) << client;
  for (const char* client : {"host cron1", "address 192.0.2.9"})
    EXPECT_THAT(rules(client), testing::Not(HasSubstr("DENIED"))) << client;
}

}  // namespace
}  // namespace ripplemap::perimeter
