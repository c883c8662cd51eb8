// Records from before a host came to its detector, or to the map.
#include "roles/detector/detector_fixture.h"

namespace ripplemap::detector {
namespace {

using testing::ElementsAre;

TEST_F(Detecting, ANewMapGetsTheClientsOfTheTimeBeforeIt) {
  site("east").has_visitors = true;
  detectors_.clear();
  RunThrough(720);
  detectors_.try_emplace("d2", sites_, clock_);
  RunThrough(760);
  std::set<SpanId> told(late_[0].begin(), late_[0].end());
  told.insert(counted_[0].begin(), counted_[0].end());
  EXPECT_THAT(told, testing::ElementsAreArray(AllThrough(760)));
}

TEST_F(Detecting, ANewMapGetsTheEarlierClientsThoughItsDetectorRestarts) {
  site("east").has_visitors = true;
  detectors_.clear();
  RunThrough(720);
  ReplaceDetector("d2");
  RunThrough(721);
  ReplaceDetector("d3");
  RunThrough(760);
  EXPECT_THAT(counted_[0], testing::Contains(760));
  EXPECT_THAT(late_[0], testing::IsSupersetOf(AllThrough(590)));
}

TEST_F(Detecting, SpansWhoseCatalogIsLostAreNotTested) {
  for (const SpanId lost_until : {20, 60}) {
    detectors_.clear();
    RunThrough(lost_until);
    pb::Catalog catalog = controller::SmallCatalog(2);
    catalog.set_version(lost_until);
    (lost_until == 20 ? catalog.mutable_recovered() : catalog.mutable_applied())
        ->set_seconds(SpanStart(kStart + lost_until) / kSecond);
    leader_->SetCatalog(std::make_shared<const Catalog>(catalog));
    ReplaceDetector("d1");
    counted_ = {};
    RunThrough(lost_until + 3);
    EXPECT_THAT(counted_[0], ElementsAre(lost_until + 1, lost_until + 2, lost_until + 3));
  }
}

TEST_F(Detecting, APastThatWasSavedAsReadIsNotReadAgain) {
  site("east").has_visitors = true;
  detectors_.clear();
  RunThrough(720);
  ReplaceDetector("d2");
  RunThrough(760);
  Save();
  ReplaceDetector("d3");
  ChangeLeader();
  RunThrough(800);
  EXPECT_THAT(late_[0], testing::Each(testing::Gt(500)));
}

TEST_F(Detecting, APastIsReadAgainIfItsReportsAreLostWithTheirDetectorAndLeader) {
  site("east").has_visitors = true;
  detectors_.clear();
  RunThrough(720);
  ReplaceDetector("d2");
  RunThrough(760);
  ReplaceDetector("d3");
  RunThrough(770);
  ASSERT_THAT(unread_pasts_, ElementsAre());
  saved_ = counted_;  // but not the late reports
  ChangeLeader();
  RunThrough(810);
  EXPECT_THAT(late_[0], testing::IsSupersetOf(AllThrough(500)));
}

TEST_F(Detecting, APastStaysUnreadUntilEverySiteHasAnsweredForAllOfIt) {
  site("west").down = true;
  RunThrough(100);
  site("west").down = false;
  site("west").unreachable = {"c1", "c2"};
  RunThrough(300);
  EXPECT_THAT(unread_pasts_, ElementsAre(0, 1));
  site("west").unreachable.clear();
  RunThrough(320);
  EXPECT_THAT(unread_pasts_, ElementsAre());
}

TEST_F(Detecting, AStoppedAgentsBacklogIsReadThoughTheCollectorsHaveForgottenIt) {
  site("east").has_visitors = site("east").forgot_agents = true;
  site("east").cut_at = kStart + 5;
  RunThrough(1);
  detectors_.clear();
  RunThrough(720);
  detectors_.try_emplace("d2", sites_, clock_);
  RunThrough(740);
  EXPECT_THAT(late_[0], testing::IsSupersetOf({2, 3, 4}));
}

TEST_F(Detecting, ADeadAgentsUnsealedSpanIsReadThoughAllHaveForgottenIt) {
  site("east").has_visitors = site("east").forgot_agents = true;
  site("east").unsealed.insert({"h0", kStart + 2});
  site("east").cut_at = kStart + 3;
  RunThrough(5);
  ReplaceDetector("d2");
  RunThrough(2 + Pass::kLongestBacklog + 2 * Pass::kWindowSpans);
  EXPECT_THAT(late_[0], testing::Contains(2));
}

TEST_F(Detecting, APastStaysUnreadWhileOneCollectorIsDownAndAnotherRefills) {
  site("west").unreachable = {"c1"};
  site("west").catching_up = {"c2"};
  RunThrough(100);
  EXPECT_THAT(unread_pasts_, ElementsAre(0, 1));
  site("west").catching_up.clear();
  RunThrough(130);
  EXPECT_THAT(unread_pasts_, ElementsAre());
}

TEST_F(Detecting, TheLeaderLearnsHowMuchOfAPastHadExpiredInAnySite) {
  site("east").first_kept = kStart - 24;
  RunThrough(30);
  EXPECT_EQ(past_bounds_.first_kept, kStart - 24);
  EXPECT_GT(past_bounds_.first_held, kStart - 24);
}

}  // namespace
}  // namespace ripplemap::detector
