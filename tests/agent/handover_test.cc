// A restart must not forget earlier holds.
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>
#include <xxhash.h>

#include <cstring>

#include "plumbing/base/file.h"
#include "plumbing/base/kernel_clocks.h"
#include "tests/agent/rig/bare_datapath.h"
#include "tests/agent/rig/rig.h"

namespace ripplemap {
namespace {

class HandoverTest : public testing::Test {
 protected:
  HandoverTest() {
    BareDatapath first(options_);
    EXPECT_EQ(first.datapath().not_before(), 0) << "a host that has had no agent may mark at once";
    first.Plan(0, 0);
    first.Earn(49);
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

TEST_F(HandoverTest, ACleanStopPassesOnTheBudget) {
  BareDatapath next(options_);
  EXPECT_EQ(next.datapath().not_before(), 0);
  next.Plan(0, 0);
  EXPECT_EQ(next.instance().account.requests.in_window.seen, 49U);
}

TEST_F(HandoverTest, AnOverrunIsPassedOnUntilACollectorHasIt) {
  {
    BareDatapath stopping(options_);
    LineState line = stopping.programs().line_state().Find(0).value();
    line.overruns = 2;
    stopping.programs().line_state().Set(0, line);
  }
  for (const Micros after_report : {-kSecond, 2 * kSecond}) {
    BareDatapath next(options_);
    EXPECT_EQ(next.Overruns(), 2U);
    next.datapath().overruns().Acknowledge(MonotonicNow() + after_report);
  }
  EXPECT_EQ(BareDatapath(options_).Overruns(), 0U);
}

TEST_F(HandoverTest, ADamagedFileCostsAMinuteThatARestartDoesNotShorten) {
  std::string content = ReadFile(File());
  content.back() ^= 1;
  WriteFile(File(), content);
  const Micros started = MonotonicNow();
  ExpectAMinutesWait();
  EXPECT_GE(BareDatapath(options_).datapath().not_before(), started + kMinute);
}

TEST_F(HandoverTest, SoDoesAFileThatHasLessThanItsHeaderSays) {
  std::string content = ReadFile(File()).substr(0, 33);
  const uint64_t checksum = XXH3_64bits(content.data() + sizeof checksum, content.size() - sizeof checksum);
  std::memcpy(content.data(), &checksum, sizeof checksum);
  WriteFile(File(), content);
  ExpectAMinutesWait();
}

TEST_F(HandoverTest, ACrashWhoseTracesWereRemovedCostsAMinute) {
  WriteFile(File(), "");
  ExpectAMinutesWait();
}

TEST_F(HandoverTest, AFileThatWentMissingAfterAStopCostsAMinute) {
  std::filesystem::remove(File());
  ExpectAMinutesWait();
}

void Put(std::string& file, size_t offset, const auto& value) {
  std::memcpy(&file[offset], &value, sizeof value);
}

// One instance, one known SYN and one client's balance, at the offsets of 0.4.0.
std::string SavedBudgets(uint64_t layout) {
  enum {
    kLayout = 8,
    kNotBefore = 16,
    kInstances = 24,
    kSyns = 28,
    kId = 32,
    kPort = 60,
    kRequests = 100,
    kClient = 18924
  };
  std::string file(kClient + sizeof(CreditKey) + sizeof(Balance), '\0');
  Put(file, kLayout, layout);
  Put(file, kNotBefore, uint64_t{7});
  Put(file, kInstances, uint32_t{1});
  Put(file, kSyns, uint32_t{1});
  Put(file, kId, uint32_t{5});
  Put(file, kPort, Rig::kPort);
  Put(file, kRequests, Budget{.in_window = {.seen = 500, .held = 9}});
  Put(file, kClient, CreditKey{.instance = 5});
  Put(file, kClient + sizeof(CreditKey), int32_t{-30});
  Put(file, 0, XXH3_64bits(&file[kLayout], file.size() - kLayout));
  return file;
}

TEST_F(HandoverTest, TheFileOfTheSeventhLayoutStillOpens) {
  WriteFile(File(), SavedBudgets(7));
  BareDatapath next(options_);
  next.Plan(0, 0);
  EXPECT_EQ(next.datapath().not_before(), 7);
  EXPECT_EQ(next.instance().account.requests.in_window.held, 9U);
  EXPECT_EQ(next.programs().credits().Find({.instance = 5}).value().credit, -30);
}

TEST_F(HandoverTest, OneOfAnyOtherCostsAMinute) {
  WriteFile(File(), SavedBudgets(6));
  ExpectAMinutesWait();
}

// A reboot empties the folder and starts the monotonic clock again, as a time namespace does for new
// children.
TEST_F(HandoverTest, ARebootCostsAMinute) {
  std::filesystem::remove(File());
  ShellIn(TestNetwork::kServer, "ip link property del dev lo altname rmap-was-here");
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
