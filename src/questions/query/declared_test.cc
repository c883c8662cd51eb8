#include "questions/query/declared.h"

#include <gmock/gmock.h>

#include "formats/catalog_file/csv.h"
#include "questions/query/blast_radius.h"
#include "questions/query/critical.h"
#include "questions/query/dependencies.h"
#include "questions/query/export.h"
#include "questions/query/overview.h"
#include "questions/query/test_maps.h"

namespace ripplemap::query {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::UnorderedElementsAre;

// web calls orders, which calls auth, which calls ledger. An experiment has shown that web waits for ledger.
class DeclaredTest : public testing::Test {
 protected:
  DeclaredTest() : map_(WatchedShop()) {
    AddWait(map_, "web", "orders", 1);
    AddEdge(map_, "orders", "auth").set_calls_per_request(1);
    AddWait(map_, "auth", "ledger", 1);
    AddEdge(map_, "web", "ledger", "depends").set_gain(1);
  }

  void Declare(const std::string& from, const std::string& to, bool optional, const std::string& note = "") {
    pb::Catalog::DeclaredCall& call = *map_.mutable_catalog()->add_declared();
    call.set_from(from);
    call.set_to(to);
    call.set_optional(optional);
    call.set_note(note);
  }

  pb::BlastRadius Blast(const std::string& name, double slow_ms = 0) const {
    return FindBlastRadius(GraphOf(map_), {.names = {name}, .slow_ms = slow_ms});
  }

  static std::vector<std::string> Rows(const auto& hits) {
    std::vector<std::string> rows;
    for (const pb::BlastRadius::Hit& hit : hits) rows.push_back(hit.service() + (hit.optional() ? "?" : ""));
    return rows;
  }

  pb::Map map_;
};

TEST_F(DeclaredTest, AFailureStopsAtAnOptionalCallThoughAMeasuredWaitSpansIt) {
  Declare("orders", "auth", true, "uses its cache");
  const pb::BlastRadius failure = Blast("ledger");
  EXPECT_THAT(Rows(failure.affected()), ElementsAre("auth"));
  ASSERT_EQ(failure.optional_calls_size(), 1);
  EXPECT_EQ(failure.optional_calls(0).note(), "uses its cache");
  EXPECT_THAT(Blast("auth").summary(), Contains(HasSubstr("the failure stops at: orders -> auth")));
  EXPECT_THAT(Blast("auth").summary(), Not(Contains(HasSubstr("no record"))));
  EXPECT_EQ(RankByLoss(GraphOf(map_), {.match = "ledger"}).services(0).hit_count(), 1);
}

TEST_F(DeclaredTest, ASlowDownPassesItUnchanged) {
  const pb::BlastRadius before = Blast("ledger", 50);
  Declare("orders", "auth", true);
  const pb::BlastRadius after = Blast("ledger", 50);
  EXPECT_THAT(Rows(after.affected()), UnorderedElementsAre("auth", "orders?", "web?"));
  for (int i = 0; i < after.affected_size(); ++i)
    EXPECT_EQ(after.affected(i).words().slower(), before.affected(i).words().slower());
  EXPECT_THAT(Rows(FindDependencies(GraphOf(map_), "web").dependencies()),
              UnorderedElementsAre("orders", "auth?", "ledger?"));
}

TEST_F(DeclaredTest, AnotherPathStillCarriesTheFailureAndOnlyItsShare) {
  Declare("orders", "auth", true);
  AddWait(map_, "orders", "ledger", 0.25);
  const pb::BlastRadius failure = Blast("ledger");
  EXPECT_THAT(Rows(failure.affected()), UnorderedElementsAre("auth", "orders", "web"));
  EXPECT_EQ(
      std::ranges::find(failure.affected(), "orders", &pb::BlastRadius::Hit::service)->estimated_share(),
      0.25);
}

TEST_F(DeclaredTest, SoDoesAWaitThatNoCallsExplain) {
  Declare("orders", "auth", true);
  Declare("admin", "reports", true);
  AddEdge(map_, "admin", "ledger", "depends").set_gain(1);
  EXPECT_THAT(Rows(Blast("ledger").affected()), UnorderedElementsAre("auth", "admin"));
}

TEST_F(DeclaredTest, ItSaysWhenATestDisagrees) {
  Declare("auth", "ledger", true);
  Declare("admin", "ledger", true);
  const pb::BlastRadius failure = Blast("ledger");
  ASSERT_EQ(failure.optional_calls_size(), 2);
  EXPECT_THAT(failure.optional_calls(0).contradiction(), HasSubstr("auth is proved to wait"));
  EXPECT_EQ(failure.optional_calls(1).contradiction(), "");
  pb::Removal& removal = *map_.add_removed();
  removal.set_from("admin");
  removal.set_to("ledger");
  removal.set_kind("calls");
  EXPECT_THAT(Blast("ledger").optional_calls(1).contradiction(), HasSubstr("no longer made"));
}

TEST_F(DeclaredTest, ExportsAndTheOverviewHaveItOnceAndNeverAsProved) {
  Declare("orders", "auth", true, "=HYPERLINK(1), \"a\"");
  Declare("admin", "reports", false, "007");
  Declare("admin", "nobody", false);
  const Graph graph = GraphOf(map_);
  EXPECT_THAT(ToDot(graph, kDefaultExportKinds), HasSubstr(R"("admin" -> "reports" [kind=declared)"));
  EXPECT_THAT(ToGraphMl(graph, kDefaultExportKinds), HasSubstr(">declared<"));
  EXPECT_THAT(ToBackstage(graph, kDefaultExportKinds), HasSubstr("component:default/reports"));
  const std::string csv = ToEdgeCsv(graph, kDefaultExportKinds);
  EXPECT_THAT(
      csv,
      HasSubstr("\norders,auth,calls,yes,,yes,\"'=HYPERLINK(1), \"\"a\"\"\",,service,service,pay,,8002,"));
  EXPECT_THAT(csv, HasSubstr("\nadmin,reports,declared,no,,no,'007,"));
  const std::vector<CsvRow> rows = ParseCsv(csv.substr(0, csv.size() - 1), ',').rows;
  EXPECT_EQ(rows.size(), 5);
  EXPECT_THAT(rows, testing::Each(testing::SizeIs(rows[0].size())));
  const pb::Overview overview = ViewOverview(graph, "service");
  const auto link = std::ranges::find(overview.links(), 1, &pb::Overview::Link::declared);
  ASSERT_NE(link, overview.links().end());
  EXPECT_EQ(link->edges() + link->seen(), 0);
  EXPECT_EQ(overview.groups(link->to()).name(), "reports");
}

}  // namespace
}  // namespace ripplemap::query
