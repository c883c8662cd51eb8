#include <gmock/gmock.h>

#include <set>

#include "mesh/sim/traffic/injectors.h"
#include "mesh/sim/traffic/test_support.h"

namespace ripplemesh::sim {
namespace {

using ripplemap::Coin;
using ripplemap::Micros;
using ripplemap::Sensor;
using testing::ElementsAre;

// a answers after 1 ms, and then calls b.
Mesh ReplyThenCall(double rate) {
  return TestMesh(OneEndpoint('a', "h1", R"({"work": {"median_ms": 1}}, {"reply": true},
                                            {"calls": [{"to": "b/e"}]})") +
                      "," + OneEndpoint('b', "h2", ""),
                  CallsA(rate));
}

Mesh OneService(double rate, std::string_view more = "") {
  return TestMesh(OneEndpoint('a', "h1", "", more), CallsA(rate));
}

// Leaves out the calls that the end of the records cut short.
std::vector<HostRecords> RecordTrials(const Mesh& mesh, const TestRules& rules, int spans = 4,
                                      const TrafficOptions& options = IdealMachines()) {
  Network network(mesh, options);
  PlanTrials(mesh, network, rules);
  std::vector<HostRecords> hosts = Record(mesh, network, spans);
  for (HostRecords& host : hosts) {
    for (std::vector<Exchange>* list : {&host.inbound, &host.outbound}) {
      while (!list->empty() && list->back().duration_us == Exchange::kUnanswered) list->pop_back();
    }
  }
  return hosts;
}

std::vector<Micros> Marks(const std::vector<Exchange>& exchanges, Coin Exchange::*coin = &Exchange::coin) {
  std::vector<Micros> starts;
  for (const Exchange& exchange : exchanges) {
    if ((exchange.*coin).marked) starts.push_back(exchange.start);
  }
  return starts;
}

TEST(Injectors, AHeldRequestDelaysItsReplyAndItsCallsButNotItsRecord) {
  const auto hosts = RecordTrials(ReplyThenCall(100), {.on_requests = 0.5});
  EXPECT_GT(Marks(hosts[1].inbound).size(), 30);
  std::set<uint32_t> lengths;
  for (size_t i = 0; i < hosts[1].inbound.size(); ++i) {
    const Exchange& request = hosts[1].inbound[i];
    const uint32_t hold = request.coin.marked ? request.coin.hold_us : 0;
    ASSERT_EQ(request.coin.held_us, hold);
    ASSERT_EQ(request.start, hosts[0].outbound[i].start + 300);
    ASSERT_EQ(request.duration_us, 1000 + hold);
    ASSERT_EQ(hosts[1].outbound[i].start, request.start + 1000 + hold);
    if (request.coin.flipped()) lengths.insert(request.coin.hold_us);
  }
  EXPECT_THAT(lengths, ElementsAre(1250, 1500, 1750));
}

TEST(Injectors, AHeldReplyDelaysOnlyWhatTheClientSees) {
  for (const Sensor sensor : {Sensor::kOwners, Sensor::kConnections}) {
    const auto hosts = RecordTrials(WithSensor(sensor, ReplyThenCall(100)), {.on_replies = 0.5});
    size_t delayed = 0;
    for (size_t i = 0; i < hosts[0].outbound.size(); ++i) {
      const Exchange& call = hosts[0].outbound[i];
      delayed += call.reply_coin.marked && call.duration_us == 1400U + call.reply_coin.hold_us ? 1 : 0;
      ASSERT_EQ(hosts[1].outbound[i].start, call.start + 1300);
    }
    EXPECT_GT(delayed, 30);
  }
}

TEST(Injectors, RequestsBehindAHeldOneWaitAndArePaidFor) {
  Mesh mesh = OneService(2000, R"("multiplex": true,)");
  std::get<CallsStep>(mesh.clients[0].steps[0]).calls[0].reuse = 1;
  const std::vector<Exchange> requests = RecordTrials(mesh, {.on_requests = 0.5}, 36)[1].inbound;
  Micros released = 0;
  size_t waited = 0;
  size_t cut = 0;
  for (const Exchange& request : requests) {
    if (request.coin.marked) released = request.start + request.coin.hold_us;
    // One that counts as a request may find the budget spent, and then ends the hold.
    if (request.start < released && request.duration_us == 0) {
      released = request.start;
      ++cut;
    }
    waited += request.start < released ? 1 : 0;
    if (request.duration_us == Exchange::kUnanswered) continue;  // its reply merged with another
    ASSERT_EQ(request.start + request.duration_us, std::max(request.start, released));
  }
  EXPECT_GT(waited, 2 * Marks(requests).size());
  EXPECT_LE(waited * 50, requests.size());
  EXPECT_GT(Marks(requests).size(), 5 + 10 * cut);
}

TEST(Injectors, ACallEarnsOnceAndIsHeldOnceHoweverManyTurnsItTakes) {
  const auto hosts =
      RecordTrials(OneService(100, R"("handshake_turns": 2,)"), {.on_requests = 0.1, .on_replies = 0.1}, 11);
  std::multiset<Micros> calls;
  for (const Micros start : Marks(hosts[1].inbound)) calls.insert(start / 10'000);
  for (const Micros start : Marks(hosts[0].outbound, &Exchange::reply_coin)) calls.insert(start / 10'000);
  size_t held = 0;
  for (const Micros call : calls) {
    ASSERT_EQ(calls.count(call), 1);
    ASSERT_LE(50 * ++held, call + 1);
  }
  EXPECT_GT(held, 90);
}

TEST(Injectors, EachConnectionOfABusyPoolEarnsOneRequestInEachLongestOne) {
  constexpr int kSpans = 120;
  const auto holds_a_minute = [](double rate, double work_ms) {
    Mesh mesh = TestMesh(OneEndpoint('a', "h1", fmt::format(R"({{"work": {{"median_ms": {}}}}})", work_ms)),
                         CallsA(rate));
    std::get<CallsStep>(mesh.clients[0].steps[0]).calls[0].reuse = 1;
    return static_cast<double>(Marks(RecordTrials(mesh, {.on_requests = 0.5}, kSpans)[1].inbound).size()) *
           12 / kSpans;
  };
  // With 100 ms, a connection can earn 12 holds a minute. Each minute loses what is left of the last one.
  EXPECT_NEAR(holds_a_minute(400, 1), 10.7, 1);
  // The pool's less busy connections often break their pace, and each break begins a conversation.
  EXPECT_NEAR(holds_a_minute(400, 11), 45, 3);
}

TEST(Injectors, NoClientHasOverTwoPercentOfItsCallsHeld) {
  Mesh mesh = OneService(2000);
  mesh.clients.push_back(mesh.clients[0]);
  mesh.clients[1].hosts = {2};
  mesh.clients[1].rate = 50;
  const std::vector<Exchange> calls = RecordTrials(mesh, {.on_replies = 0.5})[2].outbound;
  EXPECT_LE(Marks(calls, &Exchange::reply_coin).size() * 50, calls.size());
}

TEST(Injectors, RequestsOutsideTheShareEarnBudgetTooAndARuleMayUseLess) {
  const auto held_share = [](uint32_t budget_ppm) {
    const std::vector<Exchange> requests =
        RecordTrials(OneService(4000), {.on_requests = 0.5, .share = 0.125, .budget_ppm = budget_ppm})[1]
            .inbound;
    return static_cast<double>(Marks(requests).size()) / static_cast<double>(requests.size());
  };
  EXPECT_NEAR(held_share(0), 0.018, 0.001);  // one hold in 17 is left unspent
  EXPECT_NEAR(held_share(5000), 0.0048, 0.0002);
}

TEST(Injectors, QuietCallersOfDifferentSizesEarnApart) {
  std::string services =
      OneEndpoint('a', "h1", R"({"calls": [{"to": "b/e"}, {"to": "c/e"}, {"to": "d/e"}]})");
  for (const char caller : {'b', 'c', 'd'}) {
    services += "," + OneEndpoint(caller, "h2", R"({"calls": [{"to": "w/e"}, {"to": "x/e"}, {"to": "y/e"},
                                                              {"to": "z/e"}]})");
  }
  for (const char store : {'w', 'x', 'y', 'z'}) services += "," + OneEndpoint(store, "h3", "");
  // A hold takes 50 requests in a minute, and each caller sends 40.
  const auto holds = [&](bool mixed_sizes) {
    TrafficOptions options = IdealMachines();
    options.realism.mixed_sizes = mixed_sizes;
    const Mesh mesh = TestMesh(services, CallsA(40.0 / 60));
    return Marks(RecordTrials(mesh, {.on_requests = 0.5}, 240, options)[3].inbound).size();
  };
  EXPECT_GT(holds(true), 0);
  EXPECT_LT(holds(true), holds(false) * 9 / 10);
}

TEST(Injectors, HoldsEndLateAndTheKernelTimesThemNearly) {
  TrafficOptions options = IdealMachines();
  options.physics.release = Physics().release;
  options.physics.untimed = Physics().untimed;
  size_t holds = 0;
  const auto hosts = RecordTrials(OneService(1000), {.on_requests = 0.5}, 2, options);
  for (const Exchange& request : hosts[1].inbound) {
    if (!request.coin.marked) continue;
    ++holds;
    ASSERT_NEAR(request.duration_us - request.coin.hold_us, 105, 66);
    ASSERT_NEAR(request.duration_us - request.coin.held_us, 33, 27);
  }
  EXPECT_GT(holds, 150);
}

TEST(Injectors, APlaceboLogsMarksAndLeavesTheTrafficAsItWas) {
  const Mesh mesh = ReplyThenCall(100);
  const auto plain = Record(mesh, 4, {});
  const auto placebo = RecordTrials(mesh, {.on_requests = 0.01, .on_replies = 0.05}, 4, {.placebo = true});
  EXPECT_GT(Marks(placebo[1].inbound).size(), 5);
  EXPECT_GT(Marks(placebo[0].outbound, &Exchange::reply_coin).size(), 5);
  for (size_t i = 0; i < placebo[0].outbound.size(); ++i) {
    ASSERT_EQ(placebo[0].outbound[i].duration_us, plain[0].outbound[i].duration_us);
    ASSERT_LT(placebo[0].outbound[i].reply_coin.held_us, 60);
  }
}

TEST(Injectors, ANewPlanReplacesEveryRule) {
  const Mesh mesh = ReplyThenCall(1000);
  Network network(mesh, IdealMachines());
  PlanTrials(mesh, network, {.on_requests = 0.005, .on_replies = 0.005});
  network.AdvanceTo(FromSeconds(2));
  ripplemap::pb::HostPlan empty;
  empty.set_host(1);
  network.Apply(empty);
  const auto hosts = Record(mesh, network, 1);
  for (size_t i = 2000; i < hosts[1].outbound.size(); ++i) {
    ASSERT_FALSE(hosts[1].inbound[i].coin.flipped() || hosts[1].outbound[i].coin.flipped() ||
                 hosts[0].outbound[i].reply_coin.flipped());
  }
}

TEST(Injectors, AScheduleHoldsAllInItsWindowsWithinTheBudget) {
  struct LastOfEachSecond : HoldSchedule {
    bool WantsHold(ripplemap::ServiceId, ripplemap::HostId, Micros now) const override {
      return now % ripplemap::kSecond >= 990'000;
    }
  } schedule;
  TrafficOptions options = IdealMachines();
  options.hold_schedule = &schedule;
  const auto hosts = Record(ReplyThenCall(1000), 1, options);
  for (const Exchange& request : hosts[1].inbound) {
    ASSERT_EQ(request.coin.marked, request.start % ripplemap::kSecond >= 990'000);
  }
}

}  // namespace
}  // namespace ripplemesh::sim
