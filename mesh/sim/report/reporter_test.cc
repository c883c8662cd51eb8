#include "mesh/sim/report/reporter.h"

#include <gmock/gmock.h>

#include <sstream>

#include "formats/mapfile/map_json.h"
#include "mesh/model/field.h"
#include "mesh/sim/traffic/test_support.h"
#include "plumbing/base/file.h"
#include "plumbing/base/testing.h"

namespace ripplemesh::sim {
namespace {

using testing::HasSubstr;

// a calls b throughout, c from 100 s, and d until 200 s.
class ReporterTest : public testing::Test {
 protected:
  // `callees` has a letter for each service that the version says a calls.
  void Publish(double seconds, std::string_view callees) {
    Publication round{.seconds = seconds, .map = ripplemap::pb::Map()};
    round.map->set_version(++version_);
    for (const char callee : callees) {
      ripplemap::pb::Edge& edge = *round.map->add_edges();
      edge.set_from("a");
      edge.set_to(std::string(1, callee));
      edge.set_kind("calls");
    }
    round.tests.emplace_back().set_experiment(fmt::format("e-{}", version_));
    reporter_.Observe(std::move(round));
  }

  Json Finish(const SimulationResult& result = {}) {
    reporter_.Finish(result);
    return Json::parse(ripplemap::ReadFile(folder_.path() / "summary.json"));
  }

  uint32_t VersionIn(const std::string& name) {
    return ripplemap::ReadMapFile(folder_.path() / name).version();
  }

  const Mesh mesh_ = TestMesh(
      OneEndpoint(
          'a', "h1",
          R"({"calls": [{"to": "b/e"}, {"to": "c/e", "from_s": 100}, {"to": "d/e", "until_s": 200}]})") +
          "," + OneEndpoint('b', "h2", "") + "," + OneEndpoint('c', "h2", "") + "," +
          OneEndpoint('d', "h2", ""),
      CallsA(100));
  ripplemap::TemporaryFolder folder_;
  std::ostringstream console_;
  Reporter reporter_{mesh_, {.seconds = 300}, folder_.path(), {5, 50, 300}, console_};
  uint32_t version_ = 0;
};

TEST_F(ReporterTest, ASnapshotIsTheNewestVersionReadableThen) {
  Publish(10, "b");
  Publish(50, "bd");
  Publish(55, "bd");
  Finish();
  EXPECT_EQ(VersionIn("map-5.json"), 0);
  EXPECT_EQ(VersionIn("map-50.json"), 2);
  EXPECT_EQ(VersionIn("map-300.json"), 3);
  EXPECT_EQ(VersionIn("map.json"), 3);
  EXPECT_THAT(ripplemap::ReadFile(folder_.path() / "tests.jsonl"), HasSubstr("\"e-3\""));
}

TEST_F(ReporterTest, AFalseClaimCountsOnceEvenIfALaterVersionIsRight) {
  Publish(10, "bc");
  Publish(15, "bcd");
  Publish(20, "bd");
  const Json versions = Finish()["all_versions"];
  EXPECT_EQ(versions["calls"]["false"], 1);
  EXPECT_EQ(versions["calls"]["published"], 3);
  EXPECT_EQ(versions["calls"]["worst_false_rate"], 0.5);
  EXPECT_EQ(versions["calls"]["true_edges_removed"], 0);
  EXPECT_THAT(console_.str(), HasSubstr("false at 10 s: a calls c"));
}

TEST_F(ReporterTest, TimesChangesAndTellsARightRemovalFromAWrongOne) {
  Publish(10, "bd");
  Publish(130, "bcd");
  Publish(210, "bcd");
  Publish(260, "c");
  const Json summary = Finish();
  EXPECT_EQ(summary["changes"][0]["to"], "c");
  EXPECT_EQ(summary["changes"][0]["noticed_after_s"], 30);
  EXPECT_EQ(summary["changes"][1]["change"], "vanished");
  EXPECT_EQ(summary["changes"][1]["noticed_after_s"], 60);
  EXPECT_EQ(summary["all_versions"]["calls"]["false"], 0);
  ASSERT_EQ(summary["all_versions"]["true_edges_removed"].size(), 1);
  EXPECT_EQ(summary["all_versions"]["true_edges_removed"][0]["to"], "b");
}

TEST_F(ReporterTest, AChangeThatTheMapMissedHasNoTime) {
  Publish(10, "bd");
  const Json summary = Finish();
  EXPECT_TRUE(summary["changes"][0]["noticed_after_s"].is_null());
  EXPECT_EQ(summary["timeline"].back()["calls"]["recall"], 0.5);
  EXPECT_THAT(console_.str(), HasSubstr("Calls that vanished: 0 of 1 noticed"));
}

TEST_F(ReporterTest, ReportsTheTrafficOfASimulation) {
  Network network(mesh_, IdealMachines());
  PlanTrials(mesh_, network, {.on_requests = 0.01});
  network.AdvanceTo(FromSeconds(300));
  const Json summary = Finish({network.Counters(), network.Calls()});
  EXPECT_NEAR(summary["holds"]["budget_used"], 0.5, 0.07);
  EXPECT_GT(summary["holds"]["user_requests_held_more"], 0);
  const Json& edge = summary["traffic"]["edges"][1];
  EXPECT_EQ(edge["to"], "c");
  EXPECT_NEAR(edge["connections_per_s"], 200.0 / 3, 0.01);
  EXPECT_NEAR(edge["lag_mean_ms"], 0.01 * 1.5, 0.003);
}

TEST_F(ReporterTest, RefusesASnapshotAfterTheEnd) {
  EXPECT_THAT([&] { Reporter(mesh_, {.seconds = 60}, folder_.path(), {61}, console_); },
              ripplemap::FailsWith("61 is after the end"));
}

}  // namespace
}  // namespace ripplemesh::sim
