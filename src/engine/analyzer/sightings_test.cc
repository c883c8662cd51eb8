#include "engine/analyzer/sightings.h"

#include <gtest/gtest.h>

#include "engine/analyzer/host_analyzer.h"
#include "engine/span/test_catalog.h"

namespace ripplemap {
namespace {

class Sighting : public testing::Test {
 protected:
  // The first report of all has a summary.
  Sighting() { Next(); }

  pb::HostReport Next() {
    ++span_.span;
    return analyzer_.Analyze(catalog_, {}, span_);
  }

  Catalog catalog_{TestCatalog()};
  HostAnalyzer analyzer_;
  HostSpan span_ = {
      .host = kData,
      .span = kFirstSpan,
      .sensor = Sensor::kOwners,
      .channels = {{.inbound = true, .service = kStore, .peers = {{.host = kApp, .requests = 1}}}}};
  OtherTraffic visit_ = {.kind = OtherTraffic::Kind::kOutside,
                         .inbound = true,
                         .service = kStore,
                         .peer_address = Address::FromV4(0x0b000001),
                         .server_port = 8003,
                         .count = 7};
};

TEST_F(Sighting, AnOutsideClientIsToldWithItsOwnSpanAndOnlyOnce) {
  span_.other = {visit_};
  const pb::HostReport report = Next();
  ASSERT_EQ(report.sightings().flows_size(), 1);
  EXPECT_EQ(report.sightings().flows(0).address().size(), sizeof(Address));
  for (int i = 0; i < 200; ++i) EXPECT_FALSE(Next().has_sightings());
}

TEST_F(Sighting, ASenderToAGroupIsToldAsUnanswered) {
  visit_.kind = OtherTraffic::Kind::kUdp;
  visit_.to_group = true;
  span_.other = {visit_};
  const pb::HostReport report = Next();
  ASSERT_EQ(report.sightings().flows_size(), 1);
  EXPECT_EQ(report.sightings().flows(0).unanswered_port(), 8003);
  EXPECT_TRUE(report.sightings().flows(0).to_group());
}

TEST_F(Sighting, SoIsANewHostAmongAServicesClients) {
  span_.channels[0].peers.push_back({.host = kEdge, .requests = 1});
  const pb::HostReport report = Next();
  ASSERT_EQ(report.sightings().flows_size(), 1);
  EXPECT_EQ(report.sightings().flows(0).clients(0), kEdge);
}

TEST_F(Sighting, AClientThatComesBackLaterIsToldAgain) {
  span_.other = {visit_};
  Next();
  span_.span += Sightings::kRetoldAfter / kSpanLength;
  EXPECT_EQ(analyzer_.Sight(span_).flows_size(), 2);
}

TEST_F(Sighting, AnExportersDatagramsAreToldWithTheirPortAndWhetherItReplied) {
  visit_.kind = OtherTraffic::Kind::kUdp;
  visit_.exported = OtherTraffic::Exported::kUnanswered;
  span_.other = {visit_};
  EXPECT_EQ(Next().sightings().flows().at(0).unanswered_port(), 8003);
  span_.other[0].exported = OtherTraffic::Exported::kAnswered;
  const pb::HostSummary::Flow answered = Next().sightings().flows().at(0);
  EXPECT_EQ(answered.unanswered_port(), 0);
  EXPECT_EQ(answered.answered_ports().at(0), 8003);
}

TEST_F(Sighting, AnExportersDatagramsToAnUnlistedSocketAreUnconfirmedUntilAnswered) {
  visit_.kind = OtherTraffic::Kind::kUdp;
  visit_.service = kNoService;
  visit_.server_address = Address::FromV4(0x0a000002);
  for (const auto exported : {OtherTraffic::Exported::kUnanswered, OtherTraffic::Exported::kAnswered}) {
    visit_.exported = exported;
    span_.other = {visit_};
    EXPECT_EQ(Next().sightings().flows().at(0).unconfirmed(),
              exported == OtherTraffic::Exported::kUnanswered);
  }
}

TEST_F(Sighting, AClientOfAnUnlistedSocketIsToldWithThatSocket) {
  visit_.service = kNoService;
  visit_.server_address = Address::FromV4(0x0a000002);
  span_.other = {visit_};
  const pb::HostReport report = Next();
  ASSERT_EQ(report.sightings().flows_size(), 1);
  EXPECT_EQ(report.sightings().flows(0).port(), 8003);
  EXPECT_EQ(report.sightings().flows(0).server_address().size(), sizeof(Address));
}

}  // namespace
}  // namespace ripplemap
