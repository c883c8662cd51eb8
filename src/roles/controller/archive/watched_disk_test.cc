#include "roles/controller/archive/watched_disk.h"

#include <future>
#include <latch>

#include "plumbing/base/testing.h"
#include "roles/controller/testing/fakes.h"

namespace ripplemap::controller {
namespace {

class HangingDisk final : public Disk {
 public:
  std::optional<std::string> Read(const std::string& /*name*/) override { return "content"; }
  bool Has(const std::string& /*name*/) override { return true; }
  void Write(const std::string& /*name*/, std::string_view /*content*/) override {
    entered.count_down();
    released.wait();
  }
  void Remove(const std::string& /*name*/) override {}
  std::vector<std::string> List(std::string_view /*folder*/) override { return {}; }

  std::latch entered{1};
  std::latch released{1};
};

TEST(WatchedDisk, WhileOneCallHangsOthersFailAtOnceAndTheControllerIsUnhealthy) {
  HangingDisk hanging;
  HurriedClock clock;
  Metrics metrics;
  WatchedDisk disk(hanging, clock, metrics);
  auto write = std::async(std::launch::async, [&] { disk.Write("head", ""); });
  hanging.entered.wait();
  EXPECT_EQ(disk.Read("head"), "content");
  clock.ahead = WatchedDisk::kLongestCall;
  EXPECT_THAT([&] { disk.Read("head"); }, FailsWith("hangs"));
  while (metrics.Problems().empty()) SleepFor(kMillisecond);
  EXPECT_THAT([&] { RequireWorkingDisk(metrics); }, FailsWith("hangs"));
  hanging.released.count_down();
  write.get();
  EXPECT_EQ(disk.Read("head"), "content");
  while (!metrics.Problems().empty()) SleepFor(kMillisecond);
}

TEST(WatchedDisk, AFullDiskIsAProblemUntilAWriteSucceeds) {
  MemoryDisk memory;
  Metrics metrics;
  WatchedDisk disk(memory, SystemClock(), metrics);
  memory.full = true;
  EXPECT_THROW(disk.Write("head", ""), Error);
  EXPECT_THAT(metrics.Problems().at("writes"), testing::HasSubstr("No space left"));
  memory.full = false;
  disk.Write("head", "");
  EXPECT_THAT(metrics.Problems(), testing::IsEmpty());
}

}  // namespace
}  // namespace ripplemap::controller
