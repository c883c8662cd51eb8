#include "engine/mapper/seen/address_ranges.h"

#include <gmock/gmock.h>

#include <random>

namespace ripplemap {
namespace {

TEST(AddressRanges, StayBoundedAndCoverEveryClientNarrowly) {
  std::vector<ClientRange> all = {{Address::Parse("203.0.113.7").value()}, {Address::Parse("::2").value()}};
  std::mt19937 random(1);
  while (all.size() < 50'000) all.push_back({Address::FromV4(10 << 24 | random() % (1 << 18))});
  const std::vector<ClientRange> bounded = Bounded(all);
  EXPECT_LE(bounded.size(), kMostRanges);
  for (const ClientRange& range : bounded) ASSERT_LE(range.free_bits, 6);
  for (const ClientRange& client : all) ASSERT_TRUE(Covering(bounded, client).Covers(client));
  EXPECT_EQ(Covering(bounded, all[0]).ToString(), "203.0.113.7");
  EXPECT_EQ(Covering(bounded, all[1]).ToString(), "::2");
  EXPECT_THAT(bounded.front().ToString(), testing::StartsWith("10.0.0.0/2"));
  EXPECT_EQ(Bounded(bounded), bounded);
}

}  // namespace
}  // namespace ripplemap
