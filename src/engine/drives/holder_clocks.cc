#include "engine/drives/holder_clocks.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bitset>
#include <tuple>

namespace ripplemap {
namespace {

// A fit that is sure is not off by anything like this much.
constexpr int64_t kWorstFit = 20 * kMillisecond;

// By service, client and the client's port.
using Connection = std::tuple<ServiceId, HostId, uint16_t>;
using Starts = absl::flat_hash_map<Connection, absl::InlinedVector<Offset, 1>>;

Connection ConnectionOf(const Swap& swap) { return {swap.service, swap.client, swap.connection}; }

// When the records have the connections that the swaps opened.
Starts FindStarts(const HostSpan& span) {
  Starts starts;
  std::bitset<1 << 16> ports;  // spares most records the lookup
  for (const Swap& swap : span.swaps) {
    if (swap.handshake_us == 0) continue;
    starts.try_emplace(ConnectionOf(swap));
    ports.set(swap.connection);
  }
  for (const Channel& channel : span.channels) {
    if (!channel.inbound) continue;
    for (const Message& request : channel.requests) {
      if (!ports[request.connection]) continue;
      const auto found = starts.find({channel.service, channel.peers[request.peer].host, request.connection});
      if (found != starts.end()) found->second.push_back(request.at);
    }
  }
  return starts;
}

}  // namespace

void HolderClocks::Place(HostSpan& span) {
  const auto in_order = [](const Swap& swap) { return std::tuple(swap.at, swap.holder, ConnectionOf(swap)); };
  std::ranges::sort(span.swaps, {}, in_order);
  const bool by_connections = span.sensor == Sensor::kConnections;
  const Starts starts = by_connections ? FindStarts(span) : Starts();
  for (Swap& swap : span.swaps) {
    // An agent that records requests stamps them and its swaps alike.
    if (!by_connections && swap.holder == span.host) continue;
    ClockFit& fit = fits_[swap.holder];
    const Micros now = SpanStart(span.span) + swap.at;
    const auto recorded = swap.handshake_us == 0 ? starts.end() : starts.find(ConnectionOf(swap));
    if (recorded != starts.end() && !recorded->second.empty()) {
      const Offset began = swap.at - static_cast<Offset>(swap.handshake_us);
      const auto distance = [expected = began + fit.AheadAt(now)](Offset at) {
        return std::abs(at - expected);
      };
      fit.Add(now, std::ranges::min(recorded->second, {}, distance) - began);
    }
    swap.at += fit.AheadAt(now);
    // By the records' clock, a part that missed its hold may have passed sooner.
    if (swap.unheld_after_us != 0)
      swap.unheld_after_us = fit.IsSure(now) ? std::max<int64_t>(swap.unheld_after_us - kWorstFit, 1) : 1;
  }
}

}  // namespace ripplemap
