#include <gmock/gmock.h>

#include <cmath>
#include <sstream>

#include "mesh/baselines/curve.h"
#include "mesh/baselines/methods.h"
#include "mesh/baselines/sweep.h"
#include "mesh/model/field.h"
#include "mesh/model/mesh_catalog.h"
#include "mesh/model/mesh_file.h"
#include "mesh/score/score.h"
#include "mesh/sim/loop/simulation.h"
#include "plumbing/base/error.h"

namespace ripplemesh::baselines {
namespace {

using ::testing::DoubleEq;
using ::testing::FieldsAre;
using ::testing::UnorderedElementsAre;

enum : ServiceId { kFront, kNeighbour, kBack };

// The front calls the back. Its neighbour, on only one of its hosts, calls nothing.
const Mesh kMesh = ParseMesh(R"({"format": 1, "sites": ["s"],
  "hosts": [{"name": "h0", "site": "s", "clock": {"offset_ms": -7.5, "drift_ppm": 200}},
            {"name": "h1", "site": "s"}, {"name": "h2", "site": "s"}, {"name": "h3", "site": "s"},
            {"name": "h4", "site": "s"}, {"name": "edge", "site": "s"}],
  "services": [
    {"name": "front", "port": 1, "hosts": ["h0", "h1", "h2", "h3"], "endpoints": {
      "e": [{"work": {"median_ms": 0.3}}, {"calls": [{"to": "back/e"}]}]}},
    {"name": "neighbour", "port": 2, "hosts": ["h0", "h4"], "endpoints": {"e": []}},
    {"name": "back", "port": 3, "hosts": ["h4"], "endpoints": {"e": [{"work": {"median_ms": 1}}]}}],
  "clients": [
    {"name": "a", "hosts": ["edge"], "rate": 400, "steps": [{"calls": [{"to": "front/e"}]}]},
    {"name": "b", "hosts": ["edge"], "rate": 200, "steps": [{"calls": [{"to": "neighbour/e"}]}]}]})");

MapScore ScoreAfterAMinute(std::string_view name, bool placebo) {
  const auto method = MakeBaselineMethod(name, kMesh, {});
  ripplemap::pb::Map map;
  sim::Simulate(kMesh, *method, {.seconds = 60, .traffic = {.placebo = placebo}},
                [&](const sim::Publication& round) { map = round.map.value_or(map); });
  return Scorer(kMesh).Score(map);
}

TEST(Baselines, EachFindsAnEasyCallAndNothingElse) {
  for (const std::string& name : BaselineNames()) {
    const MapScore score = ScoreAfterAMinute(name, false);
    EXPECT_THAT(score.due_recall, FieldsAre(1, 1)) << name;
    EXPECT_EQ(score.FalseClaims(), 0) << name;
  }
}

TEST(Windows, FindNothingWithoutHolds) {
  EXPECT_EQ(ScoreAfterAMinute("windows", true).kinds[kCalls].false_claims.whole, 0);
}

TEST(NsdMiner, SharesAFlowAmongThoseThatEncloseIt) {
  const Catalog catalog(MeshCatalog(kMesh));
  const auto miner = MakeNsdMiner(catalog);
  Flows flows;
  for (Micros at = 0; at < 100'000; at += 1000) {
    flows.inbound.push_back({.start = at, .end = at + 500, .service = kFront});
    flows.inbound.push_back({.start = at + 10, .end = at + 210, .service = kNeighbour});
    flows.outbound.push_back({.start = at + 20, .end = at + 120, .service = kBack});  // within both
    flows.outbound.push_back({.start = at + 30, .end = at + 330, .service = kBack});  // within the front's
    flows.outbound.push_back({.start = at + 40, .end = at + 640, .service = kBack});  // within neither
  }
  miner->Analyze({.host = 0}, flows);
  EXPECT_THAT(miner->Rank().front().candidates,
              UnorderedElementsAre(FieldsAre(kFront, kBack, DoubleEq(std::log(150) / std::log(100))),
                                   FieldsAre(kNeighbour, kBack, DoubleEq(std::log(50) / std::log(100)))));
}

TEST(Curve, NeverSplitsATie) {
  const std::vector<CallEdge> truth = {
      {.from = 0, .to = 1, .due = true}, {.from = 0, .to = 2, .due = true}, {.from = 1, .to = 2}};
  const Curve curve({{0, 1, 9}, {0, 2, 5}, {2, 0, 5}, {1, 2, 1}, {2, 1, 0}}, truth);
  EXPECT_THAT(curve.BestRecall(1e-4), FieldsAre(9, 1, 1, 1));
  EXPECT_THAT(curve.BestPrecision(2), FieldsAre(1, 4, 3, 2));
  EXPECT_EQ(curve.BestPrecision(3).published, 0);
  EXPECT_EQ(curve.Balanced().threshold, 1);
  EXPECT_EQ(curve.Significant(1e-4).threshold, 5);
}

TEST(Owners, ListACallOnlyIfItsOwnerIsKnownAndAreNotBlamedForBackgroundCalls) {
  Mesh mesh = kMesh;
  mesh.clients.push_back(
      {.hosts = {0}, .steps = {CallsStep{{{.service = kBack}}}}, .rate = 900, .process = "neighbour"});
  const auto strict_recall = [&] {
    std::stringstream out;
    Sweep(mesh, {.methods = {"owners"}, .seconds = {10}}, out);
    std::string line;
    std::getline(out, line);
    return ParseJson(line)["strict"]["recall"];
  };
  EXPECT_EQ(strict_recall(), 1);
  for (Host& host : mesh.hosts) host.sensor = ripplemap::Sensor::kRequests;
  EXPECT_EQ(strict_recall(), 0);
}

TEST(Sweep, WritesALineForEachSettingAndTime) {
  std::stringstream out;
  Sweep(kMesh, {.methods = {"windows", "nsdminer"}, .widths_ms = {5}, .seconds = {10, 60}}, out);
  std::vector<Json> lines;
  for (std::string line; std::getline(out, line);) lines.push_back(ParseJson(line));
  ASSERT_EQ(lines.size(), 6);
  EXPECT_EQ(lines[1]["seconds"], 60);
  EXPECT_EQ(lines[1]["ripples"]["due_recall"], 1);
  EXPECT_EQ(lines[4]["strict"]["due_recall"], 1);
  EXPECT_THROW(Sweep(kMesh, {.seconds = {12}}, out), ripplemap::Error);
}

}  // namespace
}  // namespace ripplemesh::baselines
