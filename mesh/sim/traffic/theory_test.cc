// Long runs, against queueing theory and the laws that the mesh file names.
#include <gtest/gtest.h>

#include <cmath>

#include "mesh/sim/traffic/test_support.h"
#include "plumbing/base/error.h"

namespace ripplemesh::sim {
namespace {

constexpr double kNetworkMs = 0.4;

// Of the calls from h0. The sum of their stays doesn't depend on which reply is whose.
double MeanStayMs(const Mesh& mesh, int spans) {
  Network network(mesh, IdealMachines());
  std::vector<ripplemap::Micros> requests;
  std::vector<ripplemap::Micros> replies;
  for (int span = 0; span < spans; ++span) {
    network.NextSpan().ForEachHost([&](const ripplemap::HostSpan& host) {
      if (host.host != 0) return;
      const ripplemap::Micros origin = span * ripplemap::kSpanLength;
      for (const auto& request : host.channels.at(0).requests) requests.push_back(origin + request.at);
      for (const auto& reply : host.channels.at(0).replies) replies.push_back(origin + reply.at);
    });
  }
  double sum_ms = 0;
  for (size_t call = 0; call < replies.size(); ++call)
    sum_ms += static_cast<double>(replies[call] - requests[call]) / 1000;
  return sum_ms / static_cast<double>(replies.size()) - kNetworkMs;
}

Mesh Queue(int workers, double sigma, double rate) {
  return TestMesh(OneEndpoint('a', "h1", fmt::format(R"({{"work": {{"median_ms": 1, "sigma": {}}}}})", sigma),
                              fmt::format(R"("workers": {},)", workers)),
                  CallsA(rate, "poisson"));
}

TEST(Theory, OneWorkerFollowsPollaczekKhinchine) {
  constexpr double kPerMs = 0.6;
  for (const double sigma : {0.0, 0.6}) {
    const double mean = std::exp(sigma * sigma / 2);
    const double wait = kPerMs * std::exp(2 * sigma * sigma) / (2 * (1 - kPerMs * mean));
    EXPECT_NEAR(MeanStayMs(Queue(1, sigma, 1000 * kPerMs), 200), mean + wait, 0.03 * wait) << sigma;
  }
}

// Crommelin's series, for Poisson arrivals and a fixed service time.
TEST(Theory, ThreeWorkersFollowCrommelin) {
  constexpr int kWorkers = 3;
  constexpr double kLoad = 2.1;
  double wait = 0;
  for (int n = 1; n < 200; ++n) {
    for (int j = n * kWorkers + 1; j < n * kWorkers + 300; ++j) {
      const double chance = std::exp(j * std::log(n * kLoad) - n * kLoad - std::lgamma(j + 1));
      wait += chance * (j - n * kWorkers) / (n * kLoad);
    }
  }
  EXPECT_NEAR(MeanStayMs(Queue(kWorkers, 0, 1000 * kLoad), 100), 1 + wait, 0.03 * wait);
}

TEST(Theory, ProbabilityIsDrawnOnceForAllRepeats) {
  const auto hosts = Record(
      TestMesh(OneEndpoint('a', "h1", R"({"calls": [{"to": "b/e", "probability": 0.3, "count": 3}]})") + "," +
                   OneEndpoint('b', "h2", ""),
               CallsA(4000)));
  double with_calls = 0;
  for (const auto& request : std::span(hosts[0].outbound).first(19'990)) {
    ASSERT_TRUE(request.duration_us == 400 || request.duration_us == 1600) << request.duration_us;
    with_calls += request.duration_us == 1600 ? 1 : 0;
  }
  EXPECT_NEAR(with_calls / 20'000, 0.3, 0.015);
}

TEST(Theory, CallersChooseEvenlyAmongEligibleInstances) {
  Mesh mesh = TestMesh(OneEndpoint('a', "h1", ""), CallsA(6000));
  mesh.services[0].hosts = {4, 1, 2};
  auto hosts = Record(mesh);
  EXPECT_NEAR(hosts[1].inbound.size(), 15'000, 400);
  EXPECT_EQ(hosts[4].inbound.size(), 0);
  mesh.services[0].prefer_local_site = false;
  hosts = Record(mesh);
  for (const int host : {1, 2, 4}) EXPECT_NEAR(hosts[host].inbound.size(), 10'000, 400);
}

TEST(Theory, ClientsOfOneSignalRiseAndFallTogether) {
  Mesh mesh = TestMesh(OneEndpoint('a', "h1", ""), CallsA(400, "poisson", R"("signal": "rush",)"),
                       R"({"name": "rush", "kind": "bursts", "mean_on_s": 1, "mean_off_s": 3, "gain": 5})");
  mesh.clients.push_back(mesh.clients[0]);
  mesh.clients[1].hosts = {4};
  Network network(mesh, IdealMachines());
  double total = 0;
  for (int span = 0; span < 200; ++span) {
    const auto hosts = Record(mesh, network, 1);
    const auto first = static_cast<double>(hosts[0].outbound.size());
    ASSERT_NEAR(first, hosts[4].outbound.size(), 7 * std::sqrt(first));
    total += first;
  }
  EXPECT_NEAR(total / 1000, 800, 120);
}

TEST(Theory, ABacklogWithoutBoundIsAnError) {
  const Mesh mesh = Queue(1, 0, 10'000);
  Network network(mesh, {.most_in_flight = 100'000});
  EXPECT_THROW(network.AdvanceTo(FromSeconds(20)), ripplemap::Error);
}

}  // namespace
}  // namespace ripplemesh::sim
