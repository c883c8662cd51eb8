#include "formats/netflow/ingest/piece.h"

#include <algorithm>
#include <map>
#include <random>

#include "formats/records/unanswered.h"

namespace ripplemap::netflow {
namespace {

Direction Opposite(Direction direction) {
  if (direction == Direction::kLocal) return direction;
  return direction == Direction::kInbound ? Direction::kOutbound : Direction::kInbound;
}

Endpoints EndsOf(const FlowChannel& channel, const FlowChannel::Start& start) {
  return {channel.client, channel.server, start.client_port, channel.server_port};
}

ChannelKey KeyOf(const FlowChannel& channel) { return {EndsOf(channel, {}), channel.direction}; }

ChannelKey KeyOf(const RefusedRecord& record) {
  return ChannelOf(record.ends, static_cast<Direction>(record.direction));
}

ChannelSigns SignsOf(const absl::flat_hash_map<ChannelKey, ChannelSigns>& signs, const ChannelKey& channel) {
  const auto found = signs.find(channel);
  return found == signs.end() ? ChannelSigns() : found->second;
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
  signs_beside_ = carry.channels;
}

void OpenPiece::Add(const News& news) {
  starts_.Add(news);
  shows_answers_ |= news.shows_answers;
  ForEachItem<ActiveRecord>(news.active, [&](const ActiveRecord& record) {
    Senders& all = active_[{record.ends, record.direction, record.udp}].senders;
    all.client |= record.senders.client;
    all.server |= record.senders.server;
  });
  ForEachItem<RefusedRecord>(news.refused, [&](const RefusedRecord& record) {
    const Attempt attempt = {record.ends, static_cast<Direction>(record.direction)};
    if ((record.marks & RefusedRecord::kNoData) != 0) {
      without_data_.push_back(record);
    } else if ((record.marks & RefusedRecord::kUnclear) != 0) {
      unclear_.insert(attempt);
    } else {
      refused_[attempt].push_back(record);
    }
  });
}

void OpenPiece::Foresee(const News& news) {
  const auto note_answer = [&](const ChannelKey& channel) { signs_beside_[channel].answer = true; };
  StartList starts;
  starts.Add(news);
  starts.ForEachAnswer(note_answer);
  NoteSequels(starts, kSpanLength);
  ForEachItem<ActiveRecord>(news.active, [&](const ActiveRecord& record) {
    if (record.udp) return;
    const Attempt attempt = {record.ends, record.direction};
    if (refused_.contains(attempt)) active_later_.insert(attempt);
    if (record.senders.server) note_answer(ChannelOf(record.ends, record.direction));
  });
  ForEachItem<RefusedRecord>(news.refused, [&](const RefusedRecord& record) {
    if ((record.marks & RefusedRecord::kAnswer) != 0) note_answer(KeyOf(record));
  });
}

// A record that was cut off in the handshake looks refused. It wasn't if data followed without another start.
void OpenPiece::FinishHandshakes(SpanId span, StartSorter& sorter) {
  absl::flat_hash_map<Attempt, Micros> followed;
  for (const auto& [attempt, records] : refused_) {
    const ActiveFlow flow = {attempt.first, attempt.second, false};
    if (active_.contains(flow) || active_later_.contains(attempt))
      followed.emplace(attempt, records[0].start);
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

// A connection that follows from a refused one's port may have begun with its resent SYN.
void OpenPiece::NoteSequels(const StartList& starts, Micros after_span_start) {
  if (refused_.empty()) return;
  starts.ForEach([&](const Endpoints& ends, Direction direction, Micros offset) {
    const auto found = refused_.find({ends, direction});
    if (found != refused_.end() &&
        after_span_start + offset > found->second[0].start % kSpanLength + kSameStart)
      started_later_.insert(found->first);
  });
}

void OpenPiece::NoteSigns(std::span<const StartSorter::Channel> channels) {
  for (const StartSorter::Channel& channel : channels)
    signs_[KeyOf(channel)] = {.connection = true, .answer = channel.answered};
  for (const auto& [flow, activity] : active_) {
    const auto& [ends, direction, udp] = flow;
    if (udp) continue;
    ChannelSigns& signs = signs_[ChannelOf(ends, direction)];
    signs.connection = true;
    signs.answer |= activity.senders.server;
  }
  for (const RefusedRecord& record : without_data_) {
    if ((record.marks & RefusedRecord::kAnswer) != 0) signs_[KeyOf(record)].answer = true;
  }
}

bool OpenPiece::IsAnswered(const ChannelKey& channel) const {
  return SignsOf(signs_, channel).answer || SignsOf(signs_beside_, channel).answer;
}

bool OpenPiece::LacksItsStart(const FlowChannel& channel, const FlowChannel::Start& start) const {
  if (!IsOnlyAnswered(start)) return false;
  // Its client may have begun to ask spans ago.
  const auto open = active_.find({EndsOf(channel, start), channel.direction, false});
  return open == active_.end() || !open->second.senders.client;
}

void OpenPiece::WriteStarts(SpanId span, const FlowChannel& channel, bool untimed, PieceWriter& writer) {
  if (channel.starts.empty()) return;
  if (!untimed && !IsAnswered(KeyOf(channel)))
    writer.Add(Unanswered::MarkOf(EndsOf(channel, {}), channel.direction, !shows_answers_));
  if (!untimed && std::ranges::none_of(channel.starts, IsOnlyAnswered)) return writer.Add(channel);
  for (const FlowChannel::Start& start : channel.starts) {
    const Endpoints ends = EndsOf(channel, start);
    if (untimed || IsOnlyAnswered(start)) {
      Activity& activity = active_[{ends, channel.direction, false}];
      activity.senders.client = true;
      activity.starts_ms.push_back(static_cast<int16_t>((start.time - SpanStart(span)) / kMillisecond));
    } else {
      writer.Add(FlowRecord{ends, start.time, start.duration_us, channel.direction});
    }
  }
}

std::vector<FlowRecord> OpenPiece::Refusals(SpanId span, StartSorter& sorter) const {
  // Copies of one packet are this close, as it crosses an exporter's interfaces.
  constexpr uint32_t kOneAttempt = 2 * kMillisecond;
  if (refused_.empty()) return {};
  StartList attempts;
  for (const auto& [attempt, records] : refused_) {
    for (const RefusedRecord& record : records) {
      attempts.Add(attempt.first, attempt.second,
                   std::clamp<Micros>(record.start - SpanStart(span), 0, kSpanLength - 1), kOneAttempt,
                   {.watcher = record.watcher});
    }
  }
  std::vector<FlowRecord> refusals;
  for (const FlowChannel& channel : sorter.Sort(attempts, span)) {
    for (const FlowChannel::Start& start : channel.starts) {
      refusals.push_back({.ends = EndsOf(channel, start),
                          .start = start.time,
                          .direction = channel.direction,
                          .refused = true});
    }
  }
  return refusals;
}

// Parts without data are mostly the tails of stored connections. Otherwise, if both ends sent and neither
// closed, they keep an idle one alive.
void OpenPiece::AddIdleConnections() {
  constexpr uint8_t kBothStay = RefusedRecord::kClientStays | RefusedRecord::kServerStays;
  std::erase_if(without_data_, [&](const RefusedRecord& record) {
    return SignsOf(signs_, KeyOf(record)).connection || SignsOf(signs_beside_, KeyOf(record)).connection;
  });
  const auto flow_of = [](const RefusedRecord& record) {
    return ActiveFlow(record.ends, static_cast<Direction>(record.direction), false);
  };
  absl::flat_hash_map<ActiveFlow, uint8_t> marks;
  for (const RefusedRecord& record : without_data_) marks[flow_of(record)] |= record.marks;
  for (const RefusedRecord& record : without_data_) {
    if ((marks[flow_of(record)] & kBothStay) == kBothStay) {
      active_.try_emplace(flow_of(record));
    } else {
      ++strays_;
    }
  }
}

Carry OpenPiece::Seal(SpanId span, Marks marks, StartSorter& sorter, PieceWriter& writer,
                      const std::function<bool()>& read_next) {
  const bool has_refused = !refused_.empty();
  if (has_refused) marks.incomplete |= !read_next();
  FinishHandshakes(span, sorter);
  NoteSequels(starts_, 0);
  for (const Attempt& attempt : started_later_) {
    if (refused_.erase(attempt) > 0) unclear_.insert(attempt);
  }
  const std::vector<FlowRecord> refusals = Refusals(span, sorter);
  Carry carry;
  const std::span<const StartSorter::Channel> channels = sorter.Sort(starts_, span, &carry.starts);
  NoteSigns(channels);
  const auto is_answered = [&](const auto& entry) { return entry.second.answer || IsAnswered(entry.first); };
  if (!has_refused && shows_answers_ && !std::ranges::all_of(signs_, is_answered))
    marks.incomplete |= !read_next();
  const bool lacks_starts = std::ranges::any_of(channels, [&](const FlowChannel& channel) {
    return std::ranges::any_of(
        channel.starts, [&](const FlowChannel::Start& start) { return LacksItsStart(channel, start); });
  });
  for (const FlowChannel& channel : channels)
    WriteStarts(span, channel, marks.untimed || (lacks_starts && !marks.incomplete), writer);
  for (const FlowRecord& refusal : refusals) writer.Add(refusal);
  AddIdleConnections();
  WriteCensus(writer, carry);
  const bool empty =
      active_.empty() && unclear_.empty() && refusals.empty() &&
      std::ranges::all_of(channels, [](const FlowChannel& channel) { return channel.starts.empty(); });
  if (marks.preview) {
    writer.Flush();
  } else if (!marks.further || !empty) {
    writer.Close({.gap = marks.incomplete});
  }
  carry.channels = std::move(signs_);
  return carry;
}

void OpenPiece::Clear() {
  StartList starts = std::move(starts_);
  starts.Clear();
  *this = {};
  starts_ = std::move(starts);
}

void OpenPiece::WriteCensus(PieceWriter& writer, Carry& carry) const {
  std::map<CensusRecord, CensusRecord> channels;
  const auto count = [&](const ActiveFlow& flow, Doubt doubt,
                         std::span<const int16_t> starts_ms) -> CensusRecord& {
    const auto& [ends, direction, udp] = flow;
    CensusRecord channel = {ends.client, ends.server, ends.server_port, direction, udp};
    channel.doubt = doubt;
    CensusRecord& record = channels.try_emplace(channel, channel).first->second;
    if (starts_ms.empty()) record.connections.push_back({ends.client_port});
    for (const int16_t start_ms : starts_ms) record.connections.push_back({ends.client_port, start_ms});
    record.count = record.connections.size();
    return record;
  };
  for (const auto& [flow, activity] : active_) {
    const Senders& senders = activity.senders;
    const auto& [ends, direction, udp] = flow;
    // Where either end may be the client, each one's packets are recorded as a call. If the catalog lacks
    // both addresses, either may be this host's.
    const Endpoints back = {ends.server, ends.client, ends.server_port, ends.client_port};
    const bool both_ways = active_.contains({back, Opposite(direction), udp}) ||
                           (direction == Direction::kInbound && active_.contains({back, direction, udp}));
    const bool accepted = udp || IsAnswered(ChannelOf(ends, direction));
    const Doubt doubt = both_ways ? Doubt::kDirection : accepted ? Doubt::kConfirmed : Doubt::kHandshake;
    CensusRecord& record = count(flow, doubt, activity.starts_ms);
    record.answered |= doubt == Doubt::kHandshake && !shows_answers_;
    if (!udp) continue;
    if (senders.client && !senders.server) carry.asked.insert(flow);
    // What a port sends to a peer that has not asked, as a relay does, is no reply.
    record.answered |= both_ways || (senders.server && (senders.client || asked_.contains(flow)));
  }
  for (const auto& [ends, direction] : unclear_) count({ends, direction, false}, Doubt::kHandshake, {});
  for (auto& [channel, record] : channels) {
    std::ranges::sort(record.connections);  // so that two collectors' pieces are alike
    writer.Add(std::move(record));
  }
}

}  // namespace ripplemap::netflow
