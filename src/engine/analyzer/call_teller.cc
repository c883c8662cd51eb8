#include "engine/analyzer/call_teller.h"

#include <algorithm>
#include <cstdlib>

#include "engine/analyzer/shared_calls.h"
#include "engine/analyzer/traffic_summary.h"
#include "engine/span/sampling_period.h"

namespace ripplemap {
namespace {

// A shard that has started again learns the calls within this long.
constexpr SpanId kSpansBetweenCalls = 30 * kSecond / kSpanLength;
constexpr SpanId kLifeOfCall = kDay / kSpanLength;

constexpr float kMemoryOfSharing = 0.95;  // for each span in which it is looked for

const std::vector<ServiceId>& CallersOf(const auto& call, const HostSpan& span,
                                        const std::vector<ServiceId>& here) {
  return call.owner == kUnknownOwner ? here : span.owners.at(call.owner).services;
}

}  // namespace

std::optional<pb::HostCalls> CallTeller::Add(const Catalog& catalog, const HostSpan& span,
                                             std::span<const Passing> passing) {
  const std::vector<ServiceId> here(catalog.ServicesOn(span.host).begin(),
                                    catalog.ServicesOn(span.host).end());
  std::erase_if(instances_, [&](const auto& entry) { return std::ranges::count(here, entry.first) == 0; });
  AddCalls(span, here);
  if (span.sensor != Sensor::kConnections) {
    ++spans_;
    for (const ServiceId service : here) instances_.try_emplace(service);
    for (const Channel& channel : span.channels) {
      if (channel.inbound && instances_.contains(channel.service)) AddRequests(span, channel, here);
    }
    for (const OtherTraffic& other : span.other) {
      const auto server = instances_.find(other.service);
      if (other.kind != OtherTraffic::Kind::kUnix || server == instances_.end()) continue;
      server->second.untold.set_requests(server->second.untold.requests() + static_cast<float>(other.count));
    }
    sampler_.Add(span, passing);
  }
  if (!std::exchange(has_new_call_, false) && std::abs(span.span - told_) < kSpansBetweenCalls)
    return std::nullopt;
  return Tell(span.span);
}

CallTeller::Link& CallTeller::Note(const std::vector<ServiceId>& callers, ServiceId callee, SpanId span) {
  static const std::vector<ServiceId> others = {kNoService};
  const auto [entry, added] = links_[callers.empty() ? others : callers].try_emplace(callee);
  has_new_call_ |= added;
  entry->second.seen = span;
  return entry->second;
}

void CallTeller::AddCalls(const HostSpan& span, const std::vector<ServiceId>& here) {
  std::set<ServiceId> tried;
  for (const ReplyTrial& trial : span.reply_trials) tried.insert(trial.service);
  for (const Channel& channel : span.channels) {
    if (channel.inbound) continue;
    // A program that is no service may be passing on calls that no record shows.
    if (!span.sees_unix && CallersOf(channel, span, here).empty() && !here.empty())
      Note(here, kNoService, span.span).called = span.span;
    Link& link = Note(CallersOf(channel, span, here), channel.service, span.span);
    link.called = span.span;
    link.uncounted |= span.sensor == Sensor::kConnections;
    link.tried |= tried.contains(channel.service);
    link.summoned |= std::ranges::count(channel.uses, Lead::kServer, &Channel::Use::lead) > 0;
    for (const Channel::Peer& peer : channel.peers) {
      link.count += static_cast<float>(peer.requests - peer.extra_turns);
      link.messages += static_cast<float>(peer.requests + peer.pings);
    }
  }
  const std::vector<ServiceId> nobody;
  for (const OtherTraffic& other : span.other) {
    if (other.inbound && other.peer != kNoHost) continue;
    Link& link = Note(other.inbound ? nobody : CallersOf(other, span, here), other.service, span.span);
    const bool is_idle = other.kind == OtherTraffic::Kind::kOpen && span.sensor != Sensor::kConnections;
    // The agent's own connections are among these, since it lists none of their messages.
    const bool is_silent = other.silent > 0 && other.silent == other.count;
    if (other.doubt == Doubt::kNoMessage || is_idle || is_silent) continue;
    link.called = span.span;
    link.uncounted |=
        !other.inbound && other.service != kNoService && other.kind != OtherTraffic::Kind::kProbe;
  }
}

void CallTeller::AddRequests(const HostSpan& span, const Channel& served,
                             const std::vector<ServiceId>& here) {
  Instance& instance = instances_.at(served.service);
  pb::HostCalls::Instance& untold = instance.untold;
  float count = 0;
  const std::vector<uint32_t> taken = TakenBySidecar(span, served);
  for (size_t i = 0; i < served.peers.size(); ++i) {
    const Channel::Peer& peer = served.peers[i];
    const uint32_t requests = peer.requests - peer.extra_turns - taken[i];
    count += static_cast<float>(requests);
    untold.set_sure_requests(untold.sure_requests() +
                             static_cast<float>(requests - std::min(peer.doubtful, requests)));
    if (peer.requests > peer.extra_turns) instance.clients.insert(peer.host);
  }
  untold.set_requests(untold.requests() + count);

  // A resting channel's sample may end before its slower answers.
  const bool is_short = served.recorded_until < kWholeSpan && served.requests.size() < kChannelLimit / 4;
  if (is_short || span.span < instance.meter_due) return;
  size_t messages = served.requests.size() + served.replies.size();
  const std::vector<Exchange> requests = ExchangesOf(served, 1);
  if (const std::optional<float> most =
          instance.queue.Add(requests, served.replies.size(), served.recorded_until)) {
    untold.set_metered(untold.metered() + count);
    untold.set_most_queued(untold.most_queued() + count * *most);
    untold.set_shown_queued(untold.shown_queued() + count * instance.queue.Measured());
  } else {
    untold.set_unmetered(untold.unmetered() + count);
  }
  for (const Channel& calls : span.channels) {
    const std::vector<ServiceId>& callers = CallersOf(calls, span, here);
    if (calls.inbound || std::ranges::count(callers, served.service) == 0) continue;
    const auto until = static_cast<float>(std::min(served.recorded_until, calls.recorded_until));
    const auto replies = static_cast<float>(calls.replies.size());
    messages += calls.requests.size() + calls.replies.size();
    Link& link = Note(callers, calls.service, span.span);
    link.judged = kMemoryOfSharing * link.judged + replies;
    link.waits =
        kMemoryOfSharing * link.waits + replies * MostWaiters(requests, ExchangesOf(calls, 1), until);
  }
  instance.meter_due = span.span + SamplingPeriod(messages);
}

pb::HostCalls CallTeller::Tell(SpanId span) {
  told_ = span;
  pb::HostCalls told;
  told.set_spans(std::exchange(spans_, 0));
  for (auto& [service, instance] : instances_) {
    pb::HostCalls::Instance& one = *told.add_instances() = std::exchange(instance.untold, {});
    one.set_service(service);
    for (const HostId client : std::exchange(instance.clients, {})) one.add_clients(client);
    sampler_.Take(one);
  }
  for (auto& [callers, links] : links_)
    std::erase_if(links, [&](const auto& entry) { return span - entry.second.seen > kLifeOfCall; });
  std::erase_if(links_, [](const auto& entry) { return entry.second.empty(); });
  for (auto& [callers, links] : links_) {
    pb::HostCalls::Calls& calls = *told.add_calls();
    calls.mutable_callers()->Assign(callers.begin(), callers.end());
    for (auto& [callee, link] : links) {
      calls.add_callees(callee);
      calls.add_quiet_spans(static_cast<uint32_t>(std::min(span - link.called, 2 * kLifeOfCall)));
      calls.add_counts(link.uncounted ? -1 : link.count);
      calls.add_messages(link.messages);
      calls.add_waiters(link.judged > 0 ? link.waits / link.judged : 1);
      calls.add_tried(link.tried);
      calls.add_summoned(link.summoned);
      link = {.seen = link.seen, .called = link.called, .judged = link.judged, .waits = link.waits};
    }
  }
  return told;
}

}  // namespace ripplemap
