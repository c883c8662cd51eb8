#include "engine/analyzer/handshakes.h"

#include <gtest/gtest.h>

#include "engine/span/test_catalog.h"

namespace ripplemap {
namespace {

constexpr Micros kNear = 250;

class HandshakesTest : public testing::Test {
 protected:
  void Time(HostId peer, const std::vector<Micros>& round_trips, int repeats = 1) {
    HostSpan span;
    for (int i = 0; i < repeats; ++i) {
      for (const Micros us : round_trips)
        span.inbound.push_back({.peer = peer, .round_trip = RoundTrip::Of(us)});
    }
    handshakes_.Learn(span);
  }
  Micros From(HostId peer) { return handshakes_.From(peer, catalog_, briefing_); }

  Catalog catalog_{TestCatalog()};
  pb::Briefing briefing_;
  Handshakes handshakes_;
};

TEST_F(HandshakesTest, EachPeerHasItsOwnEvenWithinASite) {
  Time(kData, {2000});
  Time(kEdge, {200});
  EXPECT_EQ(From(kData), 2000 - kNear);
  EXPECT_EQ(From(kEdge), 0);
}

TEST_F(HandshakesTest, TheSitesRoundTripStandsInUntilOneIsTimed) {
  pb::Briefing::RoundTrip& between = *briefing_.add_round_trips();
  between.set_site("west");
  between.set_us(9000);
  EXPECT_EQ(From(kEdge), 9000 - kNear);
  EXPECT_EQ(From(kData), 0);
  Time(kEdge, {8000});
  EXPECT_EQ(From(kEdge), 8000 - kNear);
}

TEST_F(HandshakesTest, PacketsThatQueuedHardlyCount) {
  Time(kData, {30'000, 1000, 1000, 1000}, 50);
  EXPECT_NEAR(From(kData), 1000 - kNear, 40);
}

TEST_F(HandshakesTest, FollowsARouteThatChangesEitherWay) {
  Time(kEdge, {4000}, 100);
  Time(kEdge, {12'000}, 8);
  EXPECT_EQ(From(kEdge), 12'000 - kNear);
  Time(kEdge, {4000});
  EXPECT_EQ(From(kEdge), 4000 - kNear);
}

TEST_F(HandshakesTest, OneTooLongToStoreIsNotTimed) {
  Time(kEdge, {kSecond});
  EXPECT_EQ(From(kEdge), 0);
}

}  // namespace
}  // namespace ripplemap
