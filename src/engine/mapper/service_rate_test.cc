#include "engine/mapper/service_rate.h"

#include "engine/catalog/test_leases.h"
#include "engine/mapper/inventory.h"
#include "engine/mapper/test_clients.h"

namespace ripplemap {
namespace {

constexpr ServiceId kWeb = 0;
constexpr ServiceId kBilling = 2;
constexpr int kSpansOfSummary = 9;
constexpr int kChange = 100;

Catalog NodeCatalog() {
  pb::Catalog data = PodCatalog();
  for (pb::SourceHost& node : *data.mutable_leases()->mutable_hosts()) node.set_kubernetes(true);
  return Catalog(data);
}

// The rate after each span from the change on. The second host's summaries come `skew` spans after the
// first's.
std::vector<double> Rates(int skew, const std::function<uint32_t(HostId, int span)>& per_s) {
  const Catalog catalog = NodeCatalog();
  Inventory inventory(Shard{});
  inventory.Resize(catalog.host_count());
  std::array<uint32_t, 2> counts{};
  std::vector<double> rates;
  for (int span = 1; span < 2 * kChange; ++span) {
    const Micros now = SpanStart(kFirstSpan + span);
    ServiceRate rate(now);
    for (const HostId host : {0, 1}) {
      counts[host] += per_s(host, span) * kSpanLength / kSecond;
      if (span % kSpansOfSummary == static_cast<int>(host) * skew) {
        pb::HostSummary summary;
        summary.set_spans(std::min(span, kSpansOfSummary));
        if (counts[host] > 0)
          *summary.add_flows() = CallsBy({kWeb}, kBilling, std::exchange(counts[host], 0));
        inventory.Absorb(catalog, host, summary, now);
      }
      rate.AddHost(inventory.host(host));
      for (const auto& [key, flow] : inventory.host(host).flows()) rate.Add(flow);
    }
    if (span >= kChange) rates.push_back(rate.per_s());
  }
  return rates;
}

TEST(ServiceRate, StaysWithinATenthWhileAPodMoves) {
  for (int skew = 0; skew < kSpansOfSummary; ++skew) {
    for (int move = kChange; move < kChange + kSpansOfSummary; ++move) {
      const auto [low, high] = std::ranges::minmax(
          Rates(skew, [&](HostId host, int span) { return (host == 0) == (span < move) ? 40 : 0; }));
      EXPECT_GE(low, 36) << skew << " " << move;
      EXPECT_LE(high, 44) << skew << " " << move;
    }
  }
}

TEST(ServiceRate, AHiccupInAShortSummaryIsNotTheRate) {
  const Catalog catalog = NodeCatalog();
  Inventory inventory(Shard{});
  inventory.Resize(catalog.host_count());
  Micros now = SpanStart(kFirstSpan);
  for (const auto& [spans, count] : {std::pair(9, 1800), {9, 1800}, {9, 1800}, {1, 100}}) {
    pb::HostSummary summary;
    summary.set_spans(spans);
    *summary.add_flows() = CallsBy({kWeb}, kBilling, count);
    inventory.Absorb(catalog, 0, summary, now += spans * kSpanLength);
  }
  ServiceRate rate(now);
  rate.AddHost(inventory.host(0));
  rate.Add(inventory.host(0).flows().begin()->second);
  EXPECT_NEAR(rate.per_s(), 40, 1);
}

TEST(ServiceRate, FollowsAChangeOnAllHosts) {
  for (int skew = 0; skew < kSpansOfSummary; ++skew) {
    const std::vector<double> rates = Rates(skew, [](HostId, int span) { return span < kChange ? 20 : 60; });
    EXPECT_NEAR(rates[3 * kSpansOfSummary], 120, 1);
  }
}

}  // namespace
}  // namespace ripplemap
