// How the real delay line times and ends holds.
#include <gtest/gtest-spi.h>
#include <net/if.h>

#include <algorithm>
#include <array>
#include <set>

#include "plumbing/base/clock.h"
#include "roles/agent/kernel/hold_watchdog.h"
#include "roles/agent/kernel/wire_address.h"
#include "tests/agent/rig/cpu_limit.h"
#include "tests/agent/rig/sockets.h"
#include "tests/agent/traffic_fixture.h"

namespace ripplemap {
namespace {

TEST(DelayLineTest, TimesAProbeAndGivesNoDelayAsAPlacebo) {
  const TestNetwork network;
  BareDatapath path;
  const auto shortest_wait = [&] {
    uint32_t shortest = kSecond;
    for (int probe = 0; probe < 10; ++probe) {
      VisitNode(kServer, [&] { path.programs().SendProbe(); });
      std::vector<Event> events;
      while ((events = path.Events()).empty()) SleepFor(kMillisecond);
      shortest = std::min(shortest, events[0].detail);
      SleepFor(kProbeUs);  // a lane rests for as long as it held
    }
    return shortest;
  };
  EXPECT_NEAR(shortest_wait(), kProbeUs + 240, 250);
  ShellIn(kServer, "tc qdisc replace dev rmap-line root pfifo");
  EXPECT_LT(shortest_wait(), 100U);
  EXPECT_EQ(path.Overruns(), 0U);
}

// Each connection opens with a burst of more bytes than the budget has.
TEST(DelayLineTest, AFollowerThatIsNotPaidForEndsTheHoldAndLosesNothing) {
  constexpr size_t kWrites = 40;
  const CpuLimit one_cpu(1);
  const TestNetwork network;
  Descriptor listener;
  VisitNode(kServer, [&] { listener = Listen(Rig::kPort); });
  BareDatapath path;
  path.Plan(32768, 0);
  uint32_t shortest = kSecond;
  for (int round = 0; round < 200 && shortest >= kShortestHoldUs / 2; ++round) {
    path.Earn(50);
    VisitNode(kClient, [&] {
      const Descriptor client = Connect(TestNetwork::kServerV4, Rig::kPort);
      const Descriptor server(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
      const int on = 1;
      setsockopt(client.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
      std::string bytes(kWrites * 1000, 'a');
      for (size_t i = 0; i < kWrites; ++i) ASSERT_EQ(send(client.get(), bytes.data(), 1000, 0), 1000);
      EXPECT_EQ(recv(server.get(), bytes.data(), bytes.size(), MSG_WAITALL), std::ssize(bytes));
    });
    const Budget budget = path.instance().account.bytes;
    EXPECT_TRUE(BudgetCountsCover(budget.in_window, kBudgetMaxPpm, 0));
    for (const Event& event : path.Events()) {
      if (event.kind == kEventRelease) shortest = std::min(shortest, event.detail);
    }
  }
  EXPECT_LT(shortest, kShortestHoldUs / 2);
  EXPECT_GT(path.programs().counters().cut_holds, 0U);
  EXPECT_EQ(ShellIn(kServer, "nstat -asz TcpExtTCPOFOQueue | awk 'END { printf $2 }'"), "0");
}

// A primer that waits for seconds stands for the timer of a CPU that has stalled.
void StallTimers() {
  VisitNode(kServer, [] {
    Netlink route(NETLINK_ROUTE);
    for (int lane = 0; lane < kLaneCount; ++lane) {
      SetLaneHold(route, static_cast<int>(if_nametoindex(fmt::format("rmap-line{}", lane).c_str())),
                  10 * kSecond);
    }
  });
}

// Has a datagram in the line, which is overdue.
class LateTimer {
 public:
  explicit LateTimer(bool with_watchdog = false) {
    if (with_watchdog) VisitNode(kServer, [&] { watchdog_.emplace(path_.programs()); });
    // The wire must carry nothing else.
    for (const char* node : {kServer, kClient}) ShellIn(node, "sysctl -qw net.ipv6.conf.all.disable_ipv6=1");
    VisitNode(kServer, [&] { listener_ = Listen(Rig::kPort, SOCK_DGRAM); });
    path_.Plan(32768, 0);
    path_.Earn(1000000);
    StallTimers();
    while (path_.instance().holds == 0) SendDatagram(Rig::kPort);
    SleepFor(kHoldLimitUs);
  }

  static void SendDatagram(uint16_t port) {
    VisitNode(kClient, [&] {
      const std::string bytes(100, 'a');
      const Descriptor client = Connect(TestNetwork::kServerV4, port, SOCK_DGRAM);
      ASSERT_EQ(send(client.get(), bytes.data(), bytes.size(), 0), std::ssize(bytes));
    });
  }
  bool HasReleased() {
    return std::ranges::any_of(path_.Events(),
                               [](const Event& event) { return event.kind == kEventRelease; });
  }
  // Takes those that have reached the server.
  uint64_t TakeDatagrams() const {
    uint64_t count = 0;
    for (char byte = 0; recv(listener_.get(), &byte, 1, MSG_DONTWAIT) > 0;) ++count;
    return count;
  }
  BareDatapath& path() { return path_; }

 private:
  CpuLimit one_cpu_{1};
  TestNetwork network_;
  Descriptor listener_;
  BareDatapath path_;
  std::optional<HoldWatchdog> watchdog_;
};

TEST(DelayLineTest, TheWatchdogEndsAnOverdueHoldOnAQuietHost) {
  LateTimer late(true);
  const Micros deadline = SystemClock().Steady() + 3 * kSecond;  // well before the lane's own timer
  bool released = false;
  while (!(released = late.HasReleased()) && SystemClock().Steady() < deadline) SleepFor(kMillisecond);
  EXPECT_TRUE(released);
}

TEST(DelayLineTest, TheWatchdogEndsAnOverdueProbeAsItWouldAHold) {
  const TestNetwork network;
  BareDatapath path;
  std::optional<HoldWatchdog> watchdog;
  VisitNode(kServer, [&] {
    watchdog.emplace(path.programs());
    Netlink route(NETLINK_ROUTE);
    SetLaneHold(route, static_cast<int>(if_nametoindex("rmap-line")), 10 * kSecond);
    path.programs().SendProbe();
  });
  std::vector<Event> events;
  while (std::ranges::count(events = path.Events(), kEventProbe, &Event::kind) == 0) SleepFor(kMillisecond);
  const Event probe = *std::ranges::find(events, kEventProbe, &Event::kind);
  EXPECT_GT(probe.detail, uint32_t{kProbeUs});
  EXPECT_LT(probe.detail, 3 * kSecond);
}

TEST(DelayLineTest, AnyOtherPacketEndsAnOverdueHold) {
  LateTimer late;
  LateTimer::SendDatagram(Rig::kPort + 1);
  EXPECT_TRUE(late.HasReleased());
}

TEST(KnownIssue, AHeldDatagramIsLostIfItsQueueIsDeleted) {
  LateTimer late;
  late.TakeDatagrams();
  ShellIn(kServer, "for lane in $(seq 0 7); do tc qdisc del dev rmap-line$lane root; done");
  LateTimer::SendDatagram(Rig::kPort + 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late.TakeDatagrams(), 1U), "TakeDatagrams");
}

TEST(DelayLineTest, AnOverrunIsCountedOnceAndWithoutItsEvent) {
  LateTimer late;
  LateTimer::SendDatagram(Rig::kPort + 1);
  EXPECT_EQ(late.path().Overruns(), 1U);
  VisitNode(kServer, [&] { late.path().programs().SendProbe(); });
  EXPECT_EQ(late.path().Overruns(), 1U);
}

TEST(DelayLineTest, AHeldPacketThatNeverComesBackIsAnOverrun) {
  LateTimer late;
  ShellIn(kServer, "for lane in $(seq 0 7); do tc qdisc del dev rmap-line$lane root; done");
  VisitNode(kServer, [&] { late.path().programs().SendProbe(); });
  EXPECT_FALSE(late.HasReleased());
  EXPECT_EQ(late.path().Overruns(), 1U);
}

// As when the whole machine stalls, or the agent is frozen too. Nothing can end a hold while no CPU runs.
TEST(DelayLineTest, AHoldWhoseTimersAreBothLateIsCountedAndEndsWithTheHostsNextPacket) {
  LateTimer late;
  VisitNode(kServer, [&] { late.path().programs().SendProbe(); });
  EXPECT_EQ(late.path().Overruns(), 1U);
  LateTimer::SendDatagram(Rig::kPort + 1);
  EXPECT_TRUE(late.HasReleased());
}

// A firewall of a million rules stands for a CPU that stalls while it passes a datagram through that hook.
void StallAt(const char* node, std::string_view hook, std::string_view match) {
  ShellIn(node, fmt::format("{{ echo 'table ip t {{ chain a {{'; yes 'udp sport 1 counter' | head -2000; "
                            "echo '}}; chain b {{'; "
                            "yes 'jump a' | head -500; echo '}}; chain c {{ type filter hook {} priority 0; "
                            "udp {} 8000 jump b; }}; }}'; }} | nft -f -",
                            hook, match));
}

TEST(DelayLineTest, AStallAfterTheReleaseMakesAnOverrun) {
  const CpuLimit one_cpu(1);
  const TestNetwork network;
  StallAt(kServer, "input", "dport");
  Descriptor listener;
  VisitNode(kServer, [&] { listener = Listen(Rig::kPort, SOCK_DGRAM); });
  BareDatapath path;
  path.Plan(32768, 0);
  path.Earn(1000000);
  while (path.instance().holds == 0) LateTimer::SendDatagram(Rig::kPort);
  AwaitCount([&] { return path.Overruns(); }, 1);
}

TEST(DelayLineTest, AStallOnAHeldReplysWayToALocalClientMakesAnOverrun) {
  const CpuLimit one_cpu(1);
  const TestNetwork network;
  StallAt(kClient, "input", "sport");
  Descriptor listener;
  VisitNode(kServer, [&] { listener = Listen(Rig::kPort, SOCK_DGRAM); });
  BareDatapath path;
  path.Plan(0, 32768);
  path.Earn(1000000);
  for (std::array<char, 100> bytes{}; path.instance().holds == 0;) {
    LateTimer::SendDatagram(Rig::kPort);
    sockaddr_storage from{};
    socklen_t size = sizeof from;
    recvfrom(listener.get(), bytes.data(), bytes.size(), 0, reinterpret_cast<sockaddr*>(&from), &size);
    sendto(listener.get(), bytes.data(), bytes.size(), 0, reinterpret_cast<sockaddr*>(&from), size);
  }
  AwaitCount([&] { return path.Overruns(); }, 1);
}

// Makes one request on a new connection. Returns the server's end.
Descriptor AnswerInSmallWrites(const Descriptor& listener) {
  Descriptor client;
  VisitNode(kClient, [&] { client = Connect(TestNetwork::kServerV4, Rig::kPort); });
  Descriptor server(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
  const int on = 1;
  setsockopt(server.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  std::array<char, 3> bytes{};
  EXPECT_EQ(send(client.get(), bytes.data(), 1, 0), 1);
  EXPECT_EQ(recv(server.get(), bytes.data(), 1, 0), 1);
  for (const char byte : bytes) EXPECT_EQ(send(server.get(), &byte, 1, 0), 1);
  EXPECT_EQ(recv(client.get(), bytes.data(), bytes.size(), MSG_WAITALL), std::ssize(bytes));
  return server;
}

// TCP would cork them behind a packet that still belonged to their socket.
TEST(DelayLineTest, SmallWritesBehindAHeldReplyDoNotWaitInTheirSocket) {
  const CpuLimit one_cpu(1);
  const TestNetwork network;
  Descriptor listener;
  VisitNode(kServer, [&] { listener = Listen(Rig::kPort); });
  BareDatapath path;
  path.Plan(0, 32768);
  for (int round = 0; round < 400 && path.instance().holds < 3; ++round) {
    path.Earn(1000);
    AnswerInSmallWrites(listener);
  }
  EXPECT_GE(path.instance().holds, 3U);
  EXPECT_EQ(ShellIn(kServer, "nstat -asz TcpExtTCPAutoCorking | awk 'END { printf $2 }'"), "0");
}

// Knows which hooks have a program.
class CountingHooks final : public Hooks {
 public:
  void Attach(int ifindex, Hook hook, ProgramHandle program) const override {
    BestHooks().Attach(ifindex, hook, program);
    occupied.emplace(ifindex, hook);
  }
  bool IsAttached(int ifindex, Hook hook, uint32_t program_id) const override {
    return BestHooks().IsAttached(ifindex, hook, program_id);
  }
  HookState StateOf(int ifindex, Hook hook) const override { return BestHooks().StateOf(ifindex, hook); }
  void Detach(int ifindex, Hook hook, uint32_t program_id) const override {
    if (IsAttached(ifindex, hook, program_id)) occupied.erase({ifindex, hook});
    BestHooks().Detach(ifindex, hook, program_id);
  }

  mutable std::set<std::pair<int, Hook>> occupied;
};

// The kernel would wait for them all under its lock on interfaces.
TEST(DelayLineTest, NoProgramIsLeftToGoWithTheDevices) {
  const TestNetwork network;
  const CountingHooks hooks;
  std::optional<BareDatapath> path(Datapath::Options{.hooks = hooks});
  EXPECT_GT(hooks.occupied.size(), size_t{kLaneCount});
  const Micros stopped = SystemClock().Steady();
  path.reset();
  EXPECT_TRUE(hooks.occupied.empty() || SystemClock().Steady() - stopped > DelayLine::kLongestVacating);
  EXPECT_LE(hooks.occupied.size(), size_t{kLaneCount} + 1) << "there is always time for the first";
}

// TCP probes for a lost tail after 4 to 8 ms, and a late timer or a late acknowledgement takes a hold past
// that.
TEST(KnownIssue, AHeldReplyThatIsLateIsSentAgain) {
  const TestNetwork network;
  Descriptor listener;
  VisitNode(kServer, [&] { listener = Listen(Rig::kPort); });
  BareDatapath path;
  path.Plan(0, 32768);
  StallTimers();
  tcp_info info{};
  for (int round = 0; round < 400 && info.tcpi_total_retrans == 0; ++round) {
    path.Earn(1000);
    const uint64_t holds = path.instance().holds;
    const Descriptor server = AnswerInSmallWrites(listener);
    socklen_t size = sizeof info;
    if (path.instance().holds > holds) getsockopt(server.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(info.tcpi_total_retrans, 0U), "");
}

}  // namespace
}  // namespace ripplemap
