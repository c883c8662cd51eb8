#include "engine/mapper/host_traffic.h"

#include <cmath>
#include <utility>

#include "engine/mapper/stored_clients.h"

namespace ripplemap {
namespace {

constexpr double kSpansAveraged = 15.0 * kMinute / kSpanLength;
// A host may call any number of addresses, under any number of names. Beyond this many flows, the new ones
// lose their address and their owner's name, and so add up in a few entries.
constexpr size_t kMostFlows = 4096;
// Tunnels and gossip keep an idle connection open to every peer, which grows with the square of the estate.
// So a host's idle connections to further addresses outside the catalog add up likewise, until they carry a
// request.
constexpr size_t kMostIdleAddresses = 32;
constexpr Micros kShortestStop = 15 * kMinute;
constexpr double kCallsMissed = 20;

double Faded(uint64_t spans) { return std::exp(-static_cast<double>(spans) / kSpansAveraged); }
// The seconds that a count of this many spans stands for, once the older ones have faded.
double Seconds(uint64_t spans) { return std::max(kSpansAveraged * (1 - Faded(spans)), 1.0) * kSpanSeconds; }

bool IsIdleOutside(const FlowKey& key, const HostTraffic::Flow& flow) {
  return !key.inbound && flow.requests == 0 && key.address != Address();
}

}  // namespace

HostId ServerIn(const pb::HostSummary::Flow& flow) { return flow.has_server() ? flow.server() : kNoHost; }

FlowKey KeyIn(const pb::HostSummary::Flow& flow) {
  return {.inbound = flow.inbound(),
          .service = flow.service(),
          .owner_services = {flow.owner().services().begin(), flow.owner().services().end()},
          .owner_name = flow.owner().name(),
          .address = AddressIn(flow.address()),
          .port = flow.port(),
          .udp = flow.udp()};
}

void StoreKey(const FlowKey& key, pb::HostSummary::Flow& flow) {
  flow.set_inbound(key.inbound);
  flow.set_service(key.service);
  flow.mutable_owner()->mutable_services()->Assign(key.owner_services.begin(), key.owner_services.end());
  flow.mutable_owner()->set_name(key.owner_name);
  if (key.address != Address()) flow.set_address(key.address.bytes.data(), key.address.bytes.size());
  flow.set_port(key.port);
  flow.set_udp(key.udp);
}

double HostTraffic::PerSecond(const Flow& flow) const {
  return Faded(spans - flow.spans) / Seconds(spans - flow.first_spans);
}

double HostTraffic::RequestsPerSecondTo(ServiceId service) const {
  double sum = 0;
  ForEachFlow(true, service, [&](const FlowKey&, const Flow& flow) { sum += RequestsPerSecond(flow); });
  return sum;
}

bool HostTraffic::HasStopped(const Flow& flow) const {
  const Micros silence = Silence(flow);
  const double expected =
      flow.requests / Seconds(flow.spans - flow.first_spans) * static_cast<double>(silence) / kSecond;
  return silence > kShortestStop && expected > kCallsMissed;
}

bool HostTraffic::HasCalled(const Destination& socket) const {
  bool found = false;
  ForEachFlow(false, kNoService, [&](const FlowKey& key, const Flow&) {
    found |= key.address == socket.address && key.port == socket.port && key.udp == socket.udp;
  });
  return found;
}

bool HostTraffic::Add(FlowKey key, const Flow& counts, bool called) {
  const bool full = flows_.size() >= kMostFlows;
  const bool too_idle = !called && idle_addresses_ >= kMostIdleAddresses && sensor != Sensor::kConnections &&
                        IsIdleOutside(key, counts);
  if ((full || too_idle) && !flows_.contains(key)) {
    if (full) key.owner_name.clear();
    key.address = {};
    key.port = 0;
  }
  const auto [entry, added] = flows_.try_emplace(std::move(key), counts);
  Flow& flow = entry->second;
  if (added && IsIdleOutside(entry->first, flow)) ++idle_addresses_;
  if (added) return true;
  const auto was_told = [&](SpanId told) {
    return counts.seen_in < last_span && counts.seen_in <= told && told <= last_span;
  };
  const bool confirmed = (!counts.unconfirmed && std::exchange(flow.unconfirmed, false)) ||
                         (counts.answered_spans && !IsAnswered(flow));
  flow.answered_spans = std::max(flow.answered_spans, counts.answered_spans);
  if (!counts.unconfirmed) flow.confirmed_spans = counts.confirmed_spans;
  const bool may_call = called || sensor == Sensor::kConnections;
  if (was_told(may_call ? flow.called_in : flow.seen_in)) return confirmed;
  if (!was_told(flow.seen_in)) flow.seen_in = counts.seen_in;
  flow.server = counts.server;
  if (counts.sign_spans == flow.sign_spans) flow.open_connections += counts.open_connections;
  if (counts.sign_spans > flow.sign_spans) {
    flow.open_connections = counts.open_connections;
    flow.sign_spans = counts.sign_spans;
  }
  if (!may_call) return confirmed;
  flow.called_in = counts.seen_in;
  const auto faded = static_cast<float>(Faded(counts.spans - flow.spans));
  flow.requests = flow.requests * faded + counts.requests;
  flow.holds = flow.holds * faded + counts.holds;
  flow.spans = counts.spans;
  return confirmed;
}

std::vector<FlowKey> HostTraffic::Confirm(ServiceId service) {
  std::vector<FlowKey> keys;
  for (auto flow = flows_.lower_bound({.service = service});
       flow != flows_.end() && !flow->first.inbound && flow->first.service == service; ++flow) {
    if (std::exchange(flow->second.unconfirmed, false)) keys.push_back(flow->first);
    flow->second.confirmed_spans = spans;
  }
  return keys;
}

bool HostTraffic::ForgetOld(const std::function<bool(const FlowKey&)>& is_told) {
  const auto is_old = [this](const auto& entry) {
    return static_cast<Micros>(spans - entry.second.sign_spans) * kSpanLength >= kSilenceToRemove;
  };
  const bool any = absl::erase_if(flows_, is_old) > 0;
  for (auto& [key, flow] : flows_) {
    if (flow.confirmed_spans >= flow.sign_spans) continue;
    if (!is_told(key)) flow.confirmed_spans = flow.sign_spans;
    flow.unconfirmed |= HasLapsed(flow);
  }
  idle_addresses_ = std::ranges::count_if(
      flows_, [](const auto& entry) { return IsIdleOutside(entry.first, entry.second); });
  return any;
}

}  // namespace ripplemap
