#include "roles/agent/checkup.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace ripplemap {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr Micros kLongest = 2750;

// Of ten seconds in which one probe in `every` is that late.
Finding Judge(Micros lateness, int every) {
  HoldGovernor governor;
  for (int period = 1; period <= 100; ++period) {
    governor.AddProbe(kMillisecond, kMillisecond + (period % every == 0 ? lateness : 0));
    governor.EndPeriod();
  }
  return JudgeTimers(governor.verdict(), kLongest);
}

TEST(Checkup, PunctualTimersNeedNoChange) {
  const Finding finding = Judge(50, 1);
  EXPECT_EQ(finding.verdict, Finding::Verdict::kYes);
  EXPECT_EQ(finding.detail, "for up to 2.75 ms");
  EXPECT_THAT(finding.remedy, IsEmpty());
}

TEST(Checkup, LateTimersLimitTheHolds) {
  const Finding finding = Judge(2500, 20);
  EXPECT_EQ(finding.verdict, Finding::Verdict::kLimited);
  EXPECT_THAT(finding.detail, HasSubstr("for up to 2.25 ms"));
  EXPECT_THAT(finding.remedy, HasSubstr("CPU steal"));
}

TEST(Checkup, StallsRefuseThemInTheAgentsWords) {
  const Finding finding = Judge(10 * kMillisecond, 2);
  EXPECT_EQ(finding.verdict, Finding::Verdict::kNo);
  EXPECT_THAT(finding.detail, HasSubstr("timers run too late"));
}

}  // namespace
}  // namespace ripplemap
