#include <gtest/gtest-spi.h>

#include "mesh/lab/sandbox.h"
#include "plumbing/base/kernel_clocks.h"
#include "tests/agent/rig/sockets.h"
#include "tests/owners/fixture.h"

namespace ripplemap {
namespace {

using KnownIssue = OwnersTest;

TEST_F(KnownIssue, ACallToAContainersOwnAddressIsRecordedUnderItsPublishedPort) {
  AddContainer("box", "172.17.0.2");
  AddNatRule("prerouting", "fib daddr type local tcp dport 8080 dnat ip to 172.17.0.2:80");
  ShellIn(kOtherHost, "ip route add 172.17.0.0/16 via 10.9.0.2");
  Start("box", "echo 80");
  ShellIn("box", "until ss -Hltn | grep -q :80; do sleep 0.02; done");
  StartAgent();
  for (const char* server : {"8080 10.9.0.2", "80 172.17.0.2"}) {
    events_.clear();
    ASSERT_EQ(Start(kOtherHost, fmt::format("ask_times 1 {}", server)).Wait(kMinute), 0);
    WatchFor(0);
  }
  EXPECT_NONFATAL_FAILURE(
      EXPECT_THAT(Requests(kSideInbound), testing::ElementsAre("10.9.0.1 to 172.17.0.2:80")),
      "10.9.0.2:8080");
}

TEST_F(KnownIssue, AServerOnAHighPortIsTakenForAClientByItsCallersFirstAgent) {
  Descriptor caller;
  Descriptor server;
  ripplemesh::VisitNode(kHost, [&] { caller = Listen(4000, SOCK_DGRAM); });
  ripplemesh::VisitNode(kOtherHost,
                        [&] { server = Connect(TestNetwork::kServerV4, 4000, SOCK_DGRAM, 50600); });
  StartAgent();
  programs().control().attached_us = MonotonicNow() + kMinute;
  ASSERT_EQ(send(server.get(), "ok", 2, 0), 2);
  ASSERT_TRUE(WatchUntil([&] { return !events_.empty(); }));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(events_[0].doubted != 0), "doubted");
}

TEST_F(KnownIssue, QuickRequestsOnANewConnectionCountAsOne) {
  constexpr int kRequests = 10;
  StartAgent();
  ASSERT_EQ(Start(kHost, fmt::format("ask_times {} 7001 10.9.0.1", kRequests)).Wait(kMinute), 0);
  WatchFor(0);
  const auto counted = std::ranges::count_if(
      events_, [](const Event& event) { return event.kind == kEventRequest && event.extra_turn == 0; });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(counted, kRequests), "counted");
}

}  // namespace
}  // namespace ripplemap
