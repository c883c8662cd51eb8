#include "engine/mapper/gains/pile_up.h"

#include <gmock/gmock.h>

#include <cmath>
#include <random>

namespace ripplemap {
namespace {

using testing::IsEmpty;

class PileUpTest : public testing::Test {
 protected:
  void Sample(ServiceId caller, ServiceId callee, float rows, float row_length = 1) {
    constexpr float kRequests = 1000;
    pb::HostPulses pulses;
    pb::HostPulses::Calls& calls = *pulses.add_calls();
    calls.add_callers(caller);
    calls.add_callees(callee);
    calls.set_requests(kRequests);
    calls.add_rows(kRequests * rows);
    calls.add_calls_in_rows(kRequests * rows * row_length);
    pile_up_.Add(pulses);
  }

  PileUp pile_up_;
};

TEST_F(PileUpTest, DozensOfCallsNeedNoLimit) {
  Sample(0, 1, 6);
  Sample(1, 2, 8);
  EXPECT_THAT(pile_up_.LimitsFor(0), IsEmpty());
}

TEST_F(PileUpTest, CallsMultiplyAlongAChainAndTheMostCalledServiceGivesWay) {
  Sample(0, 1, 20);
  Sample(1, 2, 30);
  EXPECT_THAT(pile_up_.LimitsFor(1), IsEmpty());
  const auto limits = pile_up_.LimitsFor(0);
  ASSERT_EQ(limits.size(), 1);
  std::mt19937_64 random(1);
  std::binomial_distribution<> near(20, 0.02);
  std::binomial_distribution<> far(600, limits.at(2));
  int too_many = 0;
  for (int i = 0; i < 200'000; ++i) too_many += near(random) + far(random) > PileUp::kMostHolds ? 1 : 0;
  EXPECT_GT(too_many, 20);
  EXPECT_LT(too_many, 200);
}

TEST_F(PileUpTest, ALoopIsHeldManyTimesByOnePulseSoItsLimitIsLower) {
  Sample(0, 1, 40);
  Sample(2, 1, 1, 40);
  EXPECT_THAT(pile_up_.LimitsFor(0), IsEmpty());
  EXPECT_LT(pile_up_.LimitsFor(2).at(1), 0.01);
}

TEST_F(PileUpTest, ComesToAnEndWithCyclesAndSamplesThatAreNoCounts) {
  Sample(0, 1, 1e30);
  Sample(1, 0, 1e30);
  EXPECT_LT(pile_up_.LimitsFor(0).at(1), 1e-4);
  Sample(2, 3, NAN);
  EXPECT_THAT(pile_up_.LimitsFor(2), IsEmpty());
}

}  // namespace
}  // namespace ripplemap
