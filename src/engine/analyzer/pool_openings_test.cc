#include "engine/analyzer/pool_openings.h"

#include <gmock/gmock.h>

#include "engine/analyzer/test_traffic.h"
#include "engine/span/openings.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class OpeningWatchTest : public testing::Test {
 protected:
  void Open(Micros start) {
    script_.Call(kStore, start);
    script_.span().outbound.back().duration_us = Connection::kStillOpen;
  }
  PoolOpenings EndSpan() {
    pb::HostReport report;
    watch_.Read(script_.span(), report);
    script_ = Script(script_.span().span + 1);
    PoolOpenings openings;
    for (const pb::Openings& reported : report.openings()) {
      EXPECT_EQ(PairOf(reported.service(), reported.server()), PairOf(kStore, kData));
      openings.Add(reported);
    }
    return openings;
  }

  Script script_;
  OpeningWatch watch_;
};

TEST_F(OpeningWatchTest, CountsTheOpeningsAtWhichEachServiceHadARequestInFlight) {
  script_.Request(kSide, 2 * kSecond - 500, 2 * kSecond + 500);
  script_.Request(kFront, kSecond - 500, 3 * kSecond / 2);
  script_.Request(kFront, 2 * kSecond - 900, 2 * kSecond - 100);  // it may have called as it answered
  script_.Request(kSide, 3 * kSecond + 1, 3 * kSecond + 500);
  for (const Micros time : {3 * kSecond, kSecond, 2 * kSecond}) Open(time);
  const PoolOpenings openings = EndSpan();
  EXPECT_EQ(openings.count, 3);
  EXPECT_THAT(openings.in_flight, ElementsAre(Pair(kFront, 2), Pair(kSide, 1)));
}

TEST_F(OpeningWatchTest, AShortConnectionIsNoOpening) {
  script_.Call(kStore, kSecond, kSecond / 2);
  EXPECT_EQ(EndSpan().count, 0);
}

TEST_F(OpeningWatchTest, ARequestFromTheSpanBeforeIsStillInFlight) {
  script_.Request(kFront, kSpanLength - 1000, kSpanLength + 9000);
  EndSpan();
  Open(5000);
  EXPECT_THAT(EndSpan().in_flight, ElementsAre(Pair(kFront, 1)));
}

TEST_F(OpeningWatchTest, AServiceThatTakesPooledRequestsMayHaveOneAtAnyTime) {
  script_.span().other.push_back({.inbound = true, .service = kSide, .peer = kData, .count = 1});
  Open(kSecond);
  EXPECT_THAT(EndSpan().in_flight, ElementsAre(Pair(kSide, 0)));
  Open(kSecond);  // the pool closed some time in this span
  EXPECT_THAT(EndSpan().in_flight, ElementsAre(Pair(kSide, 0)));
  Open(kSecond);
  EXPECT_THAT(EndSpan().in_flight, IsEmpty());
}

TEST_F(OpeningWatchTest, ButNotBeforeItsPoolOpened) {
  script_.Request(kSide, 2 * kSecond, 2 * kSecond);
  script_.span().inbound.back().duration_us = Connection::kStillOpen;
  Open(kSecond);
  EXPECT_THAT(EndSpan().in_flight, IsEmpty());
}

}  // namespace
}  // namespace ripplemap
