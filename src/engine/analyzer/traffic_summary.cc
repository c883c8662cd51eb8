#include "engine/analyzer/traffic_summary.h"

#include <algorithm>

#include "engine/core/insert_once.h"

namespace ripplemap {
namespace {

constexpr uint32_t kLongestSummary = kMinute / kSpanLength;
constexpr size_t kMostFlows = 20000;
// What has been seen is forgotten this often, so that names and addresses that never return don't pile up.
constexpr uint32_t kSummariesRemembered = 60;

void AddClient(HostId host, std::vector<HostId>& clients) {
  if (host != kNoHost) InsertOnce(host, clients);
}

}  // namespace

uint32_t TrafficSummary::Number(const Owner& owner) {
  const auto number = static_cast<uint32_t>(owners_.size());
  return owners_.try_emplace({owner.services, owner.services.size() == 1 ? "" : owner.name}, number)
      .first->second;
}

TrafficSummary::Counts& TrafficSummary::At(const Key& key) {
  const auto [entry, added] = flows_.try_emplace(key);
  const auto& [inbound, service, owner, address, port, udp, server] = key;
  news_ |= added && address == Address();
  entry->second.seen = true;
  return entry->second;
}

void TrafficSummary::Add(const HostSpan& span) {
  ++spans_;
  sensor_ = span.sensor;
  std::vector<uint32_t> owners;
  for (const Owner& owner : span.owners) owners.push_back(Number(owner));
  for (const Channel& channel : span.channels) {
    Counts& counts = At({channel.inbound,
                         channel.service,
                         owners[channel.inbound ? kUnknownOwner : channel.owner],
                         {},
                         0,
                         false,
                         {}});
    counts.tcp |= !channel.udp;
    counts.datagrams |= channel.datagrams;
    counts.answered |= channel.answered;
    counts.holds +=
        std::ranges::count(channel.trials, true, [](const Trial& trial) { return trial.coin.marked; });
    for (const Channel::Peer& peer : channel.peers) {
      counts.requests += peer.requests - peer.extra_turns;
      if (channel.inbound) AddClient(peer.host, counts.clients);
    }
  }
  for (const OtherTraffic& other : span.other) {
    // A call within the host is listed at its caller's end.
    if (!other.inbound || other.service != kNoService ||
        (other.peer != span.host && other.server_address != Address()))
      AddOther(other, owners[other.inbound ? kUnknownOwner : other.owner]);
  }
  for (const auto& [service, socket] : span.unlisted_listeners)
    At({true, service, owners[kUnknownOwner], socket.address, socket.port, socket.udp, {}}).tcp = !socket.udp;
  if (sources_.size() < kMostFlows)
    sources_.insert(span.unlisted_sources.begin(), span.unlisted_sources.end());
  for (auto& [key, counts] : flows_)
    counts.open_connections = std::max(counts.open_connections, std::exchange(counts.open_now, 0));
}

void TrafficSummary::AddOther(const OtherTraffic& other, uint32_t owner) {
  const bool unlisted = other.service == kNoService;
  const bool answered = other.exported == OtherTraffic::Exported::kAnswered;
  const bool unanswered =
      other.inbound && !unlisted && (other.to_group || other.exported == OtherTraffic::Exported::kUnanswered);
  const bool outside = unlisted || unanswered || (other.inbound && other.peer == kNoHost);
  const bool udp = other.kind == OtherTraffic::Kind::kUdp;
  const bool open = other.kind == OtherTraffic::Kind::kOpen;
  // Traffic inside the catalog is in the channels, but for idle connections and a flow exporter's UDP.
  if (!outside && other.kind == OtherTraffic::Kind::kOutside) return;
  Counts& counts = outside ? At({other.inbound, other.service, owner, other.peer_address,
                                 unlisted || unanswered ? other.server_port : 0, udp, other.server_address})
                           : At({other.inbound, other.service, owner, {}, 0, false, {}});
  counts.tcp |= !udp;
  counts.datagrams |= udp;
  counts.answered |= answered || (other.answered && unlisted && !other.inbound) ||
                     (!udp && other.kind != OtherTraffic::Kind::kProbe);
  counts.unanswered = unanswered;
  counts.to_group |= other.to_group;
  counts.exported |= other.exported != OtherTraffic::Exported::kNo;
  if (other.inbound && !unlisted && answered) InsertOnce(uint32_t{other.server_port}, counts.answered_ports);
  if (!other.inbound && unlisted) counts.server = other.peer;
  if (other.inbound && !unlisted) AddClient(other.peer, counts.clients);
  if (open) counts.open_now += other.count;
  if (!open && (outside || sensor_ == Sensor::kConnections)) counts.requests += other.count;
}

bool TrafficSummary::due() const { return news_ || spans_ >= kLongestSummary || flows_.size() > kMostFlows; }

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
  summary.set_sensor(static_cast<uint32_t>(sensor_));
  for (const Key& key : keys) {
    const auto& [inbound, service, owner, address, port, udp, server] = key;
    const Counts counts = std::exchange(flows_.at(key), {});
    pb::HostSummary::Flow& flow = *summary.add_flows();
    flow.set_inbound(inbound);
    flow.set_service(service);
    if (!inbound) *flow.mutable_owner() = owners[owner];
    if (address != Address()) flow.set_address(address.bytes.data(), address.bytes.size());
    if (server != Address()) flow.set_server_address(server.bytes.data(), server.bytes.size());
    flow.set_port(counts.unanswered ? 0 : port);
    flow.set_unanswered_port(counts.unanswered ? port : 0);
    flow.set_to_group(counts.to_group && !counts.exported);
    flow.mutable_answered_ports()->Assign(counts.answered_ports.begin(), counts.answered_ports.end());
    if (counts.server != kNoHost) flow.set_server(counts.server);
    flow.set_udp(!counts.tcp);
    flow.set_datagrams(inbound && counts.datagrams);
    flow.set_unconfirmed(!counts.answered && (service == kNoService ? inbound && counts.exported : !inbound));
    flow.set_answered(counts.answered && udp && service == kNoService && !inbound);
    flow.set_requests(counts.requests);
    flow.set_holds(counts.holds);
    flow.set_open_connections(counts.open_connections);
    flow.mutable_clients()->Assign(counts.clients.begin(), counts.clients.end());
    if (address != Address()) flows_.erase(key);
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
