// What becomes of an earlier result when an operator asks for a test, or the wait ends.
#include "engine/catalog/asked_tests.h"
#include "engine/mapper/common/timestamps.h"
#include "engine/mapper/test_estate.h"

namespace ripplemap {
namespace {

constexpr ClaimKey kFrontDependsOnStore = ClaimOf(kFront, ClaimKind::kDepends, kStore);

class AskedAgain : public EstateTest {
 protected:
  // Returns when.
  Micros Ask() {
    const Micros now = SpanStart(span_ + 1) + kSecond;
    pb::Policy policy;
    pb::AskedTest& test = *policy.add_asked();
    test.set_from("front");
    test.set_to("store");
    test.set_until_us(now + kLifeOfAskedTest);
    mapper_->SetPolicy(policy);
    Pass(kMinute);
    return now;
  }
  void ProveWait() {
    pb::Evidence& evidence = evidence_.emplace_back(MarksFor(kFrontDependsOnStore, 10));
    Tally tally(evidence.tally());
    tally.Add({.odds = 2048}, LevelOf(-1), 30);
    evidence.clear_tally();
    tally.Store(*evidence.mutable_tally());
    Pass(kMinute);
  }
  void Ignore() {
    pb::Evidence& evidence = evidence_.emplace_back();
    evidence.set_claim(kFrontDependsOnStore);
    evidence.mutable_links()->set_calls(1000);
    evidence.mutable_links()->set_ignored(1000);
    evidence.mutable_links()->mutable_waits()->set_requests(1000);
    Pass(kMinute);
  }
  Micros LastProved() const { return InstantOf(map_.edges().at(0).last_confirmed()); }
};

TEST_F(AskedAgain, AProvedPairIsTestedAfreshAndOnlyOnce) {
  ProveWait();
  ASSERT_THAT(Edges(), testing::ElementsAre("front depends store"));
  const Micros asked = Ask();
  EXPECT_THAT(briefings_[kApp].traced(), testing::Contains(kFront));
  ASSERT_EQ(map_.open_tests_size(), 1);
  EXPECT_TRUE(map_.open_tests(0).asked());
  EXPECT_EQ(map_.open_tests(0).holds(), 0);
  EXPECT_LT(LastProved(), asked);

  ProveWait();
  EXPECT_GT(LastProved(), asked);
  mapper_->Restore(mapper_->Save());
  Pass(kMinute);
  EXPECT_THAT(map_.open_tests(), testing::IsEmpty());
}

TEST_F(AskedAgain, NoCallIsIgnoredWhileAHostOfTheCallerFollowsNoThreads) {
  Ignore();
  ASSERT_TRUE(map_.traces().at(0).ignored());
  sensor_ = Sensor::kRequests;
  Pass(kMinute);
  EXPECT_THAT(map_.traces(), testing::IsEmpty());
  sensor_ = Sensor::kOwners;
  Pass(kMinute);
  EXPECT_TRUE(map_.traces().at(0).ignored());
}

TEST_F(AskedAgain, OnlyNewRequestsBearOutThatThereIsNoWait) {
  Ignore();
  ASSERT_TRUE(map_.traces().at(0).ignored());
  EXPECT_TRUE(map_.open_tests().at(0).has_most_waiting());
  const Micros asked = Ask();
  EXPECT_FALSE(map_.open_tests().at(0).has_most_waiting());
  Ignore();
  EXPECT_EQ(map_.open_tests().at(0).most_waiting(), 0.005);
  EXPECT_GE(InstantOf(map_.open_tests().at(0).since()), asked);
}

using EndedWait = AskedAgain;

TEST_F(EndedWait, LeavesTheMapOnceItsCallsAreIgnoredAndItsProofIsOld) {
  Prove();
  Prove(WithKind(kFrontCallsStore, ClaimKind::kWaits));
  Ignore();
  EXPECT_THAT(Edges(), testing::Contains("front calls store and waits"));
  Pass(kHour);
  Ignore();
  EXPECT_THAT(Edges(), testing::Contains("front calls store"));
  EXPECT_EQ(map_.removed().at(0).grounds(), "unawaited");
}

}  // namespace
}  // namespace ripplemap
