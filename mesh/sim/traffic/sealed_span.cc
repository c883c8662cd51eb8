#include "mesh/sim/traffic/sealed_span.h"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <tuple>
#include <utility>

#include "mesh/model/semantics.h"
#include "mesh/sim/traffic/blur.h"
#include "proto/analysis.pb.h"

namespace ripplemesh::sim {

using ripplemap::Channel;
using ripplemap::HostId;
using ripplemap::HostSpan;
using ripplemap::kWholeSpan;
using ripplemap::Message;

namespace {

// Begins the jobs in the order of their numbers.
void InParallelInOrder(size_t count, const auto& job) {
  std::atomic<size_t> next = 0;
  tbb::parallel_for(
      size_t{0}, count, [&](size_t) { job(next++); }, tbb::simple_partitioner());
}

// The second of each pair, by falling first.
std::vector<uint32_t> LargestFirst(std::vector<std::pair<size_t, uint32_t>> sizes) {
  std::ranges::sort(sizes, std::greater());
  std::vector<uint32_t> order;
  for (const auto& [size, id] : sizes) order.push_back(id);
  return order;
}

// The lists must be sorted.
void DropUnrecorded(Channel& channel) {
  if (channel.recorded_until == kWholeSpan) return;
  for (std::vector<Message>* list : {&channel.requests, &channel.replies}) {
    list->erase(std::ranges::lower_bound(*list, channel.recorded_until, {}, &Message::at), list->end());
  }
}

}  // namespace

SealedSpan::SealedSpan(const Mesh& mesh, const Program& program, const Links& links, SpareChunks& spares,
                       Parts parts)
    : mesh_(&mesh), program_(&program), links_(&links), spares_(&spares), parts_(std::move(parts)) {}

// The largest go first, so that no thread is left with a busy host at the end.
void SealedSpan::ForEachHost(const std::function<void(HostSpan)>& consume) {
  swaps_.resize(mesh_->hosts.size());
  messages_.resize(2 * links_->channels().size());
  trials_.resize(links_->channels().size());
  reply_trials_.resize(mesh_->hosts.size());
  deeds_.resize(mesh_->hosts.size());
  tried_replies_.resize(mesh_->hosts.size());
  for (const SpanLog& log : parts_.logs) {
    for (const auto& shard : log.reply_trials) {
      for (const ReplyTrialEntry& entry : shard)
        tried_replies_[entry.trial.server].push_back(entry.trial.name);
    }
  }
  std::vector<std::pair<size_t, uint32_t>> sizes;
  for (uint32_t shard = 0; shard < std::min<size_t>(kLogShards, mesh_->hosts.size()); ++shard) {
    sizes.emplace_back(0, shard);
    for (const SpanLog& log : parts_.logs) sizes.back().first += log.messages[shard].chunks();
  }
  const std::vector<uint32_t> shards = LargestFirst(std::move(sizes));
  InParallelInOrder(shards.size(), [&](size_t rank) {
    const std::vector<HostId> hosts = ReadShard(shards[rank]);
    InParallelInOrder(hosts.size(), [&](size_t index) {
      HostSpan span = TakeHost(hosts[index]);
      // A host with no agent is recorded only by a flow exporter, which that sensor stands for.
      if (mesh_->hosts[span.host].agent || span.sensor == ripplemap::Sensor::kConnections)
        consume(std::move(span));
    });
  });
}

std::vector<HostId> SealedSpan::ReadShard(uint32_t shard) {
  std::vector<uint32_t> counts(messages_.size());
  for (const SpanLog& log : parts_.logs) {
    log.messages[shard].ForEach([&](const MessageEntry& entry) { ++counts[entry.list]; });
  }
  std::vector<std::pair<size_t, uint32_t>> sizes;
  for (HostId host = shard; host < mesh_->hosts.size(); host += kLogShards) {
    sizes.emplace_back(0, host);
    for (const ChannelId channel : links_->host(host).channels) {
      for (const uint32_t list : {RequestsOf(channel), RepliesOf(channel)}) {
        messages_[list].reserve(counts[list]);
        sizes.back().first += counts[list];
      }
    }
  }
  for (SpanLog& log : parts_.logs) {
    log.messages[shard].ForEach(
        [&](const MessageEntry& entry) { messages_[entry.list].push_back(entry.message); });
    log.messages[shard].Clear(*spares_);
    for (const SwapEntry& entry : log.swaps[shard]) swaps_[entry.server].push_back(entry.swap);
    for (const TrialEntry& entry : log.trials[shard]) trials_[entry.channel].push_back(entry.trial);
    for (const ReplyTrialEntry& entry : log.reply_trials[shard])
      reply_trials_[entry.client].push_back(entry.trial);
    for (const Deed& deed : std::exchange(log.deeds[shard], {}))
      deeds_[program_->processes()[deed.process].host].push_back(deed);
  }
  return LargestFirst(std::move(sizes));
}

// An injector's clock is right. An exporter's is the host's record clock, from whose reading at the start of
// the span the records' times are counted.
std::vector<ripplemap::Swap> SealedSpan::TakeSwaps(HostId host) {
  const ripplemap::Micros start = ripplemap::SpanStart(parts_.span);
  const ripplemap::Micros ahead =
      RecordTime(mesh_->hosts[host], kSimulationEpoch, start - kSimulationEpoch) - start;
  if (mesh_->hosts[host].exported) {
    for (ripplemap::Swap& swap : swaps_[host]) swap.at -= static_cast<ripplemap::Offset>(ahead);
  }
  return std::move(swaps_[host]);
}

HostSpan SealedSpan::TakeHost(HostId host) {
  const HostLayout& layout = links_->host(host);
  HostSpan span{.host = host,
                .span = parts_.span,
                .sensor = mesh_->hosts[host].sensor,
                .owners = layout.owners,
                .reply_trials = std::move(reply_trials_[host]),
                .swaps = TakeSwaps(host),
                .tried_replies = std::move(tried_replies_[host]),
                .other = *parts_.census[host],
                .sees_unix = mesh_->hosts[host].sensor == ripplemap::Sensor::kOwners};
  std::ranges::sort(span.reply_trials, {}, [](const ripplemap::ReplyTrial& trial) {
    return std::tie(trial.name, trial.service, trial.server);
  });
  for (const ChannelId id : layout.channels) {
    SortMessages(messages_[RequestsOf(id)]);
    SortMessages(messages_[RepliesOf(id)]);
    Channel channel = TakeChannel(id);
    if (!channel.peers.empty()) span.channels.push_back(std::move(channel));
  }
  AddTraces(span);
  return span;
}

// Services that share a process have the runtime of the first.
void SealedSpan::AddTraces(HostSpan& span) {
  std::vector<std::vector<Deed>> by_owner(span.owners.size());
  for (const Deed& deed : std::exchange(deeds_[span.host], {}))
    by_owner[links_->OwnerOf(deed.process)].push_back(deed);
  for (const auto& [process, runtime] : links_->host(span.host).instances) {
    const uint32_t owner = links_->OwnerOf(process);
    if (parts_.followed[process] == 0 || span.owners[owner].followed_until != 0) continue;
    span.owners[owner].followed_until = parts_.followed[process];
    LinkDeeds(by_owner[owner], runtime, owner, span.traces);
  }
  ApplyClock(mesh_->hosts[span.host], ripplemap::SpanStart(parts_.span) - kSimulationEpoch, span.traces);
  std::erase_if(span.traces, [&](const ripplemap::CallTrace& trace) {
    return trace.replied >= span.owners[trace.owner].followed_until;
  });
  std::ranges::sort(span.traces, {},
                    [](const ripplemap::CallTrace& trace) { return std::tie(trace.replied, trace.reply); });
}

Channel SealedSpan::TakeChannel(ChannelId id) {
  const ChannelLayout& layout = links_->channels()[id];
  Channel channel{.inbound = layout.inbound,
                  .service = layout.service,
                  .owner = layout.owner,
                  .recorded_until = parts_.counts.recorded_until[id],
                  .requests = std::move(messages_[RequestsOf(id)]),
                  .replies = std::move(messages_[RepliesOf(id)]),
                  .trials = std::move(trials_[id])};
  if (channel.recorded_until == kWholeSpan && channel.requests.empty() && channel.replies.empty()) return {};
  DropUnrecorded(channel);
  const size_t requests = channel.requests.size();
  if (mesh_->services[layout.service].multiplex) MergeBursts(channel);
  const double distinct_share =
      requests == 0 ? 1 : static_cast<double>(channel.requests.size()) / static_cast<double>(requests);
  ApplyClock(mesh_->hosts[layout.host], ripplemap::SpanStart(parts_.span) - kSimulationEpoch, channel);
  DropUnrecorded(channel);
  ListPeers(layout, distinct_share, channel);
  return channel;
}

// Lists only those that had traffic: the others would give the mesh away.
void SealedSpan::ListPeers(const ChannelLayout& layout, double distinct_share, Channel& channel) const {
  struct Seen {
    uint32_t recorded = 0;
    uint32_t counted = 0;
    uint32_t extra_turns = 0;
    bool replied = false;
    uint16_t place = 0;
  };
  std::vector<Seen> seen(layout.peers.size());
  for (const Message& request : channel.requests) ++seen[request.peer].recorded;
  for (const Message& reply : channel.replies) seen[reply.peer].replied = true;
  for (const LinkId link : layout.links) {
    Seen& of_peer = seen[layout.EndOf((*links_)[link]).peer];
    if (channel.recorded_until != kWholeSpan) of_peer.counted += parts_.counts.requests[link];
    if (mesh_->hosts[layout.host].sensor != ripplemap::Sensor::kConnections)
      of_peer.extra_turns += parts_.counts.extra_turns[link];
  }
  for (size_t peer = 0; peer < seen.size(); ++peer) {
    const auto [recorded, counted, extra_turns, replied, place] = seen[peer];
    if (recorded == 0 && counted == 0 && !replied) continue;
    seen[peer].place = static_cast<uint16_t>(channel.peers.size());
    const auto distinct = static_cast<uint32_t>(std::ceil(counted * distinct_share));
    const uint32_t requests = std::max(recorded, distinct);
    channel.peers.push_back(
        {.host = layout.peers[peer], .requests = requests, .extra_turns = std::min(extra_turns, requests)});
  }
  if (channel.peers.size() == seen.size()) return;
  for (Message& request : channel.requests) request.peer = seen[request.peer].place;
  for (Message& reply : channel.replies) reply.peer = seen[reply.peer].place;
}

}  // namespace ripplemesh::sim
