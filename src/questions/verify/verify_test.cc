#include "questions/verify/verify.h"

#include <gmock/gmock.h>

#include "engine/stats/recompute.h"
#include "engine/stats/tally.h"
#include "questions/query/saved_maps.h"

namespace ripplemap {
namespace {

using testing::HasSubstr;

class Verifying : public testing::Test {
 protected:
  Verifying() {
    test_.set_experiment("e-1");
    test_.set_from("a");
    test_.set_to("b");
    test_.set_kind("calls");
    test_.set_outcome("confirmed");
    SetMarks(20);
    edge_.set_experiment("e-1");
    edge_.set_from("a");
    edge_.set_to("b");
    edge_.set_kind("calls");
    edge_.set_threshold(10);
    edge_.set_statistic(RecomputeStatistic(test_));
  }

  void SetMarks(uint64_t marks) {
    Tally tally;
    tally.Add(Coin{.odds = 6000, .hold_us = 4000, .marked = true}, kTopLevel / 2 + 6, marks);
    test_.clear_parts();
    pb::TestRecord::Part& part = *test_.add_parts();
    part.set_bet(pb::TestRecord::RIPPLE);
    tally.Store(*part.mutable_tally());
  }

  pb::Verification Run(const ClaimFilter& filter = {}) const {
    pb::Map map;
    *map.add_edges() = edge_;
    query::SavedMaps source({map}, {test_});
    return Verify(source, map, filter);
  }
  std::string Failure() const { return Run().claims(0).failure(); }

  pb::TestRecord test_;
  pb::Edge edge_;
};

TEST_F(Verifying, ACallsTestBearsOutTheCallAndTheReach) {
  EXPECT_EQ(Failure(), "");
  edge_.set_kind("reaches");
  EXPECT_EQ(Run().failed(), 0);
}

TEST_F(Verifying, ATestFailsWithOneThatItRestsOn) {
  test_.add_rests_on("e-0");
  EXPECT_EQ(Failure(), "it rests on the test e-0, which is not stored");
}

TEST_F(Verifying, WaitsNeedsATestOfItsOwn) {
  edge_.mutable_waits()->set_experiment("e-1");
  EXPECT_EQ(Run().claims(1).failure(), "its test confirmed a calls b");
}

TEST_F(Verifying, AReachesTestDoesNotBearOutACall) {
  test_.set_kind("reaches");
  EXPECT_EQ(Failure(), "its test confirmed a reaches b");
  EXPECT_EQ(Run().failed(), 1);
}

TEST_F(Verifying, NoticesChangedEvidence) {
  SetMarks(19);
  EXPECT_THAT(Failure(), HasSubstr("another statistic"));
}

TEST_F(Verifying, NoticesAMissedThreshold) {
  edge_.set_threshold(edge_.statistic() + 1);
  EXPECT_THAT(Failure(), HasSubstr("below the threshold"));
}

TEST_F(Verifying, NoticesAMissingTest) {
  edge_.set_experiment("e-2");
  EXPECT_THAT(Failure(), HasSubstr("not stored"));
}

TEST_F(Verifying, ChecksOnlyWhatIsAskedFor) {
  EXPECT_EQ(Run({"a", "b"}).claims_size(), 1);
  EXPECT_EQ(Run({"a", "c"}).claims_size(), 0);
}

}  // namespace
}  // namespace ripplemap
