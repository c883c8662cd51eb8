#include "roles/etcd/member/restart.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <vector>

namespace ripplemap {
namespace {
using enum Restart;
using testing::ElementsAre;
using Disk = std::optional<pb::EtcdDisk>;

Disk Empty() { return pb::EtcdDisk(); }

Disk Doubtful(uint64_t term, uint64_t index) {
  pb::EtcdDisk disk;
  disk.set_term(term);
  disk.set_index(index);
  disk.set_voter(true);
  return disk;
}

Disk Continuous(uint64_t term, uint64_t index) {
  Disk disk = Doubtful(term, index);
  disk->set_continuous(true);
  disk->set_started(true);
  disk->set_running(true);
  return disk;
}

// Its last change is at that position, and a few renewals follow.
Disk Refused(uint64_t term, uint64_t index) {
  Disk disk = Doubtful(term, index + 3);
  disk->clear_voter();
  disk->set_stranded_term(term);
  disk->set_stranded_index(index);
  return disk;
}

std::vector<Restart> Decisions(const std::vector<Disk>& disks) {
  std::vector<Restart> decisions(disks.size());
  for (size_t i = 0; i < disks.size(); ++i) decisions[i] = DecideRestart(disks, i);
  return decisions;
}

TEST(Restart, FoundsOnlyWhenAllAreKnownToBeNew) {
  EXPECT_THAT(Decisions({Empty(), Empty(), Empty()}), ElementsAre(kFound, kFound, kFound));
  EXPECT_THAT(Decisions({Empty(), Empty(), Continuous(1, 3)}), ElementsAre(kFound, kFound, kResume));
  EXPECT_THAT(Decisions({Empty(), Empty(), std::nullopt}), ElementsAre(kWait, kWait, kWait));
  EXPECT_THAT(Decisions({Empty(), Empty(), Doubtful(2, 9)}), ElementsAre(kWait, kWait, kResume));
}

TEST(Restart, ADoubtfulDiskWaitsForEveryMember) {
  EXPECT_THAT(Decisions({Doubtful(2, 9), Continuous(2, 9), std::nullopt}),
              ElementsAre(kWait, kResume, kWait));
}

TEST(Restart, TheOnlyMajorityIncludesTheLongestLog) {
  EXPECT_THAT(Decisions({Doubtful(2, 5), Doubtful(3, 4), Doubtful(2, 6)}),
              ElementsAre(kWait, kResume, kResume));
  EXPECT_THAT(Decisions({Continuous(2, 5), Doubtful(2, 7), Doubtful(2, 6)}),
              ElementsAre(kResume, kResume, kWait));
  EXPECT_THAT(Decisions({Continuous(2, 7), Doubtful(2, 5), Doubtful(2, 6)}),
              ElementsAre(kResume, kWait, kResume));
  EXPECT_THAT(Decisions({Continuous(2, 5), Continuous(2, 5), Doubtful(2, 6)}),
              ElementsAre(kResume, kResume, kWait));
}

TEST(Restart, ARemovedMembersSeatCountsTowardsTheMajority) {
  Disk running = Continuous(2, 9);
  running->set_seats(4);
  EXPECT_THAT(Decisions({running, running, Doubtful(2, 9)}), testing::Each(kResume));
}

// A virtual machine that is resumed from a snapshot has its old memory and boot ID along with its old disk.
TEST(KnownIssue, AResumedSnapshotWaitsForTheMemberThatMayKnowMore) {
  const Disk resumed = Continuous(2, 5);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(Decisions({resumed, Continuous(2, 5), std::nullopt})[0], kWait), "kWait");
}

TEST(Restart, ALearnersLogNeverVotes) {
  Disk learner = Doubtful(2, 9);
  learner->set_voter(false);
  EXPECT_THAT(Decisions({learner, Doubtful(2, 9), Doubtful(2, 9)}), ElementsAre(kWait, kResume, kResume));
}

TEST(Restart, OnlyOneOfTwoVotersIsRefilledInItsSeat) {
  Disk joining = Empty();
  joining->set_joining(true);
  EXPECT_THAT(Decisions({Continuous(2, 9), Empty(), joining}), ElementsAre(kResume, kRefill, kWait));
  EXPECT_THAT(Decisions({Continuous(2, 9), Empty(), Empty()}), ElementsAre(kResume, kWait, kWait))
      << "the first may have lagged behind both";
  EXPECT_THAT(Decisions({Doubtful(2, 9), Empty(), joining}), ElementsAre(kResume, kWait, kWait));
  EXPECT_THAT(Decisions({std::nullopt, Empty(), joining}), ElementsAre(kWait, kWait, kWait));
  EXPECT_THAT(Decisions({Continuous(2, 9), Doubtful(2, 5), joining}), ElementsAre(kResume, kResume, kWait));
}

// Its request for a vote got no answer, so there may be three voters.
Disk Asking(uint64_t term, uint64_t index) {
  Disk disk = Doubtful(term, index);
  disk->clear_voter();
  return disk;
}

TEST(Restart, ALostDiskIsRefilledWhileAnotherMembersVoteIsInDoubt) {
  for (const Disk& lost : {Empty(), Refused(2, 9)})
    EXPECT_THAT(Decisions({Continuous(2, 9), lost, Asking(2, 9)}), ElementsAre(kResume, kRefill, kWait));
  EXPECT_EQ(Decisions({Doubtful(2, 9), Empty(), Asking(2, 9)})[1], kWait);
}

TEST(Restart, OneWhoseVoteIsInDoubtStopsBeforeARefillCouldElectIt) {
  Disk running = Asking(2, 8);
  running->set_started(true);
  EXPECT_EQ(Decisions({Continuous(2, 9), Empty(), running})[1], kWait);
  EXPECT_TRUE(StandsInTheWay(std::vector{Continuous(2, 9), Empty(), running}, 2));
  EXPECT_FALSE(StandsInTheWay(std::vector{Continuous(2, 7), Empty(), running}, 2));
  EXPECT_FALSE(StandsInTheWay(std::vector{Continuous(2, 9), Doubtful(2, 9), running}, 2));
  EXPECT_FALSE(StandsInTheWay(std::vector{Continuous(2, 9), Disk(), running}, 2));
}

// It and the lost disk may have committed that entry.
TEST(KnownIssue, ALostDiskIsRefilledThoughTheMemberInDoubtHasTheLongestLog) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(Decisions({Continuous(2, 9), Empty(), Asking(2, 10)})[1], kRefill),
                          "kRefill");
}

TEST(Restart, ARefusedDiskIsErasedOnlyIfARunningOneHasItsChanges) {
  Disk joining = Empty();
  joining->set_joining(true);
  EXPECT_THAT(Decisions({Continuous(2, 9), Refused(2, 9), joining}), ElementsAre(kResume, kRefill, kWait));
  EXPECT_THAT(Decisions({Continuous(2, 9), Refused(2, 10), joining}),
              ElementsAre(kResume, kStranded, kStranded));
  EXPECT_THAT(Decisions({Refused(2, 9), Refused(2, 9), joining}), testing::Each(kStranded));
  Disk starting = Continuous(2, 9);
  starting->clear_running();
  EXPECT_THAT(Decisions({starting, Refused(2, 9), joining}), ElementsAre(kResume, kWait, kWait));
}

TEST(Restart, ARefusedLogIsLeftBehindOnlyIfAnotherHasItsChanges) {
  EXPECT_THAT(Decisions({Refused(2, 7), Doubtful(2, 7), Doubtful(2, 5)}),
              ElementsAre(kWait, kResume, kResume));
  EXPECT_THAT(Decisions({Refused(2, 7), Doubtful(2, 6), Continuous(2, 5)}),
              ElementsAre(kStranded, kStranded, kResume));
}

TEST(Restart, TheOthersCanElectOnlyIfAMajorityHasStarted) {
  const Disk up = Continuous(2, 9);
  EXPECT_TRUE(OthersCanElect(std::vector{Doubtful(2, 9), up, up}, 0));
  EXPECT_FALSE(OthersCanElect(std::vector{up, up, Doubtful(2, 9)}, 0));
  EXPECT_FALSE(OthersCanElect(std::vector{up, up, Disk()}, 0));
}

TEST(Restart, NobodyWaitsForAnElectionThatARemovedMembersSeatRulesOut) {
  Disk up = Continuous(2, 9);
  up->set_seats(4);
  EXPECT_FALSE(OthersCanElect(std::vector{Doubtful(2, 9), up, up}, 0));
}

TEST(Restart, AMemberThatIsSilentOrHasALogIsNotEmpty) {
  const Disk up = Continuous(2, 9);
  EXPECT_TRUE(OthersAreEmpty(std::vector{up, Empty()}, 0));
  EXPECT_FALSE(OthersAreEmpty(std::vector{up, Disk()}, 0));
  EXPECT_FALSE(OthersAreEmpty(std::vector{up, Refused(2, 9)}, 0));
}

TEST(Restart, ASingleMemberNeedsNobody) { EXPECT_THAT(Decisions({Doubtful(2, 9)}), ElementsAre(kResume)); }

}  // namespace
}  // namespace ripplemap
