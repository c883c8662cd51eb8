#include <gtest/gtest.h>

#include "mesh/record_clock/settings.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/base/process.h"

namespace ripplemesh {
namespace {

using ripplemap::kSecond;
using ripplemap::Micros;
using ripplemap::SystemClock;

// Expects `date`, which reads the clock from its own code, to be off by `error`.
void ExpectError(const std::string& clock, Micros start, Micros error) {
  const ripplemap::TemporaryFolder folder;
  const std::string file = folder.path() / "start";
  ripplemap::WriteFile(file, {reinterpret_cast<const char*>(&start), sizeof start});
  const Micros before = SystemClock().Now();
  const Micros told =
      std::stoll(ripplemap::RunProgram({"env", fmt::format("LD_PRELOAD={}/{}", BIN_DIR, kClockLibrary),
                                        fmt::format("{}={}", kClockVariable, clock),
                                        fmt::format("{}={}", kStartFileVariable, file), "date", "+%s%6N"}));
  EXPECT_GE(told - error, before);
  EXPECT_LE(told - error, SystemClock().Now() + kSecond);
}

TEST(RecordClockTest, HasOnlyItsOffsetBeforeTheTraffic) {
  ExpectError("1 -90000 1000 5 60000", 0, -90 * kSecond);
}

TEST(RecordClockTest, DriftsAndJumpsFromTheStartOfTheTraffic) {
  const Micros start = SystemClock().Now() - 100'000 * kSecond;
  ExpectError("1 0 1000 5 60000 200000 60000", start, (100 + 60) * kSecond);
}

}  // namespace
}  // namespace ripplemesh
