#include "roles/controller/archive/keeper.h"

#include "roles/controller/archive/chain_fixture.h"

namespace ripplemap::controller {
namespace {
using namespace chain_fixture;

TEST_F(Chain, AnEmptyDiskIsRefilled) {
  ReleaseVersions(5);
  machines_[1].Wipe();
  EXPECT_EQ(Repair(1).missing, 0);
  ExpectWhole(1);
  EXPECT_EQ(machines_[1].Describe().published_version(), 5);
}

TEST_F(Chain, AnEmptyDiskIsRefilledInFewerRoundTripsThanItHasVersions) {
  constexpr int kVersions = 20;
  ReleaseVersions(kVersions);
  machines_[2].Wipe();
  Repair(2);
  ExpectWhole(2);
  EXPECT_LT(machines_[0].fetches + machines_[1].fetches, kVersions);
}

TEST_F(Chain, AnOldDiskCatchesUp) {
  ReleaseVersions(2);
  const auto old = machines_[1].disk.files();
  ReleaseVersions(3);
  machines_[1].disk.SetFiles(old);
  EXPECT_GT(Repair(1).fetched, 0);
  ExpectWhole(1);
}

TEST_F(Chain, ADamagedDiskIsRepaired) {
  ReleaseVersions(5);
  Repair(1);
  machines_[1].disk.DamageAll();
  machines_[1].Restart();
  Repair(1);
  ExpectWhole(1);
}

TEST_F(Chain, ALostBlobIsReportedAndHoldsUpNoOther) {
  ReleaseVersions(5);
  for (size_t i = 0; i < 3; ++i) machines_[i].disk.Remove(head_.map().parts(0).layers(0));
  machines_[1].Wipe();
  const Keeper::Progress progress = Repair(1);
  EXPECT_EQ(progress.missing, 1);
  EXPECT_EQ(progress.unchecked, 0);
  EXPECT_THAT(progress.problem, testing::HasSubstr(head_.map().parts(0).layers(0)));
}

TEST_F(Chain, FilesThatVanishUnderARunningControllerComeBackAtOnce) {
  ReleaseVersions(5);
  const auto replica = machines_[1].replica();
  Archive archive(machines_.members, replica.get());
  const ManualClock clock;
  Keeper keeper(*replica, archive, history_, clock);
  keeper.Step(head_, {});
  machines_[1].disk.SetFiles({});
  EXPECT_EQ(keeper.Step(head_, {}).problem, "");
  machines_[1].Restart();
  ExpectWhole(1);
  EXPECT_EQ(machines_[1].Describe().published_version(), 5);
}

TEST_F(Chain, AReplicaIsNotHealthyUntilAllOfItIsChecked) {
  struct SlowClock final : Clock {
    Micros Now() const override { return 0; }
    Micros Steady() const override { return time += 300 * kMillisecond; }
    mutable Micros time = 0;
  } const clock;
  machines_[1].down = true;  // so that the writes wait for machine 0
  ReleaseVersions(5);
  machines_[0].disk.Remove(history_.Blobs(head_).front());
  Keeper keeper(*machines_[0].replica(), archive_, history_, clock);
  int steps = 1;
  while (!keeper.Step(head_, {}).problem.empty()) ASSERT_LT(++steps, 100);
  EXPECT_GT(steps, 1);
  ExpectWhole(0);
}

TEST_F(Chain, ACatalogGoesAnHourAfterNothingUsesIt) {
  ReleaseVersions(1);
  const std::vector blobs = {MakeBlob(kCatalogBlob, "replaced"), MakeBlob(kCatalogBlob, "of the state"),
                             MakeBlob(kCatalogBlob, "applied, but not yet taken up by a leader")};
  machines_[1].down = true;  // so that the write waits for machine 0
  archive_.Write(blobs);
  head_.set_state_catalog(blobs[1].id());
  pb::StoredSettings settings;
  settings.set_catalog(blobs[2].id());
  ManualClock clock;
  Keeper keeper(*machines_[0].replica(), archive_, history_, clock);
  for (const Micros wait : {Micros{0}, kHour - 1}) {
    clock.Advance(wait);
    keeper.Step(head_, settings);
  }
  EXPECT_EQ(machines_[0].disk.List(kCatalogBlob).size(), 3);
  clock.Advance(1);
  keeper.Step(head_, settings);
  EXPECT_THAT(machines_[0].disk.List(kCatalogBlob),
              testing::UnorderedElementsAre(blobs[1].id(), blobs[2].id()));
  ExpectWhole(0);
}

TEST_F(Chain, ACatalogStaysWhileTheSettingsListItAsAnEarlierOne) {
  ReleaseVersions(1);
  const pb::Blob earlier = MakeBlob(kCatalogBlob, "replaced");
  machines_[1].down = true;  // so that the write waits for machine 0
  archive_.Write({earlier});
  pb::StoredSettings settings;
  settings.add_earlier_catalogs(earlier.id());
  ManualClock clock;
  Keeper keeper(*machines_[0].replica(), archive_, history_, clock);
  keeper.Step(head_, settings);
  clock.Advance(kDay);
  keeper.Step(head_, settings);
  EXPECT_THAT(machines_[0].disk.List(kCatalogBlob), testing::Contains(earlier.id()));
}

TEST_F(Chain, ARestartedReplicaIsHealthyBeforeItHasReadItsPastAgain) {
  machines_[1].down = true;  // so that the writes wait for machine 0
  ReleaseVersions(41);
  const ManualClock clock;
  Keeper(*machines_[0].replica(), archive_, history_, clock).Step(head_, {});
  History restarted(archive_, &index_, kPerVolume);
  machines_[0].disk.Write(restarted.Blobs(head_).at(1), "damaged");
  Keeper keeper(*machines_[0].replica(), archive_, restarted, clock);
  const Keeper::Progress first = keeper.Step(head_, {});
  EXPECT_EQ(first.problem, "");
  EXPECT_GT(first.unchecked, 100);
  EXPECT_EQ(keeper.Step(head_, {}).fetched, 1);
  ExpectWhole(0);
}

}  // namespace
}  // namespace ripplemap::controller
