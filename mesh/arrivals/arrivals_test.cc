#include "mesh/arrivals/arrivals.h"

#include <gtest/gtest.h>

namespace ripplemesh {
namespace {

int CountUntil(Arrivals& arrivals, double until_s) {
  int count = 0;
  while (arrivals.Next() < until_s) ++count;
  return count;
}

const SignalTrack kSteady(std::nullopt, 0);

TEST(ArrivalsTest, PartsOfAPeriodicClientTakeTurnsFromItsPhase) {
  const Client client{.arrivals = Client::Arrivals::kPeriodic, .rate = 10, .phase_ms = 30};
  Arrivals first(client, 0, 2, kSteady, 1);
  Arrivals second(client, 1, 2, kSteady, 2);
  EXPECT_NEAR(first.Next(), 0.03, 1e-9);
  EXPECT_NEAR(second.Next(), 0.13, 1e-9);
  EXPECT_NEAR(first.Next(), 0.23, 1e-9);
}

TEST(ArrivalsTest, UsersAreDealtInTurnAndAnOpenClientHasOneLoopUnlessSilent) {
  const Client closed{.arrivals = Client::Arrivals::kClosed, .users = 5};
  EXPECT_EQ(LoopsOf(closed, 1, 3), 2);
  EXPECT_EQ(LoopsOf(closed, 2, 3), 1);
  EXPECT_EQ(LoopsOf(closed, 5, 6), 0);
  EXPECT_EQ(LoopsOf(Client{.rate = 0.1}, 2, 3), 1);
  EXPECT_EQ(LoopsOf(Client{.rate = 0}, 0, 1), 0);
}

TEST(ArrivalsTest, APoissonPartHasItsShareOfTheRate) {
  Arrivals arrivals(Client{.rate = 400}, 1, 4, kSteady, 1);
  EXPECT_NEAR(CountUntil(arrivals, 1000), 100'000, 1500);
}

TEST(ArrivalsTest, BurstsRaiseTheMeanRate) {
  const Signal signal{.shape = Signal::Bursts{.mean_on_s = 0.1, .mean_off_s = 0.3, .gain = 5}};
  Arrivals arrivals(Client{.rate = 50}, 0, 1, SignalTrack(signal, 7), 1);
  EXPECT_NEAR(CountUntil(arrivals, 2000), 200'000, 6000);
}

TEST(ArrivalsTest, ASineCrowdsTheFirstHalfOfItsPeriod) {
  const Signal signal{.shape = Signal::Sine{.period_s = 100, .depth = 1}};
  Arrivals arrivals(Client{.rate = 1000}, 0, 1, SignalTrack(signal, 0), 1);
  EXPECT_NEAR(CountUntil(arrivals, 50), 81'831, 1200);
  EXPECT_NEAR(CountUntil(arrivals, 100), 18'169, 600);
}

TEST(SignalTrackTest, OneSeedGivesOneSignalHoweverOftenItIsRead) {
  const Signal signal{.shape = Signal::Bursts{.mean_on_s = 1, .mean_off_s = 1, .gain = 3}};
  SignalTrack often(signal, 5);
  SignalTrack seldom(signal, 5);
  for (int second = 0; second < 500; ++second) {
    const double gain = often.At(second).gain;
    if (second % 10 == 0) {
      EXPECT_EQ(gain, seldom.At(second).gain);
    }
  }
}

}  // namespace
}  // namespace ripplemesh
