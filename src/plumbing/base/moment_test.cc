#include "plumbing/base/moment.h"

#include <gtest/gtest.h>

#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

constexpr Micros kMidnight = 20'826 * kDay;  // 2027-01-08
constexpr Micros kNoon = kMidnight + 12 * kHour;

TEST(Moment, ReadsAgesWordsAndDates) {
  const std::pair<const char*, Micros> cases[] = {{"now", kNoon},
                                                  {"24h", kNoon - kDay},
                                                  {" Yesterday ", kNoon - kDay},
                                                  {"today", kMidnight},
                                                  {"1h30m", kNoon - 90 * kMinute},
                                                  {"1.5d ago", kNoon - 36 * kHour},
                                                  {"2w", kNoon - 14 * kDay},
                                                  {"2027-01-08", kMidnight},
                                                  {"2027-01-08 12:00", kNoon},
                                                  {"2027-01-08T12:00:00Z", kNoon},
                                                  {"2027-01-08T13:00+01:00", kNoon},
                                                  {"2027-01-08 12:00:00 UTC", kNoon}};
  for (const auto& [text, time] : cases) EXPECT_EQ(Moment::Parse(text, kNoon).time, time) << text;
  EXPECT_EQ(Moment::Parse("2027", kNoon).version, 2027);
}

TEST(Moment, RefusesAllElse) {
  for (const char* text :
       {"", "d", "-3h", "1h2d", "inf", "infinite-past", "99999999999d", "2027-02-30", "08/01/2027"})
    EXPECT_THROW(Moment::Parse(text, kNoon), Error) << text;
}

}  // namespace
}  // namespace ripplemap
