#include "mesh/bench/feed.h"

#include <absl/hash/hash.h>
#include <tbb/parallel_for.h>

#include <algorithm>
#include <istream>
#include <ostream>

#include "formats/records/piece_writer.h"
#include "formats/records/seal_time.h"
#include "formats/records/thinned.h"
#include "plumbing/base/error.h"
#include "proto/analysis.pb.h"

namespace ripplemesh::bench {
namespace {

using namespace ripplemap;

uint64_t HashOf(const Coin& coin) { return absl::HashOf(coin.odds, coin.hold_us, coin.marked, coin.held_us); }

uint64_t HashOfOwner(const Batch& batch, uint32_t owner) {
  return owner == 0 ? 0 : absl::HashOf(batch.owners.at(owner - 1).command);
}

uint64_t Digest(const ChannelRecord& channel, uint64_t owner) {
  const uint64_t route = absl::HashOf(channel.client, channel.server, channel.server_port, channel.inbound,
                                      channel.udp, channel.recorded_until, owner);
  uint64_t sum = route * channel.request_count;
  for (const Message& request : channel.requests)
    sum += absl::HashOf(route, request.at, request.name, request.connection);
  for (const Message& reply : channel.replies)
    sum += absl::HashOf(~route, reply.at, reply.name, reply.connection);
  for (const Trial& trial : channel.trials)
    sum += absl::HashOf(route, trial.at, trial.name, HashOf(trial.coin));
  return sum;
}

SpanFeed Count(const Batch& host) {
  SpanFeed counts = {.trials = host.replies.size()};
  for (const FlowRecord& flow : host.flows) {
    counts.trials += flow.coin.flipped();
    counts.connections += flow.direction != Direction::kOutbound;
  }
  for (const ChannelRecord& channel : host.channels) {
    counts.trials += channel.trials.size();
    if (channel.inbound) counts.requests += channel.request_count;
  }
  if (host.header.sensor == Sensor::kConnections) counts.requests = counts.connections;
  return counts;
}

size_t ThinnedSize(std::string_view batch) {
  const std::optional<std::string> thinned = ThinBatch(batch);
  return thinned ? thinned->size() : batch.size();
}

// As an agent does, it sends connections when a batch is full, and channels with the seal. Full batches are
// put off by as long as the seal is, so that one span's sending is over when the next one's begins.
std::vector<SpanFeed::Part> CutIntoBatches(HostId host, Batch whole) {
  const Micros delay = SealDelay(whole.header.piece.host);
  std::vector<SpanFeed::Part> parts;
  Micros now = 0;
  const auto send = [&](const std::string& bytes) {
    parts.push_back({.due = std::max(now + delay, kSealGrace + kSealSpread),
                     .host = host,
                     .index = static_cast<uint32_t>(parts.size()),
                     .sensor = whole.header.sensor,
                     .records = TakeApartBatch(bytes),
                     .bytes = bytes.size(),
                     .thinned_bytes = ThinnedSize(bytes)});
  };
  PieceWriter writer(whole.header.piece, Source::kAgent, send, whole.header.sensor);
  if (whole.flows.size() > kMaxBatchRecords) std::ranges::sort(whole.flows, {}, &FlowRecord::start);
  for (const FlowRecord& flow : whole.flows) {
    now = std::clamp<Micros>(flow.start - SpanStart(whole.header.piece.span), now, kSpanLength);
    writer.Add(flow);
  }
  now = kSpanLength;
  writer.SetOwners(std::move(whole.owners));
  for (const ReplyRecord& reply : whole.replies) writer.Add(reply);
  for (ChannelRecord& channel : whole.channels) writer.Add(std::move(channel));
  for (const FollowedRecord& followed : whole.followed) writer.Add(followed);
  for (const CallTrace& trace : whole.traces) writer.Add(trace);
  for (const CensusRecord& entry : whole.census) writer.Add(entry);
  if (!whole.notes.empty()) writer.AddNotes(whole.notes);
  writer.Close({});
  parts.back().sealed = true;
  return parts;
}

}  // namespace

uint64_t Digest(const Batch& batch) {
  const Micros origin = SpanStart(batch.header.piece.span);
  const auto of_start = [&](const Endpoints& ends, Micros start, uint32_t value, const Coin& coin, int tag) {
    return absl::HashOf(ends.client, ends.server, ends.client_port, ends.server_port, start - origin, value,
                        HashOf(coin), tag);
  };
  uint64_t sum = 0;
  for (const FlowRecord& flow : batch.flows) {
    sum += of_start(flow.ends, flow.start, flow.duration_us, flow.coin, static_cast<int>(flow.direction));
  }
  for (const ReplyRecord& reply : batch.replies)
    sum += of_start(reply.ends, reply.start, reply.name, reply.coin, -1);
  for (const CensusRecord& entry : batch.census) {
    sum += absl::HashOf(entry.client, entry.server, entry.server_port, entry.direction, entry.udp,
                        entry.count, HashOfOwner(batch, entry.owner));
  }
  for (const ChannelRecord& channel : batch.channels)
    sum += Digest(channel, HashOfOwner(batch, channel.owner));
  for (const CallTrace& trace : batch.traces) {
    sum += absl::HashOf(trace.reply, trace.answer, trace.replied, trace.answered, trace.witness,
                        HashOfOwner(batch, trace.owner));
  }
  return sum;
}

SpanFeed EncodeFeed(std::vector<Batch> hosts) {
  SpanFeed feed{.digests = std::vector<uint64_t>(hosts.size())};
  std::vector<SpanFeed> by_host(hosts.size());
  const auto encode = [&](size_t host) {
    feed.digests[host] = Digest(hosts[host]);
    by_host[host] = Count(hosts[host]);
    by_host[host].parts = CutIntoBatches(host, std::move(hosts[host]));
  };
  tbb::parallel_for(size_t{0}, hosts.size(), encode, tbb::simple_partitioner());
  for (SpanFeed& host : by_host) {
    for (const SpanFeed::Part& part : host.parts) {
      feed.records += part.records.counts.records();
      feed.bytes += part.bytes;
      feed.thinned_bytes += part.thinned_bytes;
    }
    feed.trials += host.trials;
    feed.connections += host.connections;
    feed.requests += host.requests;
    std::ranges::move(host.parts, std::back_inserter(feed.parts));
  }
  std::ranges::stable_sort(feed.parts, {}, &SpanFeed::Part::due);
  return feed;
}

void WriteFeed(const SpanFeed& feed, std::ostream& file) {
  file << fmt::format("{} {} {} {} {} {} {}\n", feed.parts.size(), feed.digests.size(), feed.records,
                      feed.trials, feed.connections, feed.requests, feed.bytes);
  for (const SpanFeed::Part& part : feed.parts) {
    const std::string batch = AssembleBatch({.piece = {.host = "any"}, .sensor = part.sensor}, part.records);
    file << fmt::format("{} {} {} {:d} {}\n", part.due, part.host, part.index, part.sealed, batch.size())
         << batch;
  }
}

SpanFeed ReadFeed(std::istream& file, size_t hosts) {
  SpanFeed feed{.digests = std::vector<uint64_t>(hosts)};
  size_t parts = 0;
  file >> parts >> hosts >> feed.records >> feed.trials >> feed.connections >> feed.requests >> feed.bytes;
  if (!file || hosts != feed.digests.size()) throw Error("the saved feed is too short, or of another mesh");
  while (feed.parts.size() < parts) {
    SpanFeed::Part& part = feed.parts.emplace_back();
    file >> part.due >> part.host >> part.index >> part.sealed >> part.bytes;
    std::string bytes(std::min(part.bytes, kMaxBatchBytes), 0);
    file.ignore().read(bytes.data(), std::ssize(bytes));
    const Batch batch = DecodeBatch(bytes);
    part.sensor = batch.header.sensor;
    part.records = TakeApartBatch(bytes);
    feed.thinned_bytes += part.thinned_bytes = ThinnedSize(bytes);
    feed.digests.at(part.host) += Digest(batch);
  }
  return feed;
}

}  // namespace ripplemesh::bench
