#include "roles/controller/leader/challenger.h"

#include <gtest/gtest.h>

#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {
namespace {

class ChallengerTest : public testing::Test {
 protected:
  void StepAfter(Micros wait) {
    clock_.Advance(wait);
    challenger_.Step(claim_.token);
  }
  bool Leads() { return registry_.Read().leader_token == claim_.token; }

  ManualClock clock_;
  FakeMachines machines_;
  FakeEtcd etcd_;
  Registry registry_{etcd_};
  Archive archive_{machines_.members, nullptr};
  Challenger challenger_{registry_, archive_, clock_};
  const Claim claim_ = registry_.Campaign("c0").value();
};

TEST_F(ChallengerTest, LeavesALeaderInReachAlone) {
  machines_[2].down = true;
  for (int i = 0; i < 3; ++i) StepAfter(kMinute);
  EXPECT_TRUE(Leads());
  EXPECT_EQ(registry_.Read().challenged_token, "");
}

TEST_F(ChallengerTest, DeposesASilentLeaderOnceItsTimeToAnswerIsUp) {
  machines_[0].down = true;
  StepAfter(0);
  StepAfter(Challenger::kTimeToAnswer - 1);
  EXPECT_TRUE(Leads());
  StepAfter(1);
  EXPECT_FALSE(Leads());
  EXPECT_TRUE(registry_.Campaign("c1"));
}

TEST_F(ChallengerTest, ALeaderThatOnlyThisControllerCannotReachStays) {
  machines_[0].down = true;
  for (int i = 0; i < 4; ++i) {
    StepAfter(kMinute);
    registry_.AnswerChallenge(claim_);
  }
  EXPECT_TRUE(Leads());
}

TEST_F(ChallengerTest, TimeWithoutEtcdIsNoTimeToAnswer) {
  machines_[0].down = true;
  etcd_.down = true;
  StepAfter(0);
  etcd_.down = false;
  StepAfter(kMinute);
  EXPECT_TRUE(Leads());
}

TEST_F(ChallengerTest, AChallengeDoesNotPassToTheNextLeader) {
  machines_[0].down = true;
  StepAfter(0);
  etcd_.EndAllLeases();
  ASSERT_TRUE(registry_.Campaign("c1"));
  StepAfter(kMinute);
  EXPECT_EQ(registry_.Read().leader(), "c1");
}

}  // namespace
}  // namespace ripplemap::controller
