#include "roles/agent/rest_file.h"

#include <gtest/gtest.h>

#include "plumbing/base/file.h"

namespace ripplemap {
namespace {

TEST(RestFile, ARestAndItsGrowthOutlastARestart) {
  HoldGovernor governor;
  const auto state_after = [&](int periods) {
    for (int i = 0; i < periods; ++i) {
      governor.AddProbe(1000, 1050);
      governor.EndPeriod();
    }
    return governor.verdict().state;
  };
  const TemporaryFolder folder;
  const auto file = [&] { return RestFile(folder.path() / "rest"); };
  EXPECT_EQ(file().Load({}).length, 0);
  ASSERT_TRUE(governor.AddOverrun());
  file().Save(governor.rest().length, {.monotonic = kHour});
  governor = HoldGovernor(file().Load({.monotonic = kHour + 5 * kSecond, .wall_offset = kDay}));
  EXPECT_EQ(state_after(249), HoldGovernor::State::kResting);
  EXPECT_EQ(state_after(1), HoldGovernor::State::kReady);
  governor.AddOverrun();
  EXPECT_EQ(governor.rest().length, 2 * kMinute);
  EXPECT_EQ(file().Load({.monotonic = kMinute, .wall_offset = kHour}).passed, kMinute) << "after a reboot";
  WriteFile(folder.path() / "rest", "");
  EXPECT_EQ(file().Load({}).length, HoldGovernor::kFirstRest);
}

}  // namespace
}  // namespace ripplemap
