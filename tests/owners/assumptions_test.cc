// What the agent assumes where packets can't tell. docs/assumptions.md has those that operators meet.
#include "tests/owners/fixture.h"

namespace ripplemap {
namespace {

using Assumed = OwnersTest;

int64_t CountedRequests(const std::vector<Event>& events) {
  return std::ranges::count_if(
      events, [](const Event& event) { return event.kind == kEventRequest && event.extra_turn == 0; });
}

TEST_F(Assumed, ACallToAContainersOwnAddressIsRecordedUnderItsPublishedPort) {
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
  EXPECT_THAT(Requests(kSideInbound), testing::ElementsAre("10.9.0.1 to 10.9.0.2:8080"));
}

TEST_F(Assumed, QuickRequestsOfOneLengthOnANewConnectionAreNoHandshake) {
  constexpr int kRequests = 10;
  StartAgent();
  ASSERT_EQ(Start(kHost, fmt::format("ask_times {} 7001 10.9.0.1", kRequests)).Wait(kMinute), 0);
  WatchFor(0);
  EXPECT_EQ(CountedRequests(events_), kRequests);
}

// They are also the packets of a login and one request.
TEST_F(Assumed, QuickRequestsOfDifferentLengthsOnANewConnectionAreBetweenOneAndAll) {
  StartAgent();
  ASSERT_EQ(Start(kHost, "ask_in_lengths 7001 10.9.0.1 1 2 3 4 5 6 7 8 9 10").Wait(kMinute), 0);
  WatchFor(0);
  EXPECT_EQ(std::ranges::count(events_, kEventRequest, &Event::kind), 10);
  EXPECT_EQ(std::ranges::count_if(events_, [](const Event& event) { return event.ends_round != 0; }), 1);
}

}  // namespace
}  // namespace ripplemap
