#include "engine/mapper/outside_clients.h"

#include <gmock/gmock.h>

#include <random>
#include <vector>

namespace ripplemap {
namespace {

TEST(OutsideClientsTest, StaysBoundedAndCoversEveryClientWithTheNarrowestRanges) {
  OutsideClients clients;
  const Address lone = Address::Parse("203.0.113.7").value();
  std::vector<Address> all = {lone};
  std::mt19937 random(1);
  while (all.size() < 50'000) all.push_back(Address::FromV4(10 << 24 | random() % (1 << 18)));
  for (const Address& address : all) clients.Add(address, {.last_seen = 1});

  std::vector<std::string> ranges;
  clients.ForEach([&](const Address& first, const OutsideClients::Entry& entry) {
    EXPECT_LE(entry.free_bits, 6);
    ranges.push_back(RangeToString(first, entry.free_bits));
  });
  EXPECT_LE(ranges.size(), OutsideClients::kMostEntries);
  EXPECT_EQ(ranges.back(), "203.0.113.7");
  EXPECT_THAT(ranges.front(), testing::StartsWith("10.0.0.0/2"));
  for (const Address& address : all) ASSERT_FALSE(clients.Add(address, {.last_seen = 1}));
  clients.Add(lone, {.last_seen = 2});
  clients.ForgetBefore(2);
  EXPECT_FALSE(clients.Add(lone, {}));
  EXPECT_TRUE(clients.Add(all.back(), {}));
}

}  // namespace
}  // namespace ripplemap
