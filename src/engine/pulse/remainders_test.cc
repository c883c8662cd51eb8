#include "engine/pulse/remainders.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace ripplemap {
namespace {

constexpr ServiceId kFirst = 1;
constexpr ServiceId kSecond = 2;

Exchange From(float start_ms, float end_ms) {
  return {
      .start = start_ms * kMillisecond, .end = end_ms * kMillisecond, .sure_from = start_ms * kMillisecond};
}

// A request from 0 to 20 ms usually waits for one callee until 5 ms, and then for another until 19.
class Remainders : public testing::Test {
 protected:
  Remainders() {
    for (int span = 0; span < 10; ++span) OfFirstCall();
  }

  std::vector<Remainder> OfFirstCall() {
    std::vector<Remainder> found;
    finder_.Find(requests_, calls_, kSpanLength, found);
    std::erase_if(found, [](const Remainder& one) { return one.callee != kFirst || one.dropped; });
    return found;
  }

  RemainderFinder finder_;
  std::vector<Exchange> requests_ = {From(0, 20)};
  std::vector<CallsTo> calls_ = {{kFirst, true, {From(1, 5)}}, {kSecond, true, {From(6, 19)}}};
};

TEST_F(Remainders, LeaveOutTheLaterCallsOfALoneRequest) {
  EXPECT_EQ(OfFirstCall().at(0).time, 6 * kMillisecond);
}

TEST_F(Remainders, DoNotReadTheirOwnReply) {
  calls_[0].exchanges = {From(1, 25)};
  EXPECT_EQ(OfFirstCall().at(0).time, 6 * kMillisecond);
}

TEST_F(Remainders, AreDroppedIfALaterCallOutlastsTheAnswer) {
  calls_[1].exchanges = {From(6, 21)};
  EXPECT_TRUE(OfFirstCall().empty());
}

TEST_F(Remainders, AreDroppedIfALaterReplyMayBeAnothers) {
  calls_[1].exchanges[0].overlaps = true;
  EXPECT_TRUE(OfFirstCall().empty());
}

TEST_F(Remainders, ShareACallAmongOpenRequestsAndThenLeaveNothingOut) {
  requests_ = {From(0, 20), From(0, 30)};
  const std::vector<Remainder> found = OfFirstCall();
  ASSERT_EQ(found.size(), 2);
  EXPECT_EQ(found[0].time, 19 * kMillisecond);
  EXPECT_FLOAT_EQ(found[0].weight, 0.5);
}

TEST_F(Remainders, SkipACallThatAHoldOnTheOneBeforeWouldMove) {
  calls_[0].exchanges = {From(1, 3), From(3.2, 5)};
  EXPECT_TRUE(OfFirstCall().empty()) << "such a row may be chance, until it is a habit";
  for (int span = 0; span < 10; ++span) OfFirstCall();
  EXPECT_EQ(OfFirstCall().size(), 1);
}

}  // namespace
}  // namespace ripplemap
