#include "mesh/sim/traffic/meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "engine/budget/turns.h"

namespace ripplemesh::sim {
namespace {

// TurnsEarn() on average, for requests that come at random and take the connection that was used last. An
// agent can't tell a request that soon follows a reply from the next turn of the same one.
uint8_t Earning(uint32_t requests_in_span) {
  const double goes_on = 1 - std::exp(-1.0 * requests_in_span * int{kPauseUs} / ripplemap::kSpanLength);
  double turns = 0;  // that count as one request
  for (int turn = 0; turn < kTurnsPerRequest; ++turn) turns += std::pow(goes_on, turn);
  const double share = 1 / turns;
  return static_cast<uint8_t>(256 * share * int{kPartsEarned} / int{kPartsInRequest});
}

}  // namespace

Meter::Meter(const Mesh& mesh, Links& links) : mesh_(mesh), links_(links), limits_(links.channels().size()) {
  spans_.push_back({.requests = std::vector<uint32_t>(links.size()),
                    .recorded_until = std::vector(limits_.size(), ripplemap::kWholeSpan)});
  for (LinkId link = 0; link < links.size(); ++link) links[link].earning = Earning(0);
}

void Meter::Apply(const ripplemap::pb::HostPlan& plan) {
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
    if (last.requests[link] > 0) links_[link].earning = Earning(last.requests[link]);
  }
  spans_.push_back(std::move(next));
}

SpanCounts Meter::Take() {
  SpanCounts oldest = std::move(spans_.front());
  spans_.pop_front();
  return oldest;
}

}  // namespace ripplemesh::sim
