#include "mesh/generate/generate.h"

#include <gtest/gtest.h>

#include "mesh/generate/shape.h"
#include "mesh/model/mesh_file.h"
#include "mesh/truth/relations.h"
#include "mesh/truth/snapshot.h"
#include "mesh/truth/traffic.h"

namespace ripplemesh {
namespace {

constexpr GenerateOptions kSmall{.services = 100, .hosts = 40, .rate = 50000};

TEST(Generate, HasKestrelsShape) {
  const Shape shape = MeasureShape(GenerateMesh({.seed = 7}));
  EXPECT_NEAR(shape.instances, 11000, 300);
  EXPECT_NEAR(shape.rate_p10, 1, 0.3);
  EXPECT_NEAR(shape.rate_median, 30, 5);
  EXPECT_NEAR(shape.connections, 2e6, 2e5);
  EXPECT_NEAR(shape.edges, 22000, 1000);
  EXPECT_NEAR(shape.due_share, 0.67, 0.05);
  EXPECT_NEAR(shape.top_callee_share, 0.48, 0.05);
  EXPECT_NEAR(shape.pooled_share, 0.85, 0.02);
  EXPECT_NEAR(shape.multiplexed_share, 0.2, 0.02);
  EXPECT_NEAR(shape.shared_process_share, 0.08, 0.01);
  EXPECT_GT(shape.sidecar_share, 0.01);
  EXPECT_NEAR(shape.depth, 7.5, 0.5);
  EXPECT_GE(shape.spread_over_5_ms, 0.33);
  EXPECT_GE(shape.spread_over_20_ms, 0.17);
}

TEST(Generate, SmallMeshesAreValidAndHaveTheRateAskedFor) {
  for (uint32_t seed = 0; seed < 60; ++seed) {
    const GenerateOptions options{.services = kFewestServices + seed,
                                  .hosts = 2 + seed % 20,
                                  .rate = 1000,
                                  .seed = seed,
                                  .churn = {.share = seed % 2 * 0.5}};
    const Mesh mesh = Snapshot(ParseMesh(FormatMesh(GenerateMesh(options))), 0);
    EXPECT_EQ(mesh.services.size(), options.services);
    EXPECT_EQ(mesh.hosts.size(), options.hosts);
    EXPECT_NEAR(Traffic(mesh).TotalRequests(), 1000, 5) << "seed " << seed;
  }
}

TEST(Generate, PoolsAsMuchAsItIsAsked) {
  GenerateOptions options = kSmall;
  options.pooling = 0.1;
  EXPECT_NEAR(MeasureShape(GenerateMesh(options)).pooled_share, 0.1, 0.05);
}

TEST(Generate, WorkersKeepUp) {
  const Mesh mesh = GenerateMesh(kSmall);
  const Timing timing(mesh);
  const Traffic traffic(mesh);
  int limited = 0;
  for (uint32_t service = 0; service < mesh.services.size(); ++service) {
    if (const auto workers = mesh.services[service].workers) {
      ++limited;
      EXPECT_LT(traffic.BusyWorkers(service, timing), 0.8 * *workers);
    }
  }
  EXPECT_GT(limited, 20);
}

TEST(Generate, ClockOptionsChangeOnlyClocks) {
  GenerateOptions options = kSmall;
  options.clocks = {.offset_ms = 0, .drift_ppm = 0, .jump_ms = 0};
  Mesh mesh = GenerateMesh(kSmall);
  EXPECT_NE(FormatMesh(mesh), FormatMesh(GenerateMesh(options)));
  for (Host& host : mesh.hosts) host.clock = {};
  EXPECT_EQ(FormatMesh(mesh), FormatMesh(GenerateMesh(options)));
}

TEST(Generate, ExportersTakeTheirSharesOfTheHostsAndChangeNothingElse) {
  GenerateOptions options = kSmall;
  options.inject_only = 0.15;
  options.agentless = 0.05;
  Mesh mesh = ParseMesh(FormatMesh(GenerateMesh(options)));
  EXPECT_EQ(std::ranges::count(mesh.hosts, true, &Host::exported), 8);
  EXPECT_EQ(std::ranges::count_if(mesh.hosts, [](const Host& one) { return one.exported && !one.agent; }), 2);
  for (Host& host : mesh.hosts) host = {.name = host.name, .site = host.site, .clock = host.clock};
  EXPECT_EQ(FormatMesh(mesh), FormatMesh(GenerateMesh(kSmall)));
}

TEST(Generate, ChurnHandsSomeChannelsToANeighbour) {
  GenerateOptions options = kSmall;
  options.churn.share = 0.3;
  const Mesh mesh = GenerateMesh(options);
  const Relations before(Snapshot(mesh, 0));
  const Relations after(Snapshot(mesh, options.churn.within_s));
  int decoys_come_true = 0;
  int vanished = 0;
  for (uint32_t from = 0; from < options.services; ++from) {
    for (uint32_t to = 0; to < options.services; ++to) {
      decoys_come_true += before.IsDecoy(from, to) && after.Holds(kCalls, from, to) ? 1 : 0;
      vanished += before.Holds(kCalls, from, to) && !after.Holds(kCalls, from, to) ? 1 : 0;
    }
  }
  EXPECT_GT(decoys_come_true, 10);
  EXPECT_GT(vanished, 40);
}

}  // namespace
}  // namespace ripplemesh
