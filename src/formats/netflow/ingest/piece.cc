#include "formats/netflow/ingest/piece.h"

#include <algorithm>
#include <map>
#include <random>

#include "formats/records/unanswered.h"

namespace ripplemap::netflow {
namespace {

// Of one host's attempts. Any more stay in doubt for good.
constexpr size_t kMostUndecided = 100'000;

Direction Opposite(Direction direction) {
  if (direction == Direction::kLocal) return direction;
  return direction == Direction::kInbound ? Direction::kOutbound : Direction::kInbound;
}

Endpoints EndsOf(const FlowChannel& channel, const FlowChannel::Start& start) {
  return {channel.client, channel.server, start.client_port, channel.server_port};
}

ChannelKey KeyOf(const FlowChannel& channel) { return {EndsOf(channel, {}), channel.direction}; }

ChannelKey KeyOf(const RefusedRecord& record) { return ChannelOf(record.ends, record.direction); }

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

// The work on one piece.
class OpenPiece::Draft {
 public:
  Draft(OpenPiece& piece, SpanId span, std::span<const SpanRecords> records, bool shows_answers, Carry carry);

  // Returns whether it has written any record.
  bool Write(const Outlook& outlook, Carry& carry, PieceWriter& writer);
  uint64_t strays() const { return strays_; }

 private:
  using Attempt = std::pair<Endpoints, Direction>;

  void ForeseeAnswers();
  void FinishHandshakes();
  std::vector<FlowRecord> DecideAttempts(const Outlook& outlook, Carry& carry);
  void NoteSigns(std::span<const StartSorter::Channel> channels);
  bool IsAnswered(const ChannelKey& channel) const;
  void WriteStarts(const FlowChannel& channel, PieceWriter& writer) const;
  void JoinLaterParts(std::span<const StartSorter::Channel> channels);
  void AddRefusals(std::vector<FlowRecord>& failures);
  void AddIdleConnections();
  void WriteCensus(PieceWriter& writer, Carry& carry) const;

  StartList& starts_;
  StartSorter& sorter_;
  const SpanId span_;
  const std::span<const SpanRecords> records_;
  const bool shows_answers_;
  const absl::flat_hash_set<ActiveFlow> asked_;  // as the span began
  absl::flat_hash_map<ActiveFlow, Senders> active_;
  absl::flat_hash_map<Attempt, std::vector<RefusedRecord>> refused_;  // with earlier spans' undecided ones
  absl::flat_hash_set<Attempt> unclear_;
  std::vector<RefusedRecord> without_data_;
  absl::flat_hash_map<ChannelKey, ChannelSigns> signs_;
  absl::flat_hash_map<ChannelKey, ChannelSigns> signs_beside_;  // in the spans before and after
  uint64_t strays_ = 0;
};

OpenPiece::Draft::Draft(OpenPiece& piece, SpanId span, std::span<const SpanRecords> records,
                        bool shows_answers, Carry carry)
    : starts_(piece.starts_),
      sorter_(piece.sorter_),
      span_(span),
      records_(records),
      shows_answers_(shows_answers),
      asked_(std::move(carry.asked)),
      signs_beside_(std::move(carry.channels)) {
  starts_.Clear();
  starts_.Add(carry.starts);
  starts_.Add(records[0].starts);
  for (const ActiveRecord& record : records[0].active) {
    Senders& all = active_[{record.ends, record.direction, record.udp}];
    all.client |= record.senders.client;
    all.server |= record.senders.server;
  }
  for (const RefusedRecord& record : carry.undecided)
    refused_[{record.ends, record.direction}].push_back(record);
  for (const RefusedRecord& record : records[0].refused) {
    if (record.is_attempt()) {
      refused_[{record.ends, record.direction}].push_back(record);
    } else if ((record.marks & RefusedRecord::kNoData) != 0) {
      without_data_.push_back(record);
    } else {
      unclear_.insert({record.ends, record.direction});
    }
  }
}

void OpenPiece::Draft::ForeseeAnswers() {
  const auto note_answer = [&](const ChannelKey& channel) { signs_beside_[channel].answer = true; };
  const SpanRecords& next = records_[1];
  next.starts.ForEachAnswer(note_answer);
  for (const ActiveRecord& record : next.active) {
    if (!record.udp && record.senders.server) note_answer(ChannelOf(record.ends, record.direction));
  }
  for (const RefusedRecord& record : next.refused) {
    if ((record.marks & RefusedRecord::kAnswer) != 0) note_answer(KeyOf(record));
  }
}

// A record that was cut off in the handshake looks refused. It wasn't if data followed without another start.
void OpenPiece::Draft::FinishHandshakes() {
  absl::flat_hash_map<Attempt, Micros> followed;
  for (const SpanRecords& records : records_.first(2)) {
    for (const ActiveRecord& record : records.active) {
      const auto found = record.udp ? refused_.end() : refused_.find({record.ends, record.direction});
      if (found != refused_.end()) followed.emplace(found->first, found->second[0].start);
    }
  }
  if (followed.empty()) return;
  const auto has_start = [&](const Endpoints& ends, Direction direction, Micros) {
    followed.erase({ends, direction});
  };
  for (const FlowChannel& channel : sorter_.Sort(starts_, span_)) {
    for (const FlowChannel::Start& start : channel.starts) {
      if (!IsOnlyAnswered(start)) has_start(EndsOf(channel, start), channel.direction, start.time);
    }
  }
  records_[1].starts.ForEach(has_start);
  for (const auto& [attempt, start] : followed) {
    refused_.erase(attempt);
    if (start >= SpanStart(span_))
      starts_.Add(attempt.first, attempt.second, start - SpanStart(span_), FlowRecord::kStillOpen);
  }
}

// Leaves the span's sure refusals in `refused_`, and returns the failures of earlier spans' attempts. A
// connection that starts from an attempt's port before that is over may have begun with its resent SYN.
std::vector<FlowRecord> OpenPiece::Draft::DecideAttempts(const Outlook& outlook, Carry& carry) {
  const auto leave_in_doubt = [&](const RefusedRecord& record) {
    if (record.start >= SpanStart(span_)) unclear_.insert({record.ends, record.direction});
    return true;
  };
  for (SpanId later = 0; later < std::ssize(records_); ++later) {
    records_[later].starts.ForEach([&](const Endpoints& ends, Direction direction, Micros offset) {
      const auto found = refused_.find({ends, direction});
      if (found == refused_.end()) return;
      const Micros start = SpanStart(span_ + later) + offset;
      std::erase_if(found->second, [&](const RefusedRecord& record) {
        return start >= record.start && start < outlook.attempts.OverAt(record) && leave_in_doubt(record);
      });
    });
  }
  std::vector<FlowRecord> failures;
  for (auto& [attempt, records] : refused_) {
    bool failed = false;  // several exporters may tell of it
    std::erase_if(records, [&](const RefusedRecord& record) {
      const Micros over = outlook.attempts.OverAt(record);
      const bool earlier = record.start < SpanStart(span_);
      if (!earlier && over <= std::max(outlook.heard_until, record.start)) return false;
      if (over > outlook.heard_until || over >= SpanStart(span_ + 1)) {
        if (carry.undecided.size() < kMostUndecided) carry.undecided.push_back(record);
      } else if (!std::exchange(failed, true)) {
        failures.push_back({.ends = record.ends,
                            .start = std::max(over, SpanStart(span_)),
                            .direction = record.direction,
                            .kind = StartKind::kFailure,
                            .refused = true});
      }
      return leave_in_doubt(record);
    });
  }
  return failures;
}

void OpenPiece::Draft::NoteSigns(std::span<const StartSorter::Channel> channels) {
  for (const StartSorter::Channel& channel : channels)
    signs_[KeyOf(channel)] = {.connection = true, .answer = channel.answered};
  for (const auto& [flow, senders] : active_) {
    const auto& [ends, direction, udp] = flow;
    if (udp) continue;
    ChannelSigns& signs = signs_[ChannelOf(ends, direction)];
    signs.connection = true;
    signs.answer |= senders.server;
  }
  for (const RefusedRecord& record : without_data_) {
    if ((record.marks & RefusedRecord::kAnswer) != 0) signs_[KeyOf(record)].answer = true;
  }
}

bool OpenPiece::Draft::IsAnswered(const ChannelKey& channel) const {
  return SignsOf(signs_, channel).answer || SignsOf(signs_beside_, channel).answer;
}

// A connection that only its server's direction shows starts with that, unless its client began to ask in an
// earlier span.
void OpenPiece::Draft::WriteStarts(const FlowChannel& channel, PieceWriter& writer) const {
  if (channel.starts.empty()) return;
  if (!IsAnswered(KeyOf(channel)))
    writer.Add(Unanswered::MarkOf(EndsOf(channel, {}), channel.direction, !shows_answers_));
  if (std::ranges::none_of(channel.starts, IsOnlyAnswered)) return writer.Add(channel);
  for (const FlowChannel::Start& start : channel.starts) {
    FlowRecord flow = {EndsOf(channel, start), start.time, start.duration_us, channel.direction};
    if (IsOnlyAnswered(start)) {
      const auto open = active_.find({flow.ends, channel.direction, false});
      if (open != active_.end() && open->second.client) continue;
      flow.duration_us = FlowRecord::kStillOpen;
    }
    writer.Add(flow);
  }
}

// An exporter's timer may cut even a short connection in two. A later part shows an open connection only in a
// span that lacks its start.
void OpenPiece::Draft::JoinLaterParts(std::span<const StartSorter::Channel> channels) {
  absl::flat_hash_set<ChannelKey> with_parts;
  for (const auto& [flow, senders] : active_) {
    const auto& [ends, direction, udp] = flow;
    if (!udp && !senders.client) with_parts.insert(ChannelOf(ends, direction));
  }
  for (const FlowChannel& channel : channels) {
    if (!with_parts.contains(KeyOf(channel))) continue;
    for (const FlowChannel::Start& start : channel.starts) {
      const auto part = active_.find({EndsOf(channel, start), channel.direction, false});
      if (part != active_.end() && !part->second.client) active_.erase(part);
    }
  }
}

void OpenPiece::Draft::AddRefusals(std::vector<FlowRecord>& failures) {
  // Copies of one packet are this close, as it crosses an exporter's interfaces.
  constexpr uint32_t kOneAttempt = 2 * kMillisecond;
  StartList attempts;
  for (const auto& [attempt, records] : refused_) {
    for (const RefusedRecord& record : records) {
      attempts.Add(attempt.first, attempt.second,
                   std::clamp<Micros>(record.start - SpanStart(span_), 0, kSpanLength - 1), kOneAttempt,
                   {.watcher = record.watcher});
    }
  }
  for (const FlowChannel& channel : sorter_.Sort(attempts, span_)) {
    for (const FlowChannel::Start& start : channel.starts) {
      failures.push_back({.ends = EndsOf(channel, start),
                          .start = start.time,
                          .direction = channel.direction,
                          .refused = true});
    }
  }
}

// Parts without data are mostly the tails of stored connections. Otherwise, if both ends sent and neither
// closed, they keep an idle one alive.
void OpenPiece::Draft::AddIdleConnections() {
  constexpr uint8_t kBothStay = RefusedRecord::kClientStays | RefusedRecord::kServerStays;
  std::erase_if(without_data_, [&](const RefusedRecord& record) {
    return SignsOf(signs_, KeyOf(record)).connection || SignsOf(signs_beside_, KeyOf(record)).connection;
  });
  const auto flow_of = [](const RefusedRecord& record) {
    return ActiveFlow(record.ends, record.direction, false);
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

bool OpenPiece::Draft::Write(const Outlook& outlook, Carry& carry, PieceWriter& writer) {
  std::vector<FlowRecord> failures;
  if (!refused_.empty()) {
    FinishHandshakes();
    failures = DecideAttempts(outlook, carry);
    AddRefusals(failures);
  }
  const std::span<const StartSorter::Channel> channels = sorter_.Sort(starts_, span_, &carry.starts);
  NoteSigns(channels);
  const auto is_answered = [&](const auto& entry) { return entry.second.answer || IsAnswered(entry.first); };
  if (shows_answers_ && !std::ranges::all_of(signs_, is_answered)) ForeseeAnswers();
  for (const FlowChannel& channel : channels) WriteStarts(channel, writer);
  for (const FlowRecord& failure : failures) writer.Add(failure);
  JoinLaterParts(channels);
  AddIdleConnections();
  WriteCensus(writer, carry);
  carry.channels = std::move(signs_);
  return !active_.empty() || !unclear_.empty() || !failures.empty() ||
         std::ranges::any_of(channels, [](const FlowChannel& channel) { return !channel.starts.empty(); });
}

void OpenPiece::Draft::WriteCensus(PieceWriter& writer, Carry& carry) const {
  std::map<CensusRecord, CensusRecord> channels;
  const auto count = [&](const ActiveFlow& flow, Doubt doubt) -> CensusRecord& {
    const auto& [ends, direction, udp] = flow;
    CensusRecord channel = {ends.client, ends.server, ends.server_port, direction, udp};
    channel.doubt = doubt;
    CensusRecord& record = channels.try_emplace(channel, channel).first->second;
    record.connections.push_back({ends.client_port});
    record.count = record.connections.size();
    return record;
  };
  for (const auto& [flow, senders] : active_) {
    const auto& [ends, direction, udp] = flow;
    // Where either end may be the client, each one's packets are recorded as a call. If the catalog lacks
    // both addresses, either may be this host's.
    const Endpoints back = {ends.server, ends.client, ends.server_port, ends.client_port};
    const bool both_ways = active_.contains({back, Opposite(direction), udp}) ||
                           (direction == Direction::kInbound && active_.contains({back, direction, udp}));
    const bool accepted = udp || IsAnswered(ChannelOf(ends, direction));
    const Doubt doubt = both_ways ? Doubt::kDirection : accepted ? Doubt::kConfirmed : Doubt::kHandshake;
    CensusRecord& record = count(flow, doubt);
    record.answered |= doubt == Doubt::kHandshake && !shows_answers_;
    if (!udp) continue;
    if (senders.client && !senders.server) carry.asked.insert(flow);
    // What a port sends to a peer that has not asked, as a relay does, is no reply.
    record.answered |= both_ways || (senders.server && (senders.client || asked_.contains(flow)));
  }
  for (const auto& [ends, direction] : unclear_) count({ends, direction, false}, Doubt::kHandshake);
  for (auto& [channel, record] : channels) {
    std::ranges::sort(record.connections);  // so that two collectors' pieces are alike
    writer.Add(std::move(record));
  }
}

uint64_t OpenPiece::Seal(SpanId span, std::span<const SpanRecords> records, Marks marks,
                         const Outlook& outlook, Carry& carry, PieceWriter& writer) {
  Draft draft(*this, span, records, marks.shows_answers, std::exchange(carry, {}));
  const bool any = draft.Write(outlook, carry, writer);
  if (marks.preview) {
    writer.Flush();
  } else if (any || !marks.further) {
    writer.Close({.gap = marks.incomplete});
  }
  return draft.strays();
}

}  // namespace ripplemap::netflow
