#include "roles/controller/archive/expiry.h"

#include "questions/source/packing.h"
#include "questions/source/tests_behind.h"
#include "roles/controller/archive/backup.h"
#include "roles/controller/archive/chain_fixture.h"
#include "roles/controller/archive/reaper.h"

namespace ripplemap::controller {
namespace {
using namespace chain_fixture;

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

}  // namespace
}  // namespace ripplemap::controller
