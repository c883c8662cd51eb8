#include "mesh/sim/traffic/sealed_span.h"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <utility>

#include "mesh/model/semantics.h"

namespace ripplemesh::sim {

using ripplemap::Connection;
using ripplemap::HostId;
using ripplemap::HostSpan;
using ripplemap::Micros;

namespace {

// Begins the jobs in the order of their numbers.
void InParallelInOrder(size_t count, const auto& job) {
  std::atomic<size_t> next = 0;
  tbb::parallel_for(
      size_t{0}, count, [&](size_t) { job(next++); }, tbb::simple_partitioner());
}

}  // namespace

SealedSpan::SealedSpan(const Mesh& mesh, ripplemap::SpanId span, std::vector<SpanFlows> flows,
                       Census::Lists census, SpareChunks& spares)
    : mesh_(&mesh), span_(span), flows_(std::move(flows)), census_(std::move(census)), spares_(&spares) {}

// The largest go first, so that no thread is left with a busy host at the end.
void SealedSpan::ForEachHost(const std::function<void(HostSpan)>& consume) {
  std::vector<std::pair<size_t, uint32_t>> shards;  // size and number
  for (uint32_t shard = 0; shard < std::min<size_t>(kFlowShards, mesh_->hosts.size()); ++shard) {
    shards.emplace_back(0, shard);
    for (const SpanFlows& flows : flows_) shards.back().first += flows[shard].chunks();
  }
  std::ranges::sort(shards, std::greater());
  InParallelInOrder(shards.size(), [&](size_t rank) {
    std::vector<HostSpan> hosts = ReadShard(shards[rank].second);
    std::ranges::sort(hosts, std::greater(),
                      [](const HostSpan& host) { return host.inbound.size() + host.outbound.size(); });
    InParallelInOrder(hosts.size(), [&](size_t index) { consume(std::move(hosts[index])); });
  });
}

std::vector<HostSpan> SealedSpan::ReadShard(uint32_t shard) {
  std::vector<HostSpan> hosts;
  for (HostId host = shard; host < mesh_->hosts.size(); host += kFlowShards) {
    hosts.push_back({.host = host, .span = span_, .other = *census_[host]});
  }
  std::vector<std::array<size_t, 3>> sizes(hosts.size());
  for (const SpanFlows& flows : flows_) {
    flows[shard].ForEach(
        [&](const FlowEntry& entry) { ++sizes[entry.host / kFlowShards][static_cast<size_t>(entry.kind)]; });
  }
  for (size_t index = 0; index < hosts.size(); ++index) {
    const auto [inbound, outbound, reply_trials] = sizes[index];
    hosts[index].inbound.reserve(inbound);
    hosts[index].outbound.reserve(outbound);
    hosts[index].reply_trials.reserve(reply_trials);
  }
  for (SpanFlows& flows : flows_) {
    flows[shard].ForEach([&](const FlowEntry& entry) { Add(entry, hosts[entry.host / kFlowShards]); });
    flows[shard].Clear(*spares_);
  }
  return hosts;
}

void SealedSpan::Add(const FlowEntry& entry, HostSpan& out) const {
  const bool is_reply_trial = entry.kind == FlowEntry::Kind::kReplyTrial;
  const Host& recorder = mesh_->hosts[is_reply_trial ? entry.peer : entry.host];
  const Micros span_start = ripplemap::SpanStart(span_) - kSimulationEpoch;
  const Micros start = RecordTime(recorder, kSimulationEpoch, span_start + entry.start_us);
  uint32_t duration = Connection::kStillOpen;
  if (entry.end_us != Connection::kStillOpen) {
    const Micros end = RecordTime(recorder, kSimulationEpoch, span_start + entry.end_us);
    duration = static_cast<uint32_t>(std::clamp<Micros>(end - start, 0, Connection::kStillOpen - 1));
  }
  if (is_reply_trial) {
    out.reply_trials.push_back({start, duration, entry.service, entry.peer, entry.client_port, entry.coin});
  } else {
    (entry.kind == FlowEntry::Kind::kInbound ? out.inbound : out.outbound)
        .push_back({start, duration, entry.service, entry.peer, entry.client_port, entry.coin,
                    entry.reply_held, entry.round_trip});
  }
}

}  // namespace ripplemesh::sim
