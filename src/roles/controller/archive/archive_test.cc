#include "roles/controller/archive/archive.h"

#include "plumbing/base/durable_file.h"
#include "plumbing/base/file.h"
#include "plumbing/base/test_readdir.h"
#include "plumbing/base/testing.h"
#include "roles/controller/archive/blob.h"
#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {
namespace {

pb::Blob Sample() { return MakeBlob(kMapBlob, "sample"); }

TEST(Archive, TwoCopiesInOneSiteAreNotSafeUnlessTheyAreAMajority) {
  const FakeMachines machines({"east", "east", "west", "west"});
  machines[3].down = true;
  Archive archive(machines.members, nullptr);
  machines[2].down = true;
  EXPECT_THAT([&] { archive.Write({Sample()}); }, FailsWith("c2: connection refused"));
  machines[2].down = false;
  machines[0].down = true;
  archive.Write({Sample()});
  EXPECT_TRUE(machines[1].Fetch(Sample().id()) && machines[2].Fetch(Sample().id()));
}

TEST(Archive, OneSiteNeedsTwoControllers) {
  const FakeMachines machines({"east", "east", "east"});
  Archive archive(machines.members, nullptr);
  machines[0].disk.full = true;
  EXPECT_NO_THROW(archive.Write({Sample()}));
  machines[1].down = true;
  EXPECT_THAT([&] { archive.Write({Sample()}); }, FailsWith("No space left"));
}

TEST(Archive, ReadingReplacesADamagedCopy) {
  const FakeMachines machines;
  Archive(machines.members, nullptr).Write({Sample()});
  machines[0].disk.DamageAll();
  machines[1].disk.DamageAll();
  EXPECT_EQ(Archive(machines.members, &machines[0]).Read(Sample().id()).data(), Sample().data());
  EXPECT_TRUE(machines[0].Fetch(Sample().id()));
}

TEST(Archive, AFullDiskCanStillRead) {
  const FakeMachines machines;
  machines[0].disk.full = true;
  Archive archive(machines.members, &machines[0]);
  archive.Write({Sample()});
  EXPECT_EQ(archive.Read(Sample().id()).data(), Sample().data());
}

TEST(Archive, ABlobIsLostOnlyIfEveryReplicaSaysSo) {
  const FakeMachines machines;
  Archive archive(machines.members, &machines[0]);
  EXPECT_THROW(archive.Read(Sample().id()), BlobLost);
  machines[2].down = true;
  EXPECT_THAT([&] { archive.Read(Sample().id()); }, FailsWith("in reach"));
}

TEST(Archive, ASurveyMustNotMissASafeWrite) {
  const FakeMachines machines;
  Archive archive(machines.members, &machines[0]);
  machines[1].down = true;
  EXPECT_EQ(std::ranges::count_if(archive.SurveyEnough(), [](const auto& one) { return one.has_value(); }),
            2);
  machines[2].down = true;
  EXPECT_THAT([&] { archive.SurveyEnough(); }, FailsWith("c1, c2"));
}

TEST(LocalReplica, RefusesBlobsThatAreNotWhatTheirIdSays) {
  FakeMachine machine;
  pb::ReplicaWrite write;
  *write.add_blobs() = Sample();
  write.mutable_blobs(0)->set_id("../" + Sample().id());
  EXPECT_THROW(machine.Store(write), Error);
  write.mutable_blobs(0)->set_id(MakeBlob(kMapBlob, "other").id());
  EXPECT_THROW(machine.Store(write), Error);
  EXPECT_TRUE(machine.disk.files().empty());
}

TEST(LocalReplica, RefusesAnEarlierTermAfterARestart) {
  FakeMachine machine;
  pb::ReplicaWrite write;
  write.mutable_proposal()->mutable_newest()->set_term(8);
  machine.Store(write);
  machine.Restart();
  write.mutable_proposal()->mutable_newest()->set_term(7);
  EXPECT_THAT([&] { machine.Store(write); }, FailsWith("newer leader"));
}

TEST(LocalReplica, DropsAStateOnlyAfterItHasBeenUnusedForTheGrace) {
  FakeMachine machine;
  pb::ReplicaWrite write;
  *write.add_blobs() = MakeBlob(kStateBlob, "old");
  *write.add_blobs() = MakeBlob(kStateBlob, "in force");
  *write.add_blobs() = MakeBlob(kStateBlob, "proposed");
  write.mutable_proposal()->mutable_newest()->set_term(1);
  write.mutable_proposal()->mutable_newest()->add_state(write.blobs(2).id());
  machine.Store(write);
  pb::Head head;
  head.add_state(write.blobs(1).id());
  machine.replica()->DropUnused(kStateBlob, WorkingBlobsOf(head), 100, 10);
  machine.replica()->DropUnused(kStateBlob, WorkingBlobsOf(head), 109, 10);
  EXPECT_EQ(machine.disk.List(kStateBlob).size(), 3);
  machine.replica()->DropUnused(kStateBlob, WorkingBlobsOf(head), 110, 10);
  EXPECT_THAT(machine.disk.List(kStateBlob),
              testing::UnorderedElementsAre(write.blobs(1).id(), write.blobs(2).id()));
}

TEST(FolderDisk, AListingThatFailsHalfWayIsNoShorterList) {
  const TemporaryFolder folder;
  for (const char* name : {"a", "b", "c", "d"}) WriteFile(folder.path() / name, "");
  entries_until_failure = 3;
  EXPECT_THROW(FolderDisk(folder.path()).List("."), Unreadable);
  EXPECT_THAT(FolderDisk(folder.path()).List("absent"), testing::IsEmpty());
}

TEST(LocalReplica, DoesNotStartEmptyIfItsRecordCannotBeRead) {
  const TemporaryFolder folder;
  FolderDisk disk(folder.path());
  EXPECT_NO_THROW(LocalReplica{disk});
  create_directory(folder.path() / kRecordFile);
  EXPECT_THROW(LocalReplica{disk}, Unreadable);
}

TEST(Archive, ABlobThatCannotBeReadIsNotLostAndComesFromAnotherReplica) {
  const TemporaryFolder folder;
  FolderDisk disk(folder.path());
  LocalReplica own(disk);
  create_directories(folder.path() / Sample().id());
  const FakeMachines machines;
  Archive archive(machines.members, &own);
  EXPECT_THAT([&] { archive.Read(Sample().id()); }, FailsWith("can't be read"));
  archive.Write({Sample()});
  EXPECT_EQ(archive.Read(Sample().id()).data(), Sample().data());
}

}  // namespace
}  // namespace ripplemap::controller
