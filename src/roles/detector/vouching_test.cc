// What a detector tells of its own health, and which holds that allows.
#include "roles/controller/leader/plan_board.h"
#include "roles/detector/detector_fixture.h"

namespace ripplemap::detector {
namespace {

using testing::ElementsAre;

TEST_F(Detecting, HoldsStopWhereRecordsCannotBeReadThoughTheDetectorLives) {
  RunThrough(2);
  EXPECT_THAT(leader_->UnreadHosts("east"), ElementsAre());
  site("east").unreadable = {{"h0", kStart + 3}, {"h0", kStart + 4}, {"h0", kStart + 5}};
  RunThrough(5);
  EXPECT_THAT(leader_->UnreadHosts("east"), ElementsAre(0));
  EXPECT_THAT(leader_->UnreadHosts("west"), ElementsAre());
  EXPECT_EQ(detectors_.at("d1").metrics.Problems()["records"], "no copy can be read");
  site("east").unreadable.clear();
  RunThrough(6);
  EXPECT_THAT(leader_->UnreadHosts("east"), ElementsAre());
}

TEST_F(Detecting, ADetectorThatHasLostItsHostsKeepsNoProblemOfTheirs) {
  site("east").down = true;
  RunThrough(2);
  Detector& detector = detectors_.at("d1");
  ASSERT_TRUE(detector.metrics.OutsideProblems().contains("listing"));
  pb::Catalog catalog = controller::SmallCatalog(2);
  for (auto& service : *catalog.mutable_services()) service.set_retired(true);
  for (auto& host : *catalog.mutable_hosts()) host.set_retired(true);
  catalog.set_version(9);
  leader_->SetCatalog(std::make_shared<const Catalog>(catalog));
  RunThrough(4);
  EXPECT_FALSE(detector.metrics.OutsideProblems().contains("listing"));
}

TEST_F(Detecting, HoldsOutlastOneIncompleteSpanButNotTwo) {
  site("east").lossy = {{"h0", kStart + 2}, {"h0", kStart + 3}};
  RunThrough(3, kSealGrace + kSealSpread);
  EXPECT_THAT(leader_->UnreadHosts("east"), ElementsAre());
  RunThrough(3, kSealGrace + kSealSpread + 3 * kSecond);
  EXPECT_THAT(leader_->UnreadHosts("east"), ElementsAre(0));
}

TEST_F(Detecting, ANewLeaderAllowsNoHoldUntilADetectorVouches) {
  RunThrough(2, 3 * kSecond);
  ChangeLeader();
  EXPECT_THAT(leader_->UnreadHosts("east"), ElementsAre(0));
  RunThrough(2, 3 * kSecond + 1);
  EXPECT_THAT(leader_->UnreadHosts("east"), ElementsAre());
}

TEST_F(Detecting, HoldsStopInTimeForThePlansToGetOutWithinFiveSeconds) {
  RunThrough(2);
  clock_.Advance(5 * kSecond - controller::PlanBoard::kFreshness);
  EXPECT_THAT(leader_->UnreadHosts("east"), ElementsAre(0));
  EXPECT_FALSE(leader_->HasDetectors());
}

TEST_F(Detecting, LagGrowsWhileAReadIsStuck) {
  RunThrough(1);
  Micros lag = 0;
  site("east").on_read = [&] {
    clock_.Advance(kMinute);
    lag = detectors_.at("d1").scanner.lag();
  };
  RunThrough(2);
  EXPECT_GE(lag, kMinute);
}

TEST_F(Detecting, LagGrowsWhileASiteCannotBeRead) {
  RunThrough(1);
  site("east").down = true;
  RunThrough(50);
  EXPECT_GE(detectors_.at("d1").scanner.lag(), 4 * kMinute);
  site("east").down = false;
  RunThrough(53);
  EXPECT_LT(detectors_.at("d1").scanner.lag(), kSpanLength);
}

TEST_F(Detecting, ASilentHostAddsNoLagWhenItsSiteMissesOnePass) {
  for (SpanId span = 2; span < 60; ++span) site("east").unsealed.insert({"h0", kStart + span});
  RunThrough(49);
  EXPECT_LT(detectors_.at("d1").scanner.lag(), kSpanLength);
  site("east").down = true;
  RunThrough(50);
  EXPECT_LT(detectors_.at("d1").scanner.lag(), 2 * kSpanLength);
}

TEST_F(Detecting, RecordsThatComeLateAreNotTheDetectorsLag) {
  site("east").cut_at = kStart + 2;
  RunThrough(40);
  site("east").cut_at = std::numeric_limits<SpanId>::max();
  Micros worst = 0;
  site("east").on_read = [&] { worst = std::max(worst, detectors_.at("d1").scanner.lag()); };
  RunThrough(43);
  EXPECT_EQ(counted_[0], AllThrough(43));
  EXPECT_LT(worst, 3 * kSpanLength);
}

TEST_F(Detecting, LagGrowsWhileHostsWaitForTheLeaderToTakeTheirReports) {
  RunThrough(1);
  leader_up_ = false;
  RunThrough(75);
  EXPECT_GE(detectors_.at("d1").scanner.lag(), 4 * kMinute);
  leader_up_ = true;
  RunThrough(80);
  EXPECT_LT(detectors_.at("d1").scanner.lag(), kSpanLength);
}

TEST_F(Detecting, LagGrowsDuringAPassThatIsSlowerThanTheRecordsCome) {
  RunThrough(1);
  clock_.Advance(10 * kSpanLength);
  site("east").on_read = [&] { clock_.Advance(kMinute); };
  Scanner& scanner = detectors_.at("d1").scanner;
  scanner.Step();
  EXPECT_GE(scanner.lag(), 10 * kMinute);
}

TEST_F(Detecting, AHostThatIsCutOffGoesUnread) {
  RunThrough(2);
  ASSERT_THAT(leader_->UnreadHosts("east"), ElementsAre());
  site("east").cut_at = kStart + 3;
  RunThrough(5);
  EXPECT_THAT(leader_->UnreadHosts("east"), ElementsAre(0));
}

}  // namespace
}  // namespace ripplemap::detector
