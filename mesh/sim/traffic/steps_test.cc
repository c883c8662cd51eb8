// Cases computed by hand. On ideal machines a request is read 300 us after its connect, and its reply
// takes 100 us more.
#include <gmock/gmock.h>

#include "mesh/sim/traffic/test_support.h"

namespace ripplemesh::sim {
namespace {

using ripplemap::Connection;
using ripplemap::Micros;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr double kOnceASpan = 0.2;
constexpr std::string_view kOneMs = R"({"work": {"median_ms": 1}})";

std::vector<std::pair<Micros, uint32_t>> Times(const std::vector<Connection>& connections) {
  std::vector<std::pair<Micros, uint32_t>> times;
  for (const Connection& connection : connections)
    times.emplace_back(connection.start, connection.duration_us);
  return times;
}

// a, on h1, has these steps. b on h2 takes 1 ms, and c on h3 takes 3 ms.
Mesh ThreeServices(std::string_view steps, std::string_view more = "", double rate = kOnceASpan) {
  return TestMesh(OneEndpoint('a', "h1", steps, more) + "," + OneEndpoint('b', "h2", kOneMs) + "," +
                      OneEndpoint('c', "h3", R"({"work": {"median_ms": 3}})"),
                  CallsA(rate));
}

TEST(Steps, BothEndsRecordAConnection) {
  const auto hosts = Record(ThreeServices(kOneMs));
  ASSERT_THAT(Times(hosts[0].outbound), ElementsAre(Pair(0, 1400)));
  ASSERT_THAT(Times(hosts[1].inbound), ElementsAre(Pair(100, 1400)));
  EXPECT_EQ(hosts[0].outbound[0].peer, 1);
  EXPECT_EQ(hosts[1].inbound[0].peer, 0);
  EXPECT_EQ(hosts[1].inbound[0].service, 0);
  EXPECT_EQ(hosts[1].inbound[0].client_port, hosts[0].outbound[0].client_port);
}

TEST(Steps, AnotherSiteCostsTwoOfItsRoundTrips) {
  const auto hosts = Record(TestMesh(OneEndpoint('a', "h4", kOneMs), CallsA(kOnceASpan)));
  EXPECT_THAT(Times(hosts[0].outbound), ElementsAre(Pair(0, 21'000)));
  EXPECT_THAT(Times(hosts[4].inbound), ElementsAre(Pair(5000, 21'000)));
}

TEST(Steps, ALocalConnectionIsBothInboundAndOutbound) {
  const auto hosts = Record(TestMesh(OneEndpoint('a', "h0", kOneMs), CallsA(kOnceASpan)));
  EXPECT_THAT(Times(hosts[0].outbound), ElementsAre(Pair(0, 1100)));
  ASSERT_THAT(Times(hosts[0].inbound), ElementsAre(Pair(25, 1100)));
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
  const std::vector<Connection>& calls = hosts[1].outbound;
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

TEST(Steps, AConnectionThatOutlastsTheSealIsStillOpen) {
  const auto hosts = Record(ThreeServices(R"({"work": {"median_ms": 2500}})", "", 0.5), 2);
  EXPECT_THAT(Times(hosts[0].outbound), ElementsAre(Pair(0, 2'500'400), Pair(2'000'000, 2'500'400),
                                                    Pair(4'000'000, Connection::kStillOpen),
                                                    Pair(6'000'000, 2'500'400), Pair(8'000'000, 2'500'400)));
}

TEST(Steps, AClosedClientStartsAgainWhenItsRunEnds) {
  const auto hosts = Record(TestMesh(OneEndpoint('a', "h1", R"({"work": {"median_ms": 0.6}})"),
                                     R"({"name": "loop", "hosts": ["h0", "h2"], "arrivals": "closed",
                                         "users": 3, "steps": [{"calls": [{"to": "a/e"}]}]})"));
  EXPECT_EQ(hosts[0].outbound.size(), 10'000);
  EXPECT_EQ(hosts[2].outbound.size(), 5000);
}

TEST(Pools, GrowToTheCallsInFlightAndAreThenReportedAsOpen) {
  const Mesh mesh = ThreeServices(R"({"calls": [{"to": "b/e", "reuse": 1}]})", "", 1000);
  Network network(mesh, IdealMachines());
  auto hosts = Record(mesh, network, 1);
  EXPECT_THAT(Times(hosts[1].outbound),
              ElementsAre(Pair(300, Connection::kStillOpen), Pair(1300, Connection::kStillOpen)));
  EXPECT_THAT(hosts[1].other, IsEmpty());
  EXPECT_EQ(hosts[0].outbound.back().duration_us, 1600);  // one handshake less

  hosts = Record(mesh, network, 1);
  EXPECT_THAT(hosts[1].outbound, IsEmpty());
  for (const ripplemap::HostId host : {1, 2}) {
    ASSERT_EQ(hosts[host].other.size(), 1);
    const ripplemap::OtherTraffic& open = hosts[host].other[0];
    EXPECT_EQ(std::tuple(open.inbound, open.peer, open.service, open.count),
              std::tuple(host == 2, 3 - host, 1, 2));
  }
}

TEST(RecordClocks, OffsetDriftJumpAndResolutionApplyToTheirHostAlone) {
  Mesh mesh = ThreeServices(kOneMs, "", 0.5);
  mesh.hosts[1].clock = {.offset_ms = 2, .drift_ppm = 100, .steps = {{.at_s = 3, .by_ms = -50}}};
  mesh.hosts[0].timestamp_resolution_us = 1000;
  const auto hosts = Record(mesh);
  EXPECT_THAT(Times(hosts[1].inbound),
              ElementsAre(Pair(2100, 1400), Pair(2'002'300, 1400), Pair(3'952'500, 1400)));
  EXPECT_THAT(Times(hosts[0].outbound),
              ElementsAre(Pair(0, 1000), Pair(2'000'000, 1000), Pair(4'000'000, 1000)));
}

TEST(RecordClocks, ASpanGoesByTheInjectorsClock) {
  Mesh mesh = ThreeServices(kOneMs);
  mesh.hosts[1].clock.offset_ms = 60'000;
  EXPECT_THAT(Times(Record(mesh)[1].inbound), ElementsAre(Pair(60'000'100, 1400)));
}

TEST(CloudTest, HandshakesAreTimedAndTakeLongerAndVaryThere) {
  const Mesh mesh = TestMesh(OneEndpoint('a', "h1", ""), CallsA(400));
  const auto round_trips = [&](bool cloud) {
    TrafficOptions options = IdealMachines();
    options.physics.cloud = cloud;
    const std::vector<ripplemap::HostSpan> hosts = Record(mesh, 1, options);
    std::vector<ripplemap::Micros> timed;
    for (const ripplemap::Connection& connection : hosts[1].inbound) {
      if (connection.round_trip.timed()) timed.push_back(connection.round_trip.us());
    }
    std::ranges::sort(timed);
    return timed;
  };
  const auto plain = round_trips(false);
  ASSERT_NEAR(plain.size(), 500, 100);
  EXPECT_EQ(plain.front(), 200);
  EXPECT_EQ(plain.back(), 200);
  const auto cloud = round_trips(true);
  EXPECT_GE(cloud.at(0), 700);
  EXPECT_GT(cloud.back(), cloud.front() + 1000);
}

}  // namespace
}  // namespace ripplemesh::sim
