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

class PacingTest : public HoldGovernorTest {
 protected:
  // One probe in 200 is late. Each of the two sorts of rule asks for that many holds a second. Returns how
  // many each got.
  std::pair<double, double> Run(Micros time, double asked, double yielding, Micros lateness = 1500) {
    std::pair<double, double> made;
    double due = 0;
    for (Micros period = 0; period < time / HoldGovernor::kPeriod; ++period) {
      const HoldGovernor::Verdict& verdict = Periods(1, period % 200 == 0 ? lateness : 50);
      made.first += asked * verdict.share / 10;
      made.second += yielding * verdict.spare_share / 10;
      due += (asked * verdict.share + yielding * verdict.spare_share) / 10;
      for (; due >= 1; --due) governor_.AddRequest(2500, ++holds_ % 200 == 0 ? 2500 + lateness : 2550);
    }
    return made;
  }

  int holds_ = 0;
};

TEST_F(PacingTest, ALateHostThinsOnlyTheRulesThatYieldWhileTheOthersAreFew) {
  const auto [quiet, busy] = Run(kHour, 0.1, 10);
  EXPECT_NEAR(quiet, 360, 1);
  EXPECT_THAT(busy, testing::AllOf(testing::Gt(500), testing::Lt(3000)));
}

TEST_F(PacingTest, TheOthersAreThinnedIfTheyAloneAreTooManyAndRecoverWithTheHost) {
  Run(10 * kMinute, 10, 0);
  EXPECT_EQ(governor_.verdict().share, HoldGovernor::kLeastShare);
  Run(20 * kMinute, 10, 0, 50);
  EXPECT_EQ(governor_.verdict().share, 1);
  EXPECT_EQ(governor_.verdict().spare_share, 1);
}

TEST_F(PacingTest, AHostWithGoodTimersIsNeverThinned) {
  EXPECT_NEAR(Run(10 * kMinute, 0, 100, HoldGovernor::kLate).second, 60'000, 1);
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
