#include "roles/controller/leader/publisher.h"

#include <random>

#include "plumbing/base/testing.h"
#include "roles/controller/archive/blob.h"
#include "roles/controller/archive/keeper.h"
#include "roles/controller/archive/map_writer.h"
#include "roles/controller/archive/rate_writer.h"
#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {
namespace {

// Each version is published with the state "vN", so a test can tell what a new leader starts from.
class Succession : public testing::Test {
 protected:
  struct Term {
    std::unique_ptr<Archive> archive;
    std::unique_ptr<Publisher> publisher;
    std::string state;

    // It adds a shard to those of `edition`.
    void Publish(Edition edition = {}) const {
      edition.changes.emplace();
      edition.settings = publisher->head().settings();
      std::vector<pb::Blob> blobs;
      pb::SavedShard& shard = edition.shards.emplace_back();
      MapWriter writer;
      writer.Set(0, MapOfCalls({"b"}));
      writer.Commit(blobs);
      *shard.mutable_map() = writer.part();
      *shard.mutable_state() = AddState(fmt::format("v{}", publisher->head().version() + 1), blobs);
      shard.set_state_catalog(edition.settings.catalog());
      archive->Write(std::move(blobs));
      publisher->Publish(std::move(edition));
    }
  };

  Term Elect(size_t machine) {
    etcd_.EndAllLeases();
    Term term{std::make_unique<Archive>(machines_.members, &machines_[machine])};
    term.publisher = std::make_unique<Publisher>(
        registry_, *term.archive, clock_, registry_.Campaign("c").value_or(Claim()), Publisher::Hooks());
    term.publisher->TakeOver([] { return Founding{SmallCatalog(2), 1e-4}; }, known_);
    for (const pb::SavedShard& shard : ShardsOf(term.publisher->head()))
      term.state = ReadState(*term.archive, shard).at(0);
    return term;
  }

  uint32_t Version() { return registry_.Read().head.value.version(); }

  void RepairAll() {
    for (size_t i = 0; i < machines_.members.size(); ++i) {
      const auto replica = machines_[i].replica();
      Archive archive(machines_.members, replica.get());
      History history(archive);
      Keeper(*replica, archive, history, clock_).Step(registry_.Read().head.value, {});
    }
  }

  Precedent known_{.most_remember = true};
  ManualClock clock_{kDay};
  FakeMachines machines_;
  FakeEtcd etcd_;
  Registry registry_{etcd_};
};

TEST_F(Succession, ANewLeaderStartsFromThePublishedState) {
  const Term first = Elect(0);
  EXPECT_EQ(first.state, "");
  machines_[1].down = true;
  first.Publish();
  first.Publish();
  machines_[1].down = false;
  machines_[0].down = true;
  const Term second = Elect(1);
  EXPECT_EQ(second.state, "v2");
  EXPECT_GT(second.publisher->head().term(), first.publisher->head().term());
}

TEST_F(Succession, AMapThatNoLeaderAddsToHasStopped) {
  const auto has_stopped = [&] {
    return CurrentMapAt(registry_.Read().head.value, clock_.Now()).has_stopped_since();
  };
  Elect(0).Publish({.time = clock_.Now()});
  clock_.Advance(kMinute);
  EXPECT_FALSE(has_stopped());
  Elect(1);
  clock_.Advance(kMinute);
  EXPECT_TRUE(has_stopped());
  Elect(2).Publish({.time = clock_.Now()});
  EXPECT_FALSE(has_stopped());
}

TEST_F(Succession, TheNumberOfShardsMayChangeInAVersionWithNewLeases) {
  Elect(0).Publish();
  const Term second = Elect(1);
  pb::Leases leases;
  leases.set_whole(true);
  const pb::Blob blob = MakeBlob(kMapBlob, leases.SerializeAsString());
  pb::SavedShard added = second.publisher->head().shards(0);
  added.mutable_map()->Clear();
  second.Publish({.shards = {added}, .leases = {blob.id()}, .lease_blobs = {blob}});
  EXPECT_EQ(Version(), 2);
}

TEST_F(Succession, ADeposedLeaderCannotPublish) {
  const Term first = Elect(0);
  first.Publish();
  etcd_.EndAllLeases();
  EXPECT_THAT([&] { first.Publish(); }, FailsWith("deposed"));
  EXPECT_EQ(Version(), 1);
}

TEST_F(Succession, ALeaderDeposedBeforeItsTakeoverCannotBegin) {
  Archive archive(machines_.members, &machines_[0]);
  Publisher late(registry_, archive, clock_, registry_.Campaign("late").value_or(Claim()), {});
  Elect(1).Publish();
  EXPECT_THAT([&] { late.TakeOver({}, known_); }, FailsWith("etcd changed"));
}

TEST_F(Succession, SettingsThatChangeDuringATakeoverAreNotConfirmedAndDoNotEndIt) {
  Elect(0).Publish();
  pb::Motion late;
  *late.mutable_settings() = registry_.Read().settings.value;
  late.mutable_settings()->mutable_settings()->set_revision(9);
  etcd_.EndAllLeases();
  Archive archive(machines_.members, &machines_[1]);
  Publisher next(registry_, archive, clock_, registry_.Campaign("next").value_or(Claim()), {});
  bool changed = false;
  etcd_.before_commit = [&] {
    if (std::exchange(changed, true)) return;
    EXPECT_TRUE(registry_.ChangeSettings(registry_.Read().settings, late.settings()));
    EXPECT_THAT([&] { archive.Agree(late); }, FailsWith("newer leader"));
  };
  next.TakeOver({}, known_);
  EXPECT_TRUE(changed);
  EXPECT_EQ(registry_.Read().settings.value.term(), next.head().term());
}

TEST_F(Succession, AnEmptyEtcdNeedsNoControllerOfALostSite) {
  Elect(0).Publish();
  RepairAll();
  etcd_.Restore({});
  machines_[0].down = true;
  known_ = {};
  EXPECT_EQ(Elect(1).state, "v1");
}

TEST_F(Succession, TheHeadDoesNotMoveWithOneCopy) {
  const Term term = Elect(0);
  machines_[1].down = machines_[2].down = true;
  EXPECT_THAT([&] { term.Publish(); }, FailsWith("second copy"));
  EXPECT_EQ(Version(), 0);
}

TEST_F(Succession, TwoSitesOutliveAnyOneController) {
  machines_ = FakeMachines({"east", "east", "west"});
  Elect(0).Publish();
  for (size_t lost = 0; lost < 3; ++lost) {
    machines_[lost].down = true;
    const Term term = Elect((lost + 1) % 3);
    EXPECT_EQ(term.state, fmt::format("v{}", lost + 1));
    term.Publish();
    machines_[lost].down = false;
  }
  EXPECT_EQ(Version(), 4);
}

TEST_F(Succession, ALostAnswerFromEtcdPublishesOnce) {
  const Term term = Elect(0);
  etcd_.lose_next_answer = true;
  term.Publish();
  term.Publish();
  EXPECT_EQ(Version(), 2);
}

TEST_F(Succession, NobodyStartsFromAnOlderStateThanIsPublished) {
  Elect(0).Publish();
  machines_[2].down = true;
  Elect(0).Publish();
  machines_[2].down = false;
  machines_[0].down = true;
  machines_[1].Wipe();
  EXPECT_THROW(Elect(2), Unavailable);
  machines_[0].down = false;
  EXPECT_EQ(Elect(2).state, "v2");
}

TEST_F(Succession, AnUnfinishedHeadThatIsDamagedIsPassedOver) {
  Elect(0).Publish();
  {
    const Term term = Elect(0);
    etcd_.EndAllLeases();
    EXPECT_THROW(term.Publish(), Unavailable);
  }
  const std::string state = machines_[0].Describe().newest().shards(0).state(0);
  for (size_t i = 0; i < 3; ++i) machines_[i].disk.Remove(state);
  EXPECT_EQ(Elect(1).state, "v1");
}

TEST_F(Succession, ARestoredEtcdTakesNothingBack) {
  Elect(0).Publish();
  const FakeEtcd::Contents old = etcd_.contents();
  const Term second = Elect(1);
  second.Publish();
  second.Publish();
  for (const FakeEtcd::Contents& restored : {old, FakeEtcd::Contents()}) {
    etcd_.Restore(restored);
    const Term third = Elect(2);
    EXPECT_EQ(third.state, "v3");
    EXPECT_EQ(Version(), 3);
    EXPECT_GT(third.publisher->head().term(), second.publisher->head().term());
  }
}

TEST_F(Succession, ALeaderThatARestoredEtcdBringsBackCannotPublish) {
  const Term first = Elect(0);
  first.Publish();
  const FakeEtcd::Contents old = etcd_.contents();
  Elect(1).Publish();
  etcd_.Restore(old);
  EXPECT_THAT([&] { first.Publish(); }, FailsWith("newer leader"));
}

TEST_F(Succession, EmptyDisksDoNotFoundANewClusterWhileTheLastCopyIsAway) {
  Elect(0).Publish();
  etcd_.Restore({});
  machines_[0].Wipe();
  machines_[1].Wipe();
  machines_[2].down = true;
  EXPECT_THAT([&] { Elect(0); }, FailsWith("may hold the map"));
  machines_[2].down = false;
  EXPECT_EQ(Elect(0).state, "v1");
}

TEST_F(Succession, TheOnlyReplicaLeftIsNotTrustedUnlessMostCollectorsBearItOut) {
  Elect(0).Publish();
  etcd_.Restore({});
  machines_[0].Wipe();
  machines_[1].Wipe();
  known_ = {.version = 1, .most_remember = false};
  EXPECT_THAT([&] { Elect(2); }, FailsWith("too few controllers and collectors"));
  known_ = {.version = 2, .most_remember = true};
  EXPECT_THAT([&] { Elect(2); }, FailsWith("gone back to version 1"));
  EXPECT_FALSE(registry_.Read().head.exists());
  known_.version = 1;
  EXPECT_EQ(Elect(2).state, "v1");
}

TEST_F(Succession, WithAReplicaAwayAndEtcdEmptyItMustHearAWitness) {
  Elect(0).Publish();
  etcd_.Restore({});
  known_ = {.version = 1, .witnesses_unheard = true};
  machines_[0].down = true;
  EXPECT_THAT([&] { Elect(2); }, FailsWith("too few controllers and collectors"));
  machines_[0].down = false;
  EXPECT_EQ(Elect(2).state, "v1");
}

TEST_F(Succession, SettingsChangedSinceTheLastHeadAreKept) {
  Elect(0).Publish();
  const Snapshot snapshot = registry_.Read();
  pb::StoredSettings paused = snapshot.settings.value;
  paused.mutable_settings()->set_revision(9);
  paused.mutable_settings()->mutable_policy()->set_paused(true);
  ASSERT_TRUE(registry_.ChangeSettings(snapshot.settings, paused));
  Elect(1);
  EXPECT_TRUE(registry_.Read().settings.value.settings().policy().paused());
}

TEST_F(Succession, NoSequenceOfSingleFaultsTakesAVersionBack) {
  std::mt19937 random(1);
  Elect(0).Publish();
  std::vector<FakeEtcd::Contents> snapshots;
  for (int step = 0; step < 200; ++step) {
    RepairAll();
    snapshots.push_back(etcd_.contents());
    const uint32_t before = Version();
    const size_t victim = random() % 3;
    const auto fault = random() % 6;
    machines_[victim].down = fault == 0;
    machines_[victim].disk.full = fault == 1;
    if (fault == 2) machines_[victim].Wipe();
    if (fault == 3) machines_[victim].disk.DamageAll();
    if (fault == 4) etcd_.Restore(snapshots[random() % snapshots.size()]);
    machines_[victim].Restart();
    {
      const Term term = Elect(fault == 0 ? (victim + 1) % 3 : random() % 3);
      ASSERT_GE(Version(), before) << step;
      ASSERT_EQ(term.state, fmt::format("v{}", Version())) << step;
      term.Publish();
      if (fault == 5) {
        etcd_.EndAllLeases();
        EXPECT_THROW(term.Publish(), Unavailable);
      }
    }
    machines_[victim].down = machines_[victim].disk.full = false;
  }
}

}  // namespace
}  // namespace ripplemap::controller
