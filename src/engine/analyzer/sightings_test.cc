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
  HostSpan span_ = {.host = kData,
                    .span = kFirstSpan,
                    .sensor = Sensor::kOwners,
                    .channels = {{.inbound = true,
                                  .service = kStore,
                                  .uses = {{.socket = {.port = 8003}, .peer = kApp, .requests = 1}}}}};
  OtherTraffic visit_ = {.kind = OtherTraffic::Kind::kOutside,
                         .inbound = true,
                         .service = kStore,
                         .peer_address = Address::FromV4(0x0b000001),
                         .server_port = 8003,
                         .count = 7,
                         .socket = {.port = 8003}};
};

TEST_F(Sighting, ACrowdIsToldWholeButRememberedOnlyAsFarAsThereIsRoom) {
  constexpr uint32_t kBeyond = 500;
  span_.owners = {{}};
  span_.channels.clear();
  for (uint32_t i = 0; i < Sightings::kMostRemembered + kBeyond; ++i)
    span_.other.emplace_back(visit_).peer_address = Address::FromV4(0x0b000000 + i);
  Sightings sightings;
  const int all = sightings.FindNew(span_).flows_size();
  EXPECT_GE(all, span_.other.size());
  EXPECT_EQ(sightings.FindNew(span_).flows_size(), all - Sightings::kMostRemembered);
}

TEST_F(Sighting, AnOwnerlessCallIsListedUnderTheHolderOfItsAddress) {
  span_.owners = {{}, {.services = {7}}};
  span_.channels = {{.service = 3, .uses = {{.requests = 1, .holder = 1}}}};
  const pb::HostSummary news = Sightings().FindNew(span_);
  ASSERT_EQ(news.flows_size(), 1);
  ASSERT_EQ(news.flows(0).owner().services_size(), 1);
  EXPECT_EQ(news.flows(0).owner().services(0), 7U);
}

TEST_F(Sighting, AnOutsideClientIsToldWithItsOwnSpanAndOnlyOnce) {
  span_.other = {visit_};
  const pb::HostReport report = Next();
  ASSERT_EQ(report.sightings().flows_size(), 1);
  EXPECT_EQ(report.sightings().flows(0).client_address().size(), sizeof(Address));
  for (int i = 0; i < 200; ++i) EXPECT_FALSE(Next().has_sightings());
}

TEST_F(Sighting, SoIsANewHostAmongAServicesClients) {
  span_.channels[0].uses.push_back({.socket = {.port = 8003}, .peer = kEdge, .requests = 1});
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

TEST_F(Sighting, AClientInDoubtIsToldByItsAddressAndAgainOnceItIsConfirmed) {
  visit_.kind = OtherTraffic::Kind::kUdp;
  for (const ServiceId service : {ServiceId{kStore}, kNoService}) {
    for (const Doubt doubt : {Doubt::kToGroup, Doubt::kOneWay, Doubt::kConfirmed}) {
      visit_.service = service;
      visit_.doubt = doubt;
      span_.other = {visit_};
      const pb::HostSummary::Flow flow = Next().sightings().flows().at(0);
      EXPECT_EQ(flow.doubt(), static_cast<uint32_t>(doubt));
      EXPECT_EQ(flow.client_address().size(), sizeof(Address));
      EXPECT_EQ(flow.port(), 8003);
    }
  }
}

TEST_F(Sighting, AHostInDoubtIsNotAmongTheServicesClients) {
  visit_.peer = kEdge;
  visit_.doubt = Doubt::kDirection;
  span_.other = {visit_};
  span_.channels[0].uses.push_back({{.port = 8003}, Doubt::kDirection, kEdge, 7});
  const pb::HostReport report = Next();
  ASSERT_EQ(report.sightings().flows_size(), 1);
  EXPECT_TRUE(report.sightings().flows(0).clients().empty());
  EXPECT_EQ(report.sightings().flows(0).peer(), kEdge);
}

TEST_F(Sighting, AClientOfAnUnlistedSocketIsToldWithThatSocket) {
  visit_.service = kNoService;
  visit_.socket.address = Address::FromV4(0x0a000002);
  span_.other = {visit_};
  const pb::HostReport report = Next();
  ASSERT_EQ(report.sightings().flows_size(), 1);
  EXPECT_EQ(report.sightings().flows(0).port(), 8003);
  EXPECT_EQ(report.sightings().flows(0).address().size(), sizeof(Address));
}

}  // namespace
}  // namespace ripplemap
