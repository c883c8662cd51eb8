// Restores when a file of the past is lost.
#include "roles/controller/archive/history.h"
#include "roles/controller/server/recovery_fixture.h"

namespace ripplemap::controller {
namespace {

TEST_F(Recovery, AFileLostSinceTheBackupCostsNoLaterVersion) {
  BackUp(backup_);
  Publish({"b", "c"});
  const std::string lost = registry_.Read().head.value.release();
  Publish({"d"});
  for (size_t i = 0; i < machines_.members.size(); ++i) machines_[i].disk.Remove(lost);
  const pb::RestoreReply reply = Restore(backup_, /*replace=*/false);
  EXPECT_EQ(reply.restored_version(), 3);
  EXPECT_EQ(reply.files_lost(), 1);
}

// Nor do the releases of 0.4.0 have a link past the lost one.
TEST_F(Recovery, TheIndexLeadsPastMoreLostReleasesThanTheLinksDo) {
  std::vector<std::string> lost;
  for (int i = 0; i < 6; ++i) {
    Publish({"c"});
    lost.push_back(registry_.Read().head.value.release());
  }
  Publish({"d"});
  Archive archive(machines_.members, nullptr);
  History index(archive);
  index.Measure(registry_.Read().head.value);
  for (const std::string& id : lost) {
    for (size_t i = 0; i < machines_.members.size(); ++i) machines_[i].disk.Remove(id);
  }
  RestoreParts parts{registry_, archive, clock_, known_};
  parts.recall_before = [&](const std::string& id) { return index.RecallBefore(id); };
  EXPECT_EQ(RestoreBackup({}, parts).files_lost(), lost.size());
  BackUp(backup_);
  Found();
  Restore(backup_);
  EXPECT_TRUE(History(archive).FindVersion(registry_.Read().head.value, 1));
}

TEST_F(Recovery, SoDoesTheControllersFolderWithNoIndex) {
  std::vector<std::string> ids;
  for (int i = 0; i < 7; ++i) {
    Publish({"c"});
    ids.push_back(registry_.Read().head.value.release());
  }
  for (const std::string& id : std::span(ids).subspan(1, 5)) {
    for (size_t i = 0; i < machines_.members.size(); ++i) machines_[i].disk.Remove(id);
  }
  Archive archive(machines_.members, nullptr);
  RestoreParts parts{registry_, archive, clock_, known_};
  parts.disk = &machines_[0].disk;
  EXPECT_EQ(RestoreBackup({}, parts).files_lost(), 5);
  EXPECT_TRUE(History(archive).FindVersion(registry_.Read().head.value, 1));
  EXPECT_FALSE(RestoreBackup({}, parts).replaced());
}

TEST_F(Recovery, ARestoreGivesUpAFileOfThePastThatNeitherTheBackupNorAControllerHas) {
  const std::string id = registry_.Read().head.value.map().parts(0).layers(0);
  Publish({"c"});
  for (size_t i = 0; i < machines_.members.size(); ++i) machines_[i].disk.Remove(id);
  BackUp(backup_);
  EXPECT_EQ(Restore(backup_, /*replace=*/false).files_lost(), 1);
  EXPECT_TRUE(IsGivenUp(registry_.Read().head.value, id));
  EXPECT_FALSE(Restore(backup_, /*replace=*/false).replaced());
}

TEST_F(Recovery, ALiveClusterGivesUpAnOldReleaseAndKeepsWhatCameAfterTheBackup) {
  const std::string id = registry_.Read().head.value.release();
  Publish({"c"});
  for (size_t i = 0; i < machines_.members.size(); ++i) machines_[i].disk.Remove(id);
  BackUp(backup_);
  Publish({"c", "d"});
  EXPECT_EQ(Restore(backup_, /*replace=*/false).files_lost(), 1);
  Archive archive(machines_.members, nullptr);
  EXPECT_EQ(ReadNewestMap(archive, registry_.Read().head.value).edges_size(), 2);
}

TEST_F(Recovery, AnIntactBackupBringsBackWhatADamagedOneGaveUp) {
  const pb::Head first = registry_.Read().head.value;
  Publish({"c"});
  BackUp(backup_);
  for (const std::string& id : {first.release(), first.map().parts(0).layers(0)}) {
    MemoryDisk damaged;
    damaged.SetFiles(backup_.files());
    damaged.Remove(id);
    etcd_.Restore({});
    for (size_t i = 0; i < machines_.members.size(); ++i) machines_[i].Wipe();
    EXPECT_EQ(Restore(damaged).files_lost(), 1);
    Archive archive(machines_.members, nullptr);
    History history(archive);
    history.Blobs(registry_.Read().head.value);
    EXPECT_EQ(Restore(backup_, /*replace=*/false).files_lost(), 0);
    EXPECT_THAT(registry_.Read().head.value.given_up(), testing::IsEmpty());
    EXPECT_THAT(history.Blobs(registry_.Read().head.value), testing::Contains(id));
  }
}

}  // namespace
}  // namespace ripplemap::controller
