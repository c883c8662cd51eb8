// The engine in a closed loop, on hosts whose records don't name each call's service.
#include <gmock/gmock.h>

#include "tests/engine/closed_loop.h"

namespace ripplemesh {
namespace {

using ripplemap::Sensor;
using testing::ElementsAre;
using testing::IsEmpty;

Mesh LoadWith(Sensor sensor, const std::string& path) {
  Mesh mesh = Load(path);
  for (Host& host : mesh.hosts) host.sensor = sensor;
  return mesh;
}

double DueRecall(const Mesh& mesh) { return MapTruthfully(mesh, 5 * kMinute).score.due_recall.value(); }

TEST(AttributionTest, RequestsFallIntoNoTrap) {
  EXPECT_GT(DueRecall(LoadWith(Sensor::kRequests, "meshes/traps.json")), 0.47);
  EXPECT_GT(DueRecall(LoadWith(Sensor::kRequests, "meshes/hard-traps.json")), 0.58);
  EXPECT_GT(DueRecall(LoadWith(Sensor::kRequests, "meshes/route-traps.json")), 0.18);
}

TEST(AttributionTest, ConnectionsFallIntoNoTrap) {
  EXPECT_GT(DueRecall(LoadWith(Sensor::kConnections, "meshes/traps.json")), 0.27);
  EXPECT_GT(DueRecall(LoadWith(Sensor::kConnections, "meshes/hard-traps.json")), 0.08);
}

TEST(AttributionTest, NewConnectionsAreEnoughToTellNeighboursApart) {
  const Outcome outcome =
      MapTruthfully(LoadWith(Sensor::kConnections, "tests/exports/mesh.json"), 2 * kMinute);
  EXPECT_THAT(outcome.Edges("calls"),
              ElementsAre("auth calls users", "front calls orders", "orders calls auth"));
}

// A held SYN stops orders too, which could then have made the call.
TEST(AttributionTest, ConnectionsFromItsOwnHostAloneLeaveAServicesCallUnresolved) {
  Mesh mesh = LoadWith(Sensor::kConnections, "tests/exports/mesh.json");
  std::erase_if(mesh.clients, [](const auto& client) { return client.name == "login"; });
  const Outcome outcome = MapTruthfully(mesh, 4 * kMinute);
  EXPECT_THAT(outcome.Edges("calls"), ElementsAre("front calls orders", "orders calls auth"));
  std::vector<std::string> unresolved;
  for (const pb::Unresolved& entry : outcome.map.unresolved())
    unresolved.push_back(entry.from() + " " + entry.to());
  EXPECT_THAT(unresolved, testing::Contains("auth users"));
}

TEST(AttributionTest, ANeighboursCallIsListedWithItsSuspect) {
  const Outcome outcome = MapTruthfully(LoadWith(Sensor::kRequests, "tests/exports/mesh.json"), 4 * kMinute);
  ASSERT_EQ(outcome.map.unresolved_size(), 1);
  const pb::Unresolved& entry = outcome.map.unresolved(0);
  EXPECT_EQ(entry.from(), "orders");
  EXPECT_EQ(entry.to(), "users");
  EXPECT_THAT(entry.suspects(), ElementsAre("auth"));
  EXPECT_THAT(entry.remedy(), testing::HasSubstr("default sensor"));
}

TEST(AttributionTest, FindsNothingIfMarksHoldNothing) {
  for (const Sensor sensor : {Sensor::kRequests, Sensor::kConnections}) {
    const Outcome outcome =
        MapTruthfully(LoadWith(sensor, "meshes/demo.json"), 10 * kMinute, {.placebo = true});
    EXPECT_THAT(outcome.tests, IsEmpty());
    EXPECT_THAT(outcome.map.unresolved(), IsEmpty());
  }
}

}  // namespace
}  // namespace ripplemesh
