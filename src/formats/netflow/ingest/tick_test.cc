#include "formats/netflow/ingest/tick.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>

namespace ripplemap::netflow {
namespace {

// A clock that reads `stamp` must pass for fine in the end, or else never, at each of three rates of starts.
void ExpectFine(bool fine, const std::function<Micros(Micros)>& stamp) {
  constexpr int kStarts = 2000;
  std::mt19937 random(1);
  for (const Micros longest_gap : {Micros{200}, 20 * kMillisecond, 5 * kSecond}) {
    TickMeter meter;
    Micros now = 1'700'000'000 * kSecond;
    for (int i = 0; i < kStarts || now % kMinute < 25 * kSecond; ++i) {
      now += random() % longest_gap;
      meter.Add(stamp(now), now);
      ASSERT_TRUE(fine || !meter.fine()) << longest_gap;
    }
    EXPECT_EQ(meter.fine(), fine) << longest_gap;
  }
}

TEST(TickMeter, TrustsClocksOfAMillisecondOrFiner) {
  ExpectFine(true, [](Micros time) { return time; });
  ExpectFine(true, [](Micros time) { return time / kMillisecond * kMillisecond; });
}

TEST(TickMeter, NeverTrustsACoarseTickHoweverItIsWritten) {
  for (const Micros rate : {1, 64, 100, 250, 300}) {
    const auto ticked = [&](Micros time) {
      return time - time % kSecond + time % kSecond * rate / kSecond * kSecond / rate;
    };
    ExpectFine(false, [&](Micros time) { return ticked(time) + time % 3; });
    ExpectFine(false, [&](Micros time) { return ticked(time) / kMillisecond * kMillisecond; });
  }
}

TEST(TickMeter, NeverTrustsACountWrittenAsABinaryFraction) {
  for (const Micros units : {1, 1000}) {
    ExpectFine(false,
               [&](Micros time) { return time - time % kSecond + (time % kSecond * units * kSecond >> 32); });
  }
}

}  // namespace
}  // namespace ripplemap::netflow
