#include <gtest/gtest.h>

#include "mesh/faults/trial/trial.h"
#include "plumbing/base/file.h"
#include "plumbing/base/process.h"
#include "tests/main/run_folder.h"

namespace ripplemesh {
namespace {

TEST(Faults, EveryPromiseHoldsInAShortSeededRun) {
  const ripplemap::RunFolder out;
  // It throws, quoting the verdict, unless the command exits with 0, or with 3 because this machine stalled.
  const std::string program = BIN_DIR "/ripplemesh";
  std::cout << ripplemap::RunProgram({"sh", "-c", R"("$@" || [ $? = 3 ])", "sh", program, "faults",
                                      "--seconds", "45", "--seed", "1", "--out", out.path()});

  Verdict verdict = CheckFolder(out.path());
  EXPECT_FALSE(verdict.faults.empty());
  EXPECT_GT(verdict.findings[kBudget].counts["requests"], 0);
  EXPECT_GT(verdict.findings[kBudget].counts["logged requests"], 0);
  EXPECT_GT(verdict.findings[kBudget].counts["requests held"], 0);
  EXPECT_GT(verdict.findings[kEvidence].counts["calls"], 0);
  EXPECT_GT(verdict.findings[kDurability].counts["acknowledged records"], 0);
  EXPECT_GT(verdict.findings[kVersions].counts["versions"], 1);
  EXPECT_GT(verdict.findings[kVersions].counts["restores after losing all"], 0);
  EXPECT_GT(verdict.findings[kVersions].counts["reads of the settings"], 0);
  EXPECT_GT(verdict.findings[kVersions].counts["reads by HTTPS"], 0);
  EXPECT_GT(verdict.findings[kNoPartialData].counts["complete spans"], 0);
}

TEST(Faults, EveryPromiseHoldsWhereCallersHoldForAHostWithNoAgent) {
  const ripplemap::RunFolder out;
  const std::string program = BIN_DIR "/ripplemesh";
  std::cout << ripplemap::RunProgram({"sh", "-c", R"("$@" || [ $? = 3 ])", "sh", program, "faults",
                                      "--no-agent", "app-north", "--seconds", "45", "--seed", "1", "--out",
                                      out.path()});
  EXPECT_GT(CheckFolder(out.path()).findings[kBudget].counts["holds that a caller paid for"], 0);
}

}  // namespace
}  // namespace ripplemesh
