#include "engine/analyzer/traffic_summary.h"

#include <algorithm>
#include <numeric>

#include "engine/core/insert_once.h"

namespace ripplemap {
namespace {

constexpr size_t kMostFlows = 20000;
// What has been seen is forgotten this often, so that names and addresses that never return don't pile up.
constexpr uint32_t kSummariesRemembered = 60;

void AddClient(HostId host, std::vector<HostId>& clients) {
  if (host != kNoHost) InsertOnce(host, clients);
}

// If its callee's clients are redirected.
bool MayBeSidecars(const Channel& calls, const HostSpan& span) {
  const std::vector<ServiceId>& callers = span.owners[calls.owner].services;
  return callers.empty() || std::ranges::count(callers, calls.service) > 0;
}

}  // namespace

absl::flat_hash_map<ServiceId, uint32_t> SecondArrivals(const HostSpan& span) {
  absl::flat_hash_map<ServiceId, uint32_t> redirected;
  for (const Channel& channel : span.channels) {
    for (const Channel::Use& use : channel.uses) {
      if (channel.inbound && use.redirected) redirected[channel.service] += use.requests;
    }
  }
  absl::flat_hash_map<ServiceId, uint32_t> again;
  for (const Channel& channel : span.channels) {
    if (channel.inbound) continue;
    const std::vector<ServiceId>& callers = span.owners[channel.owner].services;
    const bool by_itself = callers.size() == 1 && callers[0] == channel.service;
    const bool by_sidecar = redirected.contains(channel.service) && MayBeSidecars(channel, span);
    for (const Channel::Peer& peer : channel.peers) {
      if (peer.host == span.host && (by_itself || by_sidecar))
        again[channel.service] += peer.requests - peer.extra_turns;
    }
  }
  return again;
}

std::vector<uint32_t> TakenBySidecar(const HostSpan& span, const Channel& served) {
  absl::flat_hash_map<HostId, uint32_t> redirected;
  for (const Channel::Use& use : served.uses) {
    if (served.inbound && use.redirected) redirected[use.peer] += use.requests;
  }
  const auto passes_them_on = [&](const Channel& calls) {
    return !calls.inbound && calls.service == served.service && MayBeSidecars(calls, span) &&
           std::ranges::count(calls.peers, span.host, &Channel::Peer::host) > 0;
  };
  std::vector<uint32_t> taken(served.peers.size());
  if (redirected.empty() || std::ranges::none_of(span.channels, passes_them_on)) return taken;
  std::ranges::transform(served.peers, taken.begin(), [&](const Channel::Peer& peer) {
    return std::min(redirected[peer.host], peer.requests - peer.extra_turns);
  });
  return taken;
}

uint32_t TrafficSummary::Number(const Owner& owner) {
  const auto number = static_cast<uint32_t>(owners_.size());
  return owners_.try_emplace({owner.services, owner.services.size() == 1 ? "" : owner.name}, number)
      .first->second;
}

TrafficSummary::Counts& TrafficSummary::At(const Key& key, Doubt doubt) {
  const auto [entry, added] = flows_.try_emplace(key);
  news_ |= added && key.service != kNoService && key.client == Address();
  Counts& counts = entry->second;
  counts.doubt = std::exchange(counts.seen, true) ? Surer(counts.doubt, doubt) : doubt;
  return counts;
}

void TrafficSummary::AddChannel(const Channel& channel, const std::vector<uint32_t>& owners, HostId host,
                                uint32_t& again) {
  const uint32_t caller = channel.inbound ? kUnknownOwner : channel.owner;
  const auto add = [&](const Channel::Use& use) -> Counts& {
    const uint32_t owner = owners[caller == kUnknownOwner ? use.holder : caller];
    Counts& counts = At({channel.inbound, channel.service, owner, use.socket}, use.doubt);
    const uint32_t repeats = channel.inbound && use.peer == host ? std::min(again, use.requests) : 0;
    again -= repeats;
    counts.requests[beat_] += use.requests - repeats;
    counts.margins += {std::min(use.margins.doubtful, use.requests - repeats), use.margins.others + repeats};
    if (channel.inbound) AddClient(use.peer, counts.clients);
    counts.lead = std::max(counts.lead, use.lead);
    return counts;
  };
  Counts* last = nullptr;
  for (const Channel::Use& use : channel.uses) {
    // Requests in doubt are in HostSpan::other too, with their client's address.
    if (!channel.inbound || use.doubt == Doubt::kConfirmed) last = &add(use);
  }
  if (channel.uses.empty()) {
    for (const Channel::Peer& peer : channel.peers)
      last = &add({.socket = {.udp = channel.udp},
                   .peer = peer.host,
                   .requests = peer.requests - peer.extra_turns,
                   .margins = peer.margins()});
  }
  if (last == nullptr) return;
  last->tried |= !channel.trials.empty();
  last->holds +=
      std::ranges::count(channel.trials, true, [](const Trial& trial) { return trial.coin.marked; });
}

void TrafficSummary::AddOther(const OtherTraffic& other, uint32_t owner) {
  using enum OtherTraffic::Kind;
  Key key = {other.inbound, other.service, owner, other.socket, {}, other.path};
  const bool confirmed = other.doubt == Doubt::kConfirmed;
  const bool listed = other.service != kNoService;
  const auto add = [&](bool counted) -> Counts& {
    Counts& counts = At(key, other.doubt);
    counts.lead = std::max(counts.lead, other.lead);
    if (counted) (other.kind == kOpen ? counts.open_now : counts.requests[beat_]) += other.count;
    if (counted) counts.margins += other.margins;
    return counts;
  };
  if (!listed && !other.inbound) {
    add(/*counted=*/true).peer = other.peer;
  } else if (listed && (confirmed || !other.inbound)) {
    // Where there are channels, they have the requests.
    const bool counted = other.kind == kOpen || other.kind == kUnix ||
                         (other.kind != kOutside && sensor_ == Sensor::kConnections);
    Counts& counts = add(counted);
    if (other.inbound) AddClient(other.peer, counts.clients);
  }
  if (other.inbound && (!listed || !confirmed || other.peer == kNoHost)) {
    key.client = other.peer_address;
    add(/*counted=*/true).peer = other.peer;
  }
}

void TrafficSummary::CountSpan(SpanId span) {
  const SpanId beat = span / kSpansOfBeat;
  const bool is_first = spans_++ == 0;
  if (const auto place = static_cast<size_t>(beat - first_beat_);
      is_first || place < beat_ || place >= spans_by_beat_.size()) {
    // Calls from before a gap go in a beat with no spans, where they are seen but give no rate.
    for (auto& [key, counts] : flows_) {
      if (!is_first) counts.requests = {std::reduce(counts.requests.begin(), counts.requests.end())};
    }
    first_beat_ = is_first ? beat : beat - 1;
    spans_by_beat_ = {};
  }
  ++spans_by_beat_[beat_ = beat - first_beat_];
}

void TrafficSummary::Add(const HostSpan& span) {
  CountSpan(span.span);
  sensor_ = span.sensor;
  sees_unix_ = span.sees_unix;
  std::vector<uint32_t> owners;
  for (const Owner& owner : span.owners) owners.push_back(Number(owner));
  absl::flat_hash_map<ServiceId, uint32_t> again = SecondArrivals(span);
  for (const Channel& channel : span.channels) AddChannel(channel, owners, span.host, again[channel.service]);
  for (const OtherTraffic& other : span.other) {
    // A call within the host is listed at its caller's end.
    if (other.inbound && other.service == kNoService && other.peer == span.host) continue;
    if (other.inbound && other.peer_address == Address()) continue;
    AddOther(other, owners[other.inbound ? kUnknownOwner : other.owner]);
  }
  for (const auto& [service, socket] : span.unlisted_listeners)
    At({true, service, owners[kUnknownOwner], socket}, Doubt::kConfirmed).unlisted = true;
  if (sources_.size() < kMostFlows)
    sources_.insert(span.unlisted_sources.begin(), span.unlisted_sources.end());
  for (UnlistedServer server : span.unlisted_servers) {
    server.owner = owners[server.owner];
    servers_.insert(std::move(server));
  }
  for (auto& [key, counts] : flows_) {
    counts.open_connections = std::max(counts.open_connections, std::exchange(counts.open_now, 0));
    ++counts.spans_by_lead[static_cast<size_t>(std::exchange(counts.lead, Lead::kUntimed))];
  }
}

bool TrafficSummary::due() const {
  return news_ || spans_ >= kLongest / kSpanLength || flows_.size() > kMostFlows;
}

pb::HostSummary TrafficSummary::Take() {
  std::vector<pb::HostSummary::Owner> owners(owners_.size());
  for (const auto& [owner, number] : owners_) {
    owners[number].mutable_services()->Assign(owner.first.begin(), owner.first.end());
    owners[number].set_name(owner.second);
  }
  std::vector<Key> keys;
  for (const auto& [key, counts] : flows_) {
    if (counts.seen) keys.push_back(key);
  }
  std::ranges::sort(keys);

  pb::HostSummary summary;
  summary.set_spans(std::exchange(spans_, 0));
  const size_t beats = beat_ + 1;
  summary.mutable_spans_by_beat()->Assign(spans_by_beat_.begin(), spans_by_beat_.begin() + beats);
  summary.set_sensor(static_cast<uint32_t>(sensor_));
  summary.set_sees_unix(sees_unix_);
  for (const Key& key : keys) {
    const Counts counts = std::exchange(flows_.at(key), {});
    pb::HostSummary::Flow& flow = *summary.add_flows();
    flow.set_inbound(key.inbound);
    flow.set_service(key.service);
    if (!key.inbound) *flow.mutable_owner() = owners[key.owner];
    if (key.socket.address != Address()) flow.set_address(key.socket.address.bytes.data(), sizeof(Address));
    flow.set_port(key.socket.port);
    flow.set_udp(key.socket.udp);
    if (!key.path.empty()) flow.set_path(key.path);
    if (key.client != Address()) flow.set_client_address(key.client.bytes.data(), sizeof(Address));
    flow.set_doubt(static_cast<uint32_t>(counts.doubt));
    flow.set_unlisted(counts.unlisted);
    if (counts.peer != kNoHost) flow.set_peer(counts.peer);
    flow.set_requests(std::reduce(counts.requests.begin(), counts.requests.end()));
    if (flow.requests() > 0)
      flow.mutable_requests_by_beat()->Assign(counts.requests.begin(), counts.requests.begin() + beats);
    flow.set_doubtful_requests(counts.margins.doubtful);
    flow.set_other_messages(counts.margins.others);
    flow.set_holds(counts.holds);
    flow.set_tried(counts.tried);
    flow.set_open_connections(counts.open_connections);
    flow.mutable_clients()->Assign(counts.clients.begin(), counts.clients.end());
    if (const auto [untimed, client, passed_on, unshown, server] = counts.spans_by_lead;
        client + passed_on + unshown + server > 0) {
      flow.mutable_leads()->set_client(client);
      flow.mutable_leads()->set_passed_on(passed_on);
      flow.mutable_leads()->set_unshown(unshown);
      flow.mutable_leads()->set_server(server);
    }
    if (key.service == kNoService || key.client != Address()) flows_.erase(key);
  }
  for (const UnlistedServer& server : std::exchange(servers_, {})) {
    pb::HostSummary::Flow& flow = *summary.add_unlisted_servers();
    *flow.mutable_owner() = owners[server.owner];
    flow.set_port(server.port);
    flow.set_udp(server.udp);
    flow.set_path(server.path);
  }
  for (const auto& [service, address] : std::exchange(sources_, {})) {
    pb::HostSummary::Source& source = *summary.add_sources();
    source.set_service(service);
    source.set_address(address.bytes.data(), address.bytes.size());
  }
  news_ = false;
  if (++summaries_ % kSummariesRemembered == 0 || flows_.size() > kMostFlows / 2) {
    flows_.clear();
    owners_.clear();
  }
  return summary;
}

}  // namespace ripplemap
