// The agent as an operator runs it.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>

#include "mesh/lab/sandbox.h"
#include "plumbing/base/clock.h"
#include "tests/agent/rig/fault_audit.h"
#include "tests/agent/rig/rig.h"
#include "tests/agent/rig/sockets.h"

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
  }
  std::erase_if(all.flows, [](const FlowRecord& flow) { return flow.ends.server_port != Rig::kPort; });
  return all;
}

uint64_t RunLoad(const char* node, Micros duration) {
  const auto load = StartLoad(node, {TestNetwork::kServerV4, Rig::kPort, 1000});
  SleepFor(duration);
  const LoadClient::Totals totals = load->Finish();
  EXPECT_EQ(totals.failed, 0U);
  return totals.answered;
}

// A stall of the machine makes the agent refuse to mark for a while, so no fixed time is sure to have a hold.
uint64_t RunLoadUntilHeld(Rig& rig) {
  uint64_t answered = 0;
  rig.Await("a hold", [&] {
    answered += RunLoad(kClient, kSecond);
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

TEST(AgentProcessTest, ReportsEveryConnectionTrialAndLongLivedFlow) {
  Rig rig;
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
  const uint64_t remote = RunLoadUntilHeld(rig);
  const uint64_t local = RunLoad(kServer, kSecond);
  rig.AwaitSeal();

  const Batch all = Reported(rig);
  EXPECT_FALSE(all.header.seal.value().lossy());
  EXPECT_EQ(std::ranges::count(all.flows, Direction::kInbound, &FlowRecord::direction), remote);
  EXPECT_EQ(std::ranges::count(all.flows, Direction::kLocal, &FlowRecord::direction), local);
  uint64_t marks = 0;
  for (const FlowRecord& flow : all.flows) {
    ASSERT_GE(flow.start, began);
    ASSERT_NE(flow.duration_us, Connection::kStillOpen);
    marks += flow.coin.marked ? 1 : 0;
  }
  for (const ReplyRecord& reply : all.replies) marks += reply.coin.marked ? 1 : 0;
  rig.Await("the last holds to be counted", [&] { return rig.collector().health().holds() >= marks; });
  EXPECT_EQ(marks, rig.collector().health().holds());

  std::set<std::string> census;
  for (const CensusRecord& record : all.census) {
    ASSERT_EQ(record.direction, Direction::kInbound) << "the agent's own connection is not listed";
    census.insert(
        fmt::format("{} {} {}", record.udp ? "udp" : "tcp", record.client.ToString(), record.server_port));
  }
  EXPECT_THAT(census, testing::ElementsAre("tcp fd09::1 8000", "udp 10.9.0.1 53"));
}

TEST(AgentProcessTest, InjectOnlyReportsNothingButTrials) {
  pb::AgentConfig config;
  config.set_inject_only(true);
  Rig rig(TestNetwork::Wire::kEthernet, config);
  rig.collector().SetPlan(Rig::Plan(3000, 0));
  rig.StartAgent();
  RunLoadUntilHeld(rig);
  EXPECT_EQ(rig.agent().Stop(), 0);
  const Batch all = Reported(rig);
  EXPECT_EQ(all.header.source, Source::kInjector);
  EXPECT_FALSE(all.flows.empty());
  for (const FlowRecord& flow : all.flows)
    ASSERT_TRUE(flow.kind == StartKind::kTrialOnly && flow.coin.flipped());
}

TEST(AgentProcessTest, StopsMarkingWithinTwoSecondsOfSilenceAndLosesNoRecord) {
  Rig rig;
  rig.collector().SetPlan(Rig::Plan(3000, 0));
  rig.StartAgent();
  rig.collector().SetSilent(true);
  const Micros silenced = SystemClock().Now();
  const uint64_t requests = RunLoad(kClient, 3 * kSecond);
  rig.collector().SetSilent(false);
  rig.AwaitSeal();
  const Batch all = Reported(rig);
  EXPECT_EQ(all.flows.size(), requests);
  for (const FlowRecord& flow : all.flows) {
    ASSERT_FALSE(flow.coin.flipped() && flow.start > silenced + 2 * kSecond);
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
  rig.StartAgent();
  std::filesystem::remove_all(rig.data_folder());  // as if the second had a data folder of its own
  EXPECT_THAT(FailureOf({}, rig), HasSubstr("another agent is running"));
}

TEST(AgentProcessTest, KeepsItsPromisesOnTheWireThroughFaults) {
  const FaultAuditResult result = RunFaultAudit({.faults = 10, .cpus = 1});
  EXPECT_TRUE(result.Passed()) << result.ToString();
  EXPECT_GT(std::ranges::count(result.wire.holds, false, &ripplemesh::WireHold::reply), 10);
  EXPECT_GT(std::ranges::count(result.wire.holds, true, &ripplemesh::WireHold::reply), 10);
}

TEST(AgentProcessTest, HoldsDrawNoRetransmissionFromClientsThatWaitForACpu) {
  const FaultAuditResult result = RunFaultAudit({.faults = 10, .cpus = 1, .prompt_clients = false});
  EXPECT_EQ(result.wire.disturbed_holds, 0U) << result.ToString();
  EXPECT_EQ(result.load.failed, 0U);
  EXPECT_GT(std::ranges::count(result.wire.holds, true, &ripplemesh::WireHold::reply), 10);
}

}  // namespace
}  // namespace ripplemap
