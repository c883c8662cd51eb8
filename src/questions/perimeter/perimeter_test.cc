#include "questions/perimeter/perimeter.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include "plumbing/base/error.h"
#include "questions/perimeter/test_fixture.h"

namespace ripplemap::perimeter {
namespace {

using query::GraphOf;
using query::ShopMap;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST_F(PerimeterTest, ListsTheCallsThatCrossALabel) {
  const pb::Perimeter answer = Verdicts(Perimeter(graph_, {.labels = {"team=pay"}})).Answer();
  std::vector<std::string> crossing;
  for (const auto& c : answer.crossing()) crossing.push_back(c.direction() + " " + c.edge().experiment());
  EXPECT_THAT(crossing, ElementsAre("in e-1", "in e-4", "out e-3"));
  EXPECT_EQ(answer.internal_edges(), 1u);
  EXPECT_THAT(answer.neighbours(), ElementsAre("reports"));
  EXPECT_THAT([&] { Perimeter(graph_, {.labels = {"team=pey"}}); },
              ThrowsMessage<Error>(HasSubstr("team=pay")));
}

TEST_F(PerimeterTest, ByDefaultCutsOnlyWhatWasNeverSeen) {
  const Request request = {.services = {"ledger"}};
  for (const char* client : {"10.0.0.2", "10.0.1.2", "10.0.0.3", "192.0.2.9", "10.0.0.4", "10.0.1.1"}) {
    EXPECT_FALSE(Blocks(request, client, "10.0.1.1", 5432)) << client;
  }
  EXPECT_TRUE(Blocks(request, "10.0.0.1", "10.0.1.1", 5432));
  EXPECT_TRUE(Blocks(request, "fd00::9", "fd00::1", 5432));
  EXPECT_FALSE(Blocks(request, "10.0.0.1", "10.0.1.1", 22));
}

TEST_F(PerimeterTest, ADeclaredCallIsAdmittedAndListedAsASeenOneIs) {
  Merge(
      "catalog { declared { from: 'web' to: 'ledger' } declared { from: 'orders' to: 'web' optional: true } "
      "}");
  EXPECT_FALSE(Blocks({.services = {"ledger"}}, "10.0.0.1", "10.0.1.1", 5432));
  EXPECT_FALSE(Blocks({.services = {"orders"}, .egress = true}, "10.0.0.2", "10.0.0.1", 80));
  const Perimeter strict(graph_, {.services = {"ledger"}, .strict = true});
  EXPECT_THAT(RulesOf(strict), HasSubstr("# BLOCKED without proof (declared): web -> ledger"));
  EXPECT_THAT(strict.ToReview(), HasSubstr("# declared: web\nservice web -> ledger\n"));
}

TEST_F(PerimeterTest, StrictNamesAllThatItCuts) {
  const Request request = {.services = {"ledger"}, .strict = true};
  for (const char* client : {"10.0.0.3", "192.0.2.9", "10.0.0.4"})
    EXPECT_TRUE(Blocks(request, client, "10.0.1.1", 5432));
  const Perimeter perimeter(graph_, request);
  for (const std::string& rules : {RulesOf(perimeter), PoliciesOf(perimeter)}) {
    EXPECT_THAT(rules, HasSubstr("# BLOCKED without proof (unresolved): auth -> ledger"));
    EXPECT_THAT(rules, HasSubstr("# BLOCKED without proof (unexplained): cron1 -> ledger"));
    EXPECT_THAT(rules, HasSubstr("# BLOCKED without proof (pooled): 192.0.2.9 -> ledger"));
  }
}

TEST_F(PerimeterTest, EgressSparesHostsThatAreSharedWithTheOutside) {
  const Request request = {.services = {"orders"}, .egress = true};
  EXPECT_TRUE(Blocks(request, "10.0.0.2", "10.0.0.1", 80));
  EXPECT_FALSE(Blocks(request, "10.0.0.2", "10.0.0.4", 8002));
  EXPECT_FALSE(Blocks(request, "10.0.1.2", "10.0.0.1", 80));
}

TEST_F(PerimeterTest, StrictAdmitsWhatWasReviewed) {
  Request request = {.services = {"ledger"}, .strict = true};
  const std::string list = Perimeter(graph_, request).ToReview();
  request.reviewed = absl::StrSplit(list, '\n');
  EXPECT_EQ(Verdicts(Perimeter(graph_, request)).Answer().blocked_count(), 0u);
  ASSERT_EQ(std::erase(request.reviewed, "host cron1 -> ledger"), 1u);
  request.reviewed.emplace_back("address 198.51.100.0/24 -> ledger");
  EXPECT_TRUE(Blocks(request, "10.0.0.3", "10.0.1.1", 5432));
  for (const char* client : {"192.0.2.9", "10.0.0.4", "198.51.100.7"})
    EXPECT_FALSE(Blocks(request, client, "10.0.1.1", 5432)) << client;
  request.reviewed = {"", "service ordres -> ledger"};
  EXPECT_THAT([&] { Perimeter(graph_, request); }, ThrowsMessage<Error>(HasSubstr("line 2: ")));
}

TEST_F(PerimeterTest, ASeenCallerIsAdmittedOnAllItsHostsAndNamed) {
  pb::Map map = ShopMap();
  query::AddSeen(map, "orders", "web").set_host("app2");
  graph_ = GraphOf(map);
  EXPECT_FALSE(Blocks({.services = {"web"}}, "10.0.0.2", "10.0.0.1", 80));
  const std::string policy = PoliciesOf(Perimeter(graph_, {.services = {"web"}}));
  EXPECT_THAT(policy, HasSubstr("# Allowed without proof (seen): orders on app2 -> web"));
  const YAML::Node from = YAML::Load(policy)["spec"]["ingress"][0]["from"];
  ASSERT_EQ(from.size(), 1u);
  EXPECT_THAT(PodNames(from[0]), ElementsAre("orders"));  // and not `reports`, its neighbour
}

TEST_F(PerimeterTest, ACallerThatHasMovedIsStillAdmittedFromWhereItCalled) {
  pb::Map map = ShopMap();
  query::AddSeen(map, "orders", "web").set_host("cron1");
  graph_ = GraphOf(map);
  for (const Names& inside : {Names{"web"}, Names{"web", "orders"}}) {
    for (const char* client : {"10.0.0.3", "10.0.0.2"})
      EXPECT_FALSE(Blocks({.services = inside}, client, "10.0.0.1", 80)) << client;
    Request strict = {.services = inside, .strict = true};
    EXPECT_TRUE(Blocks(strict, "10.0.0.3", "10.0.0.1", 80));
    EXPECT_THAT(RulesOf(Perimeter(graph_, strict)),
                HasSubstr("# BLOCKED without proof (seen): orders on cron1 -> web"));
    strict.reviewed = absl::StrSplit(Perimeter(graph_, strict).ToReview(), '\n');
    EXPECT_FALSE(Blocks(strict, "10.0.0.3", "10.0.0.1", 80));
  }
}

TEST_F(PerimeterTest, EgressSparesTheCallsOfAServiceThatHasLeftTheHost) {
  pb::Map map = ShopMap();
  query::AddSeen(map, "reports", "ledger").set_host("edge1");
  graph_ = GraphOf(map);
  EXPECT_FALSE(Blocks({.services = {"web"}, .egress = true}, "10.0.0.1", "10.0.1.1", 5432));
}

TEST_F(PerimeterTest, APrefixAdmitsOutsidersButNoHostOfTheCatalog) {
  pb::Map map = ShopMap();
  AddOutsider(map, "10.0.0.0/23");
  AddOutsider(map, "::");
  graph_ = GraphOf(map);
  const Request request = {.services = {"ledger"}};
  for (const char* client : {"10.0.0.0", "10.0.0.77", "10.0.1.255"})
    EXPECT_FALSE(Blocks(request, client, "10.0.1.1", 5432));
  for (const char* client : {"10.0.0.1", "10.0.2.0"}) EXPECT_TRUE(Blocks(request, client, "10.0.1.1", 5432));
  const std::string head = Verdicts(Perimeter(graph_, request)).Preamble({});
  EXPECT_THAT(head, HasSubstr("WIDER THAN SEEN"));
  EXPECT_THAT(head, HasSubstr("BLOCKED without proof (unlisted): :: -> ledger"));
}

TEST_F(PerimeterTest, AnAddressAtWhichOnlyThatServiceAnsweredIsGuardedAndItsCallersAdmitted) {
  pb::Map map = ShopMap();
  const auto answered = [&](const std::string& service, const std::string& address) {
    pb::UnlistedListener& listener = *map.add_unlisted_listeners();
    listener.set_service(service);
    listener.set_address(address);
    listener.set_port(5432);
  };
  answered("ledger", "10.0.1.200");
  answered("ledger", "10.0.1.201");
  answered("auth", "10.0.1.201");
  answered("ledger", "10.0.0.1");  // a host's, by now
  graph_ = GraphOf(map);
  EXPECT_TRUE(Blocks({.services = {"ledger"}}, "10.0.0.1", "10.0.1.200", 5432));
  EXPECT_FALSE(Blocks({.services = {"ledger"}}, "10.0.0.1", "10.0.1.201", 5432));
  pb::Unexplained& call = *map.add_unexplained();
  call.set_host("edge1");
  call.set_server_address("10.0.1.200");
  call.set_port(5432);
  graph_ = GraphOf(map);
  EXPECT_FALSE(Blocks({.services = {"ledger"}}, "10.0.0.1", "10.0.1.200", 5432));
  EXPECT_THAT(
      RulesOf(Perimeter(graph_, {.services = {"ledger"}})),
      testing::AllOf(HasSubstr("10.0.1.200 . 5432 : jump"), testing::Not(HasSubstr("10.0.0.1 . 5432")),
                     testing::Not(HasSubstr("NOT GUARDED"))));
}

TEST_F(PerimeterTest, AnUnheardHostIsNeverAdmittedButNamedIfItsCallsCouldBeMissing) {
  pb::Map map = ShopMap();
  map.set_format(2);
  map.add_unheard_hosts("edge1");
  graph_ = GraphOf(map);
  EXPECT_THAT(Verdicts(Perimeter(graph_, {.services = {"ledger"}})).Preamble({}),
              testing::Not(HasSubstr("(unheard)")));
  map.add_unheard_hosts("db1");
  graph_ = GraphOf(map);
  EXPECT_TRUE(Blocks({.services = {"ledger"}}, "10.0.0.1", "10.0.1.1", 5432));
  EXPECT_THAT(Verdicts(Perimeter(graph_, {.services = {"ledger"}, .egress = true})).Preamble({}),
              testing::AllOf(HasSubstr("BLOCKED without proof (unheard): edge1 -> any service inside"),
                             HasSubstr("(unheard): any client outside the catalog -> db1"),
                             HasSubstr("(unheard): db1 -> any other server")));
}

TEST_F(PerimeterTest, AMapThatWasJustRestoredGivesNoRulesUntilItsMissingClientsAreDenied) {
  const auto preamble = [&] { return Verdicts(Perimeter(graph_, {.services = {"ledger"}})).Preamble({}); };
  EXPECT_THAT(preamble(), testing::Not(HasSubstr("RESTORED")));
  pb::Map map = ShopMap();
  map.mutable_unread_since()->set_seconds(60);
  graph_ = GraphOf(map);
  EXPECT_THAT(preamble(),
              HasSubstr("RESTORED: the map may lack clients that first called after 1970-01-01T00:01"));
  const Perimeter undecided(graph_, {.services = {"ledger"}, .strict = true, .doubts = {.denied = {"all"}}});
  EXPECT_THROW(RulesOf(undecided), Undecided);
  EXPECT_THROW(PoliciesOf(undecided), Undecided);
  EXPECT_NO_THROW(RulesOf(Perimeter(graph_, {.services = {"ledger"}, .doubts = {.denied = {"unread"}}})));
}

TEST_F(PerimeterTest, ARetiredServiceOrHostOpensNothingAndStopsNothing) {
  pb::Map map = ShopMap();
  map.mutable_catalog()->mutable_services(0)->set_retired(true);
  map.mutable_catalog()->mutable_services(5)->set_retired(true);
  map.mutable_catalog()->mutable_hosts(4)->set_retired(true);
  graph_ = GraphOf(map);
  const Request request = {.services = {"orders", "auth"},
                           .egress = true,
                           .reviewed = {"service web -> orders", "host cron1 -> auth"},
                           .doubts = {.denied = {"pod"}}};
  EXPECT_TRUE(Blocks(request, "10.0.0.1", "10.0.0.2", 8001));
  EXPECT_FALSE(Blocks({.services = {"auth"}}, "10.0.1.2", "10.0.0.4", 8002));
  const Perimeter perimeter(graph_, request);
  EXPECT_THAT(PoliciesOf(perimeter), testing::AllOf(HasSubstr("RETIRED: web"), HasSubstr("RETIRED: line 2")));
  EXPECT_THAT(perimeter.ToReview(), testing::Not(HasSubstr("service reports")));
}

TEST_F(PerimeterTest, AProvedCallerIsAdmittedFromEachAddressThatItsHostCalledFrom) {
  pb::Map map = ShopMap();
  for (const auto& [host, address] : {std::pair("app1", "10.0.0.102"), std::pair("cron1", "10.0.0.103")}) {
    AddOutsider(map, address);
    pb::UnlistedSource& source = *map.add_unlisted_sources();
    source.set_host(host);
    source.set_address(address);
    source.set_to("ledger");
  }
  graph_ = GraphOf(map);
  const Request request = {.services = {"ledger", "auth"}, .strict = true};
  EXPECT_FALSE(Blocks(request, "10.0.0.102", "10.0.1.1", 5432));
  EXPECT_TRUE(Blocks(request, "10.0.0.102", "10.0.0.4", 8002));
  EXPECT_TRUE(Blocks(request, "10.0.0.103", "10.0.1.1", 5432));
  EXPECT_THAT(Perimeter(graph_, request).ToReview(),
              testing::AllOf(HasSubstr("10.0.0.103"), testing::Not(HasSubstr("10.0.0.102"))));
}

TEST_F(PerimeterTest, SoIsOneAtTheAddressOfAnotherHostsContainer) {
  Merge(
      R"(catalog { services { name: "box" hosts: "cron1" listeners { address: "172.17.0.2" port: 80 } } }
         unlisted_sources { host: "app1" address: "172.17.0.2" to: "ledger" })");
  EXPECT_FALSE(Blocks({.services = {"ledger"}, .strict = true}, "172.17.0.2", "10.0.1.1", 5432));
}

TEST_F(PerimeterTest, ALineForAServicesSocketIsOneForThatService) {
  const Request request = {
      .services = {"ledger"},
      .strict = true,
      .egress = true,
      .reviewed = {"service ledger -> 10.0.0.1 port 80", "host edge1 -> 10.0.1.1 port 5432"}};
  EXPECT_FALSE(Blocks(request, "10.0.1.1", "10.0.0.1", 80));
  EXPECT_FALSE(Blocks(request, "10.0.0.1", "10.0.1.1", 5432));
  EXPECT_TRUE(Blocks(request, "10.0.1.1", "10.0.0.4", 8002));
}

TEST_F(PerimeterTest, AHostsLineAdmitsOnlyThatHostAndCoversItsMembersCalls) {
  pb::Map map = ShopMap();
  for (const char* host : {"app1", "app2"}) query::AddSeen(map, "orders", "web").set_host(host);
  graph_ = GraphOf(map);
  const Request request = {.services = {"web"},
                           .strict = true,
                           .egress = true,
                           .reviewed = {"host app1 -> web", "host edge1 -> reports"}};
  EXPECT_FALSE(Blocks(request, "10.0.0.2", "10.0.0.1", 80));
  EXPECT_TRUE(Blocks(request, "10.0.1.2", "10.0.0.1", 80));
  const std::string policy = PoliciesOf(Perimeter(graph_, request));
  EXPECT_THAT(PodNames(YAML::Load(policy)["spec"]["egress"][1]["to"][0]), ElementsAre("reports"));
  EXPECT_THAT(policy, HasSubstr("NOT GUARDED without proof (seen): orders on app2 -> web"));
}

}  // namespace
}  // namespace ripplemap::perimeter
