#include "engine/governor/hold_governor.h"

#include <gmock/gmock.h>

namespace ripplemap {
namespace {

using State = HoldGovernor::State;

class HoldGovernorTest : public testing::Test {
 protected:
  const HoldGovernor::Verdict& Periods(size_t count, Micros lateness) {
    for (size_t i = 0; i < count; ++i) {
      governor_.AddProbe(1000, 1000 + lateness);
      governor_.EndPeriod();
    }
    return governor_.verdict();
  }

  HoldGovernor governor_;
};

TEST_F(HoldGovernorTest, MeasuresBeforeItAllowsAHold) {
  EXPECT_EQ(Periods(HoldGovernor::kWarmUpPeriods - 1, 50).state, State::kMeasuring);
  EXPECT_EQ(Periods(1, 50).state, State::kReady);
  EXPECT_EQ(governor_.verdict().room, 4700);
}

TEST_F(HoldGovernorTest, AnOverrunRestsTheHostForLongerEachTimeUntilAnHourPassesWithoutOne) {
  const auto rest_after_overrun = [&] {
    for (int holds = 0; holds < 2; ++holds) governor_.AddOverrun();
    Micros rest = -HoldGovernor::kPeriod;
    for (; governor_.verdict().state == State::kResting; rest += HoldGovernor::kPeriod) Periods(1, 50);
    return rest / kSecond;
  };
  Periods(100, 50);
  for (const Micros seconds : {30, 120, 480, 1920, 3600, 3600}) EXPECT_EQ(rest_after_overrun(), seconds);
  EXPECT_EQ(Periods(kHour / HoldGovernor::kPeriod, 50).state, State::kReady);
  EXPECT_EQ(rest_after_overrun(), 30);
}

TEST_F(HoldGovernorTest, ShrinksAtTheThirdLatePeriod) {
  Periods(100, 750);
  EXPECT_EQ(Periods(2, 900).room, 4000);
  EXPECT_EQ(Periods(1, 900).room, 3850);
}

TEST_F(HoldGovernorTest, OneStallCountsOnceButEveryOverrunIsCounted) {
  Periods(100, 50);
  for (int lane = 0; lane < 32; ++lane) governor_.AddRequest(4000, 20000);
  governor_.AddRequest(4000, 5000);
  EXPECT_EQ(Periods(1, 50).room, 4700);
  EXPECT_EQ(governor_.longest_hold(), 20000);
}

TEST_F(HoldGovernorTest, RefusesAHostWithNoRoomToProveAnythingAndLaterForgivesIt) {
  EXPECT_EQ(Periods(100, 3250).room, 1500);
  EXPECT_EQ(governor_.verdict().state, State::kReady);
  EXPECT_EQ(Periods(3, 3251).state, State::kTooLate);
  EXPECT_EQ(Periods(HoldGovernor::kWindowPeriods - 3, 50).state, State::kTooLate);
  EXPECT_EQ(Periods(1, 50).state, State::kReady);
  EXPECT_EQ(governor_.verdict().room, 4700);
}

TEST_F(HoldGovernorTest, ABusyHostsRareStallsShortenItsHoldsAndRefuseItOnlyBriefly) {
  for (int hold = 0; hold < 1000; ++hold) governor_.AddRequest(1500, 1550);
  Periods(100, 50);
  EXPECT_EQ(Periods(3, 9000).state, State::kTooLate);
  EXPECT_EQ(Periods(HoldGovernor::kBurstPeriods, 50).state, State::kReady);
  EXPECT_EQ(governor_.verdict().room, 1500);
}

TEST_F(HoldGovernorTest, ThinsTheRulesThatYieldOnlyAfterOverrunsAndForgetsThoseInAnHour) {
  for (int hold = 0; hold < 1000; ++hold) governor_.AddRequest(2500, 4000);
  EXPECT_EQ(Periods(100, 1500).spare_share, 1);
  for (const double share : {1.0 / 4, 1.0 / 16, 1.0 / 64}) {
    governor_.AddOverrun();
    while (governor_.verdict().state == State::kResting) Periods(1, 50);
    EXPECT_EQ(governor_.verdict().spare_share, share);
  }
  EXPECT_EQ(Periods(kHour / HoldGovernor::kPeriod - 1, 50).spare_share, 1.0 / 64);
  EXPECT_EQ(Periods(1, 50).spare_share, 1);
}

TEST_F(HoldGovernorTest, KeepsCpusAwakeOnlyForAWhileAfterALateRelease) {
  EXPECT_FALSE(Periods(100, HoldGovernor::kDrowsy - 1).keep_awake);
  EXPECT_TRUE(Periods(1, HoldGovernor::kDrowsy).keep_awake);
  EXPECT_TRUE(Periods(HoldGovernor::kKeepAwakeFor / HoldGovernor::kPeriod - 1, 50).keep_awake);
  EXPECT_FALSE(Periods(1, 50).keep_awake);
}

TEST_F(HoldGovernorTest, EarlyReleasesAreNoFault) {
  EXPECT_EQ(Periods(100, -990).state, State::kReady);
  EXPECT_EQ(governor_.verdict().room, 4750);
}

TEST_F(HoldGovernorTest, NoticesALineThatLetsNothingOut) {
  Periods(100, 50);
  for (int i = 0; i < HoldGovernor::kSilentPeriods; ++i) governor_.EndPeriod();
  EXPECT_EQ(governor_.verdict().state, State::kLineSilent);
  EXPECT_EQ(Periods(1, 50).state, State::kReady);
}

}  // namespace
}  // namespace ripplemap
