#include "engine/health/health_meter.h"

#include <algorithm>

#include "engine/health/call_counts.h"

namespace ripplemap {
namespace {

bool IsInDoubt(const Channel& channel) {
  return !channel.uses.empty() && std::ranges::none_of(channel.uses, [](const Channel::Use& use) {
    return use.doubt == Doubt::kConfirmed || use.doubt == Doubt::kOneWay;
  });
}

}  // namespace

ServiceId HealthMeter::OnlyCallerOf(ServiceId callee) const {
  const auto first = callers_.lower_bound({callee, 0, ""});
  const bool one = std::distance(first, callers_.lower_bound({callee + 1, 0, ""})) == 1;
  return one ? std::get<1>(first->first) : kNoService;
}

std::optional<pb::HealthPeriod> HealthMeter::Add(const HostSpan& span, const AgentsTimes& agents_times) {
  for (const Channel& channel : span.channels) {
    if (channel.inbound || IsInDoubt(channel)) continue;
    const Owner& owner = span.owners[channel.owner];
    const ServiceId service = owner.services.size() == 1 ? owner.services[0] : kNoService;
    const std::tuple key(channel.service, service, service == kNoService ? owner.name : "");
    // A server's greeting comes before its connection has an owner.
    const bool calls = std::ranges::any_of(channel.peers, &Channel::Peer::requests);
    if (!calls && !callers_.contains(key)) continue;
    Caller& caller = callers_[key];
    caller.called = span.span;
    const pb::CallCounts* whole = agents_times ? agents_times(channel) : nullptr;
    pb::CallCounts counts = whole != nullptr ? *whole : caller.timer.Count(channel, span.span);
    counts.clear_requests();
    for (const Channel::Peer& peer : channel.peers)
      counts.set_requests(counts.requests() + peer.requests - peer.extra_turns);
    // A connection's length is no latency, and a resting channel's sample may end before its slower replies.
    const bool is_sample =
        channel.recorded_until < kWholeSpan && channel.requests.size() < kChannelLimit / 10;
    if (span.sensor == Sensor::kConnections || (whole == nullptr && is_sample && !span.routes.empty())) {
      counts.clear_buckets();
      counts.clear_latency_s();
    }
    AddCounts(counts, counts_[{service, channel.service}]);
  }
  for (const auto& [callee, refusals] : span.refusals) {
    const ServiceId caller = OnlyCallerOf(callee);
    if (caller != kNoService) callers_[{callee, caller, ""}].called = span.span;
    pb::CallCounts& counts = counts_[{caller, callee}];
    counts.set_refusals(counts.refusals() + refusals);
  }
  covered_ += kSpanLength;
  if (covered_ < kHealthPeriod) return std::nullopt;

  absl::erase_if(callers_,
                 [&](const auto& entry) { return entry.second.called < span.span - kHour / kSpanLength; });
  pb::HealthPeriod period;
  period.set_covered_us(std::exchange(covered_, 0));
  period.set_start_us(SpanStart(span.span + 1) - period.covered_us());
  for (auto& [pair, counts] : std::exchange(counts_, {})) {
    pb::EdgeCounts& edge = *period.add_edges();
    edge.set_caller(pair.first);
    edge.set_callee(pair.second);
    *edge.mutable_counts() = std::move(counts);
  }
  return period;
}

}  // namespace ripplemap
