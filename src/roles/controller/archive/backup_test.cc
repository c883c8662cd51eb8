#include "roles/controller/archive/backup.h"

#include "roles/controller/archive/chain_fixture.h"

namespace ripplemap::controller {
namespace {
using namespace chain_fixture;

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

class ChainOf040 : public Chain {
 protected:
  // Returns its ID. It names only the release before it.
  std::string Append(bool with_map = true) {
    head_.clear_earlier_releases();
    const std::string name = std::to_string(++releases_);
    Release(with_map ? std::optional(MapOfCalls({name})) : std::nullopt, {TestOf(name, "b")});
    head_.clear_earlier_releases();
    return head_.release();
  }

  // The releases, by number, that a restore onto empty disks brings back.
  std::vector<std::string> Restore() {
    for (size_t i = 0; i < 3; ++i) machines_[i].Wipe();
    Archive archive(machines_.members, nullptr);
    const pb::Head restored = UploadBackup(backup_, machines_.members);
    return Experiments(History(archive).GetHistory(restored, "a", "b"));
  }

  // As 0.5.0 and earlier releases made them.
  void WriteBackupWithNoBridges() {
    WriteBackup(head_, machines_.members, backup_);
    backup_.Remove(kRecordFile);
    LocalReplica(backup_).NoteInForce(head_);
  }

  MemoryDisk backup_;
  int releases_ = 0;
};

TEST_F(ChainOf040, LostReleasesCostOnlyThemselves) {
  const std::vector<std::string> ids = {Append(), Append(), Append(/*with_map=*/false),
                                        Append(), Append(), Append()};
  WriteBackup(head_, machines_.members, backup_);
  backup_.Remove(ids[2]);
  backup_.Remove(ids[3]);
  EXPECT_THAT(Restore(), testing::ElementsAre("1", "2", "5", "6"));
  EXPECT_EQ(UploadBackup(backup_, machines_.members).bridges_size(), 2);
}

TEST_F(ChainOf040, InAnOldBackupALostReleaseCostsOnlyItselfAndTheOneBefore) {
  std::vector<std::string> ids;
  for (const bool with_map : {true, true, false, true, true, false, true}) ids.push_back(Append(with_map));
  WriteBackupWithNoBridges();
  backup_.Remove(ids[4]);
  EXPECT_THAT(Restore(), testing::ElementsAre("1", "2", "3", "6", "7"));
}

// A controller's own folder, which may have one, can serve as a backup.
TEST_F(ChainOf040, NoUnfinishedReleaseTakesTheLostOnesPlace) {
  Append();
  Append();
  const pb::Head before = head_;
  const std::string unfinished = Append();
  head_ = before;
  const std::string lost = Append();
  Append();
  WriteBackupWithNoBridges();
  backup_.Write(unfinished, archive_.Read(unfinished).data());
  backup_.Remove(lost);
  EXPECT_THAT(Restore(), testing::ElementsAre("1", "2", "5"));
}

TEST_F(ChainOf040, NorDoesAnotherClusters) {
  for (int i = 0; i < 4; ++i) {
    const std::string other = Append();
    backup_.Write(other, archive_.Read(other).data());
  }
  head_.Clear();
  Append();
  Append();
  const std::string lost = Append();
  Append();
  WriteBackupWithNoBridges();
  backup_.Remove(lost);
  EXPECT_THAT(Restore(), testing::ElementsAre("8"));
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
