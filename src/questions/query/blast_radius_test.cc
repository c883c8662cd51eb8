#include "questions/query/blast_radius.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "questions/query/test_maps.h"

namespace ripplemap::query {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<std::string> Summary(const pb::BlastRadius& answer) {
  std::vector<std::string> lines;
  for (const auto& hit : answer.affected())
    lines.push_back(fmt::format("{} {:.2f} {}", hit.dependence(), hit.share(), fmt::join(hit.path(), ">")));
  return lines;
}

// While `auth` may call `ledger`, no share of those who wait for both is settled.
pb::Map ResolvedShopMap() {
  pb::Map map = ShopMap();
  map.clear_unresolved();
  map.mutable_edges(4)->set_calls_per_request(0.2);  // so that `web` reaches it only through `orders`
  return map;
}

TEST(BlastRadius, TellsWhoWaitsFromWhoOnlyCalls) {
  const pb::BlastRadius answer = FindBlastRadius(GraphOf(WithGains(ResolvedShopMap())), "ledger");
  EXPECT_THAT(Summary(answer), ElementsAre("waits 0.40 orders>ledger", "waits 0.20 web>orders>ledger",
                                           "calls 0.00 admin>orders>ledger"));
  EXPECT_EQ(FindBlastRadius(GraphOf(ShopMap()), "ledger").affected(0).experiment(), "e-9");
  EXPECT_EQ(answer.affected(1).basis(), "inferred");
  EXPECT_EQ(answer.affected(1).requests_per_s(), 20);
  EXPECT_TRUE(answer.affected(2).stale());
  EXPECT_EQ(answer.unknowns().untested_count(), 1u);
  EXPECT_EQ(FindBlastRadius(GraphOf(ShopMap()), "ledger").unknowns().unresolved_count(), 1u);
  EXPECT_EQ(answer.unknowns().unexplained_count(), 2u);
}

TEST(BlastRadius, SaysWhereUnixSocketsAreNotWatched) {
  pb::Map map = ShopMap();
  const auto caveat = testing::Contains(HasSubstr("Unix sockets are not watched"));
  EXPECT_THAT(FindBlastRadius(GraphOf(map), "ledger").unknowns().notes(), caveat);
  for (const pb::Catalog::Host& host : map.catalog().hosts()) map.add_unix_hosts(host.name());
  EXPECT_THAT(FindBlastRadius(GraphOf(map), "ledger").unknowns().notes(), testing::Not(caveat));
}

TEST(BlastRadius, AProgramBesideACallerMayPassOnItsUnwatchedCalls) {
  pb::Map map = WithGains(ResolvedShopMap());
  pb::Unexplained& pooled = AddSeen(map, "", "ledger");
  pooled.set_host("app1");
  pooled.set_owner("pooler");
  pooled.set_requests_per_s(1000);
  const auto most = [&] {
    const pb::BlastRadius answer = FindBlastRadius(GraphOf(map), "ledger");
    return std::ranges::find(answer.affected(), "orders", &pb::BlastRadius::Hit::service)
        ->share_range()
        .high();
  };
  EXPECT_EQ(most(), 1);
  map.add_unix_hosts("app1");
  EXPECT_LT(most(), 0.5);
  pb::Unexplained& local = AddCallTo(map, "orders", "/run/pooler.sock", 0);
  local.set_host("app1");
  local.set_transport("unix");
  EXPECT_EQ(most(), 1);
}

TEST(BlastRadius, MoreCallsThanRequestsLeaveTheShareUnknown) {
  const pb::BlastRadius answer = FindBlastRadius(GraphOf(ShopMap()), "auth");
  EXPECT_EQ(answer.waits_count(), 2);
  for (const auto& hit : answer.affected()) EXPECT_FALSE(hit.has_share() || hit.has_requests_per_s());
  EXPECT_EQ(answer.waiting(0).to(), "ledger");
}

TEST(BlastRadius, AShareCountsEveryPath) {
  pb::Map map;
  AddWait(map, "orders", "db", 1);
  AddWait(map, "web", "db", 0.1);
  AddWait(map, "web", "orders", 1);
  AddWait(map, "ring", "db", 0.5);
  AddWait(map, "ring", "back", 0.5);
  AddWait(map, "back", "ring", 1);
  AddWait(map, "sure", "db", 7);
  AddWait(map, "sure", "orders", 1);
  map.mutable_requests_per_s()->insert({{"ring", 100}, {"back", 50}});
  const pb::BlastRadius answer = FindBlastRadius(GraphOf(WithGains(map)), "db");
  std::vector<std::string> shares;
  for (const auto& hit : answer.affected())
    shares.push_back(fmt::format("{} {}", hit.words().share(), fmt::join(hit.path(), ">")));
  EXPECT_THAT(shares, testing::UnorderedElementsAre("100% orders>db", "100% web>db", "50 to 100% ring>db",
                                                    "~50%, up to 100% back>ring>db", "100% sure>db"));
  // Half of the ring's requests surely wait. The other half may go round and join them, or `back` may meet
  // none.
  for (const auto& hit : answer.affected()) {
    const bool in_ring = hit.service() == "ring" || hit.service() == "back";
    EXPECT_EQ(hit.dependence(), "waits");
    EXPECT_EQ(hit.has_share(), !in_ring);
    EXPECT_NEAR(hit.share_range().low(), hit.service() == "back" ? 0 : in_ring ? 0.5 : 1, 0.005);
    EXPECT_NEAR(hit.share_range().high(), 1, 0.005);
  }
}

TEST(BlastRadius, AFewRequestsWithManyCallsAreNotTakenForManyWithOne) {
  pb::Map map;
  pb::Edge::Waits& waits = *AddWait(map, "web", "db", 0.05 * 10).mutable_waits();
  waits.set_share(0.05);
  waits.set_calls_per_request(0.5);
  EXPECT_DOUBLE_EQ(FindBlastRadius(GraphOf(map), "db").affected(0).share(), 0.05);
  EXPECT_EQ(FindBlastRadius(GraphOf(map), "db").affected(0).words().share(), "5%, up to 50%")
      << "the same calls may since have spread";
  waits.clear_share();
  EXPECT_FALSE(FindBlastRadius(GraphOf(map), "db").affected(0).has_share());
}

TEST(BlastRadius, AnotherHostsContainerDoesNotRuleOutThatAnAddressLeadsToAService) {
  pb::Map map = ShopMap();
  pb::Catalog::Service& cache = *map.mutable_catalog()->add_services();
  cache.set_name("boxed");
  cache.add_hosts("cron1");
  cache.add_listeners()->set_address("10.7.0.50");
  cache.mutable_listeners(0)->set_port(6379);
  const Graph before = GraphOf(map);
  const ServiceId ledger = before.Find("ledger");
  for (const char* host : {"app1", "cron1"}) {
    pb::Unexplained& traffic = *map.add_unexplained();
    traffic.set_host(host);
    traffic.set_server_address("10.7.0.50");
    traffic.set_port(before.catalog().PortsOf(ledger).at(0));
  }
  const Graph graph = GraphOf(map);
  ASSERT_EQ(graph.MaybeInto(ledger).size(), 1);
  EXPECT_EQ(graph.MaybeInto(ledger)[0]->traffic->host(), "app1");
}

TEST(BlastRadius, AHostOrSiteTakesPortsThatNoServiceLists) {
  pb::Map map = ShopMap();
  const auto call = [&](const char* host) -> pb::Unexplained& {
    pb::Unexplained& traffic = *map.add_unexplained();
    traffic.set_host(host);
    traffic.set_server_address("10.0.0.3");
    traffic.set_port(2049);
    return traffic;
  };
  call("db1").set_from("ledger");
  call("app2").add_candidates("reports");
  call("app2").set_owner("backup.service");
  const Graph graph = GraphOf(map);
  const pb::BlastRadius answer = FindBlastRadius(graph, "cron1");
  EXPECT_THAT(Summary(answer), testing::IsSupersetOf({"seen 0.00 ledger>10.0.0.3 port 2049",
                                                      "seen 0.00 web>orders>ledger>10.0.0.3 port 2049"}));
  EXPECT_THAT(answer.suspects(), testing::Contains("reports"));
  EXPECT_EQ(answer.other_clients().at(0).owner(), "backup.service");
  EXPECT_THAT(Summary(FindBlastRadius(graph, "east")), testing::Contains(HasSubstr(" ledger>10.0.0.3")));
}

TEST(BlastRadius, AnAddressIsItsHostsEvenIfAServiceHasThatName) {
  pb::Map map = ShopMap();
  map.mutable_catalog()->mutable_services(5)->set_name("db1");
  EXPECT_EQ(FindBlastRadius(GraphOf(map), "10.0.1.1").scope(), "host");
}

TEST(BlastRadius, TheLimitCutsTheFailedButNotTheirCount) {
  const pb::BlastRadius answer = FindBlastRadius(GraphOf(ShopMap()), "west", std::nullopt, 1);
  EXPECT_EQ(answer.failed_size(), 1);
  EXPECT_EQ(answer.failed_count(), 3);
}

TEST(BlastRadius, AHostTakesItsShareOfInstances) {
  const pb::BlastRadius answer = FindBlastRadius(GraphOf(ShopMap()), "app1");
  EXPECT_EQ(answer.scope(), "host");
  EXPECT_THAT(Summary(answer), ElementsAre("waits 0.00 web>orders", "calls 0.00 admin>orders"));
  EXPECT_EQ(answer.affected(0).estimated_share(), 0.25);
}

TEST(BlastRadius, SurvivingInstancesAreHitThroughTheirCallees) {
  const pb::BlastRadius answer = FindBlastRadius(GraphOf(ResolvedShopMap()), "west");
  EXPECT_EQ(answer.failed_size(), 3);
  EXPECT_THAT(Summary(answer), testing::Contains("waits 0.40 orders>ledger"));
}

TEST(BlastRadius, WithoutCatalogOrRatesSharesAreAbsent) {
  pb::Map map;
  AddEdge(map, "a", "b", "reaches");
  const pb::BlastRadius answer = FindBlastRadius(GraphOf(map), "b");
  EXPECT_FALSE(answer.affected(0).has_share());
  EXPECT_TRUE(answer.affected(0).path_has_gaps());
}

TEST(BlastRadius, SuggestsNames) {
  const Graph graph = GraphOf(ShopMap());
  EXPECT_THAT([&] { FindBlastRadius(graph, "Ordres"); },
              ThrowsMessage<UnknownName>(HasSubstr("did you mean orders?")));
  EXPECT_THAT([&] { FindBlastRadius(graph, "web", NameType::kHost); },
              ThrowsMessage<UnknownName>(HasSubstr("no host")));
}

TEST(BlastRadius, NamesWhoMayBeBehindPooledOrUnresolvedTraffic) {
  pb::Map map = ShopMap();
  pb::Unexplained& pool = *map.add_unexplained();
  pool.set_host("app2");
  pool.set_to("ledger");
  pool.set_transport("pooled");
  // `orders` runs there too, but its call is proved.
  EXPECT_THAT(FindBlastRadius(GraphOf(map), "ledger").suspects(),
              testing::UnorderedElementsAre("auth", "reports"));
  EXPECT_EQ(FindBlastRadius(GraphOf(map), "ledger", std::nullopt, 1).suspect_count(), 2);
}

TEST(BlastRadius, ANamedProgramIsShownAsItselfAndMakesNoSuspectsOfItsNeighbours) {
  pb::Map map = ShopMap();
  const pb::BlastRadius before = FindBlastRadius(GraphOf(map), "ledger");
  pb::Unexplained& calls = *map.add_unexplained();
  calls.set_host("app2");
  calls.set_owner("backup.service");
  calls.set_to("ledger");
  const pb::BlastRadius answer = FindBlastRadius(GraphOf(map), "ledger");
  EXPECT_EQ(answer.suspect_count(), before.suspect_count());
  EXPECT_EQ(
      std::ranges::count(answer.other_clients(), "backup.service", &pb::BlastRadius::OtherClient::owner), 1);
}

TEST(BlastRadius, AProgramMayBeAServiceOfItsHostThatIsNeverSeen) {
  pb::Map map = ShopMap();
  pb::Catalog::Service& ghost = *map.mutable_catalog()->add_services();
  ghost.set_name("ghost");
  ghost.set_port(9999);
  ghost.add_hosts("app2");
  pb::Unexplained& calls = AddSeen(map, "", "ledger");
  calls.set_host("app2");
  calls.set_owner("python3");
  EXPECT_THAT(FindBlastRadius(GraphOf(map), "ledger").suspects(), testing::Contains("ghost"));
}

TEST(BlastRadius, AFlowOfUnknownDirectionIsAGapAndNoCall) {
  pb::Map map;
  AddSeen(map, "registrar", "proxy").set_doubt(pb::DIRECTION);
  const pb::BlastRadius answer = FindBlastRadius(GraphOf(map), "proxy");
  EXPECT_EQ(answer.affected_size() + answer.suspect_count(), 0);
  EXPECT_THAT(answer.unknowns().notes(), testing::Contains(HasSubstr("such as registrar")));
}

TEST(BlastRadius, AChainIsAsStrongAsItsWeakestStep) {
  pb::Map map;
  AddEdge(map, "api", "db").mutable_waits();
  AddEdge(map, "logger", "db").set_calls_per_request(1);
  AddEdge(map, "front", "logger").mutable_waits();
  AddEdge(map, "both", "db");
  AddEdge(map, "both", "api").mutable_waits();
  AddSeen(map, "batch", "api");
  AddEdge(map, "cron", "batch").mutable_waits();
  pb::Unexplained& shared = *map.add_unexplained();
  shared.set_host("h");
  shared.set_to("cron");
  shared.add_candidates("tenant");
  AddSeen(map, "user", "tenant");
  const pb::BlastRadius answer = FindBlastRadius(GraphOf(map), "db");
  EXPECT_THAT(Summary(answer), ElementsAre("waits 0.00 api>db", "waits 0.00 both>api>db",
                                           "calls 0.00 logger>db", "calls 0.00 front>logger>db",
                                           "seen 0.00 batch>api>db", "seen 0.00 cron>batch>api>db"));
  EXPECT_THAT(answer.suspects(), ElementsAre("tenant", "user"));
}

TEST(BlastRadius, ASenderWhoseDatagramsSeemNotToArriveIsOnlyASuspect) {
  pb::Map map;
  for (const char* transport : {"udp-one-way", "udp-unanswered", "udp-unconfirmed"})
    AddSeen(map, transport, "logs").set_transport(transport);
  const pb::BlastRadius answer = FindBlastRadius(GraphOf(map), "logs");
  EXPECT_THAT(Summary(answer), ElementsAre("seen 0.00 udp-one-way>logs"));
  EXPECT_THAT(answer.suspects(), ElementsAre("udp-unanswered", "udp-unconfirmed"));
}

TEST(BlastRadius, NamesClientsThatAreNoService) {
  std::vector<std::string> clients;
  const pb::BlastRadius answer = FindBlastRadius(GraphOf(ShopMap()), "ledger");
  for (const auto& other : answer.other_clients()) clients.push_back(other.client());
  EXPECT_THAT(clients, ElementsAre("cron1", "192.0.2.9"));
}

TEST(BlastRadius, AnAddressStandsForItsHost) {
  EXPECT_EQ(FindBlastRadius(GraphOf(ShopMap()), "fd00:0::1").name(), "db1");
  EXPECT_EQ(FindBlastRadius(GraphOf(ShopMap()), "10.0.1.1:5432").name(), "ledger");
}

TEST(BlastRadius, TakesSeveralNamesOfAnySortAtOnce) {
  const Graph graph = GraphOf(ShopMap());
  const pb::BlastRadius hosts = FindBlastRadius(graph, {.names = {"app1", "app2"}});
  EXPECT_EQ(hosts.summary(1), "Wholly down: orders, reports.");
  const pb::BlastRadius mixed = FindBlastRadius(graph, {.names = {"team=pay", "sec1"}});
  EXPECT_EQ(mixed.scope(), "any");
  EXPECT_EQ(mixed.down_count(), 4);
  EXPECT_THAT(Summary(mixed), ElementsAre("waits 0.50 web>orders", "seen 0.00 reports>auth"));
}

TEST(BlastRadius, ItsFirstLinesNameTheEntryPointsAndTeams) {
  EXPECT_THAT(FindBlastRadius(GraphOf(WithGains(ResolvedShopMap())), "ledger").summary(),
              testing::IsSupersetOf({"Services hit: 1 measured, 1 inferred, 1 possible.",
                                     "Entry points hit: web (20%, inferred).",
                                     "By team: pay (1 down, 1 hit), front (1 hit)."}));
  EXPECT_THAT([] { FindBlastRadius(GraphOf(ShopMap()), {.names = {"ledger"}, .by = "taem"}); },
              ThrowsMessage<UnknownName>(HasSubstr("did you mean team?")));
}

TEST(BlastRadius, RanksByRequestsHit) {
  pb::Map map;
  AddWait(map, "small", "db", 1);
  AddWait(map, "large", "db", 0.1);
  AddEdge(map, "huge", "db").set_calls_per_request(1);
  map.mutable_requests_per_s()->insert({{"small", 5}, {"large", 1000}, {"huge", 9000}});
  const pb::BlastRadius answer = FindBlastRadius(GraphOf(map), "db");
  EXPECT_THAT(Summary(answer),
              ElementsAre("waits 0.10 large>db", "waits 1.00 small>db", "calls 0.00 huge>db"));
  EXPECT_EQ(answer.affected(2).estimated_per_s(), 9000);
}

TEST(BlastRadius, ASlowdownGrowsWithTheCallsThatAreWaitedFor) {
  pb::Map map;
  AddWait(map, "orders", "db", 3).mutable_waits()->set_share(1);
  AddWait(map, "web", "orders", 0.5);
  AddEdge(map, "web", "db").set_calls_per_request(10);
  map.mutable_requests_per_s()->insert({{"web", 100}, {"orders", 50}});
  const pb::BlastRadius answer =
      FindBlastRadius(GraphOf(WithGains(map)), {.names = {"db"}, .slow_ms = ParseDelayMs("0.05s")});
  EXPECT_EQ(answer.affected(0).slower_ms(), 150);
  EXPECT_EQ(answer.affected(1).slower_ms(), 75);
  EXPECT_EQ(answer.affected(1).words().slower(), "~75 ms, up to 575 ms");
  for (const char* text : {"50", "-1ms", "0", "inf", "soon"}) EXPECT_THROW(ParseDelayMs(text), Error) << text;
}

TEST(BlastRadius, CallsThatMayRunSideBySideGiveNoEstimateOfASlowdown) {
  pb::Map map;
  AddWait(map, "web", "db", 6);
  map.mutable_requests_per_s()->insert({{"web", 100}, {"db", 600}});
  const auto hit = [&map] {
    return FindBlastRadius(GraphOf(map), {.names = {"db"}, .slow_ms = 50}).affected(0);
  };
  EXPECT_FALSE(hit().has_slower_ms());
  EXPECT_EQ(hit().words().slower(), "up to 300 ms");
  AddEdge(map, "web", "db", "depends").set_gain(1);
  EXPECT_EQ(hit().slower_ms(), 50);
}

TEST(BlastRadius, PathsThatMayRunSideBySideGiveNoEstimateOfASlowdown) {
  pb::Map map;
  for (const char* part : {"a", "b", "c"}) {
    AddWait(map, "web", part, 1);
    AddWait(map, part, "db", 1);
    (*map.mutable_requests_per_s())[part] = 100;
  }
  map.mutable_requests_per_s()->insert({{"web", 100}, {"db", 300}});
  const auto hit = [](const pb::Map& of) {
    const pb::BlastRadius answer = FindBlastRadius(GraphOf(of), {.names = {"db"}, .slow_ms = 50});
    return *std::ranges::find(answer.affected(), "web", &pb::BlastRadius::Hit::service);
  };
  EXPECT_FALSE(hit(map).has_slower_ms());
  EXPECT_EQ(hit(WithGains(map)).slower_ms(), 150);
}

TEST(BlastRadius, NamesAClientOfSeveralLostServicesOnce) {
  pb::Map map;
  for (const char* service : {"a", "b"}) AddSeen(map, "", service).set_client_address("192.0.2.1");
  EXPECT_THAT(FindBlastRadius(GraphOf(map), {.names = {"a", "b"}}).summary(),
              testing::Contains("Other clients: 192.0.2.1."));
}

TEST(BlastRadius, IdleTrafficThatAKnownCallerAccountsForMakesNoSuspects) {
  pb::Map map;
  AddEdge(map, "orders", "db");
  AddEdge(map, "neighbour", "cache");
  pb::Unexplained& traffic = AddSeen(map, "", "db");
  traffic.add_candidates("orders");
  traffic.add_candidates("neighbour");
  EXPECT_EQ(FindBlastRadius(GraphOf(map), "db").suspect_count(), 1) << "an unknown rate is not idle";
  traffic.mutable_few_calls()->set_whole(true);
  EXPECT_EQ(FindBlastRadius(GraphOf(map), "db").suspect_count(), 0);
  traffic.set_requests_per_s(1);
  EXPECT_THAT(FindBlastRadius(GraphOf(map), "db").suspects(), ElementsAre("neighbour"));
}

TEST(BlastRadius, MatchesTheTransitiveClosureOfRandomCyclicGraphs) {
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    pb::Map map;
    std::set<std::pair<std::string, std::string>> edges = {{"1", "0"}};
    while (edges.size() < 25) edges.emplace(std::to_string(random() % 15), std::to_string(random() % 15));
    for (const auto& [from, to] : edges)
      AddEdge(map, from, to, random() % 4 ? "calls" : "reaches").set_calls_per_request(0.5);
    std::set<std::string> expected = {"0"};
    for (size_t pass = 0; pass < edges.size(); ++pass) {
      for (const auto& [from, to] : edges) {
        if (expected.contains(to)) expected.insert(from);
      }
    }
    std::set<std::string> found = {"0"};
    const pb::BlastRadius answer = FindBlastRadius(GraphOf(map), "0");
    for (const auto& hit : answer.affected()) {
      EXPECT_TRUE(found.insert(hit.service()).second);
      EXPECT_EQ(hit.basis(), "possible");
      EXPECT_EQ(*hit.path().rbegin(), "0");
      for (int i = 1; i < hit.path_size(); ++i) EXPECT_TRUE(edges.contains({hit.path(i - 1), hit.path(i)}));
    }
    EXPECT_EQ(found, expected);
  }
}

TEST(BlastRadius, AShareIsMeasuredOnlyWhileItsCallsAreAsManyAsTheyWere) {
  for (const double then : {0.3, 1.0}) {
    for (const double now : {0.0, 0.3, 1.0}) {
      pb::Map map;
      pb::Edge::Waits& waits = *AddWait(map, "web", "db", now).mutable_waits();
      waits.set_share(0.3);
      waits.set_calls_per_request(then);
      const pb::BlastRadius::Hit hit = FindBlastRadius(GraphOf(map), "db").affected(0);
      EXPECT_EQ(hit.has_share(), now == then);
      EXPECT_NEAR(hit.share_range().high(), now == 0.3 ? 0.3 : 1, 0.001);
    }
  }
}

TEST(BlastRadius, TellsAHostWithNoAgentFromOneThatHasFallenSilent) {
  pb::Map map = WatchedShop();
  map.mutable_catalog()->mutable_hosts(3)->set_agentless(true);
  map.add_unheard_hosts("db1");
  map.add_silent_hosts("app1");
  EXPECT_THAT(FindBlastRadius(GraphOf(map), "auth").unknowns().summary(),
              testing::HasSubstr("calls on 1 silent host (app1); calls from 1 host with no agent"));
}

TEST(BlastRadius, WarnsThatTheMapHasStopped) {
  pb::Map map = ShopMap();
  map.mutable_stopped_since()->set_seconds(100);
  EXPECT_THAT(FindBlastRadius(GraphOf(map), "auth").unknowns().warnings(),
              testing::Contains(testing::HasSubstr("has not moved")));
}

}  // namespace
}  // namespace ripplemap::query
