#include <gtest/gtest.h>

#include "mesh/faults/trial/trial.h"
#include "plumbing/base/file.h"
#include "plumbing/base/process.h"
#include "tests/main/run_folder.h"

namespace ripplemesh {
namespace {

using Count = std::pair<Promise, std::string>;

// Expects that every promise is kept, unless this machine stalled, and that none of the counts is zero.
void ExpectKept(std::vector<std::string> options, const std::vector<Count>& counts) {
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
  for (const auto& [promise, what] : counts)
    EXPECT_GT(verdict.findings[promise].counts[what], 0) << "The run had no " << what;
}

TEST(Faults, EveryPromiseHoldsInAShortSeededRun) {
  ExpectKept({}, {{kBudget, "requests"},
                  {kBudget, "logged requests"},
                  {kBudget, "requests held"},
                  {kEvidence, "calls"},
                  {kDurability, "acknowledged records"},
                  {kVersions, "restores after losing all"},
                  {kVersions, "reads of the settings"},
                  {kVersions, "reads by HTTPS"},
                  {kNoPartialData, "complete spans"}});
}

TEST(Faults, EveryPromiseHoldsWhereCallersHoldForAHostWithNoAgent) {
  ExpectKept({"--no-agent", "app-north"}, {{kBudget, "holds that a caller paid for"}});
}

}  // namespace
}  // namespace ripplemesh
