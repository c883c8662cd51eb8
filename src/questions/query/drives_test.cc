// How the answers use `drives` edges.
#include <gmock/gmock.h>

#include "questions/query/blast_radius.h"
#include "questions/query/dependencies.h"
#include "questions/query/export.h"
#include "questions/query/test_maps.h"
#include "questions/query/why.h"

namespace ripplemap::query {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

// web waits for orders, which drives ledger.
pb::Map DrivenShop() {
  pb::Map map = WatchedShop();
  AddWait(map, "web", "orders", 1);
  AddEdge(map, "orders", "ledger", "drives");
  return map;
}

TEST(Drives, ABlastRadiusFollowsThemAndSaysWhatTheyDoNotShow) {
  const pb::BlastRadius answer = FindBlastRadius(GraphOf(DrivenShop()), "ledger");
  EXPECT_EQ(answer.drives_count(), 2);
  EXPECT_EQ(answer.calls_count() + answer.waits_count(), 0);
  EXPECT_THAT(answer.unknowns().warnings(), Contains(HasSubstr("neither which program")));
}

TEST(Drives, WhatLiesBehindOneIsOnlyAPossibleDependency) {
  const pb::Dependencies answer = FindDependencies(GraphOf(DrivenShop()), "web");
  ASSERT_EQ(answer.dependencies_size(), 2);
  const pb::BlastRadius::Hit& ledger = answer.dependencies(1);
  EXPECT_EQ(ledger.basis(), "possible");
  EXPECT_EQ(ledger.dependence(), "drives");
  EXPECT_THAT(ledger.path(), ElementsAre("web", "orders", "ledger"));
}

TEST(Drives, OneIsNeverToldAsACallWithoutItsGrounds) {
  pb::Map map = DrivenShop();
  EXPECT_THAT(ExplainPair(GraphOf(map), "orders", "ledger", {}).verdict(),
              HasSubstr("nothing shows which program"));
  EXPECT_THAT(ToGraphMl(GraphOf(map), kDefaultExportKinds), HasSubstr(">drives<"));
  AddEdge(map, "orders", "ledger").set_grounds("dedicated");
  EXPECT_THAT(ExplainPair(GraphOf(map), "orders", "ledger", {}).verdict(), HasSubstr("rests on the catalog"));
}

}  // namespace
}  // namespace ripplemap::query
