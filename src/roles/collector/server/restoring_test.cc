// Which copies count, and what a collector and a query say while some may be missing.
#include <gtest/gtest-spi.h>

#include <future>

#include "formats/records/codec.h"
#include "plumbing/base/file.h"
#include "plumbing/base/testing.h"
#include "roles/collector/exports/exports.h"
#include "roles/collector/testing/site_fixture.h"

namespace ripplemap {
namespace {

class Restoring : public SiteFixture {
 protected:
  bool IsHealthy(size_t rank) { return site_.metrics(Choice(rank)).Problems().empty(); }
  pb::CollectorState StateOf(size_t rank) { return site_.collector(Choice(rank)).State(); }

  bool ComesToHold(size_t rank, SpanId span) {
    SiteClient one({links_[Choice(rank)]});
    return Eventually([&] { return one.List(span, span + 1).StateOf(span, "h0") == SpanState::kComplete; });
  }

  void Restart(size_t rank, Micros retention = kDay) {
    site_.Crash(Choice(rank));
    site_.Start(Choice(rank), [&](Collector::Options& options) { options.retention = retention; });
  }

  void RestartAll(Micros retention) {
    for (size_t rank = 0; rank < site_.size(); ++rank) Restart(rank, retention);
    ASSERT_TRUE(AllCaughtUp());
  }

  // Stores a batch with no agent to vouch for it.
  void Append(size_t rank, const std::string& host, SpanId span) {
    const std::string batch = EncodeBatch({.header = {{span, host, 1}, 0, Source::kExporter, Seal{}}});
    EXPECT_TRUE(Eventually([&] {
      std::promise<bool> stored;
      site_.collector(Choice(rank)).Append(batch, [&](const std::string& error) {
        stored.set_value(error.empty());
      });
      return stored.get_future().get();
    }));
  }

  bool ComesToCount(size_t rank, SpanId span) {
    SiteClient one({links_[Choice(rank)]});
    return Eventually([&] { return one.List(span, span + 1).site_batches.contains(span); });
  }

  void CountWhileTheThirdIsAway(SpanId span) {
    site_.Crash(Choice(2));
    Append(0, "h0", span);
    ASSERT_TRUE(ComesToCount(0, span));
    site_.Start(Choice(2));
    ASSERT_TRUE(AllCaughtUp());
  }

  pb::Sharers SavedSharers(size_t rank) { return SharersFile(site_.disk(Choice(rank))).saved(); }

  bool ComesToWriteOff(size_t rank) {
    return Eventually([&] { return SavedSharers(rank).written_off_size() == 1; });
  }

  bool ComesToRelyOnBoth(size_t rank) {
    return Eventually([&] { return SavedSharers(rank).relied_on_size() == 2; });
  }

  // Returns once the third collector's disk has heard that the first two have stored more since `before`.
  bool ComesToSeeBothMoveOn(const pb::Sharers& before) {
    return Eventually([&] {
      const pb::Sharers now = SavedSharers(2);
      return std::ranges::equal(now.generations(), before.generations(),
                                [](const auto& a, const auto& b) { return a.generation() > b.generation(); });
    });
  }

  // Puts back the disks of the first so many, as they were before they stored a batch.
  void StoreAndPutBack(size_t disks) {
    ASSERT_TRUE(ComesToRelyOnBoth(2));
    const pb::Sharers before = SavedSharers(2);
    const std::array images = {site_.disk(Choice(0)).Snapshot(), site_.disk(Choice(1)).Snapshot()};
    CountWhileTheThirdIsAway(old_);
    ASSERT_TRUE(ComesToSeeBothMoveOn(before));
    for (size_t rank = 0; rank < site_.size(); ++rank) site_.Crash(Choice(rank));
    for (size_t rank = 0; rank < disks; ++rank) site_.disk(Choice(rank)).Restore(images[rank]);
    for (size_t rank = 0; rank < site_.size(); ++rank) site_.Start(Choice(rank));
    ASSERT_TRUE(AllCaughtUp());
  }

  void EraseTheFirstTwo() {
    for (const size_t rank : {0, 1}) site_.Crash(Choice(rank));
    for (const size_t rank : {0, 1}) site_.disk(Choice(rank)).Restore({});
    for (const size_t rank : {0, 1}) site_.Start(Choice(rank));
    ASSERT_TRUE(AllCaughtUp());
  }

  std::string FailureOfQuery(SpanId span) {
    try {
      Query({.from = SpanStart(span), .until = SpanStart(span + 1)});
      return "";
    } catch (const Error& error) {
      return error.what();
    }
  }

  const SpanId old_ = span_ - SpanOf(kHour);
};

TEST_F(Restoring, ARefillWaitsForBatchesWhoseReadsFailAndThenGetsThem) {
  ASSERT_TRUE(AcknowledgedByTheFirstTwo({span_}));
  const std::string log = Segment::LogName(SegmentOf(span_));
  site_.disk(Choice(0)).MakeUnreadable(log, kMarkerBytes);
  site_.Crash(Choice(1));
  site_.disk(Choice(1)).Restore({});
  site_.Start(Choice(1));
  ASSERT_TRUE(Eventually([&] { return site_.metrics(Choice(0)).Problems().contains("reads"); }));
  ASSERT_TRUE(Eventually([&] { return StateOf(0).caught_up(); }));
  EXPECT_FALSE(StateOf(1).caught_up());
  site_.disk(Choice(0)).MakeUnreadable(log, UINT64_MAX);
  ASSERT_TRUE(Eventually([&] { return IsHealthy(0) && IsHealthy(1) && IsHealthy(2); }));
  site_.Crash(Choice(0));
  EXPECT_TRUE(ReadsBackAllSent());
}

TEST_F(Restoring, ReplacingEachDiskAsSoonAsTheLastIsHealthyLosesNothing) {
  agent_.SendSpan(span_);
  ASSERT_TRUE(Acknowledged());
  for (size_t rank = 0; rank < site_.size(); ++rank) {
    site_.Crash(Choice(rank));
    site_.disk(Choice(rank)).Restore({});
    site_.Start(Choice(rank));
    ASSERT_TRUE(Eventually([&] { return IsHealthy(rank); }));
  }
  EXPECT_TRUE(ReadsBackAllSent());
  EXPECT_EQ(FailureOfQuery(span_), "");
}

TEST_F(Restoring, ACollectorTellsItsExportsWhetherItsDiskWasEmptied) {
  ASSERT_TRUE(ComesToRelyOnBoth(2) && AllCaughtUp());
  ASSERT_TRUE(Eventually([&] { return !SavedSharers(0).refilling(); }));
  for (const bool emptied : {false, true}) {
    site_.Crash(Choice(0));
    if (emptied) site_.disk(Choice(0)).Restore({});
    site_.Start(Choice(0));
    EXPECT_TRUE(Eventually([&] { return !site_.metrics(Choice(0)).Problems().contains("copies"); }));
    EXPECT_EQ(site_.collector(Choice(0)).ReportExports({}), emptied);
  }
}

TEST_F(Restoring, NoneIsHealthyUntilALostPeersCopiesAreMadeAgain) {
  ASSERT_TRUE(AcknowledgedByTheFirstTwo({span_}));
  site_.disk(Choice(2)).SetCapacity(0);
  site_.Crash(Choice(0));
  EXPECT_TRUE(Eventually([&] { return site_.metrics(Choice(1)).Problems().contains("copies"); }));
  site_.disk(Choice(2)).SetCapacity(kMebibyte);
  ASSERT_TRUE(Eventually([&] { return IsHealthy(1); }));
  EXPECT_EQ(FewestCopies(), 2);
}

TEST_F(Restoring, CopiesOnAFailedDiskAreMadeAgainThoughItStillListsThem) {
  ASSERT_TRUE(AcknowledgedByTheFirstTwo({span_}));
  site_.disk(Choice(0)).PowerOff();
  EXPECT_TRUE(ComesToHold(2, span_));
}

TEST_F(Restoring, CopiesOnAHungDiskAreMadeAgain) {
  ASSERT_TRUE(AcknowledgedByTheFirstTwo({span_}));
  site_.disk(Choice(0)).StallSyncs(true);
  site_.collector(Choice(0)).Append(EncodeBatch({.header = {{span_, "h1", 1}}}), [](const std::string&) {});
  EXPECT_TRUE(ComesToHold(2, span_));
  site_.disk(Choice(0)).StallSyncs(false);
  EXPECT_TRUE(Eventually([&] { return IsHealthy(0); }));
}

TEST_F(Restoring, AShorterRetentionDeletesOnlyWhatHasTwoCopiesElsewhere) {
  ASSERT_TRUE(AcknowledgedByTheFirstTwo({old_}));
  ASSERT_TRUE(Eventually(
      [&] { return (*StateOf(1).mutable_restored_for())[links_[Choice(2)].name] == StateOf(2).epoch(); }));
  site_.disk(Choice(2)).SetCapacity(0);
  Restart(0, kMinute);
  SleepFor(4 * kSecond);  // for a round of expiry
  EXPECT_GT(StateOf(0).stored_bytes(), 0);
  site_.disk(Choice(2)).SetCapacity(kMebibyte);
  ASSERT_TRUE(Eventually([&] { return StateOf(0).stored_bytes() == 0; }));
  site_.Crash(Choice(1));
  EXPECT_TRUE(ReadsBackAllSent());
}

TEST_F(Restoring, ADeadPeerDoesNotShortenTheSitesRetention) {
  ASSERT_TRUE(AcknowledgedByTheFirstTwo({old_}));
  site_.Crash(Choice(2));
  Restart(0, kMinute);
  SleepFor(8 * kSecond);  // for the peer to count as gone, and for two rounds of expiry
  EXPECT_GT(StateOf(0).stored_bytes(), 0);
  site_.Start(Choice(2));
  ASSERT_TRUE(Eventually([&] { return StateOf(0).stored_bytes() == 0; }));
  site_.Crash(Choice(1));
  EXPECT_TRUE(ReadsBackAllSent());
}

TEST_F(Restoring, ALongerRetentionTakesNothingThatExpiredForLost) {
  ASSERT_TRUE(AcknowledgedByTheFirstTwo({old_}));
  ASSERT_TRUE(Eventually([&] {
    return SpanLedger(site_.disk(Choice(0)), SystemClock()).Whole().site_batches().contains(old_);
  }));
  RestartAll(kMinute);
  ASSERT_TRUE(Eventually([&] { return client_.List(old_, old_ + 1).host_spans.empty(); }));
  for (size_t rank = 0; rank < site_.size(); ++rank) {
    site_.disk(Choice(rank)).SyncNames();  // or else the crash brings the deleted log back
    Restart(rank);
    ASSERT_TRUE(AllCaughtUp());
  }
  ASSERT_TRUE(client_.List(old_, old_ + 1).host_spans.empty());
  ASSERT_TRUE(
      Eventually([&] { return StateOf(0).agents() + StateOf(1).agents() + StateOf(2).agents() > 0; }));
  EXPECT_EQ(FailureOfQuery(old_), "");
}

TEST_F(Restoring, AQueryGoesOnPastWhatExpiresWhileItRunsAndSaysSo) {
  ASSERT_TRUE(AcknowledgedByTheFirstTwo({old_, old_ + 1, span_}));
  std::set<SpanId> spans;
  const auto slow_reader = [&](const Batch& batch, bool) {
    spans.insert(batch.header.piece.span);
    if (spans.size() > 1 || client_.List(old_, old_ + 2).host_spans.empty()) return;
    RestartAll(30 * kMinute);
    ASSERT_TRUE(Eventually([&] { return client_.List(old_, old_ + 2).host_spans.empty(); }));
  };
  const FlowQueryReport report =
      QueryFlows({{"site", links_}}, {.from = SpanStart(old_), .until = SpanStart(span_ + 1)}, slow_reader);
  EXPECT_THAT(spans, testing::ElementsAre(old_, span_));
  EXPECT_THAT(report.notes, testing::ElementsAre(testing::HasSubstr("have expired")));
}

TEST_F(Restoring, ARestartAfterAPeerWasWrittenOffCatchesUpWithoutIt) {
  ASSERT_TRUE(AcknowledgedByTheFirstTwo({span_}));
  site_.Crash(Choice(0));
  ASSERT_TRUE(ComesToWriteOff(1) && ComesToWriteOff(2));
  Restart(1);
  ASSERT_TRUE(Eventually([&] { return IsHealthy(1); }));
  EXPECT_TRUE(Eventually([&] { return FailureOfQuery(span_).empty(); }));
}

TEST_F(Restoring, AnOldDisksWordThatAPeerWasWrittenOffCountsForNothing) {
  ASSERT_TRUE(AllCaughtUp());
  site_.Crash(Choice(0));
  ASSERT_TRUE(ComesToWriteOff(1));
  const auto old_disk = site_.disk(Choice(1)).Snapshot();
  site_.Start(Choice(0));
  ASSERT_TRUE(AllCaughtUp());
  ASSERT_TRUE(AcknowledgedByTheFirstTwo({span_}));
  for (const size_t rank : {0, 1}) site_.Crash(Choice(rank));
  site_.disk(Choice(1)).Restore(old_disk);
  site_.Start(Choice(1));
  ASSERT_TRUE(Eventually([&] {
    return StateOf(1).settled() &&
           (*StateOf(2).mutable_restored_for())[StateOf(1).name()] == StateOf(1).epoch();
  }));
  SleepFor(kSecond);  // for it to hear of that
  EXPECT_FALSE(StateOf(1).caught_up());
  EXPECT_THAT(FailureOfQuery(span_), testing::HasSubstr("missing"));
}

TEST_F(Restoring, TwoEmptyDisksAreNoLossIfOneWasWrittenOffFirst) {
  ASSERT_TRUE(AcknowledgedByTheFirstTwo({span_}));
  site_.Crash(Choice(0));
  ASSERT_TRUE(ComesToWriteOff(2));
  EraseTheFirstTwo();
  EXPECT_EQ(FailureOfQuery(span_), "");
  EXPECT_TRUE(ReadsBackAllSent());
}

TEST_F(Restoring, CollectorsThatHaveRunWithoutRecordsAreNotTakenForLostDisks) {
  ASSERT_TRUE(AllCaughtUp() && ComesToRelyOnBoth(2));
  for (const size_t rank : {0, 1}) site_.Crash(Choice(rank));
  for (const size_t rank : {0, 1}) {
    MemoryDisk::Image as_before_the_upgrade = site_.disk(Choice(rank)).Snapshot();
    as_before_the_upgrade.erase("sharers");
    site_.disk(Choice(rank)).Restore(as_before_the_upgrade);
  }
  for (const size_t rank : {0, 1}) site_.Start(Choice(rank));
  ASSERT_TRUE(AllCaughtUp());
  for (const size_t rank : {0, 1}) EXPECT_EQ(StateOf(rank).doubted_end_span(), 0);
}

TEST(SharersFile, ANewDiskIsStillRefillingAfterACrashInItsFirstStart) {
  MemoryDisk disk;
  const SharersFile first(disk);
  const BatchStore store(disk);
  disk.PowerOff();
  disk.PowerOn();
  EXPECT_TRUE(SharersFile(disk).refilling());
}

TEST(PeerView, ARemovedPeerIsForgottenOnceItsRecordsAreCopiedAgain) {
  MemoryDisk disk;
  pb::Sharers saved;
  for (const char* name : {"kept", "removed"}) {
    saved.add_relied_on(name);
    saved.add_retentions()->set_peer(name);
  }
  PeerView view({.name = "own"}, Machines({}, CollectorSet(1), disk), kMinute, 0, saved);
  std::vector<CollectorStatus> peers(1);
  peers[0].name = "kept";
  peers[0].state.set_epoch(3);
  (*peers[0].state.mutable_restored_for())["own"] = 7;
  view.Update(peers, 7, 0);
  EXPECT_THAT(view.sharers().relied_on(), testing::ElementsAre("kept", "removed"));
  view.NoteCopiedAgain(view.TakeSurvey().value_or(PeerView::Survey{}), 7);
  EXPECT_THAT(view.sharers().relied_on(), testing::ElementsAre("kept"));
  EXPECT_EQ(view.sharers().retentions_size(), 1);
}

TEST_F(Restoring, APeerThatDoesNotListACollectorStillRestoresWhatItLost) {
  site_.Crash(Choice(1));
  site_.Start(Choice(1), [&](Collector::Options& options) {
    std::erase_if(options.peers,
                  [&](const CollectorLink& link) { return link.name == links_[Choice(0)].name; });
  });
  ASSERT_TRUE(Eventually([&] { return StateOf(0).caught_up(); }));
  int hosts = 0;
  // While a minute keeps growing, only news of a collector has it compared again.
  const Repeater growth(50 * kMillisecond,
                        [&](const std::stop_token&) { Append(1, fmt::format("g{}", ++hosts), span_); });
  ASSERT_TRUE(ComesToCount(1, span_));
  Append(0, "h0", span_);
  site_.Crash(Choice(0));
  site_.disk(Choice(0)).Restore({});
  site_.Start(Choice(0));
  ASSERT_TRUE(Eventually([&] { return StateOf(0).caught_up(); }));
  EXPECT_EQ((*StateOf(1).mutable_restored_for())[StateOf(0).name()], StateOf(0).epoch());
  EXPECT_GE(ListAll().host_spans.at({span_, "h0"}).pieces[0].holders.at(0).size(), 2);
}

TEST(PeerView, APeerThatHasDoneWithoutThisCollectorHasNotYetRestoredIt) {
  MemoryDisk disk;
  PeerView view({.name = "own"}, Machines({}, CollectorSet(1), disk), kMinute, 0);
  std::vector<CollectorStatus> peers(1);
  peers[0].state.set_settled(true);
  view.Update(peers, 7, 0);
  EXPECT_FALSE(view.RestoredFor(7));
  (*peers[0].state.mutable_restored_for())["own"] = 7;
  view.Update(peers, 7, 0);
  EXPECT_TRUE(view.RestoredFor(7));
}

TEST_F(Restoring, AnEmptyDiskWritesOffNoPeerThatMayHaveItsRecords) {
  ASSERT_TRUE(AcknowledgedByTheFirstTwo({span_}));
  site_.Crash(Choice(0));
  site_.Crash(Choice(1));
  site_.disk(Choice(1)).Restore({});
  site_.Start(Choice(1));
  ASSERT_TRUE(Eventually([&] { return StateOf(1).settled() && StateOf(2).settled(); }));
  SleepFor(2 * kSecond);  // for each to hear of that, and of what the other makes of it
  EXPECT_FALSE(StateOf(1).caught_up());
}

TEST_F(Restoring, ACollectorLearnsTheCountsOfMinutesThatItMissed) {
  CountWhileTheThirdIsAway(old_);
  EraseTheFirstTwo();
  EXPECT_THAT(FailureOfQuery(old_), testing::HasSubstr("records are missing"));
}

TEST_F(Restoring, ALossShowsUntilTheRecordsExpire) {
  const SpanId oldest = span_ - SpanOf(kDay - kMinute);
  CountWhileTheThirdIsAway(oldest);
  SiteClient third({links_[Choice(2)]});
  const Listing listing = third.List(oldest, oldest + 1);
  EXPECT_TRUE(listing.site_batches.contains(oldest) || listing.first_kept_span > oldest);
}

TEST_F(Restoring, AFullDiskKeepsCountingRefusalsThoughNobodySendsToIt) {
  site_.disk(Choice(2)).SetCapacity(0);
  constexpr int kMoreThanItsPeersSend = 10;
  EXPECT_TRUE(
      Eventually([&] { return RefusalCounter(site_.metrics(Choice(2))).Value() > kMoreThanItsPeersSend; }));
}

TEST(PlanBoard, NoCallWaitsBehindOneThatIsStuckOnTheDisk) {
  MemoryDisk disk;
  PlanBoard board(disk, SystemClock());
  pb::PlanPush push;
  push.set_fence(1);
  disk.StallSyncs(true);
  const std::jthread stuck([&] { board.Push(push); });
  EXPECT_TRUE(Eventually([&] { return disk.waiting_syncs() > 0; }));
  EXPECT_THAT([&] { board.Renew({}); }, FailsWith("still being saved"));
  disk.StallSyncs(false);
}

TEST_F(Restoring, ALateBatchDoesNotHideALostOne) {
  CountWhileTheThirdIsAway(old_);
  ASSERT_TRUE(ComesToRelyOnBoth(2));
  EraseTheFirstTwo();
  Append(0, "h1", old_);
  EXPECT_THAT(FailureOfQuery(old_), testing::HasSubstr("missing"));
}

TEST_F(Restoring, ALossRightAfterTheAcknowledgementIsNoticed) {
  ASSERT_TRUE(ComesToRelyOnBoth(2));
  Append(0, "h0", span_);
  EraseTheFirstTwo();
  EXPECT_THAT(FailureOfQuery(span_), testing::HasSubstr("missing"));
  EXPECT_EQ(FailureOfQuery(SpanOf(SystemClock().Now()) + 1), "");
}

TEST_F(Restoring, ALateBatchDoesNotHideOneThatTwoOldDisksLack) {
  StoreAndPutBack(2);
  Append(0, "h1", old_);
  EXPECT_THAT(FailureOfQuery(old_), testing::HasSubstr("missing"));
}

TEST_F(Restoring, AnIdleDisksGenerationRisesWithItsPeersBatches) {
  ASSERT_TRUE(AcknowledgedByTheFirstTwo({span_}));
  EXPECT_TRUE(Eventually([&] { return SavedSharers(2).generation() > 0; }));
}

TEST_F(Restoring, TheLedgerCountsAgainOnceClocksThatWereAheadArePutRight) {
  const auto first_kept = [&] { return client_.List(span_, span_ + 1).first_kept_span; };
  PassTime(30 * kDay);
  ASSERT_TRUE(Eventually([&] { return first_kept() > span_; }));
  PassTime(-30 * kDay);
  ASSERT_TRUE(Eventually([&] { return first_kept() < old_; }));
  EXPECT_TRUE(Eventually([&] {
    Append(0, "h0", span_);
    return ListAll().site_batches.contains(span_);
  }));
}

TEST_F(Restoring, OneOldDiskInAPowerCutIsNoLoss) {
  StoreAndPutBack(1);
  EXPECT_EQ(FailureOfQuery(old_), "");
}

TEST_F(Restoring, RecordsOfAHostWhoseClockIsYearsSlowAreKeptFromTheirArrival) {
  const SpanId slow = SpanOf(kDay);
  const SpanId soon_gone = span_ - SpanOf(kDay - 2 * kHour);
  ASSERT_TRUE(AcknowledgedByTheFirstTwo({slow, soon_gone}));
  PassTime(kDay - kHour);
  ASSERT_TRUE(Eventually([&] { return client_.List(soon_gone, soon_gone + 1).host_spans.empty(); }));
  ASSERT_EQ(client_.List(slow, slow + 1).StateOf(slow, "h0"), SpanState::kComplete);
  EXPECT_EQ(Query({.until = SpanStart(span_)}).size(), agent_.sent().size() / 2);

  site_.Crash(Choice(0));
  ASSERT_TRUE(ComesToHold(2, slow));
  for (const size_t rank : {1, 2}) Restart(rank);
  EXPECT_TRUE(ComesToHold(1, slow) && ComesToHold(2, slow));
  PassTime(2 * kHour);
  EXPECT_TRUE(Eventually([&] { return StateOf(1).stored_bytes() + StateOf(2).stored_bytes() == 0; }));
}

using KnownIssue = Restoring;

// The three disks are then just as if the batch had never come.
TEST_F(KnownIssue, TwoOldDisksAreNoticedThoughNoGoodDiskHeardOfTheirBatches) {
  ASSERT_TRUE(ComesToRelyOnBoth(2));
  site_.Crash(Choice(2));
  const std::array images = {site_.disk(Choice(0)).Snapshot(), site_.disk(Choice(1)).Snapshot()};
  Append(0, "h0", old_);
  for (const size_t rank : {0, 1}) site_.Crash(Choice(rank));
  for (const size_t rank : {0, 1}) site_.disk(Choice(rank)).Restore(images[rank]);
  for (size_t rank = 0; rank < site_.size(); ++rank) site_.Start(Choice(rank));
  ASSERT_TRUE(AllCaughtUp());
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(FailureOfQuery(old_), testing::HasSubstr("missing")), "missing");
}

TEST_F(Restoring, TwoCollectorsCatchUpAfterAPowerCutOnceTheThirdIsRemoved) {
  ASSERT_TRUE(AllCaughtUp());
  for (size_t i = 0; i < site_.size(); ++i) site_.disk(i).PowerOff();
  for (size_t i = 0; i < site_.size(); ++i) site_.Crash(i);
  for (const size_t rank : {0, 1}) site_.Start(Choice(rank));
  ASSERT_TRUE(Eventually([&] { return StateOf(0).settled() && StateOf(1).settled(); }));
  EXPECT_FALSE(StateOf(0).caught_up()) << "only an operator knows that the third has nothing later";
  const std::string gone = fmt::format("site-{}", Choice(2));
  for (const size_t rank : {0, 1}) {
    site_.Crash(Choice(rank));
    site_.Start(Choice(rank), [&](Collector::Options& options) {
      std::erase_if(options.peers, [&](const CollectorLink& peer) { return peer.name == gone; });
    });
  }
  EXPECT_TRUE(Eventually([&] { return StateOf(0).caught_up() && StateOf(1).caught_up(); }));
}

}  // namespace
}  // namespace ripplemap
