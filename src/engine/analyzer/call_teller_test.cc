#include "engine/analyzer/call_teller.h"

#include <gtest/gtest.h>

#include "engine/span/test_catalog.h"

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

// Flow records have `calls` connections in each span. Every `period` spans, `late` of them have no end, and
// are listed as open in the next `open_for`.
bool PassesForAPool(uint32_t calls, uint32_t late, int period, int open_for = 1) {
  const Catalog catalog(TestCatalog());
  CallTeller teller;
  bool uncounted = false;
  for (int i = 0; i < 60; ++i) {
    HostSpan span{.host = kApp, .span = kFirstSpan + i};
    const int since = i % period - 1;
    span.channels = {{.service = kStore,
                      .peers = {{.host = kData, .requests = calls}},
                      .requests = std::vector<Message>(calls),
                      .replies = std::vector<Message>(calls - (since == 0 ? late : 0))}};
    if (since > 0 && since <= open_for) span.other = {{.service = kStore, .peer = kData, .count = late}};
    pb::HostPulses pulses;
    teller.Add(catalog, span, pulses);
    for (const pb::HostPulses::Calls& told : pulses.calls()) uncounted |= told.counts(0) < 0;
  }
  return uncounted;
}

TEST(CallTeller, AFewCallsThatEndInTheNextSpanAreNoPool) { EXPECT_FALSE(PassesForAPool(1000, 20, 8)); }

TEST(CallTeller, AConnectionThatStaysOpenIsAPool) { EXPECT_TRUE(PassesForAPool(1000, 1, 60, 2)); }

TEST(CallTeller, APoolThatRenewsItsConnectionsIsStillOne) {
  EXPECT_TRUE(PassesForAPool(4, 2, 60));
  EXPECT_TRUE(PassesForAPool(1000, 1, 3));
}

TEST(CallTeller, AnUnlistedProgramMayPassOnCallsWhereUnixSocketsAreNotWatched) {
  const auto leaves_catalog = [](bool sees_unix) {
    const HostSpan span{
        .host = kApp,
        .span = kFirstSpan,
        .sensor = Sensor::kOwners,
        .owners = {{}, {.name = "pooler"}},
        .channels = {{.service = kStore, .owner = 1, .peers = {{.host = kData, .requests = 9}}}},
        .sees_unix = sees_unix};
    pb::HostPulses pulses;
    CallTeller().Add(Catalog(TestCatalog()), span, pulses);
    return std::ranges::any_of(pulses.calls(), [](const pb::HostPulses::Calls& told) {
      return told.callers(0) != kNoService && told.callees(0) == kNoService && told.quiet_spans(0) == 0;
    });
  };
  EXPECT_TRUE(leaves_catalog(false));
  EXPECT_FALSE(leaves_catalog(true));
}

}  // namespace
}  // namespace ripplemap
