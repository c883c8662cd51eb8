#include "mesh/model/semantics.h"

#include <gmock/gmock.h>

#include "engine/catalog/catalog.h"
#include "mesh/model/mesh_catalog.h"
#include "mesh/model/mesh_file.h"

namespace ripplemesh {
namespace {

using ripplemap::kSecond;
using ::testing::ElementsAre;

Mesh Tiny() { return LoadMesh(SOURCE_DIR "/meshes/tiny.json"); }

TEST(Semantics, RoundTripsFollowSites) {
  const Mesh mesh = Tiny();
  EXPECT_EQ(RoundTripMs(mesh, 0, 1), 0.2);
  EXPECT_EQ(RoundTripMs(mesh, 2, 1), 12);
  EXPECT_LT(RoundTripMs(mesh, 1, 1), 0.2);
}

TEST(Semantics, RecordClockAddsItsErrorsAndThenRoundsDown) {
  Host host{.clock = {.offset_ms = -2, .drift_ppm = 50, .steps = {{.at_s = 10, .by_ms = 7}}}};
  EXPECT_EQ(RecordTime(host, 0, 10 * kSecond - 1), 10 * kSecond - 1 - 2000 + 500);
  EXPECT_EQ(RecordTime(host, 0, 10 * kSecond), 10 * kSecond - 2000 + 500 + 7000);
  host.timestamp_resolution_us = 1000;
  EXPECT_EQ(RecordTime(host, kSecond, 999), kSecond - 2000);
  EXPECT_EQ(RecordTime(host, 0, 1), -2000);
}

TEST(Semantics, CallersPreferTheirOwnSite) {
  const Mesh mesh = Tiny();
  EXPECT_THAT(EligibleHosts(mesh, {.hosts = {1, 2}}, 1), ElementsAre(2));
  EXPECT_THAT(EligibleHosts(mesh, {.hosts = {0, 1}}, 1), ElementsAre(0, 1));
  EXPECT_THAT(EligibleHosts(mesh, {.hosts = {1, 2}, .prefer_local_site = false}, 1), ElementsAre(1, 2));
}

TEST(Semantics, BurstsRaiseTheMeanRate) { EXPECT_DOUBLE_EQ(MeanGain(Tiny().signals[0]), 5 / 3.5); }

TEST(MeshCatalog, KeepsPositionsAsIds) {
  const ripplemap::Catalog catalog(MeshCatalog(Tiny()));
  EXPECT_EQ(catalog.FindHost(*ripplemap::Address::Parse("10.0.0.3")), 2);
  EXPECT_EQ(catalog.host(2).site(), "west");
  EXPECT_EQ(catalog.FindService(2, {.port = 8004}), 3);
}

}  // namespace
}  // namespace ripplemesh
