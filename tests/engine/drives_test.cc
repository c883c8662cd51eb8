// The engine in a closed loop, on hosts that flow exporters record and whose agents only inject.
#include <gmock/gmock.h>

#include "mesh/generate/generate.h"
#include "mesh/model/semantics.h"
#include "tests/engine/closed_loop.h"

namespace ripplemesh {
namespace {

Mesh Exported(Mesh mesh) {
  ExportAll(mesh);
  return mesh;
}

Mesh KestrelShaped() {
  return Exported(GenerateMesh({.services = 60, .hosts = 24, .rate = 8000, .pooling = 0.1, .seed = 3}));
}

TEST(DrivesTest, FlowRecordsWithWrongClocksProveManyDueCalls) {
  const Outcome outcome = MapTruthfully(KestrelShaped(), 15 * kMinute);
  EXPECT_GE(outcome.score.due_driven.value(), 0.35);
  EXPECT_EQ(outcome.score.drives_by_workers, 0);
  EXPECT_THAT(outcome.Edges("calls"), testing::IsEmpty());
}

TEST(DrivesTest, APlaceboProvesNothing) {
  EXPECT_THAT(MapTruthfully(KestrelShaped(), 10 * kMinute, {.placebo = true, .threads = 2}).map.edges(),
              testing::IsEmpty());
}

TEST(DrivesTest, WhatPassesThroughAnAnswerIsNeverProved) {
  const sim::TrafficOptions calm = {.realism = {.stalls = false}, .threads = 2};
  const Outcome outcome = MapTruthfully(Exported(Load("meshes/swap-traps.json")), 10 * kMinute, calm);
  EXPECT_THAT(
      outcome.Edges("drives"),
      testing::IsSupersetOf({"sequel-n drives sequel-b", "call-after-answer-a drives call-after-answer-b"}));
  EXPECT_EQ(outcome.score.drives_by_workers, 0);
}

}  // namespace
}  // namespace ripplemesh
