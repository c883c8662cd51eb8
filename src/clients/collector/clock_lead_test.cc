#include "clients/collector/clock_lead.h"

#include <gtest/gtest.h>

namespace ripplemap {
namespace {

ClockLead::Trip TripAt(Micros now, Micros lead, Micros there, Micros back) {
  constexpr Micros kSync = 30 * kMillisecond;
  return {now, now + there + lead, now + there + kSync + lead, now + there + kSync + back};
}

TEST(ClockLead, PassesOverASlowTripUntilTheQuickOneIsOld) {
  ClockLead clock;
  clock.Note(1, TripAt(0, kHour, 100, 100));
  clock.Note(1, TripAt(kSecond, kHour, 100, 50 * kMillisecond));
  EXPECT_EQ(clock.lead(), kHour);
  clock.Note(1, TripAt(kMinute, kHour + 700, 5000, 5000));
  EXPECT_EQ(clock.lead(), kHour + 700);
}

TEST(ClockLead, FollowsANewClockAtOnce) {
  ClockLead clock;
  clock.Note(1, TripAt(0, kHour, 100, 100));
  clock.Note(2, TripAt(kSecond, -kDay, 9000, 9000));
  EXPECT_EQ(clock.lead(), -kDay);
}

}  // namespace
}  // namespace ripplemap
