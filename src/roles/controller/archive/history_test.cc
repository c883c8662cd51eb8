#include "roles/controller/archive/history.h"

#include "plumbing/base/testing.h"
#include "questions/source/packing.h"
#include "questions/source/tests_behind.h"
#include "roles/controller/archive/backup.h"
#include "roles/controller/archive/blob.h"
#include "roles/controller/archive/expiry.h"
#include "roles/controller/archive/keeper.h"
#include "roles/controller/archive/map_writer.h"
#include "roles/controller/archive/reaper.h"
#include "roles/controller/archive/release.h"
#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {
namespace {

constexpr size_t kPerVolume = 4;

std::vector<std::string> Experiments(const std::vector<pb::TestRecord>& tests) {
  std::vector<std::string> experiments(tests.size());
  std::ranges::transform(tests, experiments.begin(), &pb::TestRecord::experiment);
  return experiments;
}

// A chain of releases, written to every machine that is up.
class Chain : public testing::Test {
 protected:
  void Release(std::optional<pb::Map> map, std::vector<pb::TestRecord> tests = {}) {
    Draft draft{.head = head_};
    draft.head.set_sequence(head_.sequence() + 1);
    std::optional<pb::VersionSummary> changes;
    if (map) {
      writer_.Set(0, *map);
      changes = writer_.Commit(draft.blobs);
      draft.head.clear_map();
      *draft.head.mutable_map()->add_parts() = writer_.part();
      draft.head.mutable_map()->set_catalog(
          draft.blobs.emplace_back(MakeBlob(kMapBlob, catalog_.SerializeAsString())).id());
    }
    AppendRelease(changes, AddTests(std::move(tests), draft.blobs), draft);
    // As formats 1 and 2 had it.
    *draft.head.mutable_state() = AddState(fmt::format("state {}", draft.head.sequence()), draft.blobs);
    draft.head.set_state_catalog(draft.blobs.emplace_back(MakeBlob(kCatalogBlob, "of the state")).id());
    Archive(machines_.members, nullptr).Write(std::move(draft.blobs));
    head_ = draft.head;
  }

  void ReleaseVersions(int count) {
    std::vector<std::string> callees;
    for (int i = 0; i < count; ++i) {
      callees.push_back(std::to_string(i));
      Release(MapOfCalls(callees), {TestOf("e-" + callees.back(), callees.back())});
    }
  }

  Keeper::Progress Repair(size_t machine) {
    const auto replica = machines_[machine].replica();
    Archive archive(machines_.members, replica.get());
    History history(archive);
    return Keeper(*replica, archive, history, ManualClock()).Step(head_, {});
  }

  void Lose(const std::string& id) {
    for (size_t i = 0; i < 3; ++i) machines_[i].disk.Remove(id);
  }

  // Whether the machine could serve everything alone.
  void ExpectWhole(size_t machine) {
    Archive alone({}, &machines_[machine]);
    for (const std::string& id : History(alone).Blobs(head_)) EXPECT_NO_THROW(alone.Read(id));
    EXPECT_EQ(ReadState(alone, ShardsOf(head_).at(0)).at(0), fmt::format("state {}", head_.sequence()));
  }

  FakeMachines machines_;
  Archive archive_{machines_.members, &machines_[0]};
  MemoryDisk index_;
  History history_{archive_, &index_, kPerVolume};
  MapWriter writer_;
  pb::Catalog catalog_;
  pb::Head head_;
};

TEST_F(Chain, EveryVersionStaysReadable) {
  ReleaseVersions(40);
  for (uint32_t version = 1; version <= 40; ++version) {
    const pb::StoredMap stored = history_.FindVersion(head_, version).value_or(pb::StoredMap());
    const pb::Map map = ReadMap(archive_, stored);
    EXPECT_EQ(map.version(), version);
    EXPECT_EQ(map.edges_size(), version);
  }
  EXPECT_FALSE(history_.FindVersion(head_, 41));
}

TEST_F(Chain, ListsVersionsWithTheirChanges) {
  Release(MapOfCalls({"b", "c"}));
  Release(std::nullopt, {TestOf("e-d", "d")});
  Release(MapOfCalls({"c", "d", "e"}));
  const pb::VersionList list = history_.ListVersions(head_, kNewestVersion, 10);
  ASSERT_EQ(list.versions_size(), 2);
  EXPECT_EQ(list.versions(0).version(), 2);
  EXPECT_EQ(list.versions(0).added(), 2);
  EXPECT_EQ(list.versions(0).removed(), 1);
  EXPECT_EQ(history_.ListVersions(head_, 2, 10).versions(0).version(), 1);
  EXPECT_EQ(history_.ListVersions(head_, kNewestVersion, 1).versions_size(), 1);
}

TEST_F(Chain, MapsInFormatOneStayReadable) {
  const std::string first = MapOfCalls({"b"}).SerializeAsString();
  const std::string second = MapOfCalls({"b", "c"}).SerializeAsString();
  const std::vector blobs = {MakeBlob(kMapBlob, first), MakeBlob(kMapBlob, second, first)};
  archive_.Write(blobs);
  pb::StoredMap stored;
  stored.set_blob(blobs[0].id());
  EXPECT_EQ(ReadMap(archive_, stored).SerializeAsString(), first);
  stored.set_base(blobs[0].id());
  stored.set_blob(blobs[1].id());
  EXPECT_EQ(ReadMap(archive_, stored).SerializeAsString(), second);
}

TEST_F(Chain, AVersionMayHaveLayersThatNoEarlierOneLists) {
  Draft draft;
  writer_.Set(0, MapOfCalls({"b", "c"}));
  writer_.Commit(draft.blobs);
  writer_.Set(1, MapOfCalls({"d"}));
  writer_.Commit(draft.blobs);
  pb::StoredMap& stored = *draft.head.mutable_map();
  *stored.add_parts() = writer_.part();
  ASSERT_EQ(stored.parts(0).layers_size(), 2);
  stored.set_catalog(draft.blobs.emplace_back(MakeBlob(kMapBlob, SmallCatalog(2).SerializeAsString())).id());
  AppendRelease(pb::VersionSummary(), {}, draft);
  archive_.Write(draft.blobs);
  MemoryDisk backup;
  WriteBackup(draft.head, machines_.members, backup);
  LocalReplica copy(backup);
  Archive alone({}, &copy);
  const pb::Map map = ReadNewestMap(alone, draft.head);
  EXPECT_EQ(map.version(), 1);
  EXPECT_EQ(map.edges_size(), 3);
  EXPECT_EQ(map.catalog().services_size(), 2);
}

TEST_F(Chain, FindsTestsByIdAndByPair) {
  std::vector<pb::TestRecord> many(1000);
  for (size_t i = 0; i < many.size(); ++i) many[i] = TestOf(fmt::format("e-{}", i), std::to_string(i));
  Release(std::nullopt, many);
  Release(std::nullopt, {TestOf("e-again", "700")});
  const std::vector<std::string> wanted = {"e-999", "e-none", "e-3", "e-3"};
  const auto to = [](const char* callee) { return testing::Property(&pb::TestRecord::to, callee); };
  const auto id = [](const char* name) { return testing::Property(&pb::TestRecord::experiment, name); };
  EXPECT_THAT(history_.GetTests(head_, wanted), testing::UnorderedElementsAre(to("3"), to("999")));
  EXPECT_THAT(history_.GetHistory(head_, "a", "700"), testing::ElementsAre(id("e-700"), id("e-again")));
}

TEST_F(Chain, APartOfTheChainGivesNoAnswer) {
  machines_[0].down = true;
  ReleaseVersions(2);
  machines_[0].down = false;
  ReleaseVersions(1);
  machines_[1].down = machines_[2].down = true;
  EXPECT_THROW(history_.ListVersions(head_, kNewestVersion, 10), Unavailable);
}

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

TEST_F(Chain, ARestartReadsOnlyTheOpenVolumeAndStillFindsEverything) {
  ReleaseVersions(41);
  Release(std::nullopt, {TestOf("e-again", "2")});
  history_.Measure(head_);
  History restarted(archive_, &index_, kPerVolume);
  machines_[0].fetches = 0;
  EXPECT_EQ(restarted.ListVersions(head_, kNewestVersion, 100).versions_size(), 41);
  EXPECT_LE(machines_[0].fetches, 2 * kPerVolume);
  EXPECT_EQ(restarted.ListVersions(head_, 9, 3).versions(2).version(), 6);
  EXPECT_THAT(
      Experiments(restarted.GetTests(head_, std::vector<std::string>{"e-0", "e-none", "e-17", "e-40"})),
      testing::UnorderedElementsAre("e-0", "e-17", "e-40"));
  EXPECT_THAT(Experiments(restarted.GetHistory(head_, "a", "2")), testing::ElementsAre("e-2", "e-again"));
}

TEST_F(Chain, ADamagedIndexGivesNoAnswerAndIsMadeAgain) {
  ReleaseVersions(10);
  history_.Measure(head_);
  index_.DamageAll();
  EXPECT_THROW(history_.GetHistory(head_, "a", "2"), Unavailable);
  EXPECT_EQ(history_.GetHistory(head_, "a", "2").size(), 1);
  index_.DamageAll();
  index_.full = true;
  EXPECT_EQ(History(archive_, &index_, kPerVolume).GetHistory(head_, "a", "2").size(), 1);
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

// Each day of running has a version, and a retest of the edge to "daily".
class Retention : public Chain {
 protected:
  static constexpr int kDays = 10;

  Retention() {
    machines_[1].down = true;  // so that the writes wait for machine 0
    pb::TestRecord proof = TestOf("e-once", "once");
    proof.add_rests_on("e-ground");
    Release(std::nullopt,
            {TestOf("e-ground", "once"), TestOf("e-superseded", "once"), TestOf("e-undrawn", "x")});
    Release(std::nullopt, {proof, TestOf("e-newer", "once")});
  }

  void Run(int days) {
    for (; days > 0; --days) {
      head_.set_ran_us(head_.ran_us() + kDay);
      head_.mutable_written()->set_seconds(head_.ran_us() / kSecond);
      const std::string retest = fmt::format("e-{}", head_.version() + 1);
      pb::Map map = MapOfCalls({"daily", "once"});
      map.mutable_edges(0)->set_experiment(retest);
      map.mutable_edges(1)->set_experiment("e-once");
      Release(std::nullopt, {TestOf(retest, "daily")});
      Release(map);
    }
    history_.Measure(head_);
  }

  void Expire() { *head_.mutable_horizon() = PlanHorizon(archive_, head_, kDays * kDay); }

  void Reap() {
    reaper_.Step(head_);
    clock_.Advance(Reaper::kGrace);
    reaper_.Step(head_);
  }

  size_t CountFiles() {
    Disk& disk = machines_[0].disk;
    return disk.List(kReleaseBlob).size() + disk.List(kMapBlob).size() + disk.List(kTestsBlob).size();
  }

  void ExpectAllThatIsKept(Archive& archive, History& history) {
    const pb::VersionList list = history.ListVersions(head_, kNewestVersion, 100);
    EXPECT_EQ(list.versions_size(), kDays + 1);
    EXPECT_EQ(list.expired_before(), head_.version() - kDays);
    for (const pb::VersionSummary& summary : list.versions()) {
      const pb::Map map =
          ReadMap(archive, history.FindVersion(head_, summary.version()).value_or(pb::StoredMap()));
      EXPECT_EQ(history.GetTests(head_, ExperimentsOf(map)).size(), 2) << summary.version();
    }
    EXPECT_THAT(Experiments(history.GetHistory(head_, "a", "once")),
                testing::ElementsAre("e-ground", "e-once", "e-newer"));
    EXPECT_EQ(history.GetHistory(head_, "a", "x").size(), 1);
    EXPECT_EQ(history.GetHistory(head_, "a", "daily").size(), kDays + 1);
  }

  ManualClock clock_;
  Reaper reaper_{*machines_[0].replica(), history_, clock_};
};

TEST_F(Retention, KeepsOnlyTheVersionsThatRulesCompareWithAndTheirProofs) {
  catalog_.add_never()->set_new_since("5");
  catalog_.add_never()->set_new_since("1970-01-03 12:00");
  std::vector<size_t> files;
  for (int review = 0; review < 3; ++review) {
    Run(2 * kDays);
    Expire();
    Expire();
    Reap();
    files.push_back(CountFiles());
    EXPECT_EQ(head_.horizon().version(), head_.version() - kDays);
    Archive alone({}, &machines_[0]);
    History restarted(alone, &index_, kPerVolume);
    const pb::VersionList old = restarted.ListVersions(head_, head_.horizon().version(), 100);
    ASSERT_THAT(old.versions(), testing::ElementsAre(testing::Property(&pb::VersionSummary::version, 5),
                                                     testing::Property(&pb::VersionSummary::version, 2)));
    for (const pb::VersionSummary& summary : old.versions()) {
      EXPECT_EQ(summary.replaced().seconds(), (summary.version() + 1) * kDay / kSecond);
      const pb::Map map =
          ReadMap(alone, restarted.FindVersion(head_, summary.version()).value_or(pb::StoredMap()));
      EXPECT_EQ(restarted.GetTests(head_, ExperimentsOf(map)).size(), 2);
    }
  }
  EXPECT_EQ(files.back(), files.front());
  catalog_.clear_never();
  catalog_.add_never()->set_new_since("4");  // which has gone
  const std::string layer = history_.FindVersion(head_, 5).value_or(head_.map()).parts(0).layers(0);
  Run(1);
  Expire();
  Reap();
  ExpectAllThatIsKept(archive_, history_);
  EXPECT_FALSE(machines_[0].disk.Has(layer));
}

TEST_F(Retention, ARulesAgeKeepsAllVersionsOfThatLongEvenBeforeTheFirstIsSoOld) {
  catalog_.add_never()->set_new_since("20d");
  Run(15);
  Expire();
  EXPECT_EQ(head_.horizon().version(), 0);
  Run(15);
  Expire();
  EXPECT_EQ(head_.horizon().version(), 10);
}

TEST_F(Retention, TheArchiveLevelsOffAndEveryKeptEdgeKeepsItsProof) {
  std::vector<size_t> files;
  for (int review = 0; review < 6; ++review) {
    Run(review == 0 ? 15 : 7);
    Expire();
    Reap();
    files.push_back(CountFiles());
    ExpectWhole(0);
    ExpectAllThatIsKept(archive_, history_);
    History restarted(archive_, &index_, kPerVolume);
    ExpectAllThatIsKept(archive_, restarted);
  }
  EXPECT_LE(files.back(), files.front() + 2);
}

TEST_F(Retention, NothingExpiresBeforeItsTimeOrWithoutItsTests) {
  Run(kDays + 1);
  Expire();
  EXPECT_EQ(head_.horizon().version(), 0);
  Run(1);
  Lose(history_.Blobs(head_).front());
  EXPECT_THROW(Expire(), Unavailable);
}

// Machine 0 starts, takes commands, fetches what it has missed, and deletes what has expired.
TEST_F(Retention, NothingIsLostOrLeftOverWhicheverCallsToTheDiskFail) {
  Run(kDays + 2);
  Keeper(*machines_[0].replica(), archive_, history_, clock_).Step(head_, {});
  const auto image = machines_[0].disk.files();
  Run(2);
  Expire();
  pb::Motion motion;
  motion.set_promise(7);
  motion.add_pauses()->set_id(1);
  for (const uint64_t failing : {1, 3, 1000}) {
    for (uint64_t sound = 0, unused = 0; unused < failing && !HasFailure(); ++sound) {
      SCOPED_TRACE(fmt::format("{} calls fail after {}", failing, sound));
      MemoryDisk disk;
      disk.SetFiles(image);
      disk.FailCalls(sound, failing);
      const auto attempt = [](const auto& step) {
        try {
          step();
          return true;
        } catch (const BlobLost& error) {
          ADD_FAILURE() << error.what();
        } catch (const Error& error) {
          EXPECT_THAT(error.what(), testing::HasSubstr("Input/output error"));
        }
        return false;
      };
      std::optional<LocalReplica> replica;
      while (!replica) attempt([&] { replica.emplace(disk); });
      Archive archive({machines_.members[2]}, &*replica);
      History history(archive, nullptr);
      Keeper keeper(*replica, archive, history, clock_);
      Reaper reaper(*replica, history, clock_);
      const bool agreed = attempt([&] { replica->Agree(motion); });
      const auto work = [&] {
        std::string problem = "failed";
        attempt([&] { problem = keeper.Step(head_, {}).problem; });
        for (int step = 0; step < 2; ++step, clock_.Advance(Reaper::kGrace))
          attempt([&] { reaper.Step(head_); });
        return problem;
      };
      const bool was_healthy = work().empty();
      const auto then = disk.files();
      unused = disk.FailCalls(0, 0);
      work();
      EXPECT_EQ(work(), "");

      LocalReplica restarted(disk);
      EXPECT_EQ(restarted.Describe().published_version(), head_.version());
      EXPECT_TRUE(!agreed ||
                  (restarted.Describe().promised_term() == 7 && restarted.Describe().pauses_size() == 1));
      Archive alone({}, &restarted);
      const std::vector<std::string> kept = History(alone).Blobs(head_);
      for (const std::string& id : kept)
        EXPECT_TRUE(disk.Has(id) && (then.contains(id) || !was_healthy)) << id;
      for (const std::string_view kind : {kReleaseBlob, kMapBlob, kTestsBlob}) {
        for (const std::string& id : disk.List(kind)) EXPECT_GT(std::ranges::count(kept, id), 0) << id;
      }
    }
  }
}

TEST_F(Chain, TheIndexGivesAllOrNothingWhicheverCallsToTheDiskFail) {
  ReleaseVersions(kPerVolume + 1);
  const std::vector<std::string> all = History(archive_).Blobs(head_);
  for (const uint64_t failing : {1, 1000}) {
    for (uint64_t sound = 0, unused = 0; unused < failing; ++sound) {
      index_.SetFiles({});
      index_.FailCalls(sound, failing);
      for (int run = 0; run < 2; ++run) {
        const auto ask = [&] {
          EXPECT_THAT(History(archive_, &index_, kPerVolume).Blobs(head_), testing::IsSupersetOf(all));
        };
        testing::Value(ask, FailsWith(""));
      }
      unused = index_.FailCalls(0, 0);
      ASSERT_EQ(History(archive_, &index_, kPerVolume).GetHistory(head_, "a", "1").size(), 1) << sound;
    }
  }
}

TEST_F(Retention, AnExpiredBlobThatIsStoredAgainStays) {
  Run(15);
  const pb::Blob blob = archive_.Read(history_.Blobs(head_).front());
  Expire();
  reaper_.Step(head_);
  archive_.Write({blob});
  EXPECT_EQ(reaper_.Step(head_), 0);
  clock_.Advance(Reaper::kGrace);
  EXPECT_GT(reaper_.Step(head_), 0);
  EXPECT_TRUE(machines_[0].disk.Has(blob.id()));
}

TEST_F(Retention, BackupsFromBeforeAndAfterAnExpiryRestoreWhole) {
  Run(15);
  MemoryDisk before;
  MemoryDisk after;
  WriteBackup(head_, machines_.members, before);
  Expire();
  Reap();
  WriteBackup(head_, {machines_.members[0]}, after);
  for (size_t i = 0; i < 3; ++i) machines_[i].Wipe();
  head_ = UploadBackup(after, machines_.members);
  EXPECT_THAT(head_.given_up(), testing::IsEmpty());
  EXPECT_EQ(Repair(2).problem, "");
  ExpectAllThatIsKept(archive_, history_);
  head_ = UploadBackup(before, machines_.members);
  Run(1);
  Reap();
  EXPECT_EQ(history_.ListVersions(head_, kNewestVersion, 100).versions_size(), 16);
}

TEST_F(Chain, ABackupCopiesOnlyWhatIsNewAndRefillsEmptyDisks) {
  MemoryDisk backup;
  ReleaseVersions(20);
  const size_t first = WriteBackup(head_, machines_.members, backup).copied;
  Release(MapOfCalls({"z"}));
  EXPECT_LT(WriteBackup(head_, machines_.members, backup).copied, first / 10);
  EXPECT_EQ(backup.List(kStateBlob).size(), 1);
  for (size_t i = 0; i < 3; ++i) machines_[i].Wipe();
  EXPECT_EQ(UploadBackup(backup, machines_.members).version(), 21);
  Repair(2);
  ExpectWhole(2);
}

TEST_F(Chain, ABackupTakesNewSettingsThoughTheHeadHasNotMovedAndNeverOlderOnes) {
  MemoryDisk backup;
  ReleaseVersions(2);
  head_.mutable_settings()->set_catalog(head_.state_catalog());
  WriteBackup(head_, machines_.members, backup);
  pb::Head paused = head_;
  pb::Settings& settings = *paused.mutable_settings()->mutable_settings();
  settings.set_revision(settings.revision() + 1);
  settings.mutable_policy()->set_paused(true);
  WriteBackup(paused, machines_.members, backup);
  EXPECT_THAT([&] { WriteBackup(head_, machines_.members, backup); }, FailsWith("more than the cluster"));
  EXPECT_TRUE(UploadBackup(backup, machines_.members).settings().settings().policy().paused());
}

TEST_F(Chain, ABackupLeavesOthersFilesAlone) {
  MemoryDisk backup;
  ReleaseVersions(2);
  backup.SetFiles({{"catalog/estate.csv", "mine"}, {"state/notes", "mine"}, {"head", "mine"}});
  EXPECT_THAT([&] { WriteBackup(head_, machines_.members, backup); }, FailsWith("not a backup's"));
  EXPECT_EQ(backup.files().size(), 3);
  backup.Remove("head");
  WriteBackup(head_, machines_.members, backup);
  EXPECT_EQ(backup.Read("catalog/estate.csv"), "mine");
  EXPECT_EQ(backup.Read("state/notes"), "mine");
}

TEST_F(Chain, ADamagedFileThatOnlyThePastNeedsBlocksNoRestoreAndNoLaterBackup) {
  ReleaseVersions(3);
  MemoryDisk whole;
  WriteBackup(head_, machines_.members, whole);
  std::vector<std::string> ids = whole.List(kReleaseBlob);
  std::ranges::copy(whole.List(kTestsBlob), std::back_inserter(ids));
  for (const std::string& id : ids) {
    MemoryDisk backup;
    backup.SetFiles(whole.files());
    backup.Write(id, "damaged");
    for (size_t i = 0; i < 3; ++i) machines_[i].Wipe();
    head_ = UploadBackup(backup, machines_.members);
    EXPECT_THAT(head_.given_up(), testing::ElementsAre(id));
    EXPECT_EQ(ReadNewestMap(archive_, head_).edges_size(), 3);
    EXPECT_EQ(Repair(2).problem, "");
    MemoryDisk later;
    EXPECT_NO_THROW(WriteBackup(head_, machines_.members, later));
  }
}

TEST_F(Chain, AnUnreadableFileOfThePastBlocksNoRestore) {
  ReleaseVersions(3);
  MemoryDisk backup;
  WriteBackup(head_, machines_.members, backup);
  for (const std::string& id : {head_.earlier_releases(0), backup.List(kTestsBlob).front()}) {
    backup.unreadable = id;
    EXPECT_THAT(UploadBackup(backup, machines_.members).given_up(), testing::ElementsAre(id));
  }
  backup.unreadable = head_.map().catalog();
  EXPECT_THAT([&] { UploadBackup(backup, machines_.members); }, FailsWith("can't be read"));
}

TEST_F(Chain, AFileOfThePastThatEveryControllerHasLostBlocksNoBackup) {
  ReleaseVersions(3);
  MemoryDisk whole;
  EXPECT_EQ(WriteBackup(head_, machines_.members, whole).lost, 0);
  std::vector<std::string> ids = whole.List(kReleaseBlob);
  std::ranges::copy(whole.List(kTestsBlob), std::back_inserter(ids));
  for (const std::string& id : ids) {
    UploadBackup(whole, machines_.members);
    Lose(id);
    MemoryDisk backup;
    for (int run = 0; run < 2; ++run) EXPECT_EQ(WriteBackup(head_, machines_.members, backup).lost, 1);
    for (size_t i = 0; i < 3; ++i) machines_[i].Wipe();
    const pb::Head restored = UploadBackup(backup, machines_.members);
    EXPECT_THAT(restored.given_up(), testing::ElementsAre(id));
    EXPECT_EQ(ReadNewestMap(archive_, restored).edges_size(), 3);
  }
}

TEST_F(Chain, ALostReleaseCutsOffNoVersionOrTestBeforeIt) {
  ReleaseVersions(3);
  const std::string lost = head_.release();
  Release(MapOfCalls({"0"}));
  Lose(lost);
  MemoryDisk backup;
  ASSERT_EQ(WriteBackup(head_, machines_.members, backup).lost, 1);
  const pb::Head restored = UploadBackup(backup, machines_.members);
  ASSERT_TRUE(history_.FindVersion(restored, 4));
  const std::vector<std::string> oldest = {"e-0"};
  EXPECT_FALSE(history_.FindVersion(restored, 3));
  EXPECT_TRUE(history_.FindVersion(restored, 1));
  EXPECT_EQ(Experiments(history_.GetTests(restored, oldest)), oldest);
}

TEST_F(Retention, ExpiryReachesPastLostReleases) {
  for (const int days : {2, 2}) {
    Run(days);
    head_.add_given_up(head_.release());
  }
  Run(kDays + 1);
  for (const std::string& id : head_.given_up()) Lose(id);
  Expire();
  Reap();
  ExpectAllThatIsKept(archive_, history_);
  EXPECT_THAT(machines_[0].disk.List(kReleaseBlob), testing::IsSubsetOf(history_.Blobs(head_)));
}

TEST_F(Chain, ABackupGivesUpNothingThatASilentControllerMayHaveOrTheNewestMapNeeds) {
  ReleaseVersions(3);
  MemoryDisk backup;
  Lose(ReadRelease(archive_, head_.release()).packs(0).blob());
  machines_[2].down = true;
  EXPECT_THAT([&] { WriteBackup(head_, machines_.members, backup); }, FailsWith("in reach"));
  machines_[2].down = false;
  Lose(head_.map().parts(0).layers(0));
  backup.SetFiles({});
  EXPECT_THAT([&] { WriteBackup(head_, machines_.members, backup); }, FailsWith("no intact copy"));
}

TEST_F(Chain, ABackupKeepsItsOwnPastWhenTheClusterHasLostTheLinkToIt) {
  ReleaseVersions(2);
  MemoryDisk backup;
  WriteBackup(head_, machines_.members, backup);
  Release(MapOfCalls({"y"}));
  Lose(head_.release());
  head_.clear_earlier_releases();  // as 0.4.0 had none
  Release(MapOfCalls({"z"}));
  EXPECT_THAT([&] { WriteBackup(head_, machines_.members, backup); }, FailsWith("use a new folder"));
  EXPECT_EQ(UploadBackup(backup, machines_.members).version(), 2);
}

TEST_F(Chain, ABadBackupIsRefused) {
  MemoryDisk backup;
  EXPECT_THAT([&] { UploadBackup(backup, machines_.members); }, FailsWith("no finished backup"));
  ReleaseVersions(2);
  WriteBackup(head_, machines_.members, backup);
  backup.Write(head_.map().parts(0).layers(0), "damaged");
  EXPECT_THAT([&] { UploadBackup(backup, machines_.members); }, FailsWith("no intact copy"));
  head_.set_lineage(9);
  EXPECT_THAT([&] { WriteBackup(head_, machines_.members, backup); }, FailsWith("another cluster"));
}

}  // namespace
}  // namespace ripplemap::controller
