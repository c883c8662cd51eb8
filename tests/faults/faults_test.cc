#include <gtest/gtest.h>
#include <sched.h>

#include "mesh/audit/timer_probe.h"
#include "mesh/faults/trial/trial.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/base/process.h"
#include "tests/main/progress.h"
#include "tests/main/run_folder.h"

namespace ripplemesh {
namespace {

using Count = std::pair<Promise, std::string>;

// The share of the CPUs' time, over some seconds, that went in stalls long enough to stretch a hold beyond 5
// ms.
double MeasureStalls() {
  constexpr Micros kLength = 5 * ripplemap::kSecond;
  constexpr Micros kHarmless = 2 * ripplemap::kMillisecond;
  TimerProbe probe;
  ripplemap::SleepFor(kLength);
  Micros stalled = 0;
  for (const Stall& stall : probe.Finish()) {
    if (stall.until - stall.from > kHarmless) stalled += stall.until - stall.from;
  }
  cpu_set_t cpus{};
  sched_getaffinity(0, sizeof cpus, &cpus);
  return static_cast<double>(stalled) / static_cast<double>(kLength * CPU_COUNT(&cpus));
}

// On a machine that stalls often, agents must refuse to hold, and the run would have no hold to judge. If the
// machine doesn't calm down soon, the run is made all the same.
void AwaitFewStalls() {
  constexpr double kFew = 0.03;
  const Micros limit = Now() + ripplemap::kMinute;
  double share = MeasureStalls();
  while (share > kFew && Now() < limit) share = MeasureStalls();
  std::cout << fmt::format("Before the run, stalls took {:.1f}% of the CPUs' time.\n", 100 * share);
}

// Expects that every promise is kept, unless this machine stalled, and that none of the counts is zero. Those
// `of_holds` may be, if stalls forbade the agents to hold.
void ExpectKept(std::vector<std::string> options, const std::vector<Count>& counts,
                const std::vector<Count>& of_holds) {
  AwaitFewStalls();
  const ripplemap::RunFolder out;
  // It throws, quoting the verdict and its summary last, unless the command exits with 0, or with 3 for
  // stalls.
  const std::string program = BIN_DIR "/ripplemesh";
  options.insert(options.begin(), {"sh", "-c", R"("$@" || [ $? = 3 ])", "sh", program, "faults", "--seconds",
                                   "45", "--seed", "1", "--out", out.path()});
  std::cout << ripplemap::RunProgram(options);

  Verdict verdict = CheckFolder(out.path());
  EXPECT_FALSE(verdict.faults.empty());
  EXPECT_GT(verdict.findings[kVersions].counts["versions"], 1);
  for (const auto& [promise, what] : counts) EXPECT_GT(verdict.findings[promise].counts[what], 0) << what;
  for (const auto& [promise, what] : of_holds) {
    if (verdict.findings[promise].counts[what] == 0) ripplemap::BlameStallsOrFail(what, out.path() / "logs");
  }
}

TEST(Faults, EveryPromiseHoldsInAShortSeededRun) {
  ExpectKept({},
             {{kBudget, "requests"},
              {kBudget, "logged requests"},
              {kDurability, "acknowledged records"},
              {kVersions, "restores after losing all"},
              {kVersions, "reads of the settings"},
              {kVersions, "reads by HTTPS"},
              {kNoPartialData, "complete spans"}},
             {{kBudget, "requests held"}, {kEvidence, "calls"}});
}

TEST(Faults, EveryPromiseHoldsWhereCallersHoldForAHostWithNoAgent) {
  ExpectKept({"--no-agent", "app-north"}, {}, {{kBudget, "holds that a caller paid for"}});
}

}  // namespace
}  // namespace ripplemesh
