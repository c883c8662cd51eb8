// How each answer shows a `depends` edge.
#include <gmock/gmock.h>

#include "questions/query/blast_radius.h"
#include "questions/query/browse.h"
#include "questions/query/diff.h"
#include "questions/query/export.h"
#include "questions/query/test_maps.h"
#include "questions/query/why.h"

namespace ripplemap::query {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

pb::Map ChainWithGain(double gain) {
  pb::Map map;
  AddEdge(map, "web", "orders");
  AddSeen(map, "orders", "store");
  pb::Edge& edge = AddEdge(map, "web", "store", "depends");
  edge.set_experiment("e-9");
  edge.set_gain(gain);
  edge.set_gain_low(gain - 0.25);
  edge.set_gain_high(gain + 0.25);
  return map;
}

TEST(Depends, MakesAHitMeasuredThoughNoStepIsProvedToWait) {
  const pb::BlastRadius::Hit hit = FindBlastRadius(GraphOf(ChainWithGain(1)), "store").affected(0);
  EXPECT_THAT(hit.path(), ElementsAre("web", "orders", "store"));
  EXPECT_EQ(hit.dependence() + " " + hit.basis() + " " + hit.experiment(), "waits measured e-9");
  EXPECT_EQ(hit.gain_low(), 0.75);
  EXPECT_FALSE(hit.path_has_gaps());
}

TEST(Depends, NeedsNoCallAndIsNone) {
  pb::Map map = ChainWithGain(1);
  map.clear_unexplained();
  EXPECT_TRUE(FindBlastRadius(GraphOf(map), "store").affected(0).path_has_gaps());
  const pb::ServiceView view = ViewService(GraphOf(map), "store", 10);
  EXPECT_EQ(view.dependent_count(), 1);
  EXPECT_EQ(view.caller_count(), 0);
}

pb::Trace& AddTrace(pb::Map& map, const char* from, const char* to) {
  pb::Trace& trace = *map.add_traces();
  trace.set_from(from);
  trace.set_to(to);
  return trace;
}

TEST(Depends, ATraceGivesAnInferredRowForItsOwnPairAlone) {
  pb::Map map;
  AddEdge(map, "web", "orders");
  AddEdge(map, "orders", "store");
  AddTrace(map, "web", "store");
  const pb::BlastRadius radius = FindBlastRadius(GraphOf(map), "store");
  EXPECT_THAT(radius.affected(0).path(), ElementsAre("web", "orders", "store"));
  EXPECT_EQ(radius.affected(0).basis(), "inferred");
  EXPECT_TRUE(radius.affected(0).traced());
  EXPECT_EQ(radius.affected(1).basis(), "possible");
  EXPECT_THAT(ExplainPair(GraphOf(map), "web", "store", {}).verdict(), HasSubstr("A wait is traced"));
}

TEST(Depends, ATraceIsNoStepOfAnInference) {
  pb::Map map;
  AddEdge(map, "web", "orders", "depends");
  AddEdge(map, "orders", "store");
  AddTrace(map, "orders", "store");
  const pb::BlastRadius radius = FindBlastRadius(GraphOf(map), "store");
  EXPECT_EQ(radius.affected(0).dependence() + " " + radius.affected(0).basis(), "calls inferred");
  EXPECT_EQ(radius.affected(1).basis(), "possible");
  EXPECT_EQ(radius.waits_count(), 0);
}

TEST(Depends, NoDelayPassesACallWhoseRepliesAreIgnored) {
  pb::Map map;
  AddEdge(map, "web", "orders");
  AddEdge(map, "orders", "store");
  AddTrace(map, "orders", "store").set_ignored(true);
  EXPECT_EQ(FindBlastRadius(GraphOf(map), "store").no_delay_count(), 2);
  AddEdge(map, "orders", "store", "depends");
  EXPECT_EQ(FindBlastRadius(GraphOf(map), "store").no_delay_count(), 0);
}

TEST(Depends, IsExplainedAndExportedWithItsInterval) {
  const Graph graph = GraphOf(ChainWithGain(1));
  EXPECT_EQ(ExplainPair(graph, "web", "store", {}).verdict(),
            "web depends on store: each millisecond of delay at store adds 1.00 (0.75 to 1.25) ms to its "
            "mean latency.");
  EXPECT_THAT(ToGraphMl(graph, std::vector<std::string>{"depends"}), HasSubstr(">1.25<"));
}

// As at a handler that pads its answers, whose calls are counted long before holds show that no delay passes.
TEST(Depends, AGainThatIsNotShownIsMarkedAsAGuess) {
  pb::Map map = ChainWithGain(1);
  for (pb::Edge& edge : *map.mutable_edges()) edge.set_gain_low(0);
  const Graph graph = GraphOf(map);
  const pb::Why why = ExplainPair(graph, "web", "store", {});
  EXPECT_THAT(why.verdict(), HasSubstr("adds ~1 (up to 1.3) ms"));
  EXPECT_THAT(why.unknowns().notes(), testing::Contains(HasSubstr("pads its answers")));
  const pb::BlastRadius answer = FindBlastRadius(graph, "store");
  EXPECT_EQ(std::ranges::find(answer.affected(), "web", &pb::BlastRadius::Hit::service)->words().gain(),
            "~1 (up to 1.3)");
}

TEST(Depends, ItsPathGoesThroughTheServicesThatWaitToo) {
  pb::Map map;
  for (const char* middle : {"a", "b"}) {
    AddEdge(map, "gate", middle);
    AddEdge(map, middle, "proxy");
  }
  AddEdge(map, "proxy", "store");
  for (const char* caller : {"gate", "b"}) AddEdge(map, caller, "store", "depends");
  const pb::BlastRadius answer = FindBlastRadius(GraphOf(map), "store");
  EXPECT_THAT(std::ranges::find(answer.affected(), "gate", &pb::BlastRadius::Hit::service)->path(),
              testing::ElementsAre("gate", "b", "proxy", "store"));
}

// Worst cases multiply along the paths of a large estate.
TEST(Depends, AnAbsurdUpperEndIsNoCeiling) {
  pb::Map map = ChainWithGain(1);
  for (pb::Edge& edge : *map.mutable_edges()) edge.set_gain_high(2e13);
  const Graph graph = GraphOf(map);
  EXPECT_THAT(ExplainPair(graph, "web", "store", {}).verdict(), HasSubstr("1.00 (at least 0.75)"));
  const pb::BlastRadius answer = FindBlastRadius(graph, "store");
  EXPECT_EQ(std::ranges::find(answer.affected(), "web", &pb::BlastRadius::Hit::service)->words().gain(),
            "1 (at least 0.75)");
}

TEST(Depends, HasChangedOnlyIfTheIntervalsPart) {
  const Graph before = GraphOf(ChainWithGain(1));
  EXPECT_EQ(FindDiff(before, GraphOf(ChainWithGain(1.4)), 10).change_count(), 0);
  EXPECT_EQ(FindDiff(before, GraphOf(ChainWithGain(2)), 10).changes(0).detail(),
            "the gain was 1.00 (0.75 to 1.25), and is 2.00 (1.75 to 2.25)");
}

}  // namespace
}  // namespace ripplemap::query
