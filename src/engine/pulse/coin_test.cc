#include "engine/pulse/coin.h"

#include <gtest/gtest.h>

#include "engine/pulse/slots.h"

namespace ripplemap {
namespace {

constexpr PulseRule kRule{.secret = {1, 2}, .service = 7, .odds = 1311};

TEST(PulseCoin, IsSipHash) {
  constexpr std::array<uint64_t, 2> kCounting = {0x0706050403020100, 0x0f0e0d0c0b0a0908};
  EXPECT_EQ(SipHashWords(kCounting[0], kCounting[1], kCounting.data(), 2), 0x3f2acc7f57c29bdb);
}

TEST(PulseCoin, KeepsItsOddsAndIsIndependentOfOtherServices) {
  PulseRule other = kRule;
  ++other.service;
  int marks = 0;
  int both = 0;
  for (uint64_t slot = 0; slot < 1'000'000; ++slot) {
    marks += PulseHold(&kRule, slot) != 0 ? 1 : 0;
    both += PulseHold(&kRule, slot) != 0 && PulseHold(&other, slot) != 0 ? 1 : 0;
  }
  EXPECT_NEAR(marks, 20'000, 500);
  EXPECT_NEAR(both, 400, 80);
}

TEST(PulseCoin, SlotsTileTheSpans) {
  EXPECT_EQ(SlotOf(3 * kSpanLength - 1), 3 * kSlotsPerSpan - 1);
  EXPECT_EQ(SlotOf(3 * kSpanLength), 3 * kSlotsPerSpan);
}

TEST(PulseTrials, NeedEveryInstanceWithTheSameOdds) {
  PulseLog one{.odds = 500, .requests = 1, .marks = {{.slot = 9, .requests = 1, .held = 1}}};
  one.took_part.set(9).set(0);
  PulseLog other{.odds = 500, .requests = 2};
  other.took_part.set(20);
  const auto slots = [&](const PulseLog* second) {
    return TrialsOf(std::array<const PulseLog*, 2>{&one, second}).slots;
  };
  ASSERT_EQ(slots(&other).size(), 2);  // the span's first slot is none
  EXPECT_TRUE(slots(&other)[0].marked);
  EXPECT_FALSE(slots(&other)[1].marked);
  EXPECT_TRUE(slots(nullptr).empty());
  other.coin_id = 1;
  EXPECT_TRUE(slots(&other).empty());
  one.coin_id = other.coin_id = kMixedCoins;
  EXPECT_TRUE(slots(&other).empty());
  one.coin_id = other.coin_id = 1;
  other.odds = 600;
  EXPECT_TRUE(slots(&other).empty());
}

}  // namespace
}  // namespace ripplemap
