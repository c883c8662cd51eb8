#include "questions/verify/verify.h"

#include <gmock/gmock.h>

#include "engine/stats/effect.h"
#include "engine/stats/recompute.h"
#include "engine/stats/tally.h"
#include "questions/query/saved_maps.h"
#include "questions/source/tests_behind.h"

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
    test_.set_threshold(10);
    test_.set_statistic(RecomputeStatistic(test_));
    edge_.set_threshold(test_.threshold());
    edge_.set_statistic(test_.statistic());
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

TEST_F(Verifying, ADrivesTestBearsOutACallOnlyOnTheGroundsOfADeclaration) {
  test_.set_kind("drives");
  EXPECT_EQ(Failure(), "its test confirmed a drives b");
  edge_.set_grounds("dedicated");
  EXPECT_EQ(Failure(), "");
}

TEST_F(Verifying, ATestFailsWithOneThatItRestsOn) {
  test_.add_rests_on("e-0");
  EXPECT_EQ(Failure(), "it rests on the test e-0, which is not stored");
}

TEST_F(Verifying, AGainMustBeThatOfItsTest) {
  edge_.set_kind("depends");
  test_.set_kind("depends");
  edge_.set_gain_high(2);
  EXPECT_EQ(Failure(), "its test has another gain");
  test_.mutable_gain()->set_high(2);
  EXPECT_EQ(Failure(), "");
}

TEST_F(Verifying, AGainsIntervalIsComputedAgain) {
  edge_.set_kind("depends");
  test_.set_kind("depends");
  EffectSums sums;
  sums.Limit(2);
  for (int trial = 0; trial < 1000; ++trial) sums.Add(trial % 3, 1);
  pb::TestRecord::Gain::Term& term = *test_.mutable_gain()->add_low_terms();
  term.set_factor(3);
  term.set_error(0.01);
  sums.Store(*term.mutable_effect());
  edge_.set_gain_low(3 * sums.Low(0.01));
  test_.mutable_gain()->set_low(edge_.gain_low());
  EXPECT_EQ(Failure(), "");
  term.mutable_effect()->set_effect(900);
  EXPECT_EQ(Failure(), "the evidence gives another interval for its gain");
  term.set_error(0.5);
  EXPECT_EQ(Failure(), "an end of its gain errs with a chance of 0.5");
}

TEST_F(Verifying, AChainNeedsEachStepAtTheFullThreshold) {
  edge_.set_kind("depends");
  test_.set_kind("depends");
  test_.set_format(kTestRecordFormat);
  test_.mutable_parts(0)->set_threshold(test_.threshold());
  EXPECT_EQ(Failure(), "");
  test_.add_through("x");
  EXPECT_THAT(Failure(), HasSubstr("has 2 steps, and the evidence of 1"));
  pb::TestRecord::Part& step = *test_.add_parts();
  step = test_.parts(0);
  EXPECT_EQ(Failure(), "");
  test_.set_format(4);
  EXPECT_THAT(Failure(), HasSubstr("too few requests were traced"));
  test_.mutable_traces()->set_clear_and_prompt(10);
  EXPECT_EQ(Failure(), "");
  step.mutable_tally()->set_counts(0, 4);
  EXPECT_THAT(Failure(), HasSubstr("below its threshold"));
  step.set_threshold(5);
  EXPECT_THAT(Failure(), HasSubstr("not tested at the full threshold"));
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

TEST_F(Verifying, NoticesALoweredThresholdOrAChangedRecord) {
  edge_.set_threshold(9);
  EXPECT_THAT(Failure(), HasSubstr("another threshold"));
  test_.set_statistic(99);
  EXPECT_THAT(Failure(), HasSubstr("another statistic"));
}

TEST_F(Verifying, NoTrialsBearOutNothing) {
  test_.mutable_parts(0)->Clear();
  test_.clear_statistic();
  test_.clear_threshold();
  edge_.clear_statistic();
  edge_.clear_threshold();
  EXPECT_THAT(Failure(), HasSubstr("so low a threshold"));
}

TEST_F(Verifying, GroundsExcuseARemovalFromProofButNoEdge) {
  test_.clear_parts();
  test_.clear_statistic();
  test_.set_grounds(std::string(kRetired));
  edge_.clear_statistic();
  EXPECT_THAT(Failure(), HasSubstr("below the threshold"));

  test_.set_outcome("removed");
  pb::Map map;
  pb::Removal& removal = *map.add_removed();
  removal.set_experiment("e-1");
  removal.set_from("a");
  removal.set_to("b");
  removal.set_kind("calls");
  removal.set_threshold(test_.threshold());
  query::SavedMaps source({map}, {test_});
  const pb::Verification result = Verify(source, map);
  EXPECT_EQ(result.failed(), 0);
  EXPECT_EQ(result.claims(0).outcome(), kRetired);
}

TEST_F(Verifying, AMapIsSavedWithTheTestsThatItsOwnRestOn) {
  pb::TestRecord foundation = test_;
  foundation.set_experiment("e-0");
  test_.add_rests_on("e-0");
  pb::Map map;
  *map.add_edges() = edge_;
  query::SavedMaps cluster({map}, {test_, foundation});
  query::SavedMaps saved({map}, TestsBehind(map, cluster));
  EXPECT_EQ(Verify(saved, map).failed(), 0);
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
