#include "formats/records/codec.h"

#include <xxhash.h>

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <iterator>
#include <map>

#include "formats/records/bits.h"
#include "formats/records/channel_table.h"
#include "formats/records/outline.h"
#include "formats/records/owner_table.h"
#include "formats/records/reply_label.h"
#include "formats/records/trace_table.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

struct [[gnu::packed]] Prefix {
  char magic[3];
  char version;
  uint64_t head_checksum;  // of the rest of the head
  uint32_t head_bytes;
  uint32_t bytes;
  uint64_t body_checksum;
};
static_assert(sizeof(Prefix) == kBatchPrefixBytes);
constexpr size_t kCheckedFrom = offsetof(Prefix, head_bytes);

// A head that has passed its checks.
struct Head {
  BatchSummary summary;
  uint64_t flow_table_bytes = 0;
  uint64_t census_table_bytes = 0;
  uint64_t owner_table_bytes = 0;
  uint64_t trace_table_bytes = 0;
  uint64_t note_bytes = 0;
  std::string_view reply_tables;

  StoredRows Rows(std::string_view bytes, size_t count) const {
    return {
        .bytes = bytes, .count = count, .span = summary.header.piece.span, .format = summary.header.format};
  }
};

uint64_t Checksum(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

// The version lies before the checked bytes, so it is added in.
uint64_t HeadChecksum(std::string_view batch, const Prefix& prefix) {
  return Checksum(batch.substr(kCheckedFrom, prefix.head_bytes - kCheckedFrom)) +
         std::max(prefix.version - '2', 0);
}

void CheckLimits(const BatchHeader& header, const RecordCounts& counts) {
  if (header.piece.host.empty() || header.piece.host.size() > kMaxHostNameBytes) {
    throw Error("a batch's host name must have 1 to {} bytes", kMaxHostNameBytes);
  }
  if (header.piece.span < 0 || header.piece.span >= kMaxSpan) {
    throw Error("a batch's span, {}, is out of range", header.piece.span);
  }
  if (header.index >= kMaxPieceBatches) throw Error("a span may have at most {} batches", kMaxPieceBatches);
  if (header.source > Source::kExporter) throw Error("a batch has an unknown source");
  if (header.sensor > Sensor::kOwners) throw Error("a batch has an unknown sensor");
  if (counts.requests > counts.messages) throw Error("a batch has more requests than messages");
  if (counts.messages > (counts.channels == 0 ? 0 : kMaxBatchMessages)) {
    throw Error("a batch has {} messages, and the limit is {}", counts.messages, kMaxBatchMessages);
  }
  const size_t records =
      size_t{counts.flows} + counts.replies + counts.census + counts.owners + counts.channels;
  if (records > kMaxBatchRecords) {
    throw Error("a batch has {} records, and the limit is {}", records, kMaxBatchRecords);
  }
}

void CheckOwners(const Batch& batch) {
  const auto missing = [&](const auto& record) { return record.owner > batch.owners.size(); };
  const auto lacks_server = [&](const CallTrace& trace) { return trace.unix_server > batch.owners.size(); };
  if (std::ranges::any_of(batch.channels, missing) || std::ranges::any_of(batch.census, missing) ||
      std::ranges::any_of(batch.followed, missing) || std::ranges::any_of(batch.traces, missing) ||
      std::ranges::any_of(batch.traces, lacks_server)) {
    throw Error("a batch refers to an owner that it doesn't have");
  }
}

void PutHeader(const BatchHeader& header, BitWriter& out) {
  out.PutText(header.piece.host);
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
  header.piece.host = in.GetText();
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
  if (BatchLength(bytes) == 0) throw Error("not a batch of format RMB1 to RMB4");
  const Prefix prefix = ReadPrefix(bytes);
  if (bytes.size() < prefix.head_bytes) throw Error("a batch is cut short");
  bytes = bytes.substr(0, prefix.head_bytes);
  if (HeadChecksum(bytes, prefix) != prefix.head_checksum) throw Error("a batch's head is damaged");

  BitReader in(bytes.substr(sizeof prefix));
  Head head{.summary = {.header = GetHeader(in),
                        .head_bytes = prefix.head_bytes,
                        .bytes = prefix.bytes,
                        .checksum = prefix.head_checksum,
                        .body_checksum = prefix.body_checksum}};
  BatchSummary& summary = head.summary;
  for (uint32_t* count : {&summary.flows, &summary.replies, &summary.census}) *count = in.Get(16);
  head.flow_table_bytes = in.GetNumber();
  if (prefix.version == '1') {
    summary.header.format = BatchFormat::kRmb1;
    head.census_table_bytes = prefix.bytes - prefix.head_bytes - head.flow_table_bytes;
  } else {
    summary.header.sensor = static_cast<Sensor>(in.Get(4));
    summary.header.clock_error = static_cast<Micros>(in.GetNumber());
    for (uint32_t* count : {&summary.owners, &summary.channels}) *count = in.Get(16);
    for (uint32_t* count : {&summary.messages, &summary.requests}) *count = in.Get(20);
    head.census_table_bytes = in.GetNumber();
    head.owner_table_bytes = in.GetNumber();
  }
  if (prefix.version >= '3') head.note_bytes = in.GetNumber();
  if (prefix.version >= '4') head.trace_table_bytes = in.GetNumber();
  head.reply_tables = in.Rest();
  CheckLimits(summary.header, summary);
  return head;
}

Head ReadWhole(std::string_view bytes) {
  Head head = ReadHead(bytes);
  if (bytes.size() != head.summary.bytes) {
    throw Error("a batch of {} bytes says that it has {}", bytes.size(), head.summary.bytes);
  }
  if (Checksum(bytes.substr(head.summary.head_bytes)) != head.summary.body_checksum) {
    throw Error("a batch's body is damaged");
  }
  return head;
}

// A table for each address whose analyzer reads the trials, so that a collector can hand each detector its
// own without decoding any.
std::string EncodeReplyTables(const std::vector<ReplyRecord>& replies, SpanId span) {
  std::map<Address, std::vector<ReplyRecord>> by_client;
  for (const ReplyRecord& reply : replies)
    by_client[reply.swap ? reply.ends.server : reply.ends.client].push_back(reply);
  std::string bytes;
  for (const auto& [client, own] : by_client)
    bytes += WithReplyLabel(client, own.size(), EncodeReplyTrials(own, span));
  return bytes;
}

std::vector<ClientReplies> SplitReplyTables(const Head& head) {
  std::vector<ClientReplies> tables;
  if (head.summary.header.format == BatchFormat::kRmb1) return tables;
  std::string_view rest = head.reply_tables;
  for (size_t left = head.summary.replies; left != 0;) {
    BitReader label(rest);
    const Address client = label.GetAddress();
    const uint64_t count = label.GetNumber();
    const uint64_t size = label.GetNumber();
    if (count > left) throw Error("a batch has more reply trials than its header says");
    left -= count;
    rest = label.Rest();
    tables.push_back({client, head.Rows(TakeBytes(rest, size), count)});
  }
  return tables;
}

std::vector<ReplyRecord> DecodeReplyTables(const Head& head) {
  std::vector<ReplyRecord> replies;
  for (const ClientReplies& entry : SplitReplyTables(head)) {
    std::ranges::copy(DecodeReplyTrials(entry.table), std::back_inserter(replies));
  }
  return replies;
}

// With `outline`, it puts the flows there, and lists no messages.
Batch Decode(std::string_view bytes, bool for_analysis, std::vector<FlowCount>* outline = nullptr) {
  const Head head = ReadWhole(bytes);
  const BatchSummary& summary = head.summary;
  std::string_view body = bytes.substr(summary.head_bytes);
  Batch batch{.header = summary.header, .notes = std::string(TakeBytes(body, head.note_bytes))};
  const StoredRows flows = head.Rows(TakeBytes(body, head.flow_table_bytes), summary.flows);
  if (outline != nullptr) {
    *outline = OutlineFlows(flows);
  } else if (for_analysis && summary.header.sensor != Sensor::kConnections) {
    CountFlows(flows, batch);
  } else {
    batch.flows = DecodeFlows(flows);
  }
  if (outline == nullptr) {
    batch.replies = summary.header.format == BatchFormat::kRmb1
                        ? DecodeReplyTrials(head.Rows(head.reply_tables, summary.replies))
                        : DecodeReplyTables(head);
  }
  batch.census = DecodeCensus(head.Rows(TakeBytes(body, head.census_table_bytes), summary.census));
  batch.owners = DecodeOwners(TakeBytes(body, head.owner_table_bytes), summary.owners);
  const std::string_view traces = TakeBytes(body, head.trace_table_bytes);
  ChannelTable table =
      (outline != nullptr ? OutlineChannels : DecodeChannels)(body, summary.channels, summary.messages);
  batch.channels = std::move(table.channels);
  batch.old_agent = summary.header.source == Source::kAgent && !table.has_marks;
  if (outline == nullptr) DecodeTraces(traces, batch);
  CheckOwners(batch);
  return batch;
}

}  // namespace

EncodedRecords EncodeRecords(const Batch& batch, std::span<const FlowChannel> more_flows) {
  RecordCounts counts = {.flows = static_cast<uint32_t>(batch.flows.size()),
                         .replies = static_cast<uint32_t>(batch.replies.size()),
                         .census = static_cast<uint32_t>(batch.census.size()),
                         .owners = static_cast<uint32_t>(batch.owners.size()),
                         .channels = static_cast<uint32_t>(batch.channels.size())};
  for (const FlowChannel& channel : more_flows) counts.flows += channel.starts.size();
  for (const ChannelRecord& channel : batch.channels) {
    counts.messages += MessageCount(channel);
    counts.requests += channel.requests.size();
  }
  CheckLimits(batch.header, counts);
  CheckOwners(batch);
  const SpanId span = batch.header.piece.span;
  const bool has_channel_table = batch.header.source == Source::kAgent || !batch.channels.empty();
  return {.counts = counts,
          .reply_tables = EncodeReplyTables(batch.replies, span),
          .flow_table = EncodeFlows(batch.flows, more_flows, span),
          .census_table = EncodeCensus(batch.census),
          .owner_table = EncodeOwners(batch.owners),
          .trace_table = EncodeTraces(batch),
          .channel_table = has_channel_table ? EncodeChannels(batch.channels) : "",
          .notes = batch.notes};
}

std::string AssembleBatch(const BatchHeader& header, const EncodedRecords& records) {
  const RecordCounts& counts = records.counts;
  CheckLimits(header, counts);
  BitWriter fields;
  PutHeader(header, fields);
  for (const uint32_t count : {counts.flows, counts.replies, counts.census}) fields.Put(count, 16);
  fields.PutNumber(records.flow_table.size());
  fields.Put(static_cast<uint8_t>(header.sensor), 4);
  fields.PutNumber(header.clock_error);
  for (const uint32_t count : {counts.owners, counts.channels}) fields.Put(count, 16);
  for (const uint32_t count : {counts.messages, counts.requests}) fields.Put(count, 20);
  fields.PutNumber(records.census_table.size());
  fields.PutNumber(records.owner_table.size());
  // The oldest format that can hold it, so that a collector that has yet to be upgraded takes what it can.
  Prefix prefix{.version = !records.trace_table.empty() ? '4' : !records.notes.empty() ? '3' : '2'};
  if (prefix.version >= '3') fields.PutNumber(records.notes.size());
  if (prefix.version >= '4') fields.PutNumber(records.trace_table.size());

  std::string bytes = std::string(sizeof prefix, '\0') + std::move(fields).Finish() + records.reply_tables;
  prefix.head_bytes = bytes.size();
  bytes.append(records.notes).append(records.flow_table).append(records.census_table);
  bytes.append(records.owner_table).append(records.trace_table).append(records.channel_table);
  if (bytes.size() > kMaxBatchBytes) {
    throw Error("a batch has {} bytes, and the limit is {}", bytes.size(), kMaxBatchBytes);
  }
  prefix.bytes = bytes.size();
  kBatchMagic.copy(prefix.magic, sizeof prefix.magic);
  prefix.body_checksum = Checksum(std::string_view(bytes).substr(prefix.head_bytes));
  std::memcpy(bytes.data(), &prefix, sizeof prefix);
  prefix.head_checksum = HeadChecksum(bytes, prefix);
  std::memcpy(bytes.data(), &prefix, sizeof prefix);
  return bytes;
}

EncodedRecords TakeApartBatch(std::string_view bytes) {
  const Head head = ReadWhole(bytes);
  std::string_view body = bytes.substr(head.summary.head_bytes);
  const std::string_view notes = TakeBytes(body, head.note_bytes);
  return {.counts = static_cast<const RecordCounts&>(head.summary),
          .reply_tables = std::string(head.reply_tables),
          .flow_table = std::string(TakeBytes(body, head.flow_table_bytes)),
          .census_table = std::string(TakeBytes(body, head.census_table_bytes)),
          .owner_table = std::string(TakeBytes(body, head.owner_table_bytes)),
          .trace_table = std::string(TakeBytes(body, head.trace_table_bytes)),
          .channel_table = std::string(body),
          .notes = std::string(notes)};
}

std::string EncodeBatch(const Batch& batch, std::span<const FlowChannel> more_flows) {
  return AssembleBatch(batch.header, EncodeRecords(batch, more_flows));
}

Batch DecodeBatch(std::string_view bytes) { return Decode(bytes, false); }

Batch DecodeForAnalysis(std::string_view bytes) { return Decode(bytes, true); }

Outline DecodeOutline(std::string_view bytes) {
  Outline outline;
  outline.batch = Decode(bytes, true, &outline.flows);
  return outline;
}

BatchSummary CheckBatch(std::string_view bytes) { return ReadWhole(bytes).summary; }

BatchSummary CheckHead(std::string_view bytes) { return ReadHead(bytes).summary; }

std::vector<ClientReplies> RepliesByClient(std::string_view bytes) {
  return SplitReplyTables(ReadHead(bytes));
}

size_t BatchLength(std::string_view bytes) {
  if (bytes.size() < sizeof(Prefix) || !bytes.starts_with(kBatchMagic)) return 0;
  const Prefix prefix = ReadPrefix(bytes);
  const bool sane = prefix.version >= '1' && prefix.version <= '4' && sizeof prefix <= prefix.head_bytes &&
                    prefix.head_bytes <= prefix.bytes && prefix.bytes <= kMaxBatchBytes;
  return sane ? prefix.bytes : 0;
}

}  // namespace ripplemap
