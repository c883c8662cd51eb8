#include "engine/attribution/doors.h"

#include <gtest/gtest.h>

#include "engine/span/test_catalog.h"

namespace ripplemap {
namespace {

constexpr Offset kStart = 10'000;
constexpr Offset kHorizon = 50'000;

// kFront takes a request at kStart, and shares its host with kSide.
class DoorsTest : public testing::Test {
 protected:
  enum Place { kToFront, kToSide, kFromHere };

  DoorsTest() { Request(kToFront, kStart, 1); }

  void Request(Place place, Offset at, uint16_t connection) {
    span_.channels[place].requests.push_back({.at = at, .connection = connection});
  }
  void Reply(Place place, Offset at, uint16_t connection) {
    span_.channels[place].replies.push_back({.at = at, .connection = connection});
  }
  Doors Make(Offset tick = 1) {
    blind_spots_.Add(span_);
    ++span_.span;
    return {span_, kUnknownOwner, blind_spots_, tick, here_};
  }
  Doors::Trip Trip(Offset tick = 1) {
    const Channel& front = span_.channels[kToFront];
    return Make(tick).AfterRequest(front, front.requests[0], kStart, kHorizon);
  }
  Offset Finish(Offset tick = 1) { return Trip(tick).back; }
  // The first span of connections is not used, as it can't tell which ones are left from before.
  void UseConnections() {
    span_.sensor = Sensor::kConnections;
    Reply(kToFront, kStart + 9000, 1);
    EXPECT_EQ(Make().until(), 0);
  }

  HostSpan span_{.host = kApp,
                 .span = kFirstSpan,
                 .sensor = Sensor::kRequests,
                 .owners = {{}},
                 .channels = {{.inbound = true, .service = kFront, .peers = {{.host = kEdge}}},
                              {.inbound = true, .service = kSide, .peers = {{.host = kData}}},
                              {.service = kStore, .peers = {{.host = kData}}}}};
  std::vector<ServiceId> here_{kFront, kSide};
  BlindSpots blind_spots_;
};

TEST_F(DoorsTest, AMarkMustLeaveBeforeItCanComeBack) {
  Request(kToSide, kStart + 100, 2);
  EXPECT_EQ(Finish(), kHorizon);
  Request(kFromHere, kStart + 300, 3);
  Request(kToSide, kStart + 700, 4);
  EXPECT_EQ(Finish(), kStart + 700);
}

TEST_F(DoorsTest, AMessageThatABrokerPushesIsADoor) {
  Request(kFromHere, kStart + 300, 3);
  Reply(kFromHere, kStart + 800, 4);
  EXPECT_EQ(Finish(), kStart + 800);
}

TEST_F(DoorsTest, TheAnswerMayFreeAWorkerForANeighbour) {
  Reply(kToFront, kStart + 400, 1);
  EXPECT_EQ(Finish(), kStart + 400);
}

TEST_F(DoorsTest, TheAnswerCanComeBackToTheCallersCaller) {
  here_ = {kFront};
  Reply(kToFront, kStart + 400, 1);
  Reply(kFromHere, kStart + 900, 2);
  EXPECT_EQ(Finish(), kStart + 900);
}

TEST_F(DoorsTest, AMultiplexedMessageMayHideOthers) {
  Request(kFromHere, kStart + 300, 3);
  Request(kToSide, kStart + 200, 2);
  EXPECT_EQ(Finish(), kHorizon);
  Request(kToSide, kSecond, 2);
  EXPECT_EQ(Finish(), kStart + 300);
}

TEST_F(DoorsTest, ACoarseClockOpensDoorsEarlier) {
  Request(kFromHere, kStart + 3000, 3);
  Request(kToSide, kStart + 2500, 2);
  EXPECT_LE(Finish(kMillisecond), kStart + 2001);
}

TEST_F(DoorsTest, NothingIsRacedPastTheEndOfAThinnedChannel) {
  span_.channels[kToSide].recorded_until = kSecond;
  EXPECT_EQ(Make().until(), kSecond);
}

TEST_F(DoorsTest, AHeldReplyIsNotItsOwnDoor) {
  Request(kFromHere, kStart + 500, 3);
  Reply(kFromHere, kStart + 1750, 2);
  Reply(kFromHere, kStart + 4000, 3);
  const Channel& calls = span_.channels[kFromHere];
  EXPECT_EQ(Make().AfterReply(calls, calls.replies[0], kStart, kHorizon, kFront).back, kStart + 4000);
}

TEST_F(DoorsTest, AConnectionsEndFinishesItsRace) {
  UseConnections();
  EXPECT_EQ(Finish(), kStart + 9000);
}

TEST_F(DoorsTest, AShortConnectionLetsAMarkInOnlyAtItsStartUnlessItIsUsedAgain) {
  Request(kToSide, kStart - 5000, 2);
  Reply(kToSide, kStart + 5000, 2);
  Request(kFromHere, kStart + 300, 3);
  Reply(kFromHere, kStart + 2000, 3);
  UseConnections();
  EXPECT_EQ(Finish(), kStart + 2000);
  EXPECT_EQ(Trip().reused, kStart);
}

TEST_F(DoorsTest, AClientMayCallANeighbourJustBeforeItCloses) {
  Request(kToSide, kStart + 8500, 2);
  Reply(kToSide, kStart + 12'000, 2);
  UseConnections();
  EXPECT_EQ(Finish(), kStart + 8500);
}

TEST_F(DoorsTest, TheEndOfACallFromTheSpanBeforeIsADoor) {
  Request(kFromHere, kStart + 300, 3);
  Reply(kFromHere, kStart + 2000, 3);
  Request(kFromHere, kWholeSpan - 100, 4);
  Reply(kFromHere, kWholeSpan + kStart + 700, 4);
  UseConnections();
  EXPECT_EQ(Finish(), kStart + 700);
}

TEST_F(DoorsTest, OnALongConnectionTheAnswerMayLeaveAtOnce) {
  span_.sensor = Sensor::kConnections;
  Request(kToSide, kStart + 700, 2);
  Reply(kToSide, kStart + 3000, 2);
  EXPECT_EQ(Finish(), kStart + 700);
}

TEST_F(DoorsTest, ALongCallMayBringRepliesAtAnyTime) {
  Request(kFromHere, kStart - 5000, 2);
  Reply(kFromHere, kStart + kSecond, 2);
  UseConnections();
  EXPECT_EQ(Finish(), kStart);
}

TEST_F(DoorsTest, ALongConnectionIsAnOpenDoor) {
  Request(kToSide, kStart - 5000, 2);
  Reply(kToSide, kStart + kSecond, 2);
  Request(kFromHere, kStart + 300, 3);
  Reply(kFromHere, kStart + 2000, 3);
  UseConnections();
  EXPECT_EQ(Finish(), kStart + 300);
}

TEST_F(DoorsTest, APoolStaysOpenIntoTheSpanInWhichItCloses) {
  span_.other.push_back({.service = kStore, .peer = kData, .count = 1});
  UseConnections();
  EXPECT_EQ(Finish(), kStart);
  span_.other.clear();
  EXPECT_EQ(Finish(), kStart);
  EXPECT_EQ(Finish(), kStart + 9000);
}

}  // namespace
}  // namespace ripplemap
