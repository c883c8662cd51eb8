// To search further, run: controller_simulation_test --gtest_filter='*NewSeeds*' --gtest_repeat=1000
#include "roles/controller/simulation/schedule.h"

#include <gmock/gmock.h>

namespace ripplemap::controller::simulation {
namespace {

constexpr uint64_t kSeeds = 100;

TEST(Schedules, KeepEveryPromiseOnNewSeeds) {
  static uint64_t next_seed = 0;
  Outcome sum;
  for (const uint64_t end = next_seed + kSeeds; next_seed < end; ++next_seed) {
    const Outcome outcome = RunSchedule(next_seed);
    EXPECT_EQ(outcome.failure, "") << "seed " << next_seed;
    sum.versions += outcome.versions;
    sum.commands += outcome.commands;
    sum.faults += outcome.faults;
  }
  EXPECT_GT(sum.versions, 10 * kSeeds);
  EXPECT_GT(sum.commands, 5 * kSeeds);
  EXPECT_GT(sum.faults, 10 * kSeeds);
}

TEST(Schedules, RecoverThoughEtcdIsStarvedOfCpuOnNewSeeds) {
  static uint64_t next_seed = 0;
  for (const Micros start : {3 * kSecond, 12 * kSecond, 35 * kSecond, 2 * kMinute}) {
    for (const uint64_t end = next_seed + 5; next_seed < end; ++next_seed)
      EXPECT_EQ(RunSchedule(next_seed, Bug::kNone, start).failure, "") << "seed " << next_seed;
  }
}

TEST(Schedules, FollowFromTheirSeed) {
  for (uint64_t seed = 0; seed < 8; ++seed) EXPECT_TRUE(RunSchedule(seed) == RunSchedule(seed)) << seed;
}

void ExpectFound(Bug bug, const std::string& words) {
  for (uint64_t seed = 0; seed < 10 * kSeeds; ++seed) {
    if (RunSchedule(seed, bug).failure.find(words) == std::string::npos) continue;
    std::cout << "found with seed " << seed << '\n';
    return;
  }
  ADD_FAILURE() << "no schedule found that " << words;
}

TEST(PutBack, SettingsThatOnlyEtcdHasAreLost) { ExpectFound(Bug::kSettingsOnlyInEtcd, "pause is gone"); }
TEST(PutBack, VersionsThatNoCollectorHasSavedGoBack) {
  ExpectFound(Bug::kVersionsBeforeCollectors, "version");
}
TEST(PutBack, SettingsReadFromEtcdAloneShowARevisionTwice) {
  ExpectFound(Bug::kSettingsReadFromEtcdAlone, "shown for two changes");
}
TEST(PutBack, ALeaseInEtcdAloneLetsTwoLead) { ExpectFound(Bug::kLeaseOnlyInEtcd, "two leaders"); }

TEST(PutBack, AnEtcdThatIsNotFoundedAnewStaysDown) {
  ExpectFound(Bug::kEtcdIsFoundedOnlyOnce, "did not recover");
}
TEST(PutBack, WaitingForEveryControllerOutlastsALostSite) {
  ExpectFound(Bug::kEmptyEtcdNeedsEveryController, "did not recover");
}

}  // namespace
}  // namespace ripplemap::controller::simulation
