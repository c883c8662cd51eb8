#include "roles/detector/cpu_budget.h"

#include <gtest/gtest.h>

namespace ripplemap::detector {
namespace {

constexpr size_t kHosts = 1000;
constexpr size_t kCores = 2;

// Runs ten passes whose whole work would take `load` times the cores' time. Returns how long the last took.
Micros LastPass(CpuBudget& budget, double load, double fixed_part) {
  Micros took = 0;
  for (int pass = 0; pass < 10; ++pass) {
    const double share = budget.ShareFor(kHosts);
    took = static_cast<Micros>(kSpanLength * load * std::lerp(fixed_part, 1, share));
    budget.Note(kHosts, share, took * static_cast<Micros>(kCores));
  }
  return took;
}

TEST(CpuBudget, PassesKeepToTheirTimeWhateverPartOfTheWorkIsFixed) {
  for (const double fixed_part : {0.1, 0.3, 0.4}) {
    CpuBudget budget(kCores);
    EXPECT_NEAR(LastPass(budget, 1.5, fixed_part), CpuBudget::kForEachPass, 100 * kMillisecond) << fixed_part;
  }
}

TEST(CpuBudget, TestsNeverStopAndAreWholeAgainOnceTheLoadHasGone) {
  CpuBudget budget(kCores);
  LastPass(budget, 20, 0.5);
  EXPECT_EQ(budget.ShareFor(kHosts), CpuBudget::kLeastShare);
  LastPass(budget, 0.6, 0.5);
  EXPECT_EQ(budget.ShareFor(kHosts), 1);
}

}  // namespace
}  // namespace ripplemap::detector
