#include "formats/netflow/ingest/piece.h"

#include <algorithm>
#include <map>
#include <random>

namespace ripplemap::netflow {
namespace {

Direction Opposite(Direction direction) {
  if (direction == Direction::kLocal) return direction;
  return direction == Direction::kInbound ? Direction::kOutbound : Direction::kInbound;
}

Endpoints EndsOf(const FlowChannel& channel, const FlowChannel::Start& start) {
  return {channel.client, channel.server, start.client_port, channel.server_port};
}

bool IsOnlyAnswered(const FlowChannel::Start& start) { return start.duration_us == kOnlyAnswered; }

}  // namespace

uint64_t RandomBoot() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>()(random);
}

void OpenPiece::Inherit(const Carry& carry) {
  starts_.Add({.starts = carry.starts.packed(), .v6_pairs = carry.starts.v6_pairs()});
  asked_ = carry.asked;
}

void OpenPiece::Add(const News& news) {
  starts_.Add(news);
  ForEachItem<ActiveRecord>(news.active, [&](const ActiveRecord& record) {
    Senders& all = active_[{record.ends, record.direction, record.udp}];
    all.client |= record.senders.client;
    all.server |= record.senders.server;
  });
  ForEachItem<RefusedRecord>(news.refused, [&](const RefusedRecord& record) {
    const Attempt attempt = {record.ends, static_cast<Direction>(record.direction)};
    if (record.unclear != 0) {
      unclear_.insert(attempt);
    } else {
      refused_.try_emplace(attempt, record.start);
    }
  });
}

void OpenPiece::Foresee(const News& news) {
  ForEachItem<ActiveRecord>(news.active, [&](const ActiveRecord& record) {
    const Attempt attempt = {record.ends, record.direction};
    if (!record.udp && refused_.contains(attempt)) active_later_.insert(attempt);
  });
}

// A record that was cut off in the handshake looks refused. It wasn't if data followed without another start.
void OpenPiece::FinishHandshakes(SpanId span, StartSorter& sorter) {
  Attempts followed;
  for (const auto& [attempt, start] : refused_) {
    const ActiveFlow flow = {attempt.first, attempt.second, false};
    if (active_.contains(flow) || active_later_.contains(attempt)) followed.emplace(attempt, start);
  }
  if (followed.empty()) return;
  for (const FlowChannel& channel : sorter.Sort(starts_, span)) {
    for (const FlowChannel::Start& start : channel.starts) {
      if (start.duration_us != kOnlyAnswered) followed.erase({EndsOf(channel, start), channel.direction});
    }
  }
  for (const auto& [attempt, start] : followed) {
    refused_.erase(attempt);
    starts_.Add(attempt.first, attempt.second, start - SpanStart(span), FlowRecord::kStillOpen);
  }
}

Carry OpenPiece::Seal(SpanId span, Marks marks, StartSorter& sorter, PieceWriter& writer) {
  const Micros end = SpanStart(span + 1);
  FinishHandshakes(span, sorter);
  const std::span<const FlowChannel> channels = sorter.Sort(starts_, span);
  const bool lacks_starts = std::ranges::any_of(channels, [](const FlowChannel& channel) {
    return std::ranges::any_of(channel.starts, IsOnlyAnswered);
  });
  const bool untimed = marks.untimed || (lacks_starts && !marks.incomplete);
  Carry carry;
  for (const FlowChannel& channel : channels) {
    const auto edge =
        std::ranges::lower_bound(channel.starts, end - kSameStart, {}, &FlowChannel::Start::time);
    for (const FlowChannel::Start& start : std::span(edge, channel.starts.end()))
      carry.starts.Add(EndsOf(channel, start), channel.direction, start.time - end, start.duration_us);
    if (!untimed && (!lacks_starts || std::ranges::none_of(channel.starts, IsOnlyAnswered))) {
      writer.Add(channel);
      continue;
    }
    for (const FlowChannel::Start& start : channel.starts) {
      const Endpoints ends = EndsOf(channel, start);
      if (untimed || IsOnlyAnswered(start)) {
        active_.try_emplace({ends, channel.direction, false});
      } else {
        writer.Add(FlowRecord{ends, start.time, start.duration_us, channel.direction});
      }
    }
  }
  if (untimed) refused_.clear();
  for (const auto& [attempt, start] : refused_)
    writer.Add(
        FlowRecord{.ends = attempt.first, .start = start, .direction = attempt.second, .refused = true});
  WriteCensus(writer, carry);
  if (marks.preview) {
    writer.Flush();
  } else {
    writer.Close({.gap = marks.incomplete});
  }
  return carry;
}

void OpenPiece::Clear() {
  starts_.Clear();
  active_ = {};
  asked_ = {};
  refused_ = {};
  unclear_ = {};
  active_later_ = {};
}

void OpenPiece::WriteCensus(PieceWriter& writer, Carry& carry) const {
  std::map<CensusRecord, CensusRecord> channels;
  const auto count = [&](const ActiveFlow& flow, Doubt doubt) -> CensusRecord& {
    const auto& [ends, direction, udp] = flow;
    CensusRecord channel = {ends.client, ends.server, ends.server_port, direction, udp};
    channel.doubt = doubt;
    CensusRecord& record = channels.try_emplace(channel, channel).first->second;
    ++record.count;
    return record;
  };
  for (const auto& [flow, senders] : active_) {
    const auto& [ends, direction, udp] = flow;
    // Where either end may be the client, each one's packets are recorded as a call. If the catalog lacks
    // both addresses, either may be this host's.
    const Endpoints back = {ends.server, ends.client, ends.server_port, ends.client_port};
    const bool both_ways = active_.contains({back, Opposite(direction), udp}) ||
                           (direction == Direction::kInbound && active_.contains({back, direction, udp}));
    CensusRecord& record = count(flow, both_ways ? Doubt::kDirection : Doubt::kConfirmed);
    if (!udp) continue;
    if (senders.client && !senders.server) carry.asked.insert(flow);
    // What a port sends to a peer that has not asked, as a relay does, is no reply.
    record.answered |= both_ways || (senders.server && (senders.client || asked_.contains(flow)));
  }
  for (const auto& [ends, direction] : unclear_) count({ends, direction, false}, Doubt::kHandshake);
  for (const auto& [channel, record] : channels) writer.Add(record);
}

}  // namespace ripplemap::netflow
