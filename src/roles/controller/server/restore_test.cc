// Which map a restore goes on from, and under which number and term.
#include "roles/controller/server/restore.h"

#include <gtest/gtest-spi.h>

#include "roles/controller/archive/expiry.h"
#include "roles/controller/archive/history.h"
#include "roles/controller/server/recovery_fixture.h"

namespace ripplemap::controller {
namespace {

TEST_F(Recovery, ABackupWhoseVersionsHaveExpiredReplacesNothingOfItsOwnCluster) {
  BackUp(backup_);
  Publish({"b", "c"});
  Publish({"b", "c", "d"});
  Archive archive(machines_.members, nullptr);
  next_horizon_ = PlanHorizon(archive, registry_.Read().head.value, /*retention=*/0);
  Publish({"e"});
  ASSERT_EQ(registry_.Read().head.value.horizon().version(), 3);
  EXPECT_FALSE(Restore(backup_).replaced());
  MemoryDisk later;
  BackUp(later);
  Found();
  const pb::RestoreReply reply = Restore(later);
  EXPECT_EQ(reply.restored_version(), 4);
  EXPECT_EQ(reply.files_lost(), 0);
}

TEST_F(Recovery, AFolderKeepsItsVersionsWhenTheyExpireInTheCluster) {
  MemoryDisk outlived;
  BackUp(outlived);
  Publish({"b", "c"});
  BackUp(backup_);
  Archive archive(machines_.members, nullptr);
  next_horizon_ = PlanHorizon(archive, registry_.Read().head.value, /*retention=*/0);
  Publish({"d"});
  ASSERT_EQ(registry_.Read().head.value.horizon().version(), 2);
  EXPECT_THAT([&] { BackUp(outlived); }, FailsWith("use a new folder"));
  BackUp(backup_);
  Found();
  EXPECT_EQ(Restore(backup_).restored_version(), 3);
  EXPECT_TRUE(History(archive).FindVersion(registry_.Read().head.value, 1));
}

TEST_F(Recovery, ARestoredMapSaysFromWhenItMayLackCalls) {
  const google::protobuf::Timestamp saved = registry_.Read().head.value.written();
  for (int restores = 0; restores < 2; ++restores) {
    MemoryDisk folder;
    BackUp(folder);
    Found();
    Restore(folder);
    Publish({"b"});
    Archive archive(machines_.members, nullptr);
    EXPECT_EQ(ReadNewestMap(archive, registry_.Read().head.value).unread_since().seconds(), saved.seconds());
  }
}

TEST_F(Recovery, ASecondRestorePassesTheFirstThoughNothingRemembersIt) {
  MemoryDisk newer;
  BackUp(backup_);
  clock_.Advance(kDay);
  Publish({"c"});
  BackUp(newer);
  Found();
  const uint32_t first = Restore(backup_).version();
  Found();
  EXPECT_GT(Restore(newer).version(), first);
}

TEST_F(Recovery, ARestorePassesAVersionThatOnlyItsClientRemembers) {
  BackUp(backup_);
  Found();
  pb::RestoreRequest request;
  request.set_replace(true);
  request.set_after_version(1000000);
  *request.mutable_head() = UploadBackup(backup_, machines_.members);
  Archive archive(machines_.members, nullptr);
  EXPECT_GT(RestoreBackup(request, {registry_, archive, clock_, known_}).version(), 1000000);
}

TEST_F(Recovery, TheTermPassesOneFromAClockThatWasAhead) {
  BackUp(backup_);
  Found();
  known_.term = 100 * kDay / kSecond;
  Restore(backup_);
  EXPECT_GT(registry_.Read().head.value.term(), known_.term);
}

TEST_F(Recovery, ABackupDoesNotReplaceAMapWhoseCallsAreOnlySeen) {
  BackUp(backup_);
  Found();
  pb::Map seen;
  seen.add_unexplained()->set_to("s0");
  PublishMap(seen);
  EXPECT_THAT([&] { Restore(backup_, /*replace=*/false); }, FailsWith("--replace"));
  PublishMap({});
  EXPECT_TRUE(Restore(backup_, /*replace=*/false).replaced());
}

TEST_F(Recovery, ATakeoverGoesByTheVoteOfClocks) {
  etcd_.EndAllLeases();
  const Micros truth = clock_.Now() + kMinute;
  clock_.Advance(kMinute + kDay);
  Archive archive(machines_.members, nullptr);
  Publisher publisher(registry_, archive, clock_, registry_.Campaign("c").value_or(Claim()), {});
  const int64_t written = registry_.Read().head.value.written().seconds();
  publisher.TakeOver(nullptr, {.correction = -kDay});
  EXPECT_EQ(publisher.head().written().seconds(), written);
  EXPECT_EQ(publisher.head().term(), truth / kSecond);
}

// The leader publishes whenever the restore reads the oldest release.
TEST_F(Recovery, ARestoreEndsThoughTheHeadMovesWhileItReadsTheHistory) {
  struct Slow final : ReplicaLink {
    void Store(const pb::ReplicaWrite& write) override { link->Store(write); }
    pb::ReplicaRecord Describe() override { return link->Describe(); }
    pb::Standing Agree(const pb::Motion& motion) override { return link->Agree(motion); }
    std::optional<pb::Blob> Fetch(const std::string& id) override {
      before_fetch(id);
      return link->Fetch(id);
    }
    std::shared_ptr<ReplicaLink> link;
    std::function<void(const std::string&)> before_fetch;
  };
  const pb::Head first = registry_.Read().head.value;
  Publish({"c"});
  for (size_t i = 0; i < machines_.members.size(); ++i)
    machines_[i].disk.Remove(first.map().parts(0).layers(0));
  BackUp(backup_);
  pb::RestoreRequest request;
  *request.mutable_head() = UploadBackup(backup_, machines_.members);
  int reads = 0;
  const auto slow = std::make_shared<Slow>();
  std::vector<ArchiveMember> members = machines_.members;
  slow->link = std::exchange(members[0].link, slow);
  slow->before_fetch = [&](const std::string& id) {
    if (id == first.release()) Publish({std::to_string(++reads)});
  };
  Archive archive(members, nullptr);
  EXPECT_TRUE(RestoreBackup(request, {registry_, archive, clock_, known_}).replaced());
  EXPECT_EQ(reads, 1);
}

using KnownIssue = Recovery;

// Nothing is left that differs from a new cluster's.
TEST_F(KnownIssue, VersionsGoOnAfterEveryServerHasLostItsDisk) {
  Publish({"c"});
  const uint32_t seen = registry_.Read().head.value.version();
  Found();
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(registry_.Read().head.value.version(), seen), "seen");
}

}  // namespace
}  // namespace ripplemap::controller
