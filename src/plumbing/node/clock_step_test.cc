#include <gtest/gtest-spi.h>
#include <sys/syscall.h>

#include <atomic>
#include <ctime>

#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/node/node.h"
#include "roles/cluster/layout.h"
#include "roles/cluster/setup.h"

namespace {
std::atomic<time_t> seconds_set_back = 0;
}  // namespace

// The linker sends our own code's system calls here, so that its time of day can be set back.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" intptr_t __real_syscall(intptr_t number, ...);
extern "C" intptr_t __wrap_syscall(intptr_t number, intptr_t a, void* b, intptr_t c, intptr_t d, intptr_t e,
                                   intptr_t f) {
  const intptr_t result = __real_syscall(number, a, b, c, d, e, f);
  if (number == SYS_clock_gettime) static_cast<timespec*>(b)->tv_sec -= seconds_set_back;
  return result;
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace ripplemap {
namespace {

void RunThroughAStep(const std::filesystem::path& folder) {
  WriteCluster(LocalCluster({}), {}, folder);
  RunNode(NodeConfigFile(folder, "collector-1"), [](const Node&) {
    for (int step = 0; step < 60; ++step) {
      SleepFor(kSecond);
      seconds_set_back += 10;
    }
  });
  std::_Exit(0);
}

TEST(KnownIssueDeathTest, ANodeOutlivesAStepBackOfItsClock) {
  const TemporaryFolder folder;
  EXPECT_NONFATAL_FAILURE(EXPECT_EXIT(RunThroughAStep(folder.path()), testing::ExitedWithCode(0), ""),
                          "the clock was set back");
}

}  // namespace
}  // namespace ripplemap
