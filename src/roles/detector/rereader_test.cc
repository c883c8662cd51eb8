// Records that get no turn are still read for who called.
#include "formats/records/retraction.h"
#include "roles/detector/detector_fixture.h"

namespace ripplemap::detector {
namespace {

using testing::ElementsAre;

TEST_F(Detecting, ASecondCollectorsPieceIsReadThoughTheFirstsWasIncomplete) {
  site("east").source = Source::kExporter;
  site("east").has_visitors = true;
  site("east").lossy = {{"h0", kStart + 2}, {"h0", kStart + 3}};
  RunThrough(20);
  EXPECT_THAT(late_[0], ElementsAre());
  site("east").AddPiece(kStart + 2, /*complete=*/true);
  site("east").AddPiece(kStart + 4, /*complete=*/true);  // the twin of one that was tested
  RunThrough(50);
  EXPECT_THAT(late_[0], ElementsAre(2));
  EXPECT_EQ(counted_[0], AllThrough(50));
}

TEST_F(Detecting, AnExportersPieceIsReadAfterAnAgentsIncompleteOneOfTheSameSize) {
  site("east").has_visitors = true;
  site("east").lossy = {{"h0", kStart + 2}, {"h0", kStart + 3}};
  const auto add_exported = [&](SpanId span) {
    site("east").AddPiece(span, /*complete=*/true);
    site("east").further.back().second.set_source(static_cast<uint32_t>(Source::kExporter));
  };
  RunThrough(20);
  add_exported(kStart + 2);
  add_exported(kStart + 4);  // the agent's is complete
  RunThrough(50);
  EXPECT_THAT(late_[0], ElementsAre(2));

  add_exported(kStart + 3);
  ReplaceDetector("d2");
  RunThrough(70);
  EXPECT_THAT(late_[0], testing::Contains(3));
}

TEST_F(Detecting, ARetractedSpanIsLost) {
  site("east").source = Source::kExporter;
  RunThrough(20);
  site("east").AddPiece(kStart + 2, /*complete=*/false);
  for (const SpanId span : {kStart + 4, kStart + 22}) {
    site("east").AddPiece(span, /*complete=*/false);
    site("east").further.back().second.set_boot(kRetractionBoot);
  }
  RunThrough(50);
  const Listing listing = site("east").List(kStart + 22, kStart + 23, {"h0"});
  EXPECT_EQ(listing.StateOf(kStart + 22, "h0"), SpanState::kLost);
}

TEST_F(Detecting, BothSourcesAreReadWhereNeitherIsComplete) {
  site("east").has_visitors = true;
  site("east").lossy = {{"h0", kStart + 2}, {"h0", kStart + 22}};
  RunThrough(20);
  for (const SpanId span : {kStart + 2, kStart + 4, kStart + 22}) {  // the last comes before its turn
    site("east").AddPiece(span, /*complete=*/false);
    site("east").further.back().second.set_source(static_cast<uint32_t>(Source::kExporter));
  }
  RunThrough(50);
  EXPECT_THAT(late_[0], testing::UnorderedElementsAre(2, 22));
}

TEST_F(Detecting, ARecordThatIsAnHourLateIsReadAndOutlastsTheLeader) {
  site("east").has_visitors = true;
  RunThrough(720);
  Save();
  site("east").AddPiece(kStart + 1, /*complete=*/false);
  RunThrough(730);
  EXPECT_THAT(late_[0], ElementsAre(1));
  ChangeLeader();
  RunThrough(731);
  EXPECT_THAT(late_[0], ElementsAre(1));
}

TEST_F(Detecting, ANewDetectorReadsOnceAllThatHasLatelyComeBehindItsPosition) {
  site("east").has_visitors = true;
  RunThrough(30);
  site("east").AddPiece(kStart + 1, /*complete=*/false);
  ReplaceDetector("d2");
  RunThrough(50);
  EXPECT_THAT(late_[0], testing::UnorderedElementsAreArray(AllThrough(30)));
  late_ = {};
  site("east").AddPiece(kStart + 1, /*complete=*/false);
  RunThrough(70);
  EXPECT_THAT(late_[0], ElementsAre(1));
}

TEST_F(Detecting, ANewDetectorReadsASlowClocksFirstPieceOfAnOldSpan) {
  site("east").has_visitors = true;
  site("east").off = {kStart, kStart + 400};
  RunThrough(420);
  ReplaceDetector("d2");
  RunThrough(440);
  late_ = {};
  site("east").AddPiece(kStart + 1, /*complete=*/true);
  RunThrough(460);
  EXPECT_THAT(late_[0], ElementsAre(1));
}

TEST_F(Detecting, RecordsThatAHostSendsToItsFormerSiteAreRead) {
  site("east").has_visitors = true;
  RunThrough(20);
  pb::Catalog moved = controller::SmallCatalog(2);
  for (auto& host : *moved.mutable_hosts()) host.set_site("west");
  moved.set_version(9);
  leader_->SetCatalog(std::make_shared<const Catalog>(moved));
  RunThrough(23);
  site("east").cut_at = kStart + 24;
  site("west").hosts.emplace_back("h0");
  for (SpanId span = 0; span < 23; ++span) site("west").unsealed.insert({"h0", kStart + span});
  RunThrough(40);
  EXPECT_THAT(late_[0], testing::UnorderedElementsAre(21, 22, 23));
  EXPECT_EQ(counted_[0].back(), 40);
}

TEST_F(Detecting, ASpanThatWasPassedOverIsReadWhenItComes) {
  site("east").has_visitors = true;
  site("east").off = {kStart + 2, kStart + 3};
  RunThrough(20);
  site("east").AddPiece(kStart + 2, /*complete=*/true);
  RunThrough(30);
  EXPECT_THAT(late_[0], ElementsAre(2));
}

TEST_F(Detecting, IfThoseStayAwayTheHostGoesOnAndTheyAreReadLater) {
  site("east").has_visitors = true;
  RunThrough(1);
  site("east").unreachable = {"c1", "c2"};
  site("east").off = {kStart + 2, kStart + 4};
  RunThrough(400);
  EXPECT_EQ(counted_[0].size(), 399);
  EXPECT_THAT(std::exchange(late_[0], {}), testing::Each(testing::Gt(3))) << "those that waited behind them";
  site("east").unreachable.pop_back();
  site("east").off = {};
  RunThrough(415);
  EXPECT_THAT(late_[0], ElementsAre(2, 3));
}

TEST_F(Detecting, AHostWhoseClockIsSetBackStillTellsWhoCalled) {
  site("west").has_visitors = true;
  RunThrough(40);
  site("west").SetClocksBack(2 * kMinute);
  RunThrough(72);
  EXPECT_EQ(late_[1].size(), 24);
  EXPECT_EQ(counted_[1], AllThrough(48));
}

TEST_F(Detecting, ALateRecordIsReadThoughNoDetectorRunsForOver15Minutes) {
  site("east").has_visitors = true;
  RunThrough(30);
  detectors_.clear();
  site("east").AddPiece(kStart + 1, /*complete=*/false);
  RunThrough(300);
  late_ = {};
  ReplaceDetector("d2");
  RunThrough(400);
  ASSERT_EQ(counted_[0].back(), 400);
  EXPECT_THAT(late_[0], testing::Contains(1));
}

TEST_F(Detecting, SpansThatWereOutOfReachAreReadThoughTheDetectorChanges) {
  site("east").has_visitors = true;
  RunThrough(30);
  ASSERT_TRUE(unread_pasts_.empty());
  site("east").unreachable = {"c1", "c2"};
  site("east").off = {kStart + 32, kStart + 34};
  RunThrough(400);
  ReplaceDetector("d2");
  RunThrough(420);
  site("east").unreachable = {};
  site("east").off = {};
  RunThrough(460);
  ASSERT_EQ(counted_[0].back(), 460);
  EXPECT_THAT(late_[0], testing::Contains(32));
}

TEST_F(Detecting, ALateRecordIsReadAfterAllButTheCollectorsWereDownForLong) {
  site("east").has_visitors = true;
  RunThrough(200);
  Save();
  detectors_.clear();
  site("east").AddPiece(kStart + 1, /*complete=*/false);
  RunThrough(500);
  ChangeLeader();
  ReplaceDetector("d2");
  RunThrough(560);
  EXPECT_THAT(late_[0], testing::Contains(1));
  EXPECT_THAT(late_[0], testing::Not(testing::Contains(60))) << "swept before";
}

TEST_F(Detecting, RecordsAtAnotherSiteAreReadAfterALongOutage) {
  pb::Catalog all_east = controller::SmallCatalog(2);
  all_east.set_version(9);
  leader_->SetCatalog(std::make_shared<const Catalog>(all_east));
  site("west").has_visitors = true;
  RunThrough(30);
  site("west").AddPiece(kStart + 1, /*complete=*/false);
  site("west").further.back().second.set_host("h0");
  site("west").down = true;
  RunThrough(300);
  ReplaceDetector("d2");
  site("west").down = false;
  RunThrough(340);
  ASSERT_EQ(counted_[0].back(), 340);
  EXPECT_THAT(late_[0], testing::Contains(1));
}

TEST_F(Detecting, ARecordThatIsDatedAheadIsReadBeforeItsTimeComes) {
  constexpr SpanId kAhead = 2 * kHour / kSpanLength;
  site("east").has_visitors = true;
  RunThrough(30);
  site("east").AddPiece(kStart + kAhead, /*complete=*/true);
  ASSERT_THAT(late_[0], testing::IsEmpty());
  RunThrough(200);
  EXPECT_THAT(late_[0], testing::ElementsAre(testing::Le(40)));
}

TEST_F(Detecting, TheLastCallsOfAStoppedOrKilledAgentAreToldWithinAMinute) {
  site("east").lossy = {{"h0", kStart + 41}};
  site("west").unsealed = {{"h1", kStart + 41}};
  for (const char* name : {"east", "west"}) {
    site(name).has_visitors = true;
    site(name).cut_at = kStart + 42;
  }
  RunThrough(49);
  EXPECT_THAT(late_, testing::Each(ElementsAre(41)));
}

TEST_F(Detecting, CallsAreToldWhileTestsWaitForAbsentCollectors) {
  site("east").has_visitors = true;
  RunThrough(30);
  site("east").unreachable = {"c1", "c2"};
  site("east").off = {kStart + 31, kStart + 34};
  RunThrough(44);
  EXPECT_EQ(counted_[0].back(), 30);
  EXPECT_THAT(late_[0], testing::IsSupersetOf({34, 35, 36}));
  site("east").written_off = true;
  RunThrough(47);
  EXPECT_EQ(counted_[0].back(), 47);
}

}  // namespace
}  // namespace ripplemap::detector
