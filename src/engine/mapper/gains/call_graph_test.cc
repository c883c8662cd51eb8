#include "engine/mapper/gains/call_graph.h"

#include <gtest/gtest.h>

namespace ripplemap {
namespace {

enum : ServiceId { kWeb, kBroker, kWorker, kDatabase };

Ways WaysToDatabase(const std::vector<ServiceId>& workers_callees) {
  pb::HostPulses pulses;
  for (const ServiceId caller : {kWeb, kWorker}) {
    pb::HostPulses::Calls& calls = *pulses.add_calls();
    calls.add_callers(caller);
    for (const ServiceId callee :
         caller == kWeb ? std::vector<ServiceId>{kBroker, kDatabase} : workers_callees) {
      calls.add_callees(callee);
      calls.add_counts(10'000);
      calls.mutable_holdable()->Resize(2 * calls.callees_size(), 1);
    }
  }
  for (const ServiceId service : {kWeb, kBroker, kDatabase}) {
    pb::HostPulses::Clients& clients = *pulses.add_clients();
    clients.set_service(service);
    for (auto* list : {clients.mutable_hosts(), clients.mutable_requests(), clients.mutable_held()})
      list->Add(1);
  }
  CallGraph graph;
  for (Micros now = kDay; now < kDay + 10 * kMinute; now += kMinute) {
    graph.ForgetOld(now);
    graph.Add(0, pulses, now);
  }
  const std::vector<Dependent::Candidate> reached = graph.Reach(kWeb);
  return std::ranges::find(reached, kDatabase, &Dependent::Candidate::service)->ways;
}

TEST(CallGraph, AnotherClientOfACalleeMayBeAWorkerThatIsWaitedFor) {
  const Ways ways = WaysToDatabase({kBroker, kDatabase});
  EXPECT_TRUE(ways.unlisted);
  EXPECT_NEAR(ways.share, 0.5, 0.05);
}

TEST(CallGraph, AClientOfTheDependencyAloneIsNoWayToIt) {
  const Ways ways = WaysToDatabase({kDatabase});
  EXPECT_FALSE(ways.unlisted);
  EXPECT_EQ(ways.share, 0);
}

TEST(CallGraph, AnOldCallThatIsToldALittleLaterIsNoNewOne) {
  pb::HostPulses pulses;
  pb::HostPulses::Calls& calls = *pulses.add_calls();
  calls.add_callers(kWeb);
  calls.add_callees(kDatabase);
  calls.add_quiet_spans(0);
  CallGraph graph;
  const auto is_new = [&](Micros now, Micros quiet) {
    calls.set_quiet_spans(0, quiet / kSpanLength);
    graph.Add(0, pulses, now);
    return graph.ChainSince(kWeb, kDatabase, kDay + kSecond, [](auto...) { return true; }) ==
           CallGraph::Chain::kMade;
  };
  EXPECT_FALSE(is_new(kDay, 0));
  EXPECT_FALSE(is_new(kDay + 5 * kMinute + 10 * kSecond, 5 * kMinute));
  EXPECT_TRUE(is_new(kDay + 6 * kMinute, kMinute));
}

}  // namespace
}  // namespace ripplemap
