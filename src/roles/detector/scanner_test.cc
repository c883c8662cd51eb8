// Which spans get their turn, and when.
#include <absl/synchronization/notification.h>

#include "roles/detector/detector_fixture.h"

namespace ripplemap::detector {
namespace {

using testing::ElementsAre;

TEST_F(Detecting, ReportsASpanAsSoonAsItIsSealedEverywhere) {
  RunThrough(2, kSealGrace + kSealSpread);
  EXPECT_EQ(counted_[0], AllThrough(2));
  EXPECT_EQ(counted_[1], AllThrough(2));
}

TEST_F(Detecting, WaitsBrieflyForAnotherSitesReplyTrials) {
  site("west").unsealed.insert({"h1", kStart + 2});
  RunThrough(2, Scanner::kLongestWait - 250 * kMillisecond);
  EXPECT_EQ(counted_[0], AllThrough(1));
  RunThrough(2, Scanner::kLongestWait);
  EXPECT_EQ(counted_[0], AllThrough(2));
}

TEST_F(Detecting, WaitsJustAsLongForAHostThatIsNotItsOwn) {
  site("west").hosts.emplace_back("other");
  site("west").unsealed.insert({"other", kStart + 2});
  RunThrough(2, Scanner::kLongestWait - 250 * kMillisecond);
  EXPECT_EQ(counted_[0], AllThrough(1));
  RunThrough(2, Scanner::kLongestWait);
  EXPECT_EQ(counted_[0], AllThrough(2));
}

TEST_F(Detecting, NeverReadsAnIncompleteSpan) {
  site("east").unsealed.insert({"h0", kStart + 1});
  site("east").lossy.insert({"h0", kStart + 3});
  RunThrough(4);
  EXPECT_THAT(counted_[0], ElementsAre(0, 2, 4));
}

TEST_F(Detecting, AnIncompleteSpanStillTellsWhoCalled) {
  site("east").has_visitors = true;
  site("east").unsealed.insert({"h0", kStart + 1});
  site("east").lossy = {{"h0", kStart + 3}, {"h0", kStart + 4}, {"h0", kStart + 5}};
  RunThrough(5);
  EXPECT_EQ(counted_[0], AllThrough(4));
  EXPECT_EQ(site("east").reads, 2);
  EXPECT_THAT(leader_->UnreadHosts("east"), ElementsAre(0));
}

TEST_F(Detecting, AThinnedSpanIsCountedAsUntestedAndStillTellsWhoCalled) {
  site("east").has_visitors = true;
  site("east").thinned.insert({"h0", kStart + 1});
  RunThrough(3);
  EXPECT_EQ(counted_[0], AllThrough(3));
  EXPECT_EQ(site("east").reads, 3);
  EXPECT_THAT(detectors_.at("d1").metrics.Text(), testing::HasSubstr("detector_expired_spans_total 1"));
}

TEST_F(Detecting, TheLastRecordsOfADeadAgentAreReadInTheEnd) {
  site("east").has_visitors = true;
  site("east").unsealed.insert({"h0", kStart + 2});
  site("east").cut_at = kStart + 3;
  RunThrough(2 + Pass::kLongestBacklog + 2 * Pass::kWindowSpans);
  EXPECT_EQ(counted_[0], AllThrough(2));
}

TEST_F(Detecting, ABacklogThatComesLateIsAnalysedFromItsStart) {
  site("east").cut_at = kStart + 2;
  RunThrough(28);
  site("east").cut_at = std::numeric_limits<SpanId>::max();
  RunThrough(30);
  EXPECT_EQ(counted_[0], AllThrough(30));
  EXPECT_EQ(site("east").reads, 31);
}

TEST_F(Detecting, ABacklogTooOldToTestStillTellsWhoCalled) {
  site("east").has_visitors = true;
  RunThrough(1);
  detectors_.clear();
  RunThrough(300);
  detectors_.try_emplace("d2", sites_, clock_);
  RunThrough(306);
  EXPECT_EQ(counted_[0], AllThrough(306));
  EXPECT_LT(site("east").reads, 150);
}

TEST_F(Detecting, AHostThatWasOffForADayIsAnalysedAgain) {
  RunThrough(1);
  site("east").off = site("west").off = {kStart + 2, kStart + 2 + Pass::kLongestUnread};
  clock_.Advance(kDay);
  RunThrough(Pass::kLongestUnread + 100);
  EXPECT_EQ(counted_[0].size(), 101);
}

TEST_F(Detecting, AHostWithASlowClockIsAnalysed) {
  site("west").sealed_after = 15 * kMinute;
  RunThrough(220);
  EXPECT_EQ(counted_[1], AllThrough(40));
}

TEST_F(Detecting, AHostWithASlowClockIsReadSpanBySpanThoughSomeLooksFindNothing) {
  RunThrough(5);
  for (SpanId span = 6; span < 90; ++span) {
    site("west").sealed_after = (span % 7 == 0 ? 75 : 70) * kSecond;
    RunThrough(span);
    ASSERT_GE(counted_[1].back(), span < 40 ? 5 : span - 15);
  }
}

TEST_F(Detecting, ALateSpanIsStillTaken) {
  site("east").unsealed.insert({"h0", kStart + 1});
  RunThrough(1);
  site("east").unsealed.clear();
  RunThrough(2);
  EXPECT_EQ(counted_[0], AllThrough(2));
}

TEST_F(Detecting, FollowsSpansThatAreAlwaysSealedMinutesLate) {
  site("west").sealed_after = 8 * kMinute;
  RunThrough(130);
  EXPECT_EQ(counted_[0], AllThrough(130));
  EXPECT_EQ(counted_[1], AllThrough(34));
  EXPECT_LT(detectors_.at("d1").scanner.lag(), kSpanLength);
}

TEST_F(Detecting, AnUnreadableSpanIsTriedAgainAndInTheEndSkipped) {
  site("east").unreadable = {{"h0", kStart + 1}, {"h0", kStart + 5}};
  RunThrough(3);
  EXPECT_THAT(counted_[0], ElementsAre(0));
  site("east").unreadable.erase({"h0", kStart + 1});
  RunThrough(20);
  EXPECT_EQ(counted_[0].size(), 20);
  EXPECT_EQ(counted_[1], AllThrough(20));
}

TEST_F(Detecting, ASpanThatMeetsADefectCostsOnlyItsOwnTests) {
  site("east").has_visitors = true;
  site("east").poisoned = {{"h0", kStart + 2}};
  RunThrough(20);
  std::vector<SpanId> others = AllThrough(20);
  std::erase(others, 2);
  EXPECT_EQ(counted_[0], others);
  EXPECT_EQ(counted_[1], AllThrough(20));
  EXPECT_THAT(late_[0], testing::Contains(2));
}

TEST_F(Detecting, ALostSiteStallsNoOtherAndCatchesUp) {
  RunThrough(1);
  site("west").down = true;
  RunThrough(60, kSealGrace + kSealSpread);
  EXPECT_EQ(counted_[0], AllThrough(60));
  site("west").down = false;
  RunThrough(62);
  EXPECT_EQ(counted_[1], AllThrough(62));
}

TEST_F(Detecting, SpansOnTwoCollectorsThatAreOutOfReachAreWaitedFor) {
  RunThrough(1);
  site("east").unreachable = {"c1", "c2"};
  site("east").off = {kStart + 2, kStart + 20};
  RunThrough(40);
  site("east").unreachable.clear();
  site("east").off = {};
  RunThrough(44);
  EXPECT_EQ(counted_[0], AllThrough(44));
}

TEST_F(Detecting, LaterSpansAreFetchedWhileOneIsAnalysed) {
  RunThrough(1);
  ScriptedSite& east = site("east");
  east.down = true;
  RunThrough(6);
  east.down = false;
  absl::Notification last_fetched;
  east.on_fetch = [&](SpanId span) {
    if (span == kStart + 6) last_fetched.Notify();
  };
  east.on_read = [&] { EXPECT_TRUE(last_fetched.WaitForNotificationWithTimeout(absl::Seconds(5))); };
  RunThrough(7);
  EXPECT_EQ(counted_[0], AllThrough(7));
}

TEST_F(Detecting, ASlowFetchHoldsUpNoOtherHost) {
  RunThrough(1);
  site("east").down = site("west").down = true;
  RunThrough(6);
  site("east").down = site("west").down = false;
  absl::Notification west_analysed;
  site("west").on_read = [&] {
    if (site("west").reads == 8) west_analysed.Notify();
  };
  site("east").on_fetch = [&](SpanId span) {
    if (span == kStart + 2) {
      EXPECT_TRUE(west_analysed.WaitForNotificationWithTimeout(absl::Seconds(5)));
    }
  };
  RunThrough(7);
  EXPECT_EQ(counted_[0], AllThrough(7));
}

TEST_F(Detecting, ABacklogThatWouldTakeLongIsCaughtUpWithFewerTests) {
  site("east").on_read = [&] { clock_.Advance(2 * kSecond); };
  const Scanner& scanner = detectors_.at("d1").scanner;
  RunThrough(3);
  EXPECT_EQ(scanner.shed(), 0);
  site("east").down = site("west").down = true;
  RunThrough(14);
  site("east").down = site("west").down = false;
  RunThrough(15);
  EXPECT_GT(scanner.shed(), 0.5);
  RunThrough(30);
  EXPECT_EQ(scanner.shed(), 0);
  EXPECT_EQ(counted_[0], AllThrough(30));
}

}  // namespace
}  // namespace ripplemap::detector
