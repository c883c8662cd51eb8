// A restart must not forget earlier holds.
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include "plumbing/base/file.h"
#include "plumbing/base/kernel_clocks.h"
#include "tests/agent/rig/bare_datapath.h"

namespace ripplemap {
namespace {

class HandoverTest : public testing::Test {
 protected:
  HandoverTest() {
    BareDatapath first(options_);
    EXPECT_EQ(first.datapath().not_before(), 0) << "a host that has had no agent may mark at once";
    first.Plan(0, 0);
    first.Receive(Frame{});
    first.Earn(48);
  }
  std::filesystem::path File() const { return *std::filesystem::directory_iterator(folder_.path()); }
  void ExpectAMinutesWait() {
    const Micros started = MonotonicNow();
    BareDatapath next(options_);
    EXPECT_GE(next.datapath().not_before(), started + kMinute);
  }

  TestNetwork network_;
  TemporaryFolder folder_;
  Datapath::Options options_{.handover_folder = folder_.path()};
};

TEST_F(HandoverTest, ACleanStopPassesOnTheBudgetAndTheKnownSyns) {
  BareDatapath next(options_);
  EXPECT_EQ(next.datapath().not_before(), 0);
  next.Receive(Frame{});
  EXPECT_EQ(next.instance().budget.in_window.seen, 49U);
}

TEST_F(HandoverTest, ADamagedFileCostsAMinuteThatARestartDoesNotShorten) {
  std::string content = ReadFile(File());
  content.back() ^= 1;
  WriteFile(File(), content);
  const Micros started = MonotonicNow();
  ExpectAMinutesWait();
  EXPECT_GE(BareDatapath(options_).datapath().not_before(), started + kMinute);
}

TEST_F(HandoverTest, ACrashWhoseTracesWereRemovedCostsAMinute) {
  WriteFile(File(), "");
  ExpectAMinutesWait();
}

// A reboot empties the folder and starts the monotonic clock again, as a time namespace does for new
// children.
TEST_F(HandoverTest, ARebootCostsAMinute) {
  std::filesystem::remove(File());
  const auto start_after_reboot = [this] {
    CheckSystem(unshare(CLONE_NEWTIME), "making a time namespace");
    WriteFile("/proc/self/timens_offsets", fmt::format("monotonic {} 0", -MonotonicNow() / kSecond));
    if (fork() == 0) std::_Exit(BareDatapath(options_).datapath().not_before() >= kMinute ? 0 : 1);
    int status = -1;
    wait(&status);
    std::_Exit(status == 0 ? 0 : 1);
  };
  EXPECT_EXIT(start_after_reboot(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace ripplemap
