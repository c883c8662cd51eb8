#include "plumbing/base/process.h"

#include <csignal>

#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/base/testing.h"

namespace ripplemap {
namespace {

TEST(Process, PassesEnvironmentAndReturnsOutputAndCode) {
  const TemporaryFolder folder;
  Process child({.arguments = {"sh", "-c", "echo $HOME; exit 3"},
                 .environment = {"HOME=x"},
                 .log = folder.path() / "log"});
  EXPECT_EQ(child.Wait(kMinute), 3);
  EXPECT_EQ(ReadFile(folder.path() / "log"), "x\n");
}

TEST(Process, SaysWhyAProgramFailed) {
  EXPECT_THAT([] { RunProgram({"/no/such/program"}); },
              FailsWith("can't start /no/such/program: No such file"));
  EXPECT_THAT([] { RunProgram({"sh", "-c", "echo $((6 * 7)) >&2; false"}); }, FailsWith("failed: 42"));
}

TEST(Process, StopKillsAChildThatIgnoresTheRequest) {
  const TemporaryFolder folder;
  Process child(
      {.arguments = {"sh", "-c", "trap '' TERM; echo ready; exec sleep 600"}, .log = folder.path() / "log"});
  while (ReadFile(folder.path() / "log").empty()) SleepFor(kMillisecond);
  EXPECT_EQ(child.Wait(), std::nullopt);
  EXPECT_EQ(child.Stop(kMillisecond), 128 + SIGKILL);
}

}  // namespace
}  // namespace ripplemap
