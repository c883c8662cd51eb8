#include "engine/health/health_meter.h"

#include <algorithm>

#include "engine/health/call_counts.h"

namespace ripplemap {
namespace {

// Flow records don't show how many requests an open connection carries in a span, so it is taken to be busy.
constexpr uint64_t kUnsureOfConnection = kChannelLimit;

bool IsCall(Doubt doubt) { return doubt == Doubt::kConfirmed || doubt == Doubt::kOneWay; }

bool IsInDoubt(const Channel& channel) {
  return !channel.uses.empty() && std::ranges::none_of(channel.uses, IsCall, &Channel::Use::doubt);
}

ServiceId ServiceOf(const Owner& owner) {
  return owner.services.size() == 1 ? owner.services[0] : kNoService;
}

}  // namespace

std::set<ServiceId> HealthMeter::SuspectsOf(const HostSpan& span, ServiceId callee) const {
  std::set<ServiceId> suspects;
  const auto end = callers_.lower_bound({callee + 1, 0, ""});
  for (auto caller = callers_.lower_bound({callee, 0, ""}); caller != end; ++caller)
    suspects.insert(std::get<1>(caller->first));
  suspects.erase(kNoService);
  if (suspects.empty()) suspects.insert(span.services.begin(), span.services.end());
  return suspects;
}

void HealthMeter::AddTo(ServiceId caller, ServiceId callee, const pb::CallCounts& counts, bool suspected) {
  const auto [entry, added] = edges_.try_emplace(std::pair(caller, callee));
  pb::EdgeCounts& edge = entry->second;
  edge.set_caller(caller);
  edge.set_callee(callee);
  edge.set_suspected(suspected && (added || edge.suspected()));
  AddCounts(counts, *edge.mutable_counts());
}

void HealthMeter::AddCalls(const HostSpan& span, uint32_t owner, ServiceId callee,
                           const pb::CallCounts& counts, bool suspected) {
  const ServiceId caller = ServiceOf(span.owners[owner]);
  AddTo(caller, callee, counts, suspected);
  pb::CallCounts unsure;
  unsure.set_unsure_requests(counts.requests() + counts.unsure_requests());
  unsure.set_unsure_refusals(counts.refusals() + counts.unsure_refusals());
  if (caller != kNoService || unsure.unsure_requests() + unsure.unsure_refusals() == 0) return;
  const std::vector<ServiceId>& sharers = span.owners[owner].services;
  std::set<ServiceId> suspects(sharers.begin(), sharers.end());
  if (owner == kUnknownOwner) suspects = SuspectsOf(span, callee);
  for (const ServiceId service : span.services) {
    const bool unnamed = span.unvouched.contains(service) ||
                         std::ranges::count(span.doubts, service, &IdentityDoubt::service) > 0;
    if (unnamed && std::ranges::count(span.owners, service, ServiceOf) == 0) suspects.insert(service);
  }
  for (const ServiceId suspect : suspects) AddTo(suspect, callee, unsure, /*suspected=*/true);
}

void HealthMeter::AddChannel(const HostSpan& span, const Channel& channel, const Told& told) {
  pb::CallCounts counts;
  if (IsInDoubt(channel)) {
    // Or else calls that go on would seem to have stopped.
    const ServiceId named = ServiceOf(span.owners[channel.owner]);
    if (named != kNoService) window_.Add(named, channel.service, CountMessages(channel));
    for (const Channel::Peer& peer : channel.peers)
      counts.set_unsure_requests(counts.unsure_requests() + peer.requests - peer.extra_turns);
    return AddCalls(span, channel.owner, channel.service, counts, channel.uses[0].doubt != Doubt::kName);
  }
  const Owner& owner = span.owners[channel.owner];
  const ServiceId service = ServiceOf(owner);
  const std::tuple key(channel.service, service, service == kNoService ? owner.name : "");
  // A server's greeting comes before its connection has an owner.
  if (std::ranges::none_of(channel.peers, &Channel::Peer::requests) && !callers_.contains(key)) return;
  Caller& caller = callers_[key];
  caller.called = span.span;
  // A connection's length is no latency, and a resting channel's sample may end before its slower replies.
  const bool is_sample = channel.recorded_until < kWholeSpan && channel.requests.size() < kChannelLimit / 10;
  // An old agent's times include handshakes.
  if (span.sensor != Sensor::kConnections && !span.old_agent) {
    const bool is_job = owner.services.empty() && channel.owner != kUnknownOwner;
    if (const pb::CallCounts* whole =
            told.times && !is_job ? told.times(channel.service, owner.services) : nullptr) {
      counts = *whole;
    } else if (!is_sample || span.routes.empty()) {
      counts = caller.timer.Count(channel, span.span, told.ended);
    }
  }
  window_.Add(service, channel.service, counts.has_exchanges() ? counts.exchanges() : CountMessages(channel));
  CountRequests(channel, counts);
  AddCalls(span, channel.owner, channel.service, counts, /*suspected=*/false);
}

void HealthMeter::AddSilences(SpanId span, const Told& told) {
  for (auto& [key, caller] : callers_) {
    if (caller.called == span) continue;
    const ServiceId callee = std::get<0>(key);
    const ServiceId service = std::get<1>(key);
    const pb::CallCounts* timed =
        told.times && service != kNoService ? told.times(callee, {&service, 1}) : nullptr;
    const pb::Exchanges own = caller.timer.CountSilence(span, told.ended);
    const pb::Exchanges& exchanges = timed != nullptr ? timed->exchanges() : own;
    if (exchanges.unanswered() + Waiting(exchanges) == 0) continue;
    window_.Add(service, callee, exchanges);
    caller.called = span;
  }
}

void HealthMeter::AddUncounted(const HostSpan& span, const OtherTraffic& other) {
  if (other.inbound || other.service == kNoService || other.kind == OtherTraffic::Kind::kUnix) return;
  // These are single attempts, which may have been refused.
  const bool attempts = other.doubt == Doubt::kHandshake;
  pb::CallCounts counts;
  counts.set_unsure_requests(other.count * (attempts ? 1 : kUnsureOfConnection));
  counts.set_unsure_refusals(attempts ? other.count : 0);
  AddCalls(span, other.owner, other.service, counts, !IsCall(other.doubt));
}

void HealthMeter::AddRefusals(const HostSpan& span, ServiceId callee, uint32_t refusals) {
  const auto add = [&](uint32_t owner, uint32_t count) {
    if (count == 0) return;
    refusals -= count;
    pb::CallCounts counts;
    span.unvouched.contains(callee) ? counts.set_unsure_refusals(count) : counts.set_refusals(count);
    AddCalls(span, owner, callee, counts, /*suspected=*/false);
    // The server is failing whoever its client is, and only an edge with a past can show that.
    const std::set<ServiceId> callers =
        owner == kUnknownOwner ? SuspectsOf(span, callee) : std::set{ServiceOf(span.owners[owner])};
    pb::Exchanges refused;
    refused.set_refusals(static_cast<float>(count));
    window_.Add(callers.size() == 1 ? *callers.begin() : kNoService, callee, refused);
  };
  const auto end = span.owned_refusals.lower_bound({callee + 1, 0});
  for (auto owned = span.owned_refusals.lower_bound({callee, 0}); owned != end; ++owned)
    add(owned->first.second, std::min(owned->second, refusals));
  add(kUnknownOwner, refusals);
}

std::optional<pb::HealthPeriod> HealthMeter::Add(const HostSpan& span, const Told& told) {
  const Micros until = (SpanStart(span.span) / kHealthPeriod + 1) * kHealthPeriod;
  std::optional<pb::HealthPeriod> unfinished;
  if (covered_ > 0 && until != until_) unfinished = Take(span);
  until_ = until;
  for (const Channel& channel : span.channels) {
    if (!channel.inbound) AddChannel(span, channel, told);
  }
  AddSilences(span.span, told);
  window_.AddOthers(span, told.ended);
  if (span.sensor == Sensor::kConnections) {
    for (const OtherTraffic& other : span.other) AddUncounted(span, other);
  }
  for (const auto& [callee, refusals] : span.refusals) AddRefusals(span, callee, refusals);
  covered_ += kSpanLength;
  misses_timeouts_ |= span.old_agent;
  if (unfinished || SpanStart(span.span + 1) < until) return unfinished;
  return Take(span);
}

pb::HealthPeriod HealthMeter::Take(const HostSpan& span) {
  absl::erase_if(callers_,
                 [&](const auto& entry) { return entry.second.called < span.span - kHour / kSpanLength; });
  pb::HealthPeriod period;
  period.set_covered_us(std::exchange(covered_, 0));
  period.set_start_us(until_ - period.covered_us());
  period.set_misses_timeouts(std::exchange(misses_timeouts_, false));
  for (auto& [pair, edge] : std::exchange(edges_, {})) *period.add_edges() = std::move(edge);
  return period;
}

}  // namespace ripplemap
