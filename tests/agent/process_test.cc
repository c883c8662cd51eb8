// The agent as an operator runs it.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>

#include "engine/budget/trial.h"
#include "mesh/lab/sandbox.h"
#include "plumbing/base/clock.h"
#include "plumbing/base/packed_addresses.h"
#include "tests/agent/rig/fault_audit.h"
#include "tests/agent/rig/rig.h"
#include "tests/agent/rig/sockets.h"
#include "tests/main/progress.h"

namespace ripplemap {
namespace {

using ripplemesh::VisitNode;
using testing::HasSubstr;

constexpr const char* kClient = TestNetwork::kClient;
constexpr const char* kServer = TestNetwork::kServer;

// All that the agent has reported, as one batch.
Batch Reported(Rig& rig) {
  Batch all;
  for (const Batch& batch : rig.collector().batches()) {
    all.header = batch.header;
    all.flows.insert(all.flows.end(), batch.flows.begin(), batch.flows.end());
    all.replies.insert(all.replies.end(), batch.replies.begin(), batch.replies.end());
    all.census.insert(all.census.end(), batch.census.begin(), batch.census.end());
    for (ChannelRecord channel : batch.channels) {
      channel.owner += channel.owner == 0 ? 0 : all.owners.size();
      all.channels.push_back(std::move(channel));
    }
    all.owners.insert(all.owners.end(), batch.owners.begin(), batch.owners.end());
  }
  std::erase_if(all.flows, [](const FlowRecord& flow) { return flow.ends.server_port != Rig::kPort; });
  return all;
}

pb::AgentConfig ConnectionsOnly() {
  pb::AgentConfig config;
  config.set_sensor("connections");
  return config;
}

uint64_t RunLoad(const char* node, Micros duration, const std::vector<Answer>& answers = kOneShotAnswers) {
  const auto load = StartLoad(node, {TestNetwork::kServerV4, Rig::kPort, 1000, answers});
  SleepFor(duration);
  const LoadClient::Totals totals = load->Finish();
  EXPECT_EQ(totals.failed, 0U);
  return totals.answered;
}

// A stall of the machine makes the agent refuse to mark for a while, so no fixed time is sure to have a hold.
uint64_t RunLoadUntilHeld(Rig& rig, const std::vector<Answer>& answers = kOneShotAnswers) {
  uint64_t answered = 0;
  rig.AwaitHolds("a hold", [&] {
    answered += RunLoad(kClient, kSecond, answers);
    return rig.collector().health().holds() > 0;
  });
  return answered;
}

std::string FailureOf(std::vector<std::string> prefix, const Rig& rig) {
  for (const std::string& word : rig.AgentCommand()) prefix.push_back(word);
  try {
    return "no failure: " + RunProgram(ripplemesh::CommandInNode(kServer, prefix));
  } catch (const Error& error) {
    return error.what();
  }
}

// Only the server's end lists a reply whose request was sent before the agent had started.
std::set<uint32_t> RepliesToEarlierRequests(const std::vector<Batch>& batches) {
  std::map<uint16_t, std::tuple<SpanId, Offset, bool, uint32_t>> firsts;  // by connection
  for (const Batch& batch : batches) {
    for (const ChannelRecord& channel : batch.channels) {
      if (!channel.inbound || channel.client.IsV4()) continue;
      for (const bool is_reply : {false, true}) {
        for (const Message& message : is_reply ? channel.replies : channel.requests) {
          const std::tuple place(batch.header.piece.span, message.at, is_reply, message.name);
          auto& first = firsts.try_emplace(message.connection, place).first->second;
          first = std::min(first, place);
        }
      }
    }
  }
  std::set<uint32_t> names;
  for (const auto& [connection, first] : firsts) {
    if (const auto& [span, at, is_reply, name] = first; is_reply) names.insert(name);
  }
  return names;
}

// Both ends of a call within the host are in one agent's records, so their names can be compared.
TEST(AgentProcessTest, ReportsEveryMessageWithItsOwnerItsNameAndItsTrial) {
  Rig rig;
  Descriptor resolver;
  VisitNode(kServer, [&] { resolver = Listen(53, SOCK_DGRAM); });
  const auto older_than_agent = StartLoad(kServer, {"::1", Rig::kPort, 500, {Answer::kShort}});
  rig.collector().SetPlan(Rig::Plan(300, 3000));
  rig.StartAgent();
  VisitNode(kClient, [&] { send(Connect(TestNetwork::kServerV4, 53, SOCK_DGRAM).get(), "?", 1, 0); });
  const uint64_t remote = RunLoadUntilHeld(rig, kKeepAliveAnswers) + RunLoad(kClient, kSecond);
  SleepFor(kSecond);
  EXPECT_EQ(older_than_agent->Finish().failed, 0U);
  rig.AwaitSeal();

  const Batch all = Reported(rig);
  std::map<std::string, uint64_t> requests;
  std::map<bool, std::multiset<uint32_t>> local_replies;
  std::vector<Coin> coins;
  for (const ChannelRecord& channel : all.channels) {
    if (channel.server_port == Rig::kCollectorPort) {
      EXPECT_TRUE(channel.inbound) << "the agent's own calls are not listed";
      continue;
    }
    requests[fmt::format("{} {}", channel.client.ToString(), channel.server_port)] += channel.requests.size();
    for (const Trial& trial : channel.trials) coins.push_back(trial.coin);
    if (channel.client.IsV4()) continue;
    for (const Message& reply : channel.replies) local_replies[channel.inbound].insert(reply.name);
    if (channel.owner != 0) {
      EXPECT_EQ(all.owners.at(channel.owner - 1).command, "agent_system_test");
    } else {
      EXPECT_TRUE(channel.requests.empty() || channel.inbound);
    }
  }
  EXPECT_EQ(requests["10.9.0.1 8000"], remote);
  EXPECT_EQ(requests["10.9.0.1 53"], 1U);
  EXPECT_GT(local_replies[true].size(), 100U);
  for (const uint32_t name : RepliesToEarlierRequests(rig.collector().batches()))
    local_replies[true].erase(name);
  EXPECT_EQ(local_replies[true], local_replies[false]);
  for (const ReplyRecord& reply : all.replies) {
    coins.push_back(reply.coin);
    EXPECT_TRUE(reply.ends.client.IsV4() || local_replies[false].contains(reply.name));
  }
  for (const Coin& coin : coins) {
    ASSERT_TRUE(coin.marked ? coin.held_us > coin.hold_us - 10 : coin.held_us == 0) << coin.held_us;
  }
  const uint64_t marks = std::ranges::count(coins, true, &Coin::marked);
  rig.Await("the last holds to be counted", [&] { return rig.collector().health().holds() >= marks; });
  EXPECT_EQ(marks, rig.collector().health().holds());
}

TEST(AgentProcessTest, TellsRefusedConnectionsFromCompletedOnes) {
  Rig rig;
  rig.StartAgent();
  ShellIn(kServer,
          "nft 'table inet f { chain c { type filter hook input priority 0; tcp dport 82 drop; }; }'");
  for (const char* node : {kClient, kServer}) {
    VisitNode(node, [] {
      Connect(TestNetwork::kServerV4, Rig::kPort);
      EXPECT_THROW(Connect(TestNetwork::kServerV4, 81), Error);
    });
    ShellIn(node, "timeout 0.1 bash -c ': </dev/tcp/10.9.0.2/82' || true");
  }
  rig.AwaitSeal();
  std::multiset<std::pair<int, bool>> refused;
  for (const Batch& batch : rig.collector().batches()) {
    for (const FlowRecord& flow : batch.flows) {
      if (flow.ends.server_port != Rig::kCollectorPort) refused.emplace(flow.ends.server_port, flow.refused);
    }
  }
  EXPECT_EQ(refused, (decltype(refused){
                         {81, true}, {81, true}, {82, true}, {82, true}, {8000, false}, {8000, false}}));
}

TEST(AgentProcessTest, RecordsAFailedConnectionWhoseSynNeverLeft) {
  Rig rig;
  rig.StartAgent();
  ShellIn(kServer, "timeout 0.3 bash -c ': </dev/tcp/10.9.0.77/83' || true");
  rig.AwaitSeal();
  int failures = 0;
  int owned = 0;
  for (const Batch& batch : rig.collector().batches()) {
    for (const FlowRecord& flow : batch.flows)
      failures += flow.ends.server_port == 83 && flow.refused && flow.duration_us == 0 ? 1 : 0;
    for (const CensusRecord& entry : batch.census)
      owned += entry.server_port == 83 && entry.owner != 0 ? 1 : 0;
  }
  EXPECT_EQ(failures, 1);
  EXPECT_EQ(owned, 1);
}

// The servers of the failures that are recorded for one attempt.
std::vector<Address> FailuresWithNoRoute(const std::string& server) {
  Rig rig;
  rig.StartAgent();
  ShellIn(kServer, "ip route add unreachable " + server);
  ShellIn(kServer, fmt::format("! bash -c ': </dev/tcp/{}/83'", server));
  VisitNode(kServer, [] {
    Connect(TestNetwork::kServerV4, Rig::kPort);
    Connect(TestNetwork::kServerV6, Rig::kPort);
    Listen(84);
  });
  rig.AwaitSeal();
  std::vector<Address> failed;
  size_t owned = 0;
  for (const Batch& batch : rig.collector().batches()) {
    for (const FlowRecord& flow : batch.flows) {
      if (flow.kind != StartKind::kFailure) continue;
      EXPECT_EQ(flow.ends.server_port, 83);
      failed.push_back(flow.ends.server);
    }
    for (const CensusRecord& entry : batch.census)
      owned += entry.server_port == 83 && entry.owner != 0 ? 1 : 0;
  }
  EXPECT_EQ(owned, failed.size());
  return failed;
}

TEST(AgentProcessTest, RecordsAConnectionWithNoRouteAsFailed) {
  EXPECT_EQ(FailuresWithNoRoute("10.9.0.77"), std::vector{Address::FromV4(0x0a09004d)});
}

TEST(AgentProcessTest, RecordsAnIpv6ConnectionWithNoRouteAsFailed) {
  EXPECT_EQ(FailuresWithNoRoute("fd09::1:1:1:77"), std::vector{Address::Parse("fd09::1:1:1:77").value()});
}

TEST(AgentProcessTest, ReportsEveryConnectionAndLongLivedFlow) {
  Rig rig(TestNetwork::Wire::kEthernet, ConnectionsOnly());
  Descriptor resolver;
  VisitNode(kServer, [&] { resolver = Listen(53, SOCK_DGRAM); });
  Descriptor older_than_agent;
  Descriptor datagrams;
  VisitNode(kClient, [&] {
    older_than_agent = Connect(TestNetwork::kServerV6, Rig::kPort);
    datagrams = Connect(TestNetwork::kServerV4, 53, SOCK_DGRAM);
  });
  rig.collector().SetPlan(Rig::Plan(3000, 3000));
  rig.StartAgent();
  SleepFor(kSpanLength - SystemClock().Now() % kSpanLength);
  const Micros began = SystemClock().Now();
  send(datagrams.get(), "?", 1, 0);
  const uint64_t remote = RunLoad(kClient, kSecond);
  const uint64_t local = RunLoad(kServer, kSecond);
  rig.AwaitSeal();

  const Batch all = Reported(rig);
  EXPECT_FALSE(all.header.seal.value().lossy());
  EXPECT_EQ(std::ranges::count(all.flows, Direction::kInbound, &FlowRecord::direction), remote);
  EXPECT_EQ(std::ranges::count(all.flows, Direction::kLocal, &FlowRecord::direction), local);
  for (const FlowRecord& flow : all.flows) {
    ASSERT_GE(flow.start, began);
    ASSERT_NE(flow.duration_us, FlowRecord::kStillOpen);
  }

  std::set<std::string> census;
  for (const CensusRecord& record : all.census) {
    ASSERT_EQ(record.direction, Direction::kInbound) << "the agent's own connection is not listed";
    census.insert(
        fmt::format("{} {} {}", record.udp ? "udp" : "tcp", record.client.ToString(), record.server_port));
  }
  EXPECT_THAT(census, testing::ElementsAre("tcp fd09::1 8000", "udp 10.9.0.1 53"));
}

TEST(AgentProcessTest, AnExemptHostReportsItsAddresses) {
  Rig rig;
  pb::HostPlan plan = Rig::Plan(0, 0);
  plan.set_spared_clients(PackAddresses({Address::Parse("127.0.0.1").value()}));
  rig.collector().SetPlan(plan);
  rig.StartAgent();
  const auto reported = [&] { return UnpackAddresses(rig.collector().health().exempt_addresses()); };
  ShellIn(kServer, "ip address add 10.9.0.99/24 dev wire");
  rig.Await("the new address",
            [&] { return std::ranges::count(reported(), Address::Parse("10.9.0.99")) == 1; });
  EXPECT_TRUE(std::ranges::none_of(reported(), &Address::IsLoopback));
  ShellIn(kServer, "for i in $(seq 300); do echo address add fd77::$i dev wire nodad; done | ip -batch -");
  rig.Await("all of many addresses", [&] { return reported().size() > 300; });
}

TEST(AgentProcessTest, AnExemptHostReportsTheAddressesFromWhichItsContainersCall) {
  Rig rig;
  AddBridgedContainer();
  pb::HostPlan plan = Rig::Plan(0, 0);
  plan.set_spared_clients(PackAddresses({Address::Parse("127.0.0.1").value()}));
  rig.collector().SetPlan(plan);
  rig.StartAgent();
  const auto load = StartLoad("box", {"172.17.0.1", Rig::kPort, 100});
  rig.Await("the container's address", [&] {
    return std::ranges::count(UnpackAddresses(rig.collector().health().exempt_addresses()),
                              Address::Parse("172.17.0.2")) == 1;
  });
  EXPECT_EQ(load->Finish().failed, 0U);
  RunProgram({"ip", "netns", "delete", "box"});
}

TEST(AgentProcessTest, AnExemptHostReportsTheSourcesThatLeaveItThoughNoInterfaceHasThem) {
  Rig rig;
  AddBridgedContainer();
  ShellIn(kServer,
          "ip link add link wire name second netns box type macvlan && sysctl -qw net.ipv4.ip_forward=1 && "
          "nft 'table ip n { chain c { type nat hook postrouting priority 100; "
          "udp dport 91 snat to 10.9.5.1; udp dport 92 snat to 10.9.5.2; }; }'");
  ShellIn("box",
          "ip address add 10.8.0.5/24 dev second && ip link set second up && ip route replace default via "
          "172.17.0.1 && "
          "ip neigh add 10.8.0.1 lladdr 52:54:00:00:00:09 dev second");
  pb::HostPlan plan = Rig::Plan(0, 0);
  plan.set_spared_clients(PackAddresses({Address::Parse("127.0.0.1").value()}));
  rig.collector().SetPlan(plan);
  rig.StartAgent();
  const auto expect_told = [&](const char* node, const char* to, uint16_t port, const char* source) {
    rig.Await(source, [&] {
      VisitNode(node, [&] { send(Connect(to, port, SOCK_DGRAM).get(), "?", 1, 0); });
      return std::ranges::count(UnpackAddresses(rig.collector().health().exempt_addresses()),
                                Address::Parse(source)) > 0;
    });
  };
  expect_told(kServer, TestNetwork::kClientV4, 91, "10.9.5.1");
  expect_told("box", TestNetwork::kClientV4, 92, "10.9.5.2");
  expect_told("box", "10.8.0.1", 93, "10.8.0.5");
  RunProgram({"ip", "netns", "delete", "box"});
}

TEST(AgentProcessTest, WithInjectOnlyItRecordsNothingButItsSwaps) {
  pb::AgentConfig config;
  config.set_inject_only(true);
  Rig rig(TestNetwork::Wire::kEthernet, config);
  pb::HostPlan plan = Rig::Plan(3000, 0);
  pb::InstancePlan& instance = *plan.mutable_instances(0);
  instance.set_allocated_swap(instance.release_on_requests());
  instance.mutable_swap()->set_share(kTrialChanceScale);
  rig.collector().SetPlan(plan);
  rig.StartAgent();
  const bool could_hold = rig.AwaitMarking();
  const uint64_t requests = RunLoad(kClient, 3 * kSecond);
  rig.AwaitSeal();
  EXPECT_TRUE(rig.collector().health().inject_only());
  const Batch all = Reported(rig);
  EXPECT_EQ(all.header.source, Source::kInjector);
  EXPECT_EQ(all.flows.size() + all.channels.size() + all.census.size(), 0U);
  const auto opens = [](const ReplyRecord& record) { return record.swap && record.reply_after_us > 0; };
  EXPECT_TRUE(std::ranges::all_of(all.replies, opens));
  const auto held = [](const ReplyRecord& record) { return record.coin.odds == kOddsOfSwap; };
  const uint64_t holds = std::ranges::count_if(all.replies, held);
  EXPECT_LE(50 * holds, requests);
  EXPECT_LE(all.replies.size(), requests);
  if (could_hold && (holds == 0 || all.replies.size() < requests))
    BlameStallsOrFail(fmt::format("swaps or records, beyond {} and {}", holds, all.replies.size()),
                      rig.log());
}

TEST(AgentProcessTest, StopsMarkingWithinTwoSecondsOfSilenceAndLosesNoRecord) {
  pb::AgentConfig config;
  config.set_whole_records(true);
  Rig rig(TestNetwork::Wire::kEthernet, config);
  rig.collector().SetPlan(Rig::Plan(3000, 0));
  rig.StartAgent();
  rig.AwaitMarking();
  rig.collector().SetSilent(true);
  const Micros silenced = SystemClock().Now();
  const uint64_t requests = RunLoad(kClient, 3 * kSecond);
  rig.collector().SetSilent(false);
  rig.AwaitSeal();
  const Batch all = Reported(rig);
  EXPECT_EQ(all.flows.size(), requests);
  for (const Batch& batch : rig.collector().batches()) {
    for (const ChannelRecord& channel : batch.channels) {
      for (const Trial& trial : channel.trials)
        ASSERT_LE(SpanStart(batch.header.piece.span) + trial.at, silenced + 2 * kSecond);
    }
  }
}

TEST(AgentProcessTest, LeavesTheHostAsItFoundItEvenAfterAKill) {
  const auto state = [] {
    return ShellIn(kServer, "ip -o link | cut -d: -f2; tc qdisc; bpftool net; ip route");
  };
  Rig rig;
  const std::string before = state();
  rig.StartAgent();
  rig.agent().Signal(SIGKILL);
  rig.StartAgent();
  EXPECT_THAT(rig.AgentLog(), testing::Not(HasSubstr("level=warning")));
  EXPECT_EQ(rig.agent().Stop(), 0);
  EXPECT_EQ(state(), before);
}

TEST(AgentProcessTest, WithoutCapSysAdminItTakesOverButWaitsOutTheUnknownMinute) {
  Rig rig;
  rig.StartAgent();
  rig.agent().Signal(SIGKILL);
  rig.LaunchAgent({"setpriv", "--bounding-set=-all,+net_admin,+bpf,+perfmon"});
  rig.Await("the wait",
            [&] { return rig.collector().health().why_not_marking().starts_with("waiting out"); });
  EXPECT_EQ(rig.agent().Stop(), 0);
}

TEST(AgentProcessTest, SaysWhyItCannotStart) {
  Rig rig;
  EXPECT_THAT(FailureOf({"setpriv", "--bounding-set=-all,+bpf"}, rig),
              HasSubstr("needs root, or else CAP_NET_ADMIN, CAP_PERFMON"));
  EXPECT_THAT(FailureOf({"unshare", "--time", "--monotonic=60", "--fork"}, rig), HasSubstr("time namespace"));
  rig.StartAgent();
  std::filesystem::remove_all(rig.data_folder());  // as if the second had a data folder of its own
  EXPECT_THAT(FailureOf({}, rig), HasSubstr("another agent is running"));
}

TEST(AgentProcessTest, KeepsItsPromisesOnTheWireThroughFaults) {
  const FaultAuditResult result = RunFaultAudit({.faults = 10, .cpus = 1});
  EXPECT_TRUE(result.Passed()) << result.ToString();
  if (result.stalled) return;
  EXPECT_GT(std::ranges::count(result.wire.holds, false, &ripplemesh::WireHold::reply), 10);
  EXPECT_GT(std::ranges::count(result.wire.holds, true, &ripplemesh::WireHold::reply), 10);
}

// One request a connection. On one that stays open, Linux resends the tail of a reply to such a client even
// when nothing is held, so a retransmission there would prove nothing.
TEST(AgentProcessTest, HoldsDrawNoRetransmissionFromClientsThatWaitForACpu) {
  const FaultAuditResult result =
      RunFaultAudit({.faults = 10, .cpus = 1, .prompt_clients = false, .keep_alive = false});
  EXPECT_EQ(result.wire.disturbed_holds, 0U) << result.ToString();
  EXPECT_EQ(result.load.failed, 0U);
  if (result.stalled) return;
  EXPECT_GT(std::ranges::count(result.wire.holds, true, &ripplemesh::WireHold::reply), 10);
}

// Such clients draw resends by themselves, but a hold that ends on time must leave
// them a moment to acknowledge.
TEST(AgentProcessTest, NoHoldByItselfDrawsARetransmissionOnAConnectionThatStaysOpen) {
  constexpr Micros kOnTime = kLongestHoldUs + 500;
  constexpr Micros kMoment = 100;
  const FaultAuditResult result = RunFaultAudit({.faults = 10, .cpus = 1, .prompt_clients = false});
  const auto is_by_hold = [&](const ripplemesh::Resend& resend) {
    return resend.held > 0 && resend.held <= kOnTime && resend.again - resend.first < kMoment;
  };
  EXPECT_EQ(std::ranges::count_if(result.wire.resends, is_by_hold), 0) << result.ToString();
  EXPECT_EQ(result.wire.unexplained_overruns, 0U) << result.ToString();
  EXPECT_EQ(result.load.failed, 0U);
  if (result.stalled) return;
  EXPECT_GT(std::ranges::count(result.wire.holds, true, &ripplemesh::WireHold::reply), 10);
}

}  // namespace
}  // namespace ripplemap
