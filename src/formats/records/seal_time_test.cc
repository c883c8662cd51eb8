#include "formats/records/seal_time.h"

#include <gmock/gmock.h>

#include <array>
#include <string>

namespace ripplemap {
namespace {

TEST(SealDelay, SpreadsHostsWithLikeNamesEvenlyAfterTheGrace) {
  constexpr Micros kParts = 4;
  std::array<int, kParts> hosts{};
  for (int number = 0; number < 1000; ++number) {
    const Micros delay = SealDelay("web-" + std::to_string(number));
    ASSERT_GE(delay, kSealGrace);
    ASSERT_LT(delay, kSealGrace + kSealSpread);
    ++hosts[(delay - kSealGrace) * kParts / kSealSpread];
  }
  EXPECT_THAT(hosts, testing::Each(testing::Gt(200)));
}

}  // namespace
}  // namespace ripplemap
