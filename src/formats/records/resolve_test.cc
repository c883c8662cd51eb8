#include "formats/records/resolve.h"

#include <gtest/gtest.h>

#include "formats/records/testing/sample_catalog.h"

namespace ripplemap {
namespace {

constexpr SpanId kSpan = 100;
constexpr Micros kStart = SpanStart(kSpan) + kSecond;
constexpr Coin kMark = {.odds = 2048, .hold_us = 3500, .marked = true};

Endpoints Ends(const char* client, const char* server, uint16_t port) {
  return {*Address::Parse(client), *Address::Parse(server), 40000, port};
}

HostSpan Resolve(std::vector<FlowRecord> flows, std::vector<CensusRecord> census = {}) {
  const Batch batch = {.flows = std::move(flows), .census = std::move(census)};
  return ResolveHostSpan(SampleCatalog(), 0, kSpan, {&batch, 1});
}

FlowRecord Inbound(Micros start, StartKind kind = StartKind::kConnection, Coin coin = {}) {
  return {Ends("10.0.0.3", "10.0.0.1", 8001), start, 5000, Direction::kInbound, kind, coin};
}

TEST(Resolve, NamesThePeerAndTheServiceOfEachEnd) {
  const HostSpan span = Resolve({Inbound(kStart, StartKind::kConnection, kMark),
                                 {Ends("10.0.0.1", "10.0.0.5", 8002), kStart + 9, 70, Direction::kOutbound}});
  ASSERT_EQ(span.inbound.size(), 1);
  EXPECT_EQ(span.inbound[0].peer, 2);
  EXPECT_EQ(span.inbound[0].service, 1);
  EXPECT_TRUE(span.inbound[0].coin.marked);
  ASSERT_EQ(span.outbound.size(), 1);
  EXPECT_EQ(span.outbound[0].peer, 4);
  EXPECT_EQ(span.outbound[0].service, 2);
  EXPECT_EQ(span.outbound[0].start, kStart + 9);
  EXPECT_TRUE(span.other.empty());
}

TEST(Resolve, ALocalConnectionIsInBothListsWithItsCoinOnTheAcceptingEnd) {
  const HostSpan span = Resolve(
      {{Ends("127.0.0.1", "127.0.0.1", 8000), kStart, 70, Direction::kLocal, StartKind::kConnection, kMark}});
  ASSERT_EQ(span.inbound.size(), 1);
  ASSERT_EQ(span.outbound.size(), 1);
  EXPECT_EQ(span.inbound[0].peer, 0);
  EXPECT_EQ(span.outbound[0].peer, 0);
  EXPECT_TRUE(span.inbound[0].coin.flipped());
  EXPECT_FALSE(span.outbound[0].coin.flipped());
}

TEST(Resolve, AnUnknownClientIsStillARequest) {
  const FlowRecord flow = {Ends("192.0.2.1", "10.0.0.1", 8000), kStart, 70, Direction::kInbound};
  const HostSpan span = Resolve({flow, flow});
  ASSERT_EQ(span.inbound.size(), 2);
  EXPECT_EQ(span.inbound[0].peer, kNoHost);
  ASSERT_EQ(span.other.size(), 1);
  EXPECT_EQ(span.other[0].kind, OtherTraffic::Kind::kOutside);
  EXPECT_EQ(span.other[0].count, 2);
}

TEST(Resolve, UnknownServicesAndTheCensusAreOnlyCounted) {
  const Endpoints pool = Ends("10.0.0.1", "10.0.0.2", 8003);
  const HostSpan span =
      Resolve({{Ends("10.0.0.1", "10.0.0.2", 22), kStart, 70, Direction::kOutbound}},
              {{pool.client, pool.server, pool.server_port, Direction::kOutbound, false, 8}});
  EXPECT_TRUE(span.outbound.empty());
  ASSERT_EQ(span.other.size(), 2);
  EXPECT_EQ(span.other[0].service, kNoService);
  EXPECT_EQ(span.other[0].server_port, 22);
  EXPECT_EQ(span.other[1].kind, OtherTraffic::Kind::kOpen);
  EXPECT_EQ(span.other[1].service, 3);
  EXPECT_EQ(span.other[1].count, 8);
}

TEST(Resolve, ALoneTrialJoinsItsFlowWhichTakesTheStartBeforeTheHold) {
  const HostSpan span = Resolve({Inbound(kStart + 3500), Inbound(kStart, StartKind::kTrialOnly, kMark)});
  ASSERT_EQ(span.inbound.size(), 1);
  EXPECT_TRUE(span.inbound[0].coin.marked);
  EXPECT_EQ(span.inbound[0].start, kStart);
  EXPECT_EQ(span.inbound[0].duration_us, 8500);
}

TEST(Resolve, ALoneTrialGoesOnlyToTheNearestUseOfItsPort) {
  const HostSpan span = Resolve({Inbound(kStart), Inbound(kStart + 300 * kMillisecond),
                                 Inbound(kStart + 300 * kMillisecond, StartKind::kTrialOnly, kMark)});
  ASSERT_EQ(span.inbound.size(), 2);
  EXPECT_FALSE(span.inbound[0].coin.flipped());
  EXPECT_TRUE(span.inbound[1].coin.flipped());
}

TEST(Resolve, ALoneTrialAtTheEdgeOfTheSpanIsNotUsedWhateverItsCoin) {
  const Micros late = SpanStart(kSpan + 1) - kMillisecond;
  const HostSpan span = Resolve({Inbound(late), Inbound(late, StartKind::kTrialOnly, {2048, 3500, false})});
  EXPECT_FALSE(span.inbound.at(0).coin.flipped());
}

TEST(Resolve, ReplyTrialsGoToTheirClientHost) {
  const ReplyRecord replies[] = {{Ends("10.0.0.3", "10.0.0.1", 8001), kStart, 40, kMark},
                                 {Ends("192.0.2.1", "10.0.0.1", 8001), kStart, 40, kMark}};
  ReplyTrialsByClient trials;
  ResolveReplies(SampleCatalog(), 0, replies, trials);
  ASSERT_EQ(trials.size(), 1);
  ASSERT_EQ(trials[2].size(), 1);
  EXPECT_EQ(trials[2][0].server, 0);
  EXPECT_EQ(trials[2][0].service, 1);
}

}  // namespace
}  // namespace ripplemap
