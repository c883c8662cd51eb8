#include "mesh/sim/traffic/meter.h"

#include <algorithm>
#include <cmath>
#include <random>
#include <utility>

#include "engine/budget/connection.h"
#include "mesh/sim/traffic/injectors.h"

namespace ripplemesh::sim {
namespace {

// A connection's load is its requests in one longest request. Conversations matter only up to this one.
constexpr size_t kMostLoad = 12;
constexpr size_t kStepsInLoad = 4;

// The share of a connection's earnings that is left once some of its requests pass for one conversation.
double ShareOutsideConversations(double load) {
  constexpr int kRequests = 50000;
  const uint32_t longest_us = LongestRequestUs(0);
  std::mt19937_64 random(1);  // NOLINT(cert-msc51-cpp): runs must repeat
  std::exponential_distribution<double> pauses(load / longest_us);
  Connection plain{};
  Connection heard{};
  double plain_count = 0;
  double heard_count = 0;
  uint64_t now = 0;
  for (int i = 0; i < kRequests; ++i) {
    const auto pause_us = static_cast<uint32_t>(pauses(random));
    now += pause_us;
    ConnectionHears(&heard, now, pause_us, longest_us);
    plain_count += ConnectionCounts(&plain, now, longest_us) ? 1 : 0;
    heard_count += ConnectionCounts(&heard, now, longest_us) ? 1 : 0;
  }
  return heard_count / plain_count;
}

// ConnectionCounts() on average, for a connection whose requests come at random times.
uint16_t Earning(double requests_in_span, uint32_t longest_request_us) {
  static const std::vector<double> kShares = [] {
    std::vector<double> shares = {1};
    while (shares.size() <= kMostLoad * kStepsInLoad)
      shares.push_back(ShareOutsideConversations(static_cast<double>(shares.size()) / kStepsInLoad));
    return shares;
  }();
  const double load = requests_in_span * longest_request_us / ripplemap::kSpanLength;
  const auto step = static_cast<size_t>(std::lround(load * kStepsInLoad));
  const double share = longest_request_us >= LongestRequestUs(0) && step < kShares.size() ? kShares[step] : 1;
  return static_cast<uint16_t>(share * UINT16_MAX / (1 + load));
}

}  // namespace

Meter::Meter(const Mesh& mesh, Links& links)
    : mesh_(mesh),
      links_(links),
      limits_(links.channels().size()),
      longest_request_us_(links.size(), LongestRequestUs(0)),
      busy_us_(links.size()) {
  spans_.push_back({.requests = std::vector<uint32_t>(links.size()),
                    .recorded_until = std::vector(limits_.size(), ripplemap::kWholeSpan)});
}

void Meter::Apply(const ripplemap::pb::HostPlan& plan) {
  for (const ChannelId id : links_.host(plan.host()).channels) {
    const ChannelLayout& channel = links_.channels()[id];
    if (!channel.inbound) continue;
    for (const LinkId link : channel.links)
      longest_request_us_[link] = LongestRequestUs(PlanOf(plan, channel.service).longest_request_ms());
  }
  if (mesh_.hosts.at(plan.host()).sensor == ripplemap::Sensor::kConnections) return;
  for (const ChannelId id : links_.host(plan.host()).channels) {
    const uint32_t port = mesh_.services[links_.channels()[id].service].port;
    limits_[id] = std::ranges::count(plan.whole_ports(), port) > 0 ? 0 : plan.channel_limit();
  }
}

void Meter::BeginSpan() {
  const SpanCounts& last = spans_.back();
  SpanCounts next{.requests = std::vector<uint32_t>(links_.size())};
  for (ChannelId id = 0; id < limits_.size(); ++id) {
    const ChannelLayout& channel = links_.channels()[id];
    uint64_t requests = 0;
    for (const LinkId link : channel.links) requests += last.requests[link];
    const ripplemap::Offset until = ripplemap::RecordedUntil(requests, limits_[id]);
    next.recorded_until.push_back(until);
    if (until == last.recorded_until[id]) continue;
    for (const LinkId link : channel.links) {
      (channel.inbound ? links_[link].server : links_[link].client).recorded_until = until;
    }
  }
  for (LinkId link = 0; link < links_.size(); ++link) {
    const uint64_t always_busy = std::exchange(busy_us_[link], 0) / ripplemap::kSpanLength;
    if (last.requests[link] == 0) continue;
    // A real pool has more, for its peaks, and so earns more.
    Link& way = links_[link];
    way.pool = static_cast<uint8_t>(std::min<uint64_t>(always_busy + 1, UINT8_MAX));
    way.earning = Earning(1.0 * last.requests[link] / way.pool, longest_request_us_[link]);
  }
  spans_.push_back(std::move(next));
}

SpanCounts Meter::Take() {
  SpanCounts oldest = std::move(spans_.front());
  spans_.pop_front();
  return oldest;
}

}  // namespace ripplemesh::sim
