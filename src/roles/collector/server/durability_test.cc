#include <gtest/gtest-spi.h>

#include <absl/strings/match.h>
#include <future>

#include <random>

#include "plumbing/base/testing.h"
#include "roles/collector/testing/site_fixture.h"

namespace ripplemap {
namespace {

using Durability = SiteFixture;

TEST_F(Durability, AcknowledgedBatchesSurviveAPowerLossEverywhereAndOneLostDisk) {
  agent_.SendSpan(span_);
  ASSERT_TRUE(Acknowledged());
  for (size_t i = 0; i < site_.size(); ++i) site_.disk(i).PowerOff();
  for (size_t i = 0; i < site_.size(); ++i) site_.Crash(i);
  site_.disk(Choice(0)).Restore({});
  for (size_t i = 0; i < site_.size(); ++i) site_.Start(i);
  ASSERT_TRUE(AllCaughtUp());
  EXPECT_TRUE(ReadsBackAllSent());
  EXPECT_EQ(FewestCopies(), 2);
}

TEST_F(Durability, OneSyncedCopyIsNeverAcknowledged) {
  ASSERT_TRUE(AllCaughtUp());
  site_.disk(Choice(1)).StallSyncs(true);
  site_.disk(Choice(2)).StallSyncs(true);
  agent_.SendSpan(span_);
  const auto stalled = [&](size_t rank) {
    return site_.collector(Choice(rank)).State().refusal() == "the disk is stalled";
  };
  EXPECT_TRUE(Eventually([&] { return stalled(1) || stalled(2); }));
  EXPECT_EQ(agent_.heard().acknowledged, 0);
  site_.disk(Choice(1)).StallSyncs(false);
  site_.disk(Choice(2)).StallSyncs(false);
  ASSERT_TRUE(Acknowledged());
  EXPECT_TRUE(ReadsBackAllSent());
}

TEST_F(Durability, ACollectorWithNoPeerRefuses) {
  site_.Crash(Choice(1));
  site_.Crash(Choice(2));
  agent_.SendSpan(span_);
  EXPECT_TRUE(Fails(agent_, kNoSecondCopy));
  EXPECT_EQ(agent_.heard().acknowledged, 0);
  site_.Start(Choice(2));
  EXPECT_TRUE(Acknowledged());
}

TEST_F(Durability, ACloneOfTheSameDiskIsNoSecondCopy) {
  site_.Crash(Choice(1));
  site_.Crash(Choice(2));
  site_.disk(Choice(1)).Restore(site_.disk(Choice(0)).Snapshot());
  site_.Start(Choice(1));
  agent_.SendSpan(span_);
  EXPECT_TRUE(Fails(agent_, kNoSecondCopy));
  EXPECT_EQ(agent_.heard().acknowledged, 0);
}

class OneFailure : public SiteFixture, public testing::WithParamInterface<size_t> {
 protected:
  void SetUp() override { ASSERT_TRUE(AcknowledgedByTheFirstTwo({span_})); }

  void ExpectToGoOn() {
    agent_.SendSpan(next_span_++);
    EXPECT_TRUE(Acknowledged());
    EXPECT_TRUE(ReadsBackAllSent());
  }

  // The victim learns of its fault from a write, but may be passed over for a while.
  void ExpectToGoOnUntilTheVictimSays(const std::string& refusal) {
    for (int tries = 0; !absl::StrContains(site_.collector(victim_).State().refusal(), refusal); ++tries) {
      ASSERT_LT(tries, 500);
      agent_.SendSpan(next_span_++);
      ASSERT_TRUE(Acknowledged());
      SleepFor(200 * kMillisecond);
    }
  }

  void ExpectToCatchUp() {
    site_.Start(victim_);
    ASSERT_TRUE(AllCaughtUp());
    EXPECT_GE(FewestCopies(), 2);
    EXPECT_TRUE(ReadsBackAllSent());
  }

  SpanId next_span_ = span_ + 1;
  const size_t victim_ = Choice(GetParam());
  const std::string log_ = Segment::LogName(SegmentOf(span_));
};

INSTANTIATE_TEST_SUITE_P(FirstOrSecondCopy, OneFailure, testing::Values(0, 1));

TEST_P(OneFailure, CopiesOfADeadCollectorAreMadeAgain) {
  site_.Crash(victim_);
  ExpectToGoOn();
  EXPECT_TRUE(Eventually([&] { return FewestCopies() == 2; }));
}

TEST_P(OneFailure, StalledDiskIsLeftBehind) {
  site_.disk(victim_).StallSyncs(true);
  ExpectToGoOnUntilTheVictimSays("the disk is stalled");
  site_.disk(victim_).StallSyncs(false);
  EXPECT_TRUE(ReadsBackAllSent());
}

TEST_P(OneFailure, FullDiskIsLeftBehind) {
  site_.disk(victim_).SetCapacity(0);
  ExpectToGoOnUntilTheVictimSays("full");
  ExpectToGoOn();
}

TEST_P(OneFailure, FailedSyncIsLeftBehind) {
  site_.disk(victim_).FailSyncs(true);
  ExpectToGoOnUntilTheVictimSays("the disk failed");
  ExpectToGoOn();
}

TEST_P(OneFailure, ExportsAreStoredPastAFailedDiskButNeverInOneCopy) {
  site_.disk(victim_).FailSyncs(true);
  ExpectToGoOnUntilTheVictimSays("the disk failed");
  const auto append = [&](uint64_t boot) {
    std::promise<std::string> result;
    site_.collector(victim_).Append(
        EncodeBatch({.header = {{span_, "router", boot}, 0, Source::kExporter, Seal{}}}),
        [&](const std::string& error) { result.set_value(error); });
    return result.get_future().get();
  };
  ASSERT_TRUE(Eventually([&] { return site_.collector(victim_).State().sharers().generations_size() == 2; }));
  ASSERT_EQ(append(1), "");
  EXPECT_EQ(ListAll().host_spans.at({span_, "router"}).pieces.at(0).holders.at(0).size(), 2);
  site_.Crash(Choice(2));
  EXPECT_THAT(append(2), testing::HasSubstr(kNoSecondCopy));
}

TEST_P(OneFailure, OldDiskCatchesUp) {
  const MemoryDisk::Image old = site_.disk(victim_).Snapshot();
  ExpectToGoOn();
  site_.Crash(victim_);
  site_.disk(victim_).Restore(old);
  ExpectToCatchUp();
}

TEST_P(OneFailure, EmptyDiskCatchesUp) {
  site_.Crash(victim_);
  site_.disk(victim_).Restore({});
  ExpectToCatchUp();
}

TEST_P(OneFailure, DamagedDiskCatchesUp) {
  site_.Crash(victim_);
  site_.disk(victim_).Damage(log_, [](std::string& log) { log[100] ^= 1; });
  ExpectToCatchUp();
}

TEST_F(Durability, DamageFoundByAReaderIsReadElsewhereAndRestored) {
  agent_.SendSpan(span_);
  ASSERT_TRUE(Acknowledged());
  const PieceCopies piece = ListAll().host_spans.begin()->second.pieces[0];
  const size_t damaged = piece.holders.at(0)[0];
  const size_t sound = piece.holders.at(0)[1];
  site_.disk(damaged).Damage(Segment::LogName(SegmentOf(span_)), [](std::string& log) { log[100] ^= 1; });
  // Idle holders are drawn by their positions, so one of these readers asks the damaged one first.
  for (const CollectorSet& holders :
       {CollectorSet{links_[damaged], links_[sound]}, CollectorSet{links_[sound], links_[damaged]}}) {
    EXPECT_TRUE(SameBatch(SiteClient(holders).ReadPiece({.id = piece.id, .holders = {{0, {0, 1}}}}).at(0),
                          agent_.sent()[0]));
  }
  EXPECT_TRUE(ReadsBackAllSent());
  EXPECT_EQ(site_.collector(damaged).State().damaged_batches(), 1);
  EXPECT_TRUE(Eventually([&] { return FewestCopies() >= 2; }));
}

TEST_F(Durability, AQueryRefusesWhileBothCopiesMayBeMissing) {
  agent_.SendSpan(span_);
  ASSERT_TRUE(Acknowledged());
  site_.Crash(Choice(0));
  site_.Crash(Choice(1));
  site_.disk(Choice(0)).Restore({});
  site_.Start(Choice(0));
  EXPECT_THAT([&] { Query({.until = SpanStart(span_ + 1)}); }, FailsWith("records may be missing"));
}

TEST_F(Durability, TheAgentReturnsToItsFirstChoice) {
  site_.Crash(Choice(0));
  agent_.SendSpan(span_);
  ASSERT_TRUE(Acknowledged());
  site_.Start(Choice(0));
  const auto agents = [&](size_t rank) { return site_.collector(Choice(rank)).State().agents(); };
  EXPECT_TRUE(Eventually([&] { return agents(0) == 1 && agents(1) + agents(2) == 0; }));
}

TEST_F(Durability, NoHeartbeatIsAnsweredWhileTwoIdleDisksHang) {
  const auto is_answered = [&] {
    const Micros now = SystemClock().Steady();
    return Eventually([&] { return agent_.heard().vouched_until > now; });
  };
  for (const size_t first : {0, 1}) {  // with and without the agent's own collector
    ASSERT_TRUE(is_answered());
    for (const size_t rank : {first, first + 1}) site_.disk(Choice(rank)).StallSyncs(true);
    const Micros hung_at = SystemClock().Steady();
    SleepFor(2 * kSecond);
    EXPECT_LT(agent_.heard().vouched_until, hung_at + kSecond);
    for (const size_t rank : {first, first + 1}) site_.disk(Choice(rank)).StallSyncs(false);
  }
  EXPECT_TRUE(is_answered());
}

TEST_F(Durability, RetentionIsEnforcedButNotByOneWrongClock) {
  ASSERT_TRUE(AllCaughtUp());  // until it has heard a peer, it can't know that its clock is wrong
  site_.clock(Choice(0)).skew = 2 * kDay;
  site_.clock(Choice(1)).skew = -kMinute;
  ASSERT_TRUE(AcknowledgedByTheFirstTwo({span_ - SpanOf(kDay - 2 * kHour), span_}));
  PassTime(3 * kHour);
  const SpanId kept = FirstSpanOf(SegmentOf(span_));
  EXPECT_TRUE(Eventually([&] { return site_.collector(Choice(0)).State().first_span() == kept; }));
  EXPECT_GE(FewestCopies(), 2);
}

TEST_F(Durability, OneSlowClockDoesNotHoldUpTheRetention) {
  site_.clock(Choice(0)).skew = -2 * kDay;
  ASSERT_TRUE(AcknowledgedByTheFirstTwo({span_ - SpanOf(kDay - 2 * kHour)}));
  PassTime(3 * kHour);
  EXPECT_TRUE(Eventually([&] { return site_.collector(Choice(0)).State().stored_bytes() == 0; }));
}

TEST_F(Durability, RandomCrashesAndLostDisksUnderLoadLoseAndRepeatNothing) {
  std::mt19937_64 random(1);
  SpanId span = span_;
  for (int round = 0; round < 8; ++round) {
    for (int i = 0; i < 20; ++i) agent_.SendSpan(span++);
    const size_t victim = random() % site_.size();
    SleepFor(random() % (10 * kMillisecond));
    site_.disk(victim).PowerOff(&random);
    site_.Crash(victim);
    for (int i = 0; i < 20; ++i) agent_.SendSpan(span++);
    if (random() % 2 == 0) site_.disk(victim).Restore({});
    site_.Start(victim);
    ASSERT_TRUE(AllCaughtUp());
  }
  ASSERT_TRUE(Acknowledged());
  EXPECT_TRUE(ReadsBackAllSent());
}

}  // namespace
}  // namespace ripplemap
