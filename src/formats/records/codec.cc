#include "formats/records/codec.h"

#include <xxhash.h>

#include <cstddef>
#include <cstring>

#include "formats/records/bits.h"
#include "formats/records/table.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

struct [[gnu::packed]] Prefix {
  char magic[4];
  uint64_t head_checksum;  // of the rest of the head
  uint32_t head_bytes;
  uint32_t bytes;
  uint64_t body_checksum;
};
static_assert(sizeof(Prefix) == kBatchPrefixBytes);
constexpr size_t kCheckedFrom = offsetof(Prefix, head_bytes);

// Times are stored as offsets from this long before the span, so that ordinary clock errors leave them small.
constexpr Micros kTimeMargin = kHour;
constexpr unsigned kDirectionBits = 2;

// A head that has passed its checks.
struct Head {
  BatchSummary summary;
  uint64_t body_checksum = 0;
  uint64_t flow_table_bytes = 0;
  std::string_view reply_table;
};

uint64_t Checksum(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }
uint64_t TimeOrigin(SpanId span) { return SpanStart(span) - kTimeMargin; }

uint8_t MakeTag(Direction direction, uint8_t kind) {
  return static_cast<uint8_t>(direction) | kind << kDirectionBits;
}

std::pair<Direction, uint8_t> SplitTag(uint8_t tag, uint8_t last_kind) {
  const auto direction = static_cast<Direction>(tag & ((1 << kDirectionBits) - 1));
  const uint8_t kind = tag >> kDirectionBits;
  if (direction > Direction::kLocal || kind > last_kind) throw Error("a batch has a record of unknown kind");
  return {direction, kind};
}

// Durations are stored plus one, which makes "still open" zero.
uint32_t StoredDuration(uint32_t duration_us) { return duration_us + 1; }

Row ToRow(const FlowRecord& flow, uint64_t origin) {
  return {flow.ends,
          flow.start - origin,
          StoredDuration(flow.duration_us),
          MakeTag(flow.direction, static_cast<uint8_t>(flow.kind)),
          flow.coin,
          flow.round_trip};
}

FlowRecord ToFlow(const Row& row, uint64_t origin) {
  const auto [direction, kind] = SplitTag(row.tag, static_cast<uint8_t>(StartKind::kPooledRequest));
  return {row.ends,        static_cast<Micros>(row.time + origin),
          row.value - 1,   direction,
          StartKind{kind}, row.coin,
          row.round_trip};
}

Row ToRow(const ReplyRecord& reply, uint64_t origin) {
  return {reply.ends, reply.start - origin, reply.reply_after_us, 0, reply.coin};
}

ReplyRecord ToReply(const Row& row, uint64_t origin) {
  return {row.ends, static_cast<Micros>(row.time + origin), row.value, row.coin};
}

Row ToRow(const CensusRecord& entry, uint64_t) {
  return {{entry.client, entry.server, 0, entry.server_port},
          0,
          entry.count,
          MakeTag(entry.direction, entry.udp)};
}

CensusRecord ToCensus(const Row& row, uint64_t) {
  const auto [direction, udp] = SplitTag(row.tag, 1);
  return {row.ends.client, row.ends.server, row.ends.server_port, direction, udp != 0, row.value};
}

template <typename Record>
Table ToTable(const std::vector<Record>& records, SpanId span) {
  std::vector<Row> rows;
  rows.reserve(records.size());
  for (const Record& record : records) rows.push_back(ToRow(record, TimeOrigin(span)));
  return GroupByChannel(rows);
}

void AddChannels(std::span<const FlowChannel> channels, SpanId span, Table& table) {
  uint32_t next = table.entries.size();
  size_t count = next;
  for (const FlowChannel& channel : channels) count += channel.starts.size();
  table.entries.resize(count);
  for (const FlowChannel& channel : channels) {
    table.channels.push_back({channel.client, channel.server, channel.server_port,
                              MakeTag(channel.direction, static_cast<uint8_t>(StartKind::kConnection)), next,
                              static_cast<uint32_t>(channel.starts.size())});
    for (const FlowChannel::Start& start : channel.starts) {
      table.entries[next++] = {start.time - TimeOrigin(span), StoredDuration(start.duration_us),
                               start.client_port};
    }
  }
}

template <auto convert>
auto Decode(std::string_view table, size_t count, SpanId span) {
  std::vector<decltype(convert(Row{}, 0))> records;
  records.reserve(count);
  for (const Row& row : DecodeTable(table, count)) records.push_back(convert(row, TimeOrigin(span)));
  return records;
}

void CheckLimits(const BatchHeader& header, size_t records) {
  if (header.piece.host.empty() || header.piece.host.size() > kMaxHostNameBytes) {
    throw Error("a batch's host name must have 1 to {} bytes", kMaxHostNameBytes);
  }
  if (header.piece.span < 0 || header.piece.span >= kMaxSpan) {
    throw Error("a batch's span, {}, is out of range", header.piece.span);
  }
  if (header.index >= kMaxPieceBatches) throw Error("a span may have at most {} batches", kMaxPieceBatches);
  if (header.source > Source::kExporter) throw Error("a batch has an unknown source");
  if (records > kMaxBatchRecords) {
    throw Error("a batch has {} records, and the limit is {}", records, kMaxBatchRecords);
  }
}

void PutHeader(const BatchHeader& header, BitWriter& out) {
  out.Put(header.piece.host.size(), 8);
  for (const char letter : header.piece.host) out.Put(static_cast<uint8_t>(letter), 8);
  out.Put(header.piece.boot, 64);
  out.Put(header.piece.span, 40);
  out.Put(header.index, 16);
  out.Put(static_cast<uint8_t>(header.source), 6);
  out.Put(header.seal.has_value(), 1);
  if (!header.seal) return;
  out.Put(header.seal->gap, 1);
  out.Put(header.seal->dropped, 32);
}

BatchHeader GetHeader(BitReader& in) {
  BatchHeader header;
  header.piece.host.resize(in.Get(8));
  for (char& letter : header.piece.host) letter = static_cast<char>(in.Get(8));
  header.piece.boot = in.Get(64);
  header.piece.span = static_cast<SpanId>(in.Get(40));
  header.index = in.Get(16);
  header.source = static_cast<Source>(in.Get(6));
  if (in.Get(1) == 0) return header;
  const bool gap = in.Get(1);
  header.seal = Seal{.dropped = static_cast<uint32_t>(in.Get(32)), .gap = gap};
  return header;
}

Prefix ReadPrefix(std::string_view bytes) {
  Prefix prefix;
  std::memcpy(&prefix, bytes.data(), sizeof prefix);
  return prefix;
}

Head ReadHead(std::string_view bytes) {
  if (BatchLength(bytes) == 0) throw Error("not a batch of format {}", kBatchMagic);
  const Prefix prefix = ReadPrefix(bytes);
  if (bytes.size() < prefix.head_bytes) throw Error("a batch is cut short");
  bytes = bytes.substr(0, prefix.head_bytes);
  if (Checksum(bytes.substr(kCheckedFrom)) != prefix.head_checksum) throw Error("a batch's head is damaged");

  BitReader in(bytes.substr(sizeof prefix));
  Head head{.summary = {.header = GetHeader(in),
                        .flows = static_cast<uint32_t>(in.Get(16)),
                        .replies = static_cast<uint32_t>(in.Get(16)),
                        .census = static_cast<uint32_t>(in.Get(16)),
                        .head_bytes = prefix.head_bytes,
                        .bytes = prefix.bytes,
                        .checksum = prefix.head_checksum},
            .body_checksum = prefix.body_checksum,
            .flow_table_bytes = in.GetNumber(),
            .reply_table = in.Rest()};
  CheckLimits(head.summary.header, head.summary.flows + head.summary.replies + head.summary.census);
  if (head.flow_table_bytes > prefix.bytes - prefix.head_bytes) throw Error("a batch's flows overrun it");
  return head;
}

Head ReadWhole(std::string_view bytes) {
  Head head = ReadHead(bytes);
  if (bytes.size() != head.summary.bytes) {
    throw Error("a batch of {} bytes says that it has {}", bytes.size(), head.summary.bytes);
  }
  if (Checksum(bytes.substr(head.summary.head_bytes)) != head.body_checksum) {
    throw Error("a batch's body is damaged");
  }
  return head;
}

}  // namespace

EncodedRecords EncodeRecords(const Batch& batch, std::span<const FlowChannel> channels) {
  const SpanId span = batch.header.piece.span;
  size_t records = batch.flows.size() + batch.replies.size() + batch.census.size();
  for (const FlowChannel& channel : channels) records += channel.starts.size();
  CheckLimits(batch.header, records);
  Table flows = ToTable(batch.flows, span);
  AddChannels(channels, span, flows);
  return {.flows = static_cast<uint32_t>(flows.entries.size()),
          .replies = static_cast<uint32_t>(batch.replies.size()),
          .census = static_cast<uint32_t>(batch.census.size()),
          .flow_table = EncodeTable(flows),
          .reply_table = EncodeTable(ToTable(batch.replies, span)),
          .census_table = EncodeTable(ToTable(batch.census, span))};
}

std::string AssembleBatch(const BatchHeader& header, const EncodedRecords& records) {
  CheckLimits(header, size_t{records.flows} + records.replies + records.census);
  BitWriter fields;
  PutHeader(header, fields);
  for (const uint32_t count : {records.flows, records.replies, records.census}) fields.Put(count, 16);
  fields.PutNumber(records.flow_table.size());

  Prefix prefix{};
  std::string bytes = std::string(sizeof prefix, '\0') + std::move(fields).Finish() + records.reply_table;
  prefix.head_bytes = bytes.size();
  bytes.append(records.flow_table).append(records.census_table);
  prefix.bytes = bytes.size();
  kBatchMagic.copy(prefix.magic, sizeof prefix.magic);
  prefix.body_checksum = Checksum(std::string_view(bytes).substr(prefix.head_bytes));
  std::memcpy(bytes.data(), &prefix, sizeof prefix);
  prefix.head_checksum =
      Checksum(std::string_view(bytes).substr(kCheckedFrom, prefix.head_bytes - kCheckedFrom));
  std::memcpy(bytes.data(), &prefix, sizeof prefix);
  return bytes;
}

std::string EncodeBatch(const Batch& batch, std::span<const FlowChannel> channels) {
  return AssembleBatch(batch.header, EncodeRecords(batch, channels));
}

Batch DecodeBatch(std::string_view bytes) {
  const Head head = ReadWhole(bytes);
  const BatchSummary& summary = head.summary;
  const SpanId span = summary.header.piece.span;
  const std::string_view body = bytes.substr(summary.head_bytes);
  return {.header = summary.header,
          .flows = Decode<ToFlow>(body.substr(0, head.flow_table_bytes), summary.flows, span),
          .replies = Decode<ToReply>(head.reply_table, summary.replies, span),
          .census = Decode<ToCensus>(body.substr(head.flow_table_bytes), summary.census, span)};
}

BatchSummary CheckBatch(std::string_view bytes) { return ReadWhole(bytes).summary; }

BatchSummary CheckHead(std::string_view bytes) { return ReadHead(bytes).summary; }

std::vector<ReplyRecord> DecodeReplies(std::string_view bytes) {
  const Head head = ReadHead(bytes);
  return Decode<ToReply>(head.reply_table, head.summary.replies, head.summary.header.piece.span);
}

size_t BatchLength(std::string_view bytes) {
  if (bytes.size() < sizeof(Prefix) || !bytes.starts_with(kBatchMagic)) return 0;
  const Prefix prefix = ReadPrefix(bytes);
  const bool sane = sizeof prefix <= prefix.head_bytes && prefix.head_bytes <= prefix.bytes &&
                    prefix.bytes <= kMaxBatchBytes;
  return sane ? prefix.bytes : 0;
}

}  // namespace ripplemap
