#include <sys/mount.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "mesh/lab/sandbox.h"
#include "plumbing/base/kernel_clocks.h"
#include "tests/agent/rig/rig.h"
#include "tests/agent/rig/sockets.h"
#include "tests/owners/fixture.h"

namespace ripplemap {
namespace {

TEST_F(OwnersTest, TellsServicesAndAJobApartInOneCgroup) {
  Start(kHost, "service 8001 7001");
  Start(kHost, "service 8002 7002");
  Start(kHost, "keep_calling 7003");
  EXPECT_TRUE(IsCalledBy(7001, "python3:8001"));
  EXPECT_TRUE(IsCalledBy(7002, "python3:8002"));
  EXPECT_TRUE(IsCalledBy(7003, "python3:"));
}

// An exemption follows the script, whose next word may change with each version.
TEST_F(OwnersTest, AServersTracesHaveItsScriptWithoutTheNextWord) {
  Start(kHost, "service 8001 7001");
  ASSERT_TRUE(IsCalledBy(7001, "python3:8001"));
  Traces all;
  for (const auto& [owner, traces] : owners().TracesByOwner()) all.Add(traces);
  EXPECT_THAT(all.commands, testing::Contains("python layouts.py"));
}

TEST_F(OwnersTest, PreforkWorkersBelongToTheirServer) {
  Start(kHost, "prefork 8001 7001 7002");
  EXPECT_TRUE(IsCalledBy(7001, "python3:8001"));
  EXPECT_TRUE(IsCalledBy(7002, "python3:8001"));
  EXPECT_EQ(LastCallerOf(7001), LastCallerOf(7002));
}

TEST_F(OwnersTest, AHelperBelongsToTheServiceThatRanIt) {
  Start(kHost, "forking 8001 7001");
  EXPECT_TRUE(IsCalledBy(7001, "python3:8001"));
}

TEST_F(OwnersTest, ALoginDoesNotBelongToItsServer) {
  Start(kHost, "login 8001 7001");
  EXPECT_TRUE(IsCalledBy(7001, "bash:"));
}

TEST_F(OwnersTest, AWorkerIsUnknownUntilItOutlivesAnyHelper) {
  Start(kHost, "with_worker 8001 7001");
  EXPECT_TRUE(IsCalledBy(7001, "unknown"));
  EXPECT_TRUE(IsCalledBy(7001, "python3:"));
}

TEST_F(OwnersTest, AJobDoesNotBelongToTheServerThatItsParentBecame) {
  Start(kHost, "exec_after_job 8001 7001 7002");
  EXPECT_TRUE(IsCalledBy(7001, "python3:8001"));
  EXPECT_TRUE(IsCalledBy(7002, "python3:"));
}

TEST_F(OwnersTest, AnOrphanDoesNotBelongToTheServerThatAdoptedIt) {
  Start(kHost, "adopter 8001 7001");
  EXPECT_TRUE(IsCalledBy(7001, "unknown"));
}

TEST_F(OwnersTest, APacketThatATimerSendsDoesNotBelongToWhoeverIsRunning) {
  Start(kHost, "corked 8001 7001");
  ShellIn(kHost, "until ss -Htn state established | grep -q :7001; do sleep 0.02; done");
  EXPECT_TRUE(IsCalledBy(7001, "unknown"));
}

TEST_F(OwnersTest, ASupervisorOwnsOnlyItsOwnCalls) {
  Start(kHost, "supervisor 8001 7001 8002 7002 7003");
  EXPECT_TRUE(IsCalledBy(7001, "python3:8001"));
  EXPECT_TRUE(IsCalledBy(7002, "python3:8002"));
  EXPECT_TRUE(IsCalledBy(7003, "bash:"));
}

TEST_F(OwnersTest, SocketActivatedServicesOwnThePortsThatTheyAnswerOn) {
  Start(kHost, "activator 8001 7001 8002 7002");
  Start(kOtherHost, "keep_calling 8001 10.9.0.2");
  Start(kOtherHost, "keep_calling 8002 10.9.0.2");
  EXPECT_TRUE(IsCalledBy(7001, "python3:8001"));
  EXPECT_TRUE(IsCalledBy(7002, "python3:8002"));
}

TEST_F(OwnersTest, ALeakedListenerMakesNoOwner) {
  Start(kHost, "leak_to_daemon 8001 7001");
  Start(kOtherHost, "keep_calling 8001 10.9.0.2");
  EXPECT_TRUE(IsCalledBy(7001, "bash:"));
}

TEST_F(OwnersTest, AProcessWithTwoPortsListsBoth) {
  Start(kHost, "two_ports 8001 8002 7001");
  EXPECT_TRUE(IsCalledBy(7001, "python3:8001,8002"));
}

TEST_F(OwnersTest, KnowsBothEndsOnLoopback) {
  Start(kHost, "service 8001 8002 0.0.0.0 127.0.0.1");
  Start(kHost, "service 8002 7001");
  EXPECT_TRUE(IsCalledBy(8002, "python3:8001"));
  EXPECT_TRUE(IsCalledBy(7001, "python3:8002"));
  EXPECT_EQ(owners().Server(*Address::Parse("127.0.0.1"), 8002, false), LastCallerOf(7001));
}

TEST_F(OwnersTest, TellsOnePortOnTwoAddressesApart) {
  ShellIn(kHost, "ip address add 10.9.0.22/24 dev wire");
  Start(kHost, "service 80 7001 10.9.0.2");
  Start(kHost, "service 80 7002 10.9.0.22");
  ASSERT_TRUE(IsCalledBy(7001, "python3:80"));
  ASSERT_TRUE(IsCalledBy(7002, "python3:80"));
  EXPECT_NE(LastCallerOf(7001), LastCallerOf(7002));
  EXPECT_EQ(owners().Server(*Address::Parse("10.9.0.22"), 80, false), LastCallerOf(7002));
}

TEST_F(OwnersTest, KnowsTheOwnerOfAConnectionOlderThanTheAgent) {
  Start(kHost, "pooled 8001 7001");
  ShellIn(kHost, "until ss -Htn state established | grep -q :7001; do sleep 0.02; done");
  EXPECT_TRUE(IsCalledBy(7001, "python3:8001"));
}

TEST_F(OwnersTest, KnowsTheOwnerOfAnIdleConnectionOlderThanTheAgent) {
  Start(kHost, "idle_pool 8001 7001");
  Start(kHost, "service 8002 7002");
  ShellIn(kHost, "until ss -Hltn | grep -q :8001; do sleep 0.02; done");
  Start(kOtherHost, "keep_calling 8001 10.9.0.2");
  ASSERT_TRUE(WatchUntil([&] { return Count(kEventReply, kSideInbound) >= 5; }));
  OpenConnections open;
  ripplemesh::VisitNode(kHost, [&] { open = ListOpenConnections(); });
  std::erase_if(open, [](const auto& entry) { return entry.second.ends.server_port != 7001; });
  owners().Attribute(open);
  ASSERT_EQ(open.size(), 1);
  EXPECT_EQ(Describe(owners().Caller(open.begin()->second.owner_id)), "python3:8001");
}

TEST_F(OwnersTest, KnowsByTheSecondCensusTheConnectionsOfAWorkerThatHasSentNothing) {
  Start(kOtherHost, "idle_pool 7011 7001");
  Start(kOtherHost, "publisher 7012");
  ShellIn(kOtherHost, "until [ $(ss -Hltn | grep -c ':701[12]') = 2 ]; do sleep 0.02; done");
  Start(kHost, "idle_worker 8001 7011 7012");
  ShellIn(kHost, "until ss -Htn state fin-wait-2 | grep -q :7012; do sleep 0.02; done");
  WatchFor(0);
  OpenConnections open;
  for (int census = 0; census < 2; ++census) {
    owners().Poll();
    ripplemesh::VisitNode(kHost, [&] { open = ListOpenConnections(); });
    owners().Attribute(open);
  }
  ASSERT_EQ(open.size(), 2);
  for (const auto& [cookie, connection] : open)
    EXPECT_EQ(Describe(owners().Caller(connection.owner_id)), "python3:8001") << connection.ends.server_port;
}

TEST_F(OwnersTest, KnowsASubscriberBehindNatThatIsOlderThanTheAgent) {
  AddNatRule("output", "tcp dport 80 dnat ip to 10.9.0.1:4222");
  Start(kOtherHost, "publisher 4222");
  ShellIn(kOtherHost, "until ss -Hltn | grep -q :4222; do sleep 0.02; done");
  Start(kHost, "subscriber 8001 80 10.9.0.77");
  ShellIn(kHost, "until ss -Htn state established | grep -q 10.9.0.77; do sleep 0.02; done");
  Start(kOtherHost, "keep_calling 8001 10.9.0.2");
  const auto pushed = [](const Event& event) {
    return event.kind == kEventReply && event.side == kSideOutbound;
  };
  ASSERT_TRUE(WatchUntil(
      [&] { return std::ranges::any_of(events_, pushed) && Count(kEventReply, kSideInbound) != 0; }));
  OpenConnections open;
  ripplemesh::VisitNode(kHost, [&] { open = ListOpenConnections(); });
  translations().Rename(open);
  owners().Attribute(open);
  events_.clear();
  ASSERT_TRUE(WatchUntil([&] { return std::ranges::any_of(events_, pushed); }));
  EXPECT_EQ(Describe(owners().Caller(std::ranges::find_if(events_, pushed)->detail)), "python3:8001");
}

TEST_F(OwnersTest, AReplyToARequestFromBeforeTheAgentIsNoCall) {
  Start(kOtherHost, "publisher 4222");
  ShellIn(kOtherHost, "until ss -Hltn | grep -q :4222; do sleep 0.02; done");
  // It reads nothing, so it sends nothing in its own time that would name it.
  Descriptor client;
  ripplemesh::VisitNode(kHost, [&] { client = Connect(TestNetwork::kClientV4, 4222); });
  StartAgent();
  programs().control().attached_us = MonotonicNow() + kMinute;  // however slow this test is
  WatchFor(0);
  events_.clear();
  WatchFor(700 * kMillisecond);
  EXPECT_EQ(Count(kEventReply, kSideOutbound), 0U);
  programs().control().attached_us = -kHour;
  EXPECT_TRUE(WatchUntil([&] { return Count(kEventReply, kSideOutbound) != 0; })) << "a subscription goes on";
}

TEST_F(OwnersTest, AResolversCallingPortsAreNoListeners) {
  Start(kOtherHost, "udp_echo 7053");
  Start(kHost, "resolver 53 7053");
  Start(kOtherHost, "keep_asking_udp 53 10.9.0.2");
  EXPECT_TRUE(IsCalledBy(7053, "python3:53/udp"));
}

TEST_F(OwnersTest, AUdpServerIsKnownByItsSocketAndNotByItsPort) {
  StartAgent();
  Start(kHost, "udp_echo 51820");
  Start(kOtherHost, "udp_echo 51821");
  Start(kOtherHost, "keep_asking_udp 51820 10.9.0.2 53");
  Start(kHost, "keep_asking_udp 51821 10.9.0.1 123");
  ASSERT_TRUE(
      WatchUntil([&] { return Count(kEventReply, kSideOutbound) * Count(kEventReply, kSideInbound) > 4; }));
  EXPECT_THAT(Requests(kSideInbound), testing::ElementsAre("10.9.0.1 to 10.9.0.2:51820"));
  EXPECT_THAT(Requests(kSideOutbound), testing::ElementsAre("10.9.0.2 to 10.9.0.1:51821"));
}

TEST_F(OwnersTest, ThePlanTurnsAroundAUdpFlowThatWasFirstSeenAtAReply) {
  StartAgent();
  const auto socket_in = [](const char* node, const char* peer, uint16_t port, uint16_t from_port) {
    Descriptor socket;
    ripplemesh::VisitNode(node, [&] { socket = Connect(peer, port, SOCK_DGRAM, from_port); });
    return socket;
  };
  const Descriptor server = socket_in(kHost, TestNetwork::kClientV4, 4000, Rig::kPort);
  const Descriptor client = socket_in(kOtherHost, TestNetwork::kServerV4, Rig::kPort, 4000);
  ASSERT_EQ(send(server.get(), "ok", 2, 0), 2);
  datapath().Plan(0, 0);
  ASSERT_EQ(send(server.get(), "ok", 2, 0), 2);
  ASSERT_EQ(send(client.get(), "ping", 4, 0), 4);
  ASSERT_TRUE(WatchUntil([&] { return Count(kEventRequest, kSideInbound) != 0; }));
  EXPECT_THAT(Requests(kSideInbound), testing::ElementsAre("10.9.0.1 to 10.9.0.2:8000"));
}

TEST_F(OwnersTest, ADnsAnswerToAQueryOlderThanTheAgentIsNoCall) {
  Descriptor server;
  Descriptor client;
  ripplemesh::VisitNode(kHost, [&] { server = Listen(53, SOCK_DGRAM); });
  ripplemesh::VisitNode(kOtherHost, [&] { client = Connect(TestNetwork::kServerV4, 53, SOCK_DGRAM); });
  ASSERT_EQ(send(client.get(), "ping", 4, 0), 4);
  sockaddr_storage asker{};
  socklen_t bytes = sizeof asker;
  auto* address = reinterpret_cast<sockaddr*>(&asker);
  ASSERT_EQ(recvfrom(server.get(), nullptr, 0, 0, address, &bytes), 0);
  StartAgent();
  ASSERT_EQ(sendto(server.get(), "ok", 2, 0, address, bytes), 2);
  ASSERT_EQ(send(client.get(), "ping", 4, 0), 4);
  ASSERT_TRUE(
      WatchUntil([&] { return !Requests(kSideInbound).empty() || !Requests(kSideOutbound).empty(); }));
  EXPECT_THAT(Requests(kSideOutbound), testing::IsEmpty());
}

TEST_F(OwnersTest, AReusedProcessIdGetsItsNewOwner) {
  Process& first = Start(kHost, "service 8001 7001");
  ASSERT_TRUE(IsCalledBy(7001, "python3:8001"));
  first.Stop();
  std::ofstream("/proc/sys/kernel/ns_last_pid") << first.pid() - 1;
  ASSERT_EQ(Start(kHost, "service 8002 7002").pid(), first.pid());
  Start(kHost, "service 8001 7003");
  EXPECT_TRUE(IsCalledBy(7002, "python3:8002"));
  EXPECT_TRUE(IsCalledBy(7003, "python3:8001"));
  EXPECT_EQ(LastCallerOf(7001), LastCallerOf(7003));
}

TEST_F(OwnersTest, NamesAWorkerByItsUnit) {
  const std::filesystem::path root = "/run/cgroups";
  std::filesystem::create_directories(root);
  ASSERT_EQ(mount("none", root.c_str(), "cgroup2", 0, nullptr), 0);
  const std::string unit = fmt::format("owners-test-{}.service", MonotonicNow());
  std::filesystem::create_directory(root / unit);
  Process& worker = Start(kHost, fmt::format("in_cgroup {} keep_calling 7001", (root / unit).string()));
  EXPECT_TRUE(IsCalledBy(7001, "python3:"));
  const OwnerRecord* owner = LastCallerOf(7001);
  EXPECT_EQ(owner != nullptr ? owner->unit : "", unit);
  worker.Stop();
  std::filesystem::remove(root / unit);
  umount(root.c_str());
}

TEST_F(OwnersTest, ProgramsWhoseNamesDifferOnlyAfter15BytesAreToldApart) {
  Start(kHost, "called kestrel-worker-mail keep_calling 7001");
  Start(kHost, "called kestrel-worker-billing keep_calling 7002");
  EXPECT_TRUE(IsCalledBy(7001, "kestrel-worker-mail:"));
  EXPECT_TRUE(IsCalledBy(7002, "kestrel-worker-billing:"));
}

TEST_F(OwnersTest, NothingIsHeldOnceATenantHasEndedOrWhileAStrangerHasItsPort) {
  StartAgent();
  pb::HostPlan listed;
  listed.add_instances()->add_listeners()->set_port(8001);
  listed.mutable_instances(0)->mutable_on_requests()->set_odds(1);
  translations().SetPlan(listed);
  owners().SetPlan(listed);
  const auto may_hold = [&] {
    pb::HostPlan plan = listed;
    owners().Restrict(plan);
    return plan.instances(0).has_on_requests();
  };
  Start(kOtherHost, "keep_calling 8001 10.9.0.2");
  Process& tenant = Start(kHost, "echo 8001");
  ASSERT_TRUE(WatchUntil([&] { return Count(kEventReply, kSideInbound) > 1; }));
  EXPECT_TRUE(may_hold());
  tenant.Stop();
  EXPECT_TRUE(WatchUntil([&] { return !may_hold(); }));

  Process& stranger = Start(kHost, "called billing service 8001 7001");
  pb::AgentHealth health;
  ASSERT_TRUE(WatchUntil([&] {
    owners().Report(health);
    return !health.strangers().empty();
  }));
  EXPECT_THAT(health.strangers(0), testing::HasSubstr("command: billing"));
  EXPECT_FALSE(may_hold());
  ASSERT_TRUE(IsCalledBy(7001, "billing:8001"));
  EXPECT_THAT(LastCallerOf(7001)->taken, testing::SizeIs(1));
  stranger.Stop();

  Start(kHost, "echo 8001");
  EXPECT_TRUE(WatchUntil(may_hold));
}

TEST_F(OwnersTest, AJobIsNotTheServerForWhichItsParentOpenedAListener) {
  Start(kHost, "launcher 8001 7001");
  EXPECT_TRUE(IsCalledBy(7001, "unknown"));
  Start(kOtherHost, "keep_calling 8001 10.9.0.2");
  EXPECT_TRUE(IsCalledBy(7001, "bash:"));
}

TEST_F(OwnersTest, AConnectionKeepsItsDirectionAfterItsListenerHasClosed) {
  Start(kHost, "publisher 4222");
  Start(kHost, "idle_pool 8001 7001");
  ShellIn(kHost, "until ss -Hltn | grep -q :4222 && ss -Hltn | grep -q :8001; do sleep 0.02; done");
  Start(kOtherHost, "subscriber 8002 4222 10.9.0.2");
  ShellIn(kHost, "while ss -Hltn | grep -q :4222; do sleep 0.02; done");
  std::set<std::pair<uint16_t, Direction>> servers;
  ripplemesh::VisitNode(kHost, [&] {
    for (const auto& [cookie, open] : ListOpenConnections())
      servers.emplace(open.ends.server_port, open.direction);
  });
  EXPECT_THAT(servers, testing::ElementsAre(testing::Pair(4222, Direction::kInbound),
                                            testing::Pair(7001, Direction::kOutbound)));
}

TEST_F(OwnersTest, HalfClosedConnectionsAreListed) {
  const auto open = [&](const char* client, const char* server, uint16_t port, const char* ending) {
    const char* address = server == std::string(kHost) ? TestNetwork::kServerV4 : TestNetwork::kClientV4;
    Start(server, fmt::format("accept_once {} {}", port, ending));
    ShellIn(server, fmt::format("until ss -Hltn | grep -q :{}; do sleep 0.02; done", port));
    Start(client, fmt::format("connect_once {} {} {}", port, address, ending));
    ShellIn(kHost,
            fmt::format("until ss -Htn state fin-wait-2 state close-wait | grep -qw {}; do sleep 0.02; done",
                        port));
  };
  open(kHost, kOtherHost, 4001, "client_shuts_down");
  open(kHost, kOtherHost, 4002, "server_shuts_down");
  open(kOtherHost, kHost, 4003, "client_shuts_down");
  open(kOtherHost, kHost, 4004, "server_shuts_down");
  open(kHost, kHost, 4005, "client_shuts_down");
  open(kHost, kHost, 4006, "server_closes");
  ShellIn(kHost, "while ss -Htn state fin-wait-1 | grep -q .; do sleep 0.02; done");
  std::map<uint16_t, Direction> servers;
  ripplemesh::VisitNode(kHost, [&] {
    for (const auto& [cookie, connection] : ListOpenConnections())
      servers[connection.ends.server_port] = connection.direction;
  });
  using enum Direction;
  EXPECT_EQ(servers,
            (std::map<uint16_t, Direction>{
                {4001, kOutbound}, {4002, kOutbound}, {4003, kInbound}, {4004, kInbound}, {4005, kLocal}}));
}

TEST_F(OwnersTest, AResolversCallingPortIsNotThatOfAnIdleService) {
  StartAgent();
  pb::HostPlan plan;
  plan.add_instances()->add_listeners()->set_port(8001);
  owners().SetPlan(plan);
  Start(kOtherHost, "keep_asking_udp 53 10.9.0.2");
  Start(kHost, "slow_resolver 53 7001 8001");
  ASSERT_TRUE(IsCalledBy(7001, "python3:53/udp"));
  WatchFor(kSecond);
  EXPECT_THAT(CallersOf(7001), testing::ElementsAre("python3:53/udp"));
}

}  // namespace
}  // namespace ripplemap
