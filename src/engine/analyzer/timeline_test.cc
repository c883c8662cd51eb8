#include "engine/analyzer/timeline.h"

#include <gmock/gmock.h>

#include "engine/analyzer/doors.h"
#include "engine/analyzer/test_traffic.h"

namespace ripplemap {
namespace {

class TimelineTest : public testing::Test {
 protected:
  Timeline LayOut(Micros handshake_from_edge = 0) {
    return {script_.span(), [&](HostId peer) { return peer == kEdge ? handshake_from_edge : 0; }, facts_};
  }

  Script script_;
  HostFacts facts_;
};

TEST(StreamTest, FindsWhatASearchFromTheStartFinds) {
  std::vector<Call> calls;
  for (const Offset start : {3, 5, 5, 5, 8, 13, 13, 13, 13, 13, 13, 13, 13, 13, 14, 21, 34, 900, 901}) {
    const Stream stream(calls);
    for (Offset time = -2; time < 1000; ++time) {
      ASSERT_EQ(stream.From(time).size(),
                std::ranges::count_if(calls, [&](const Call& call) { return call.start >= time; }));
    }
    calls.push_back({.start = start});
  }
  EXPECT_EQ(Stream(calls).Count(5, 13), 4);
}

TEST_F(TimelineTest, SortsRecordsAndKeepsTheirLags) {
  script_.Call(kStore, 9001);
  script_.Call(kNames, 1500);
  script_.Request(kFront, 1000, 4000);
  const Timeline timeline = LayOut();
  const Request& request = timeline.requests().all().front();
  EXPECT_EQ(request.end - request.start, 3000);
  EXPECT_EQ(timeline.calls().all().front().start - request.start, 500);
  EXPECT_EQ(timeline.CallsTo(facts_.channels.Of(kStore)).all().front().start - request.start, 8001);
  EXPECT_FALSE(timeline.AnyRequestInFlight(request.start - 1));
  EXPECT_TRUE(timeline.AnyRequestInFlight(request.end));
  EXPECT_FALSE(timeline.AnyRequestInFlight(request.end + 1));
}

TEST_F(TimelineTest, AnOpenConnectionNeverEnds) {
  script_.Request(kFront, 1, 1 + Micros{Connection::kStillOpen});
  EXPECT_EQ(LayOut().requests().all().front().end, kNever);
}

TEST_F(TimelineTest, LeavesOutRecordsFromAcrossAJumpOfTheClock) {
  for (const Micros start : {-kDay, Micros{1}, Micros{2}, Micros{3}, 365 * kDay}) script_.Call(kStore, start);
  EXPECT_EQ(LayOut().calls().all().size(), 3);
}

TEST_F(TimelineTest, LearnsTheTickAndSpreadsCallsWithinIt) {
  for (Micros tick = 0; tick < 50; ++tick) script_.Call(kStore, tick * kMillisecond);
  const Timeline timeline = LayOut();
  ASSERT_EQ(timeline.tick(), kMillisecond);
  Offset tick = timeline.TickOf(timeline.calls().all().front().start);
  int moved = 0;
  for (const Call& call : timeline.calls().all()) {
    EXPECT_EQ(timeline.TickOf(call.start), tick);
    moved += call.start != tick ? 1 : 0;
    tick += kMillisecond;
  }
  EXPECT_GT(moved, 40);
}

TEST_F(TimelineTest, MovesARequestFromAnotherSiteOnByItsHandshake) {
  script_.Request(kFront, 1, 20000, {}, kEdge);
  script_.Request(kSide, 5001, 20000, {}, kData);
  const Timeline timeline = LayOut(12000);
  const auto requests = timeline.requests().all();
  EXPECT_EQ(facts_.services.service(requests[1].service), kFront);
  EXPECT_EQ(requests[1].start - requests[0].start, 7000);
}

class ReplyJoinTest : public TimelineTest {
 protected:
  static constexpr Coin kSham{.odds = 16384, .hold_us = Script::kReplyHold};
  static constexpr Coin kMark{.odds = 16384, .hold_us = Script::kReplyHold, .marked = true};

  void LearnThePath() {
    script_.Call(kStore, 1, 1000, kSham);
    EXPECT_FALSE(FirstCall().reply_coin.flipped()) << "no path was known yet";
    script_ = Script(kFirstSpan + 1);
  }
  Call FirstCall() { return LayOut().calls().all().front(); }
};

TEST_F(ReplyJoinTest, TimesAReplyAsIfItWasNotHeldWhateverTheServersClock) {
  LearnThePath();
  script_.Call(kStore, 1, 3000, kMark);
  script_.span().reply_trials.front().start += kHour;
  const Call call = FirstCall();
  EXPECT_TRUE(call.reply_coin.marked);
  EXPECT_EQ(call.reply - call.start, 3000 + Script::kPath);
  EXPECT_EQ(call.end - call.reply, Script::kReplyHold);
}

TEST_F(ReplyJoinTest, LearnsNoPathFromMarks) {
  script_.Call(kStore, 1, 1000, kMark);
  LayOut();
  EXPECT_THAT(facts_.paths, testing::IsEmpty());
}

TEST_F(ReplyJoinTest, SkipsAPortThatWasUsedTwice) {
  LearnThePath();
  script_.Call(kStore, 1, 3000, kMark);
  script_.Call(kStore, kSecond, 3000);
  script_.span().outbound[1].client_port = script_.span().outbound[0].client_port;
  EXPECT_FALSE(FirstCall().reply_coin.flipped());
}

TEST_F(ReplyJoinTest, SkipsATrialThatCannotBeThisCalls) {
  LearnThePath();
  script_.Call(kStore, 1, 3000, kMark);
  script_.span().reply_trials.front().reply_after_us = kSecond;
  EXPECT_FALSE(FirstCall().reply_coin.flipped());
}

class DoorwayTest : public TimelineTest {
 protected:
  static constexpr Offset kWindow = 3000;

  DoorwayTest() { script_.Request(kFront, 1, 9000); }

  // The lag of the first door between the request and a call to the store, or kWindow.
  Offset FirstOpening(DoorSet doors = kAllDoors) {
    const Slot store = facts_.channels.Of(kStore);
    const Timeline timeline = LayOut();
    const std::vector<bool> siblings(facts_.channels.size(), true);
    const Offset start = timeline.RequestsTo(facts_.services.Of(kFront)).front().start;
    const Doorway doorway(timeline, facts_, kFront, store, siblings);
    return std::min(doorway.FirstOpening(start, start + kWindow, doors) - start, kWindow);
  }
};

TEST_F(DoorwayTest, AConnectionIntoANeighbourIsADoor) {
  script_.Request(kSide, 1001, 2000);
  EXPECT_NEAR(FirstOpening(), 1000, 100);
  EXPECT_EQ(FirstOpening(~SetOf(DoorInto(facts_.services.Of(kSide)))), kWindow);
}

TEST_F(DoorwayTest, TheCallersOwnRequestsAndEarlierOnesAreNoDoors) {
  script_.Request(kFront, 500, 2000);
  script_.Request(kSide, -500, 2000);
  EXPECT_EQ(FirstOpening(), kWindow);
}

TEST_F(DoorwayTest, AnEarlierCallIsADoorOnlyIfAPoolLeadsBackIn) {
  script_.Call(kNames, 501);
  EXPECT_EQ(FirstOpening(), kWindow);
  script_.span().other.push_back({.inbound = true, .service = kSide, .peer = kData, .count = 1});
  EXPECT_NEAR(FirstOpening(), 750, 250);
}

TEST(DoorTest, EveryNeighbourHasADoorOnACrowdedHost) {
  for (Slot slot = 0; slot < 500; ++slot) {
    EXPECT_NE(DoorInto(slot), kSiblingDoor);
    EXPECT_LT(DoorInto(slot), kMostDoors);
  }
}

}  // namespace
}  // namespace ripplemap
