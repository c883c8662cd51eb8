#include "engine/depends/exchanges.h"

#include <gtest/gtest.h>

namespace ripplemap {
namespace {

std::vector<Exchange> Paired(std::vector<Message> requests, std::vector<Message> replies,
                             std::vector<Trial> holds = {}) {
  const Channel channel{.peers = {{.host = 3}},
                        .requests = std::move(requests),
                        .replies = std::move(replies),
                        .trials = std::move(holds)};
  return ExchangesOf(channel, 1);
}

constexpr Trial kHoldAt1000{.at = 1000, .coin = {.marked = true, .held_us = 2500}};

TEST(Exchanges, StartWhenTheirOwnHoldEnds) {
  const auto exchanges =
      Paired({{.at = 1000, .connection = 1}, {.at = 1001, .connection = 2}},
             {{.at = 2001, .connection = 2}, {.at = 4500, .connection = 1}}, {kHoldAt1000});
  ASSERT_EQ(exchanges.size(), 2);
  for (const Exchange& exchange : exchanges) EXPECT_EQ(exchange.end - exchange.start, 1000);
  EXPECT_FALSE(exchanges[0].moved);
  EXPECT_TRUE(exchanges[1].moved);
}

TEST(Exchanges, AHeldHandshakeMovesTheRequestBehindItAndNoLaterOne) {
  const auto exchanges =
      Paired({{.at = 1000}, {.at = 3800}, {.at = 9000}}, {{.at = 3600}, {.at = 8000}}, {kHoldAt1000});
  ASSERT_EQ(exchanges.size(), 3);
  EXPECT_TRUE(exchanges[1].moved && exchanges[1].continues);
  EXPECT_FALSE(exchanges[2].moved || exchanges[2].continues);
  EXPECT_EQ(exchanges[2].end, Exchange::kNever);
}

TEST(Exchanges, ThatOverlapAreSureOnlyFromTheLatestRequest) {
  const auto exchanges = Paired({{.at = 10}, {.at = 511}}, {{.at = 900}, {.at = 19'000}});
  ASSERT_EQ(exchanges.size(), 2);
  for (const Exchange& exchange : exchanges) EXPECT_EQ(exchange.sure_from, 511);
}

}  // namespace
}  // namespace ripplemap
