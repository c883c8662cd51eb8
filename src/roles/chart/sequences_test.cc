// Seeded sequences of what operators do, with faults.
#include <random>

#include "plumbing/base/log.h"
#include "plumbing/base/testing.h"
#include "roles/chart/testing/fake_cluster.h"

namespace ripplemap::chart {
namespace {

constexpr int kSteps = 30;

class Sequences : public testing::TestWithParam<int> {
 protected:
  Sequences() { SetUpLog("", "error"); }

  int Below(int limit) { return static_cast<int>(dice_() % limit); }
  std::string AnyNode() { return "node" + std::to_string(1 + Below(5)); }

  // Returns whether the command succeeded.
  bool Try(const std::function<void()>& command) {
    const int fault = Below(5);
    if (fault == 0) cluster_.KillHookAfter(Below(Below(2) == 0 ? 40 : 200));
    if (fault == 1) cluster_.RestartAfter(Below(100));
    bool succeeded = true;
    try {
      command();
    } catch (const Error& error) {
      story_ += fmt::format(" [{}]", error.what());
      succeeded = false;
    } catch (const Killed&) {
      story_ += " [killed]";
      succeeded = false;
    }
    cluster_.EndFaults();
    return succeeded;
  }

  void Deploy() {
    Choices choices = {.count = Below(2) == 0 ? count_ : 3U + Below(3), .storage_class = storage_class_};
    if (Below(3) == 0) choices.controllers = choices.count;
    if (Below(3) == 0) choices.folder = "/mnt/big";
    if (Below(10) == 0) choices.unschedulable = true;
    choices.image = ++deploys_ / 2;  // so that some have nothing to restart
    story_ += fmt::format("\ndeploy {}/{} in {}", choices.count, choices.controllers, choices.folder);
    if (!Try([&] { cluster_.Deploy(choices); }) || choices.unschedulable) return;
    count_ = choices.count;
    StartNodes();
    ExpectWhole();
  }

  void StartNodes() {
    for (const std::string& node : std::exchange(down_, {})) cluster_.StartNode(node);
  }

  void Step() {
    const int step = Below(10);
    if (step < 5) return Deploy();
    story_ += fmt::format("\nstep {}", step);
    if (step == 5) Try([&] { cluster_.Uninstall(); });
    if (step == 6) cluster_.DeleteNamespace();
    if (step == 7) cluster_.StopNode(*down_.insert(AnyNode()).first);
    if (step == 8) StartNodes();
    if (step == 9) cluster_.Pass(Below(60) * kSecond);
  }

  void ExpectWhole() {
    cluster_.Pass(kMinute);
    EXPECT_TRUE(cluster_.Serves()) << story_;
    EXPECT_EQ(cluster_.Unserved(), 0U) << story_;
  }

  std::mt19937 dice_{static_cast<uint32_t>(GetParam())};
  const std::string storage_class_ = GetParam() % 4 == 0 ? "kept" : "";
  FakeCluster cluster_;
  size_t count_ = 3;
  int deploys_ = 0;
  std::set<std::string> down_;
  std::string story_;
};

TEST_P(Sequences, TheDataIsWholeAndServedOrAStepRefuses) {
  for (int step = 0; step < kSteps && !HasFailure(); ++step) {
    Step();
    cluster_.TakeRecords();
    ASSERT_EQ(cluster_.Destroyed(), 0U) << story_;
    ASSERT_THAT(cluster_.stopped_too_soon(), testing::IsEmpty()) << story_;
  }
  // No refusal is a dead end.
  StartNodes();
  for (const size_t count : {5, 4, 3}) {
    ASSERT_NO_THROW(cluster_.Deploy(
        {.count = count, .controllers = count, .storage_class = storage_class_, .delete_data = true}))
        << story_;
    ExpectWhole();
  }
  cluster_.Uninstall();
  EXPECT_EQ(cluster_.Destroyed(), storage_class_.empty() ? cluster_.Unserved() : 0) << story_;
  EXPECT_THAT(cluster_.PathsWith("persistentvolume"), testing::IsEmpty()) << story_;
}

INSTANTIATE_TEST_SUITE_P(Seeds, Sequences, testing::Range(1, 25));

}  // namespace
}  // namespace ripplemap::chart
