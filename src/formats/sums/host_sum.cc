#include "formats/sums/host_sum.h"

#include <algorithm>

#include "formats/records/port_proxy.h"
#include "formats/records/refusals.h"
#include "formats/records/unanswered.h"

namespace ripplemap {
namespace {

using enum HostSum::Fact;

uint32_t If(bool holds, uint32_t facts) { return holds ? facts : 0; }

// Adds the records of one batch.
class Adder {
 public:
  Adder(const Batch& batch, HostSum& sum) : batch_(batch), sum_(sum), span_(batch.header.piece.span) {
    for (OwnerRecord owner : batch.owners) {
      for (const ListenerRecord& listener : owner.listeners) {
        if (listener.port == 0) guests_.insert(listener.address);
      }
      owner.unix_ends.clear();
      calls_.push_back(&sum.owners[std::move(owner)]);
    }
  }

  void Add(const FlowCount& counted) {
    const FlowRecord& flow = counted.flow;
    const bool completed = flow.kind == StartKind::kConnection && !flow.refused && !unanswered_.Has(flow);
    Add({flow.ends.client, flow.ends.server, flow.ends.server_port, false, flow.direction},
        {.connections = completed ? counted.count : 0,
         .facts = If(completed, kCall | kWouldShow) | If(!flow.refused, kOwnAddress)});
  }

  // A container's idle call has no record at its own end, and nor has a datagram that nobody took.
  void Add(const CensusRecord& census) {
    const bool open = census.doubt != Doubt::kHandshake || census.answered;
    const bool would_show = census.udp == (census.direction == Direction::kInbound);
    const uint32_t call = kCall | kOwnAddress | If(would_show, kWouldShow) | CalledBy(census.owner);
    Add({census.client, census.server, census.server_port, census.udp, census.direction},
        {.most_open = open ? census.count : 0,
         .facts = If(open, kOpen) | If(!census.IsGroupRequest(), call)});
    if (open && census.owner != 0) *calls_.at(census.owner - 1) = true;
  }

  void Add(const ChannelRecord& channel) {
    const bool would_show = !channel.udp || channel.inbound || !channel.replies.empty();
    const bool delivered = channel.udp && channel.recorded_until != 0 && channel.request_count > 0;
    Add({channel.client, channel.server, channel.server_port, channel.udp,
         channel.inbound ? Direction::kInbound : Direction::kOutbound},
        {.facts = kMessages | kCall | kOwnAddress | If(would_show, kWouldShow) |
                  If(channel.inbound && delivered, kDelivered) | CalledBy(channel.owner)});
    if (!channel.inbound && channel.owner != 0) *calls_.at(channel.owner - 1) = true;
  }

 private:
  uint32_t CalledBy(uint32_t owner) const {
    if (owner == 0) return 0;
    return batch_.owners.at(owner - 1).container.empty() ? kByHost : kByContainer;
  }

  void Add(const HostSum::Key& key, HostSum::Row row) {
    const bool served = key.direction != Direction::kOutbound;
    // Only a span's last batch, if it has owners, says which of its called addresses are guests'.
    if (!served || batch_.owners.empty() || !batch_.header.seal || guests_.contains(key.server))
      row.facts &= ~kOwnAddress;
    row.first = row.last = span_;
    sum_.rows[key].Add(row);
    if (served) sum_.spans_called[key.port].Add({1, span_, span_});
  }

  const Batch& batch_;
  const Unanswered unanswered_{std::span(&batch_, 1)};
  HostSum& sum_;
  const SpanId span_;
  std::set<Address> guests_;
  std::vector<bool*> calls_;  // by the batch's owner
};

}  // namespace

void SpanCount::Add(const SpanCount& other) {
  if (other.count == 0) return;
  count += other.count - (count > 0 && other.first == last ? 1 : 0);
  first = std::min(first, other.first);
  last = std::max(last, other.last);
  count = std::min<uint64_t>(count, last - first + 1);
}

void HostSum::Row::Add(const Row& other) {
  connections += other.connections;
  most_open = std::max(most_open, other.most_open);
  facts |= other.facts;
  first = std::min(first, other.first);
  last = std::max(last, other.last);
}

void HostSum::Add(const Batch& batch) {
  std::vector<FlowCount> flows;
  flows.reserve(batch.flows.size());
  for (const FlowRecord& flow : batch.flows) flows.push_back({flow, 1});
  Add(batch, flows);
}

void HostSum::Add(const Batch& batch, std::span<const FlowCount> flows) {
  spans.Add({1, batch.header.piece.span, batch.header.piece.span});
  Adder adder(batch, *this);
  for (const FlowCount& counted : flows) adder.Add(counted);
  for (const CensusRecord& census : batch.census) {
    if (!CountsFailures(census, batch.header.source)) adder.Add(census);
  }
  for (const ChannelRecord& channel : batch.channels) adder.Add(channel);
  absl::flat_hash_map<Destination, std::vector<uint32_t>> proxies;
  for (const auto& [proxy, socket] : ProxiedSockets(batch)) proxies[socket].push_back(proxy);
  if (proxies.empty()) return;
  for (const OwnerRecord& owner : batch.owners) {
    for (const ListenerRecord& socket : owner.listeners) {
      for (const uint32_t proxy : proxies[socket]) {
        const std::vector<ListenerRecord>& published = batch.owners[proxy].listeners;
        proxied[{owner.container, socket}].insert(published.begin(), published.end());
      }
    }
  }
}

}  // namespace ripplemap
