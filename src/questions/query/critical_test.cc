#include "questions/query/critical.h"

#include <gmock/gmock.h>

#include <random>

#include "questions/query/blast_radius.h"
#include "questions/query/overview.h"
#include "questions/query/test_maps.h"

namespace ripplemap::query {
namespace {

using testing::ElementsAre;
using Row = pb::Ranking::Row;

std::vector<std::string> NamesIn(const auto& rows) {
  std::vector<std::string> names;
  for (const auto& row : rows) names.push_back(row.name());
  return names;
}

const Row& RowOf(const google::protobuf::RepeatedPtrField<Row>& rows, const std::string& name) {
  const auto found = std::ranges::find(rows, name, &Row::name);
  return found == rows.end() ? Row::default_instance() : *found;
}

TEST(Critical, RanksByTheServicesHitAndMarksSinglePoints) {
  const pb::Ranking ranking = RankByLoss(GraphOf(ShopMap()), {});
  EXPECT_THAT(NamesIn(ranking.services()),
              ElementsAre("auth", "ledger", "orders", "web", "admin", "reports"));
  const Row& ledger = ranking.services(1);
  EXPECT_EQ(ledger.hit_count(), 3);
  EXPECT_EQ(ledger.waiting_count(), 2);
  EXPECT_EQ(ledger.single_point(), "host");
  EXPECT_EQ(RowOf(ranking.services(), "orders").single_point(), "") << "it runs in two sites";
  EXPECT_EQ(RowOf(ranking.services(), "web").single_point(), "host") << "users need it";
  EXPECT_EQ(RowOf(ranking.services(), "reports").single_point(), "") << "nobody needs it";
  EXPECT_EQ(ranking.summary(0),
            "auth matters most: its loss would hit up to 4 of 6 services (map version 7).");
}

TEST(Critical, ACallerThatIsNotShownToWaitCountsHalf) {
  pb::Map map;
  for (const char* caller : {"a", "b", "c"}) AddEdge(map, caller, "queue");
  for (const char* caller : {"a", "b"}) AddWait(map, caller, "db", 1);
  EXPECT_EQ(RankByLoss(GraphOf(map), {}).services(0).name(), "db");
  EXPECT_EQ(RankByLoss(GraphOf(map), {.sort = "hit"}).services(0).name(), "queue");
}

TEST(Critical, AHostsLossSpreadsOnlyFromWhatRunsNowhereElse) {
  const pb::Ranking ranking = RankByLoss(GraphOf(ShopMap()), {});
  const Row& worst = ranking.hosts(0);
  EXPECT_EQ(worst.name(), "sec1");
  EXPECT_THAT(worst.down(), ElementsAre("auth", "admin"));
  EXPECT_EQ(worst.hit_count(), 3) << "admin is down, and counts once";
  const Row& shared = RowOf(ranking.hosts(), "app1");
  EXPECT_EQ(shared.weakened_count(), 1);
  EXPECT_EQ(shared.hit_count(), 0);
  EXPECT_EQ(shared.single_point(), "");
  EXPECT_THAT(RowOf(ranking.sites(), "west").down(), ElementsAre("ledger", "reports"));
}

TEST(Critical, UsersRequestsCountOnceWherePathsMeet) {
  pb::Map map;
  for (const auto& [name, rate] : {std::pair("web", 100), {"a", 100}, {"b", 80}, {"db", 180}, {"rare", 8}})
    (*map.mutable_requests_per_s())[name] = rate;
  AddWait(map, "web", "a", 1);
  AddWait(map, "web", "b", 0.8);
  AddWait(map, "a", "db", 1);
  AddWait(map, "b", "db", 1);
  AddWait(map, "b", "rare", 0.1);
  AddEdge(map, "db", "unknown");
  const pb::Ranking ranking = RankByLoss(GraphOf(map), {});
  EXPECT_DOUBLE_EQ(RowOf(ranking.services(), "db").users_per_s(), 100);
  EXPECT_DOUBLE_EQ(RowOf(ranking.services(), "rare").users_per_s(), 8);
  EXPECT_FALSE(RowOf(ranking.services(), "unknown").has_users_per_s());
  EXPECT_THAT(NamesIn(ranking.entry_points()), ElementsAre("web"));
}

TEST(Critical, UsersAreNotCappedByAGuessFromConnectionsNorRuledOutBehindACallInDoubt) {
  pb::Map map = WatchedShop();
  AddWait(map, "web", "orders", 1);
  (*map.mutable_requests_per_s())["orders"] = 0.1;
  (*map.mutable_request_ranges())["orders"].set_low(0.05);
  On("app1", "", AddSeen(map, "", "auth")).set_requests_per_s(10);
  AddWait(map, "auth", "ledger", 1);
  const pb::Ranking ranking = RankByLoss(GraphOf(map), {});
  EXPECT_EQ(RowOf(ranking.services(), "orders").words().users_per_s(), "~10");
  for (const char* name : {"auth", "ledger"}) {
    EXPECT_EQ(RowOf(ranking.services(), name).words().users_per_s(), "up to 10");
    EXPECT_EQ(RowOf(ranking.services(), name).single_point(), "host");
  }
}

TEST(Critical, SortsAndFilters) {
  const Graph graph = GraphOf(ShopMap());
  const auto names = [&](const RankingQuestion& question) {
    return NamesIn(RankByLoss(graph, question).services());
  };
  EXPECT_THAT(names({.sort = "requests", .limit = 2}), ElementsAre("web", "orders"));
  EXPECT_THAT(names({.sort = "name", .reverse = true, .limit = 2}), ElementsAre("web", "reports"));
  EXPECT_THAT(names({.match = "ER"}), ElementsAre("ledger", "orders"));
  EXPECT_THAT(names({.single_points = true, .group = "pay"}), ElementsAre("ledger"));
  EXPECT_THAT(names({.group = "west", .by = "site"}), ElementsAre("ledger", "reports"));
  EXPECT_THAT(names({.list = "hosts"}), ElementsAre());
  EXPECT_THROW(names({.group = "pey"}), UnknownName);
  EXPECT_THROW(names({.by = "tema"}), UnknownName);
  EXPECT_THAT(RankByLoss(GraphOf({}), {}).summary(0), testing::StartsWith("No service is known"));
}

// More services than one piece of the work takes, with a few rings.
TEST(Critical, ItsCountsAreThoseOfTheBlastRadii) {
  constexpr int kServices = 5000;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  pb::Map map;
  std::set<std::pair<int, int>> pairs;
  for (int from = 0; from < kServices; ++from) {
    for (int i = 0; i < 2; ++i) pairs.emplace(from, (from + kServices - 20 + random() % 400) % kServices);
  }
  for (const auto& [from, to] : pairs) {
    if (from == to || (to < 400 && from > 1000)) continue;
    const auto [caller, callee] = std::pair(std::to_string(from), std::to_string(to));
    const uint32_t sort = random() % 10;
    sort < 6 ? AddWait(map, caller, callee, 1) : AddEdge(map, caller, callee);
    if (sort < 9) continue;
    pb::Trace& trace = *map.add_traces();
    trace.set_from(caller);
    trace.set_to(callee);
    trace.set_ignored(true);
  }
  const Graph graph = GraphOf(map);
  const pb::Ranking ranking = RankByLoss(graph, {});
  ASSERT_GT(ranking.services(0).hit_count(), 1000);
  for (int i = 0; i < ranking.services_size(); i += 50) {
    const Row& row = ranking.services(i);
    const pb::BlastRadius blast = FindBlastRadius(graph, row.name());
    EXPECT_EQ(row.hit_count(),
              std::ranges::count(blast.affected(), false, &pb::BlastRadius::Hit::no_delay_passed));
    EXPECT_EQ(row.waiting_count(), blast.waits_count());
  }
}

TEST(Overview, AnOpenedGroupHasItsServicesAndTheGroupsAroundThem) {
  const pb::Overview::Opened opened = ViewOverview(GraphOf(ShopMap()), "label:team", "pay").opened();
  EXPECT_THAT(NamesIn(opened.nodes()), ElementsAre("ledger", "orders", "front", ""));
  std::vector<std::string> links;
  for (const pb::Overview::Link& link : opened.links())
    links.push_back(fmt::format("{}>{} {}", opened.nodes(link.from()).name(), opened.nodes(link.to()).name(),
                                link.edges()));
  EXPECT_THAT(links, testing::UnorderedElementsAre("front>orders 2", "orders>ledger 1", "orders> 1"));
}

}  // namespace
}  // namespace ripplemap::query
