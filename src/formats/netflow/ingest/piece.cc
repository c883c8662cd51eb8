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

pb::WaitingRecords::Flow& Describe(const Endpoints& ends, Direction direction,
                                   pb::WaitingRecords::Flow& flow) {
  flow.set_ends(&ends, sizeof ends);
  flow.set_direction(static_cast<uint32_t>(direction));
  return flow;
}

Endpoints EndsOf(const pb::WaitingRecords::Flow& flow) {
  Endpoints ends;
  flow.ends().copy(reinterpret_cast<char*>(&ends), sizeof ends);
  return ends;
}

}  // namespace

uint64_t RandomBoot() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>()(random);
}

// A record that was cut off in the handshake looks refused. It wasn't if data followed without another start.
void OpenPiece::FinishHandshakes(SpanId span, StartSorter& sorter, const OpenPiece& next) {
  Attempts followed;
  for (const auto& [attempt, start] : refused_) {
    const ActiveFlow flow = {attempt.first, attempt.second, false};
    if (active_.contains(flow) || next.active_.contains(flow)) followed.emplace(attempt, start);
  }
  if (followed.empty()) return;
  for (const FlowChannel& channel : sorter.Sort(starts_, span)) {
    for (const FlowChannel::Start& start : channel.starts) {
      if (start.duration_us != kOnlyAnswered) followed.erase({EndsOf(channel, start), channel.direction});
    }
  }
  for (const auto& [attempt, start] : followed) {
    refused_.erase(attempt);
    AddStart(attempt.first, attempt.second, start - SpanStart(span), FlowRecord::kStillOpen);
  }
}

void OpenPiece::Seal(SpanId span, StartSorter& sorter, PieceWriter& writer, OpenPiece& next) {
  const Micros end = SpanStart(span + 1);
  FinishHandshakes(span, sorter, next);
  const std::span<const FlowChannel> channels = sorter.Sort(starts_, span);
  for (const FlowChannel& channel : channels)
    untimed_ |= std::ranges::count(channel.starts, kOnlyAnswered, &FlowChannel::Start::duration_us) > 0;
  for (const FlowChannel& channel : channels) {
    const auto edge =
        std::ranges::lower_bound(channel.starts, end - kSameStart, {}, &FlowChannel::Start::time);
    for (const FlowChannel::Start& start : std::span(edge, channel.starts.end())) {
      next.AddStart(EndsOf(channel, start), channel.direction, start.time - end, start.duration_us);
    }
    if (untimed_) {
      for (const FlowChannel::Start& start : channel.starts)
        AddActive(EndsOf(channel, start), channel.direction, false);
    } else {
      writer.Add(channel);
    }
  }
  if (untimed_) refused_.clear();
  for (const auto& [attempt, start] : refused_)
    writer.Add(
        FlowRecord{.ends = attempt.first, .start = start, .direction = attempt.second, .refused = true});
  WriteCensus(writer, next);
  writer.Close({.gap = incomplete_});
}

void OpenPiece::Clear() {
  starts_.Clear();
  active_ = {};
  asked_ = {};
  refused_ = {};
  new_active_.clear();
  new_refused_.clear();
  has_given_news_ = told_untimed_ = untimed_ = incomplete_ = false;
}

bool OpenPiece::TakeNews(pb::WaitingRecords& news, bool untimed) {
  starts_.TakeNews(news);
  untimed |= untimed_;
  const bool changed = std::exchange(told_untimed_, untimed) != untimed && has_given_news_;
  if (!changed && news.starts().empty() && new_active_.empty() && new_refused_.empty()) return false;
  for (const ActiveFlow& key : std::exchange(new_active_, {})) {
    const auto& [ends, direction, udp] = key;
    pb::WaitingRecords::Flow& flow = Describe(ends, direction, *news.add_active());
    flow.set_udp(udp);
    flow.set_client_sent(active_[key].client);
    flow.set_server_sent(active_[key].server);
  }
  for (const auto& key : std::exchange(new_refused_, {}))
    Describe(key.first, key.second, *news.add_refused()).set_start(refused_[key]);
  news.set_untimed(untimed);
  news.set_first(!std::exchange(has_given_news_, true));
  return true;
}

void OpenPiece::Restore(const pb::WaitingRecords& news) {
  starts_.Restore(news);
  for (const pb::WaitingRecords::Flow& flow : news.active()) {
    AddActive(EndsOf(flow), static_cast<Direction>(flow.direction()), flow.udp(),
              {.client = flow.client_sent(), .server = flow.server_sent()});
  }
  for (const pb::WaitingRecords::Flow& flow : news.refused())
    AddRefused(EndsOf(flow), static_cast<Direction>(flow.direction()), flow.start());
  untimed_ = news.untimed();
}

void OpenPiece::WriteCensus(PieceWriter& writer, OpenPiece& next) const {
  std::map<CensusRecord, CensusRecord> channels;
  for (const auto& [flow, senders] : active_) {
    const auto& [ends, direction, udp] = flow;
    const CensusRecord channel = {ends.client, ends.server, ends.server_port, direction, udp};
    CensusRecord& record = channels.try_emplace(channel, channel).first->second;
    ++record.count;
    if (!udp) continue;
    if (senders.client && !senders.server) next.asked_.insert(flow);
    // What a port sends to a peer that has not asked, as a relay does, is no reply.
    record.answered |= senders.server && (senders.client || asked_.contains(flow));
    // Between two services, each one's datagrams are recorded as a call.
    const Endpoints back = {ends.server, ends.client, ends.server_port, ends.client_port};
    record.answered |= active_.contains({back, Opposite(direction), udp});
    // If the catalog lacks both addresses, either may be this host's.
    record.answered |= direction == Direction::kInbound && active_.contains({back, direction, udp});
  }
  for (const auto& [channel, record] : channels) writer.Add(record);
}

}  // namespace ripplemap::netflow
