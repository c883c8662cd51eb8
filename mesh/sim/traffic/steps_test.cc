// Cases computed by hand. On ideal machines a request is read 300 us after its connect, and its reply
// takes 100 us more.
#include <gmock/gmock.h>

#include <set>

#include "mesh/sim/traffic/test_support.h"

namespace ripplemesh::sim {
namespace {

using ripplemap::Micros;
using ripplemap::Sensor;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr double kOnceASpan = 0.2;
constexpr std::string_view kOneMs = R"({"work": {"median_ms": 1}})";

std::vector<std::pair<Micros, uint32_t>> Times(const std::vector<Exchange>& exchanges) {
  std::vector<std::pair<Micros, uint32_t>> times;
  for (const Exchange& exchange : exchanges) times.emplace_back(exchange.start, exchange.duration_us);
  return times;
}

// a, on h1, has these steps. b on h2 takes 1 ms, and c on h3 takes 3 ms.
Mesh ThreeServices(std::string_view steps, std::string_view more = "", double rate = kOnceASpan) {
  return TestMesh(OneEndpoint('a', "h1", steps, more) + "," + OneEndpoint('b', "h2", kOneMs) + "," +
                      OneEndpoint('c', "h3", R"({"work": {"median_ms": 3}})"),
                  CallsA(rate));
}

TEST(Steps, BothEndsRecordARequestUnderOneName) {
  const auto hosts = Record(ThreeServices(kOneMs));
  ASSERT_THAT(Times(hosts[0].outbound), ElementsAre(Pair(0, 1400)));
  ASSERT_THAT(Times(hosts[1].inbound), ElementsAre(Pair(300, 1000)));
  EXPECT_EQ(hosts[0].outbound[0].peer, 1);
  EXPECT_EQ(hosts[1].inbound[0].peer, 0);
  EXPECT_EQ(hosts[1].inbound[0].name, hosts[0].outbound[0].name);
}

TEST(Steps, AnotherSiteCostsTwoOfItsRoundTrips) {
  const auto hosts = Record(TestMesh(OneEndpoint('a', "h4", kOneMs), CallsA(kOnceASpan)));
  EXPECT_THAT(Times(hosts[0].outbound), ElementsAre(Pair(0, 21'000)));
  EXPECT_THAT(Times(hosts[4].inbound), ElementsAre(Pair(15'000, 1000)));
}

TEST(Steps, ALocalCallIsBothInboundAndOutbound) {
  const auto hosts = Record(TestMesh(OneEndpoint('a', "h0", kOneMs), CallsA(kOnceASpan)));
  EXPECT_THAT(Times(hosts[0].outbound), ElementsAre(Pair(0, 1100)));
  ASSERT_THAT(Times(hosts[0].inbound), ElementsAre(Pair(75, 1000)));
  EXPECT_EQ(hosts[0].inbound[0].peer, 0);
}

TEST(Steps, AGroupEndsWithItsSlowestCall) {
  const auto hosts = Record(ThreeServices(R"({"calls": [{"to": "c/e"}, {"to": "b/e"}]})"));
  EXPECT_THAT(Times(hosts[1].outbound), ElementsAre(Pair(300, 1400), Pair(300, 3400)));
  EXPECT_THAT(Times(hosts[0].outbound), ElementsAre(Pair(0, 3800)));
}

TEST(Steps, RepeatsAndStepsFollowEachOther) {
  const auto hosts =
      Record(ThreeServices(R"({"calls": [{"to": "b/e", "count": 2}]}, {"calls": [{"to": "c/e"}]})"));
  EXPECT_THAT(Times(hosts[1].outbound), ElementsAre(Pair(300, 1400), Pair(1700, 1400), Pair(3100, 3400)));
}

TEST(Steps, ACallNotWaitedForGoesOnAlone) {
  const auto hosts = Record(ThreeServices(R"({"calls": [{"to": "c/e", "wait": false, "count": 2}]})"));
  EXPECT_THAT(Times(hosts[0].outbound), ElementsAre(Pair(0, 400)));
  EXPECT_THAT(Times(hosts[1].outbound), ElementsAre(Pair(300, 3400), Pair(3700, 3400)));
}

TEST(Steps, StepsAfterTheReplyKeepTheWorker) {
  const Mesh mesh = ThreeServices(R"({"reply": true}, {"calls": [{"to": "c/e"}]})", R"("workers": 1,)", 1000);
  const auto times = Times(Record(mesh)[0].outbound);
  EXPECT_THAT(std::vector(times.begin(), times.begin() + 3),
              ElementsAre(Pair(0, 400), Pair(1000, 2800), Pair(2000, 5200)));
}

TEST(Steps, ABatchLetsGoOnItsTicks) {
  const auto hosts = Record(ThreeServices(R"({"batch_ms": 10}, {"calls": [{"to": "b/e"}]})", "", 1000));
  const std::vector<Exchange>& calls = hosts[1].outbound;
  ASSERT_GT(calls.size(), 4900);
  for (size_t i = 0; i + 10 < calls.size(); ++i) {
    ASSERT_EQ(calls[i + 10].start - calls[i].start, 10'000);
    ASSERT_EQ((calls[i].start - calls[0].start) % 10'000, 0);
  }
}

TEST(Steps, ACallExistsOnlyInItsTime) {
  const auto hosts = Record(ThreeServices(R"({"calls": [{"to": "b/e", "from_s": 1, "until_s": 3}]})", "", 1));
  EXPECT_THAT(Times(hosts[1].outbound), ElementsAre(Pair(1'000'300, 1400), Pair(2'000'300, 1400)));
}

TEST(Steps, AClosedClientStartsAgainWhenItsRunEnds) {
  const auto hosts = Record(TestMesh(OneEndpoint('a', "h1", R"({"work": {"median_ms": 0.6}})"),
                                     R"({"name": "loop", "hosts": ["h0", "h2"], "arrivals": "closed",
                                         "users": 3, "steps": [{"calls": [{"to": "a/e"}]}]})"));
  EXPECT_EQ(hosts[0].outbound.size(), 10'000);
  EXPECT_EQ(hosts[2].outbound.size(), 5000);
}

TEST(Handshakes, EachTurnLooksLikeARequest) {
  const auto hosts = Record(ThreeServices(kOneMs, R"("handshake_turns": 2,)"));
  EXPECT_THAT(Times(hosts[0].outbound), ElementsAre(Pair(0, 400), Pair(400, 200), Pair(600, 1200)));
  EXPECT_THAT(Times(hosts[1].inbound), ElementsAre(Pair(300, 0), Pair(500, 0), Pair(700, 1000)));
  EXPECT_EQ(hosts[1].inbound[0].port, hosts[1].inbound[2].port);
}

TEST(Pools, APooledCallIsRecordedAndNeedsNoHandshake) {
  Mesh mesh = ThreeServices(R"({"calls": [{"to": "b/e", "reuse": 1}]})");
  mesh.services[1].handshake_turns = 2;
  const auto hosts = Record(mesh, 2);
  EXPECT_THAT(Times(hosts[1].outbound), ElementsAre(Pair(300, 1200), Pair(5'000'300, 1200)));
  ASSERT_EQ(hosts[1].last.other.size(), 1);
  EXPECT_THAT(hosts[1].last.owners[hosts[1].last.other[0].owner].services, ElementsAre(0));
}

TEST(Pools, ACallHasThePortOfTheConnectionThatItBorrows) {
  // Calls come every 10 ms and take 25, so three are in flight at once.
  Mesh mesh = TestMesh(OneEndpoint('a', "h1", R"({"work": {"median_ms": 25}})"), CallsA(100));
  std::get<CallsStep>(mesh.clients[0].steps[0]).calls[0].reuse = 1;
  const auto count_ports = [&](bool pool_ports) {
    TrafficOptions options = IdealMachines();
    options.realism.pool_ports = pool_ports;
    const auto hosts = Record(mesh, 1, options);
    std::set<uint16_t> ports;
    for (const Exchange& request : hosts[1].inbound) ports.insert(request.port);
    return ports.size();
  };
  EXPECT_EQ(count_ports(true), 3);
  EXPECT_GT(count_ports(false), 450);
}

TEST(Multiplexing, RequestsWithNoSilenceBetweenThemMerge) {
  const auto requests_seen = [](double gap_ms) {
    Mesh mesh = ThreeServices(fmt::format(R"({{"calls": [{{"to": "b/e", "reuse": 1, "wait": false}}]}},
        {{"work": {{"median_ms": {}}}}}, {{"calls": [{{"to": "b/e", "reuse": 1}}]}})",
                                          gap_ms));
    mesh.services[1].multiplex = true;
    return Record(mesh)[2].inbound;
  };
  EXPECT_EQ(requests_seen(0.09).size(), 1);
  const std::vector<Exchange> apart = requests_seen(0.11);
  ASSERT_EQ(apart.size(), 2);
  EXPECT_EQ(apart[0].port, apart[1].port);
}

TEST(Owners, AProcessIsOneOwnerAndOnlyTheirSensorTellsThem) {
  Mesh mesh = ThreeServices(R"({"calls": [{"to": "c/e"}]})");
  mesh.services[1].hosts = {1};
  mesh.services[1].process = "a";
  for (const char* name : {"a", "cron"}) {
    mesh.clients.push_back({.name = fmt::format("in-{}", name),
                            .hosts = {1},
                            .steps = {CallsStep{{{.service = 2}}}},
                            .arrivals = Client::Arrivals::kPeriodic,
                            .rate = kOnceASpan,
                            .process = name});
  }
  const auto callers = [&](Sensor sensor) {
    const ripplemap::HostSpan span = Record(WithSensor(sensor, mesh))[1].last;
    std::vector<std::string> found;
    for (const ripplemap::Channel& channel : span.channels) {
      const ripplemap::Owner& owner = span.owners.at(channel.owner);
      if (!channel.inbound)
        found.push_back(fmt::format("{} {} {}", owner.name, owner.services.size(), channel.requests.size()));
    }
    return found;
  };
  EXPECT_THAT(callers(Sensor::kOwners), ElementsAre("a 2 2", "cron 0 1"));
  EXPECT_THAT(callers(Sensor::kRequests), ElementsAre(" 0 3"));
}

TEST(Channels, NameNoCalleeOrPeerThatHadNoTraffic) {
  Mesh mesh = ThreeServices(R"({"calls": [{"to": "b/e"}, {"to": "c/e", "from_s": 100}]})");
  mesh.services[1].hosts = {0, 2, 3};
  const ripplemap::HostSpan span = Record(mesh)[1].last;
  ASSERT_EQ(span.channels.size(), 2);
  for (const ripplemap::Channel& channel : span.channels) EXPECT_EQ(channel.peers.size(), 1);
}

TEST(Channels, ABusyOneIsRecordedForPartOfASpanUnlessItsPortIsWanted) {
  const Mesh mesh = ThreeServices(R"({"calls": [{"to": "b/e"}]})", "", 1000);
  Network network(mesh, IdealMachines());
  ripplemap::pb::HostPlan plan;
  plan.set_host(1);
  plan.set_channel_limit(500);
  plan.add_whole_ports(mesh.services[1].port);
  network.Apply(plan);
  const ripplemap::HostSpan span = Record(mesh, network, 2)[1].last;
  ASSERT_EQ(span.channels.size(), 2);
  for (const ripplemap::Channel& channel : span.channels) {
    EXPECT_EQ(channel.recorded_until, channel.inbound ? 500'000 : ripplemap::kWholeSpan);
    EXPECT_EQ(channel.requests.size(), channel.inbound ? 500 : 5000);
    EXPECT_EQ(channel.replies.size(), channel.requests.size());
    EXPECT_EQ(channel.peers.at(0).requests, 5000);
  }
}

TEST(ConnectionsSensor, RecordsStartsAndEnds) {
  const auto hosts =
      Record(WithSensor(Sensor::kConnections, ThreeServices(kOneMs, R"("handshake_turns": 1,)")));
  ASSERT_THAT(Times(hosts[0].outbound), ElementsAre(Pair(0, 1600)));
  ASSERT_THAT(Times(hosts[1].inbound), ElementsAre(Pair(100, 1600)));
  EXPECT_EQ(hosts[1].inbound[0].name, ripplemap::ConnectionName(1, hosts[0].outbound[0].port));
}

TEST(ConnectionsSensor, MissesAnEndThatComesAfterTheSeal) {
  const Mesh mesh = ThreeServices(R"({"work": {"median_ms": 2500}})", "", 0.5);
  EXPECT_THAT(
      Times(Record(WithSensor(Sensor::kConnections, mesh), 2)[0].outbound),
      ElementsAre(Pair(0, 2'500'400), Pair(2'000'000, 2'500'400), Pair(4'000'000, Exchange::kUnanswered),
                  Pair(6'000'000, 2'500'400), Pair(8'000'000, 2'500'400)));
}

TEST(ConnectionsSensor, SeesAPoolGrowToTheCallsInFlightAndThenOnlyThatItIsOpen) {
  const Mesh mesh =
      WithSensor(Sensor::kConnections, ThreeServices(R"({"calls": [{"to": "b/e", "reuse": 1}]})", "", 1000));
  Network network(mesh, IdealMachines());
  auto hosts = Record(mesh, network, 1);
  EXPECT_THAT(Times(hosts[1].outbound),
              ElementsAre(Pair(300, Exchange::kUnanswered), Pair(1300, Exchange::kUnanswered)));
  EXPECT_THAT(hosts[1].last.other, IsEmpty());

  hosts = Record(mesh, network, 1);
  EXPECT_THAT(hosts[1].outbound, IsEmpty());
  for (const ripplemap::HostId host : {1, 2}) {
    ASSERT_EQ(hosts[host].last.other.size(), 1);
    const ripplemap::OtherTraffic& open = hosts[host].last.other[0];
    EXPECT_EQ(std::tuple(open.inbound, open.peer, open.service, open.count),
              std::tuple(host == 2, 3 - host, 1, 2));
  }
}

TEST(RecordClocks, DriftJumpsAndResolutionApplyToTheirHostAloneAndAnOffsetToNone) {
  Mesh mesh = ThreeServices(kOneMs, "", 0.5);
  mesh.hosts[1].clock = {.offset_ms = 60'000, .drift_ppm = 100, .steps = {{.at_s = 3, .by_ms = -50}}};
  mesh.hosts[0].timestamp_resolution_us = 1000;
  const auto hosts = Record(mesh, 2);
  EXPECT_THAT(Times(hosts[1].inbound),
              ElementsAre(Pair(300, 1000), Pair(2'000'500, 1000), Pair(3'950'700, 1000),
                          Pair(6'000'400, 1000), Pair(8'000'600, 1000)));
  EXPECT_THAT(Times(hosts[0].outbound)[1], Pair(2'000'000, 1000));
}

TEST(Cloud, RoundTripsAreLongerAndVary) {
  TrafficOptions options = IdealMachines();
  options.physics.cloud = true;
  const auto calls = Record(TestMesh(OneEndpoint('a', "h1", ""), CallsA(401)), 1, options)[0].outbound;
  const auto [least, most] = std::ranges::minmax(std::span(calls).first(1900), {}, &Exchange::duration_us);
  EXPECT_GE(least.duration_us, 1400);
  EXPECT_GT(most.duration_us, least.duration_us + 1000);
}

}  // namespace
}  // namespace ripplemesh::sim
