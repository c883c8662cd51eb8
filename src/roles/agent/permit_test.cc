#include "roles/agent/permit.h"

#include <gtest/gtest.h>

#include <functional>
#include <vector>

namespace ripplemap {
namespace {

constexpr Micros kNow = kHour;

MarkingConditions AllWell() {
  return {.acknowledged_send = kNow,
          .plan_fresh_until = kNow + kMinute,
          .timing = {.state = HoldGovernor::State::kReady}};
}

TEST(PermitTest, LastsFromWhenTheAcknowledgedMessageWasSent) {
  const Micros end = kNow + kAcknowledgementLife;
  EXPECT_EQ(DecidePermit(AllWell(), end - 1).until, end);
  EXPECT_EQ(DecidePermit(AllWell(), end).until, 0);
}

TEST(PermitTest, EndsWithThePlansFreshness) {
  MarkingConditions conditions = AllWell();
  conditions.plan_fresh_until = kNow + 1;
  EXPECT_EQ(DecidePermit(conditions, kNow).until, kNow + 1);
}

TEST(PermitTest, EveryRefusalSaysWhy) {
  const std::vector<std::function<void(MarkingConditions&)>> troubles = {
      [](auto& conditions) { conditions.acknowledged_send.reset(); },
      [](auto& conditions) { conditions.plan_fresh_until = kNow; },
      [](auto& conditions) { conditions.not_before = kNow + 1; },
      [](auto& conditions) { conditions.fault = "plan: malformed"; },
      [](auto& conditions) { conditions.spool_full = true; },
      [](auto& conditions) { conditions.timing.state = HoldGovernor::State::kMeasuring; },
      [](auto& conditions) { conditions.timing.state = HoldGovernor::State::kTooLate; },
      [](auto& conditions) { conditions.timing.state = HoldGovernor::State::kLineSilent; },
  };
  for (const auto& trouble : troubles) {
    MarkingConditions conditions = AllWell();
    trouble(conditions);
    const Permit permit = DecidePermit(conditions, kNow);
    EXPECT_EQ(permit.until, 0);
    EXPECT_NE(permit.why_not, "");
  }
}

}  // namespace
}  // namespace ripplemap
