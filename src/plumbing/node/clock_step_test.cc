#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <ctime>

#include "plumbing/base/clock.h"
#include "plumbing/base/endpoint.h"
#include "plumbing/base/file.h"
#include "plumbing/node/node.h"
#include "plumbing/rpc/rpc.h"
#include "proto/etcd_member.grpc.pb.h"
#include "roles/cluster/layout.h"
#include "roles/cluster/setup.h"

namespace {
std::atomic<time_t> seconds_ahead = 0;
}  // namespace

// For the whole process, the time of day is that far ahead of the kernel's. So when it comes back to 0, the
// sleepers are left waiting for a later time, just as when the kernel's clock is set back.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (clock == CLOCK_REALTIME) time->tv_sec += seconds_ahead;
  return result;
}

namespace ripplemap {
namespace {

[[noreturn]] void ReconnectAfterAStep(const Node& node) {
  const std::string address = Endpoint{"127.0.0.1", FreePorts(1)[0]}.ToString();
  const auto channel = Dial(address, {Role::kCollector, node.config.name()}, node.credentials);
  while (channel->GetState(/*try_to_connect=*/true) != GRPC_CHANNEL_TRANSIENT_FAILURE)
    SleepFor(10 * kMillisecond);
  SleepFor(200 * kMillisecond);  // for the timers' threads to go to sleep
  seconds_ahead = 0;
  pb::EtcdSupervisor::Service service;
  const RpcServer server(address, node.credentials, {&service});
  while (channel->GetState(/*try_to_connect=*/true) != GRPC_CHANNEL_READY) SleepFor(10 * kMillisecond);
  std::_Exit(0);
}

void RunThroughAStep(const std::filesystem::path& folder) {
  WriteCluster(LocalCluster({}), {}, folder);
  alarm(60);  // a node whose timers sleep would hang
  seconds_ahead = 3600;
  RunNode(NodeConfigFile(folder, "collector-1"), ReconnectAfterAStep);
}

TEST(ClockStepDeathTest, ANodeOutlivesAStepBackOfItsClockAndReconnects) {
  const TemporaryFolder folder;
  EXPECT_EXIT(RunThroughAStep(folder.path()), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace ripplemap
