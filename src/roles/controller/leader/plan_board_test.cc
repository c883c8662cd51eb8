#include "roles/controller/leader/plan_board.h"

#include <gtest/gtest.h>

#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {
namespace {

class Plans : public testing::Test {
 protected:
  Plans() {
    std::vector<pb::HostPlan> plans(2);
    for (HostId host = 0; host < 2; ++host) {
      plans[host].set_host(host);
      pb::InstancePlan& instance = *plans[host].add_instances();
      instance.set_service(host);
      instance.set_budget_ppm(kFullBudgetPpm);
      instance.mutable_start()->set_odds(1);
      instance.add_replies();
    }
    board_.Post(7, std::make_shared<const Catalog>(SmallCatalog(2)), plans);
  }

  pb::PlanPush Push(bool paused = false) { return board_.MakePush("east", paused).value_or(pb::PlanPush()); }
  static bool Marks(const pb::PlanPush& push, const std::string& host) {
    const pb::InstancePlan& instance = push.plans().at(host).instances(0);
    return instance.has_start() || !instance.replies().empty();
  }

  ManualClock clock_{kHour};
  PlanBoard board_{clock_};
  pb::Policy policy_;
};

TEST_F(Plans, AreFreshForUnderTwoSecondsAfterEtcdWasAsked) {
  EXPECT_FALSE(board_.MakePush("east", false));
  board_.Vouch(policy_, clock_.Steady());
  clock_.Advance(PlanBoard::kFreshness - 1);
  EXPECT_EQ(Push().fresh_for_us(), 1);
  EXPECT_EQ(Push().fence(), 7);
  clock_.Advance(1);
  EXPECT_FALSE(board_.MakePush("east", false));
  static_assert(PlanBoard::kFreshness < 2 * kSecond);
}

TEST_F(Plans, APauseRemovesEveryTrialAndResumingBringsThemBack) {
  policy_.set_paused(true);
  board_.Vouch(policy_, clock_.Steady());
  EXPECT_FALSE(Marks(Push(), "h0"));
  board_.Vouch({}, clock_.Steady());
  EXPECT_TRUE(Marks(Push(), "h0"));
  EXPECT_FALSE(Marks(Push(/*paused=*/true), "h0"));
}

TEST_F(Plans, AreRenewedOnlyWhileFreshAndUnchanged) {
  board_.Vouch(policy_, clock_.Steady());
  EXPECT_FALSE(board_.MakeRenewal("east", false));
  const uint64_t serial = Push().serial();
  const pb::PlanRenewal renewal = board_.MakeRenewal("east", false).value_or(pb::PlanRenewal());
  EXPECT_EQ(renewal.renewed_serial(), serial);
  EXPECT_GT(renewal.serial(), serial);
  EXPECT_FALSE(board_.MakeRenewal("east", /*paused=*/true));
  EXPECT_FALSE(board_.MakeRenewal("west", false));

  clock_.Advance(PlanBoard::kFreshness);
  EXPECT_FALSE(board_.MakeRenewal("east", false));
  board_.Vouch(policy_, clock_.Steady());
  board_.Post(7, board_.catalog(), {});
  EXPECT_TRUE(board_.MakeRenewal("east", false));
  board_.Post(7, board_.catalog(), {pb::HostPlan()});
  EXPECT_FALSE(board_.MakeRenewal("east", false));

  Push();
  policy_.set_paused(true);
  board_.Vouch(policy_, clock_.Steady());
  EXPECT_FALSE(board_.MakeRenewal("east", false));
}

TEST_F(Plans, BudgetsApplyAtOnce) {
  (*policy_.mutable_budget_ppm())["s0"] = 0;
  (*policy_.mutable_budget_ppm())["s1"] = 500;
  board_.Vouch(policy_, clock_.Steady());
  const pb::PlanPush push = Push();
  EXPECT_FALSE(Marks(push, "h0"));
  EXPECT_TRUE(Marks(push, "h1"));
  EXPECT_EQ(push.plans().at("h1").instances(0).budget_ppm(), 500);
}

}  // namespace
}  // namespace ripplemap::controller
