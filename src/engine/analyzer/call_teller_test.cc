#include "engine/analyzer/call_teller.h"

#include <gtest/gtest.h>

namespace ripplemap {
namespace {

// Each of 20 requests makes a call on a connection of its own, and the last makes `row` there.
Channel CallsWithRow(int row) {
  Channel channel{.peers = {{}}};
  for (uint16_t request = 0; request < 20; ++request) {
    for (int call = 0; call < (request == 19 ? row : 1); ++call) {
      const Offset at = request * 200'000 + call * 300;
      channel.requests.push_back({.at = at, .connection = request});
      channel.replies.push_back({.at = at + 250, .connection = request});
      ++channel.peers[0].requests;
    }
  }
  return channel;
}

TEST(HoldableShares, AreWholeForSingleCalls) {
  const HoldableShares shares = HoldableSharesOf(CallsWithRow(1));
  EXPECT_FLOAT_EQ(shares.of_all, 1);
  EXPECT_FLOAT_EQ(shares.of_worst_row, 1);
}

TEST(HoldableShares, ShowARowThatOtherCallsOutnumber) {
  const HoldableShares shares = HoldableSharesOf(CallsWithRow(6));
  EXPECT_NEAR(shares.of_all, 20.0 / 25, 0.01);
  EXPECT_NEAR(shares.of_worst_row, 1.0 / 6, 0.02);
}

TEST(HoldableShares, TakeAHandshakeForOneRequest) {
  Channel channel = CallsWithRow(6);
  channel.peers[0].extra_turns = 5;
  EXPECT_FLOAT_EQ(HoldableSharesOf(channel).of_all, 1);
  EXPECT_FLOAT_EQ(HoldableSharesOf(channel).of_worst_row, 1);
}

}  // namespace
}  // namespace ripplemap
