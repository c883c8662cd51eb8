// A restart must not forget earlier holds.
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>
#include <xxhash.h>

#include <array>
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
  Datapath::Options options_{.sensor = Sensor::kConnections, .handover_folder = folder_.path()};
};

TEST_F(HandoverTest, ACleanStopPassesOnTheBudgetAndTheKnownSyns) {
  BareDatapath next(options_);
  EXPECT_EQ(next.datapath().not_before(), 0);
  next.Plan(0, 0);
  next.Receive(Frame{});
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

TEST_F(HandoverTest, TheFileOfTheFirstLayoutStillOpens) {
  struct {
    uint64_t checksum = 0;
    uint64_t layout = 1;
    uint64_t not_before = 7;
    uint32_t budgets = 1;
    uint32_t requests = 0;
    uint32_t port = Rig::kPort;
    // Packed: the budget follows its key at once.
    std::array<char, sizeof(Budget) + 3 * sizeof(uint64_t)> instance{};
  } file;
  const Budget budget{.in_window = {.seen = 500, .held = 9}};
  std::memcpy(file.instance.data(), &budget, sizeof budget);
  const size_t bytes = offsetof(decltype(file), instance) + file.instance.size();
  file.checksum = XXH3_64bits(&file.layout, bytes - sizeof file.checksum);
  WriteFile(File(), std::string(reinterpret_cast<const char*>(&file), bytes));

  BareDatapath next(options_);
  pb::HostPlan plan = Rig::Plan(0, 0);
  plan.mutable_instances(0)->mutable_listeners(0)->set_address(TestNetwork::kServerV4);
  next.Plan(plan);
  EXPECT_EQ(next.datapath().not_before(), 7);
  EXPECT_EQ(next.instance().account.requests.in_window.held, 9U);
}

void Put(std::string& file, size_t offset, const auto& value) {
  std::memcpy(&file[offset], &value, sizeof value);
}

struct OldLayout {
  uint64_t number;
  size_t instance_bytes;
};
class OldHandoverTest : public HandoverTest, public testing::WithParamInterface<OldLayout> {};
INSTANTIATE_TEST_SUITE_P(Releases, OldHandoverTest, testing::Values(OldLayout{2, 4256}, OldLayout{5, 33440}),
                         [](const auto& test) { return std::to_string(test.param.number); });

TEST_P(OldHandoverTest, TheFileStillOpens) {
  // The offsets in a file of one instance and one client's credit.
  enum { kLayout = 8, kNotBefore = 16, kInstances = 24, kId = 32, kPort = 60, kRequests = 100 };
  const size_t credit = kId + sizeof(uint32_t) + GetParam().instance_bytes;
  std::string file(credit + sizeof(CreditKey) + sizeof(int32_t), '\0');
  Put(file, kLayout, GetParam().number);
  Put(file, kNotBefore, uint64_t{7});
  Put(file, kInstances, uint32_t{1});
  Put(file, kId, uint32_t{5});
  Put(file, kPort, Rig::kPort);
  Put(file, kRequests, Budget{.in_window = {.seen = 500, .held = 9}});
  const CreditKey client{.instance = 5};
  Put(file, credit, client);
  Put(file, credit + sizeof client, int32_t{-30});
  Put(file, 0, XXH3_64bits(&file[kLayout], file.size() - kLayout));
  WriteFile(File(), file);

  BareDatapath next(options_);
  next.Plan(0, 0);
  EXPECT_EQ(next.datapath().not_before(), 7);
  EXPECT_EQ(next.instance().account.requests.in_window.held, 9U);
  EXPECT_EQ(next.instance().account.messages.in_window.held, 9U);
  EXPECT_EQ(next.programs().credits().Find(client).value().credit, -30);
}

TEST_F(HandoverTest, TheFileOfTheSixthLayoutStillOpens) {
  enum { kLayout = 8, kInstances = 24, kId = 32, kPort = 60, kRequests = 100, kBytes = 100 + 9 * 2080 };
  std::string file(kBytes, '\0');
  Put(file, kLayout, uint64_t{6});
  Put(file, kInstances, uint32_t{1});
  Put(file, kId, uint32_t{5});
  Put(file, kPort, Rig::kPort);
  Put(file, kRequests, Budget{.in_window = {.seen = 500, .held = 9}});
  Put(file, 0, XXH3_64bits(&file[kLayout], file.size() - kLayout));
  WriteFile(File(), file);

  BareDatapath next(options_);
  next.Plan(0, 0);
  EXPECT_EQ(next.datapath().not_before(), 0);
  EXPECT_EQ(next.instance().account.requests.in_window.held, 9U);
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
