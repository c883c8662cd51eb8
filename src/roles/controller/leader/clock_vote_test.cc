#include "roles/controller/leader/clock_vote.h"

#include <gtest/gtest.h>

namespace ripplemap::controller {
namespace {

constexpr Micros kTruth = 100 * kDay;
constexpr Micros kAhead = kTruth + 2 * kDay;

// The leader is on machine a, and its clock is two days ahead.
class WrongLeader : public testing::Test {
 protected:
  WrongLeader() { vote_.SetOwnPlace({"a", "kernel a"}); }

  void Hear(const std::string& machine, Micros time, const std::string& error = "") {
    CollectorStatus collector{.name = machine, .error = error, .place = {machine}};
    collector.state.set_now(time);
    vote_.NoteCollectors(std::vector{collector}, clock_.Steady());
  }

  ManualClock clock_{kAhead};
  ClockVote vote_{clock_};
};

TEST_F(WrongLeader, IsOutvotedByCollectorsBeforeAnyDetectorIsHeard) {
  Hear("b", kTruth);
  Hear("c", kTruth);
  EXPECT_EQ(vote_.Now(), kTruth);
  Hear("b", 0, "down");
  Hear("c", 0, "down");
  EXPECT_EQ(vote_.Now(), kTruth);
}

TEST_F(WrongLeader, GainsNoVoteFromADetectorOnItsMachine) {
  vote_.NoteDetector("by name", {"a"}, kAhead);
  vote_.NoteDetector("by kernel", {"other address", "kernel a"}, kAhead);
  EXPECT_EQ(vote_.NoteDetector("right", {"b", "kernel b"}, kTruth), 0);
  EXPECT_EQ(vote_.Now(), kTruth);
}

TEST_F(WrongLeader, GoesOnFromTheMapsTimeWhileItHearsNoOtherMachine) {
  vote_.NoteReached(kTruth);
  Hear("b", 0, "down");
  clock_.Advance(kMinute);
  EXPECT_EQ(vote_.Now(), kTruth + kMinute);
}

TEST_F(WrongLeader, WinsATieWithAClockThatIsBehindTheMap) {
  vote_.NoteReached(kAhead - kMinute);
  Hear("b", kTruth);
  EXPECT_EQ(vote_.Now(), kAhead);
}

}  // namespace
}  // namespace ripplemap::controller
