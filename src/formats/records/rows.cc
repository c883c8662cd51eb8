#include "formats/records/rows.h"

#include <cstring>

#include "formats/records/outline.h"
#include "formats/records/refusals.h"
#include "formats/records/table.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

// Times are stored as offsets from this long before the span, so that ordinary clock errors leave them small.
constexpr Micros kTimeMargin = kHour;

uint64_t TimeOrigin(SpanId span) { return SpanStart(span) - kTimeMargin; }

// A route's tag. `kind` is a flow's StartKind, 1 for a swap among the trials, or 1 for UDP in the census,
// where `refused` stands for CensusRecord::answered.
struct Tag {
  Direction direction = Direction::kOutbound;
  uint8_t kind = 0;
  bool refused = false;

  uint8_t Pack() const { return static_cast<uint8_t>(direction) | kind << 2 | refused << 4; }

  static Tag Unpack(uint8_t bits, uint8_t last_kind) {
    const Tag tag = {.direction = static_cast<Direction>(bits & 3),
                     .kind = static_cast<uint8_t>(bits >> 2 & 3),
                     .refused = (bits >> 4 & 1) != 0};
    if (tag.direction > Direction::kLocal || tag.kind > last_kind || tag.Pack() != bits) {
      throw Error("a batch has a record of unknown kind");
    }
    return tag;
  }
};

// A failure is stored as a refused pooled request. No release wrote such a one, and every release skips it.
Tag FlowTag(const Route& route) {
  Tag tag = Tag::Unpack(route.tag, static_cast<uint8_t>(StartKind::kPooledRequest));
  if (tag.refused && StartKind{tag.kind} == StartKind::kPooledRequest)
    tag.kind = static_cast<uint8_t>(StartKind::kFailure);
  return tag;
}

Tag TagOf(const FlowRecord& flow) {
  const StartKind stored = flow.kind == StartKind::kFailure ? StartKind::kPooledRequest : flow.kind;
  return {.direction = flow.direction, .kind = static_cast<uint8_t>(stored), .refused = flow.refused};
}

// Durations are stored plus one, which makes "still open" zero.
uint32_t StoredDuration(uint32_t duration_us) { return duration_us + 1; }

Route RouteOf(const auto& ends, Tag tag) {
  return {.client = ends.client, .server = ends.server, .server_port = ends.server_port, .tag = tag.Pack()};
}

Endpoints EndsOf(const Route& route, const Table::Entry& row) {
  return {.client = route.client,
          .server = route.server,
          .client_port = row.client_port,
          .server_port = route.server_port};
}

CensusRecord CensusOf(const Route& route, Direction direction, uint32_t count) {
  return {.client = route.client,
          .server = route.server,
          .server_port = route.server_port,
          .direction = direction,
          .count = count};
}

template <typename Record, typename ToRow>
Table ToTable(std::span<const Record> records, ToRow to_row) {
  std::vector<Row> rows;
  rows.reserve(records.size());
  for (const Record& record : records) rows.push_back(to_row(record));
  return GroupByRoute(rows);
}

template <typename Record, typename FromRow>
std::vector<Record> FromTable(const StoredRows& stored, FromRow from_row) {
  const Table table = DecodeTable(stored.bytes, stored.count, stored.format);
  std::vector<Record> records;
  records.reserve(stored.count);
  for (const Table::Group& group : table.groups) {
    for (const Table::Entry& row : table.RowsOf(group)) records.push_back(from_row(group.route, row));
  }
  return records;
}

// Ends a census whose table is followed by connections.
struct [[gnu::packed]] ConnectionsEnd {
  uint32_t count = 0;
  uint8_t version = 1;
};
static_assert(sizeof(CountedConnection) == 4);

// `taken` counts those that the census's other rows have.
std::vector<CountedConnection> ReadConnections(std::string_view census, uint64_t first, uint32_t count,
                                               uint64_t& taken) {
  ConnectionsEnd end = {.version = 0};
  if (census.size() >= sizeof end) std::memcpy(&end, &census[census.size() - sizeof end], sizeof end);
  const size_t bytes = end.count * sizeof(CountedConnection) + sizeof end;
  taken += count;
  if (end.version != 1 || bytes > census.size() || taken > end.count || first > end.count - count)
    throw Error("a batch lacks the connections of a count");
  std::vector<CountedConnection> connections(count);
  std::memcpy(connections.data(), &census[census.size() - bytes + first * sizeof(CountedConnection)],
              count * sizeof(CountedConnection));
  return connections;
}

}  // namespace

std::string EncodeFlows(std::span<const FlowRecord> flows, std::span<const FlowChannel> more, SpanId span) {
  const uint64_t origin = TimeOrigin(span);
  Table table = ToTable(flows, [&](const FlowRecord& flow) -> Row {
    return {RouteOf(flow.ends, TagOf(flow)),
            {.time = flow.start - origin,
             .value = StoredDuration(flow.duration_us),
             .client_port = flow.ends.client_port,
             .coin = flow.coin}};
  });
  uint32_t next = table.entries.size();
  size_t count = next;
  for (const FlowChannel& channel : more) count += channel.starts.size();
  table.entries.resize(count);
  for (const FlowChannel& channel : more) {
    table.groups.push_back({.route = RouteOf(channel, {.direction = channel.direction}),
                            .first = next,
                            .size = static_cast<uint32_t>(channel.starts.size())});
    for (const FlowChannel::Start& start : channel.starts) {
      table.entries[next++] = {.time = start.time - origin,
                               .value = StoredDuration(start.duration_us),
                               .client_port = start.client_port};
    }
  }
  return EncodeTable(std::move(table));
}

std::vector<FlowRecord> DecodeFlows(const StoredRows& table) {
  return FromTable<FlowRecord>(table, [&](const Route& route, const Table::Entry& row) -> FlowRecord {
    const Tag tag = FlowTag(route);
    return {.ends = EndsOf(route, row),
            .start = static_cast<Micros>(row.time + TimeOrigin(table.span)),
            .duration_us = row.value - 1,
            .direction = tag.direction,
            .kind = StartKind{tag.kind},
            .coin = row.coin,
            .refused = tag.refused};
  });
}

void CountFlows(const StoredRows& table, Batch& batch) {
  bool any_refused = false;
  for (const Table::Group& group : DecodeGroups(table.bytes, table.count)) {
    const Tag tag = FlowTag(group.route);
    any_refused |= tag.refused;
    if (StartKind{tag.kind} == StartKind::kConnection && !tag.refused)
      batch.counted_flows.push_back(CensusOf(group.route, tag.direction, group.size));
  }
  if (!any_refused) return;
  // Only its own row tells a failure from a handshake that is still going on.
  for (const FlowRecord& flow : DecodeFlows(table)) {
    if (HasFailed(flow, batch.header.source))
      batch.counted_refusals.push_back(CensusOf(RouteOf(flow.ends, {}), flow.direction, 1));
  }
}

std::vector<FlowCount> OutlineFlows(const StoredRows& table) {
  std::vector<FlowCount> counts;
  for (const Table::Group& group : DecodeGroups(table.bytes, table.count)) {
    const Tag tag = FlowTag(group.route);
    counts.push_back({{.ends = EndsOf(group.route, {}),
                       .direction = tag.direction,
                       .kind = StartKind{tag.kind},
                       .refused = tag.refused},
                      group.size});
  }
  return counts;
}

std::string EncodeReplyTrials(std::span<const ReplyRecord> replies, SpanId span) {
  return EncodeTable(ToTable(replies, [&](const ReplyRecord& reply) -> Row {
    return {RouteOf(reply.ends, {.kind = reply.swap}),
            {.time = reply.start - TimeOrigin(span),
             .value = reply.reply_after_us,
             .extra = reply.name,
             .client_port = reply.ends.client_port,
             .coin = reply.coin}};
  }));
}

std::vector<ReplyRecord> DecodeReplyTrials(const StoredRows& table) {
  return FromTable<ReplyRecord>(table, [&](const Route& route, const Table::Entry& row) -> ReplyRecord {
    return {.ends = EndsOf(route, row),
            .start = static_cast<Micros>(row.time + TimeOrigin(table.span)),
            .reply_after_us = row.value,
            .coin = row.coin,
            .name = row.extra,
            .swap = Tag::Unpack(route.tag, 1).kind != 0};
  });
}

// A census has no clients' ports, so their column has the doubt. Earlier releases wrote 0 there, and as the
// time, which is 1 + the place of a row's first connection in the list that follows the table.
std::string EncodeCensus(std::span<const CensusRecord> census) {
  std::vector<CountedConnection> all;
  std::string bytes = EncodeTable(ToTable(census, [&](const CensusRecord& entry) -> Row {
    const size_t first = entry.connections.empty() ? 0 : 1 + all.size();
    if (first != 0 && entry.connections.size() != entry.count)
      throw Error("a count must have all of its connections, or none");
    all.insert(all.end(), entry.connections.begin(), entry.connections.end());
    return {RouteOf(entry, {.direction = entry.direction, .kind = entry.udp, .refused = entry.answered}),
            {.time = first,
             .value = entry.count,
             .extra = entry.owner,
             .client_port = static_cast<uint16_t>(entry.doubt)}};
  }));
  if (all.empty()) return bytes;
  const ConnectionsEnd end = {.count = static_cast<uint32_t>(all.size())};
  bytes.append(reinterpret_cast<const char*>(all.data()), all.size() * sizeof(CountedConnection));
  return bytes.append(reinterpret_cast<const char*>(&end), sizeof end);
}

std::vector<CensusRecord> DecodeCensus(const StoredRows& table) {
  uint64_t taken = 0;
  return FromTable<CensusRecord>(table, [&](const Route& route, const Table::Entry& row) {
    const Tag tag = Tag::Unpack(route.tag, 1);
    CensusRecord entry = CensusOf(route, tag.direction, row.value);
    entry.udp = tag.kind != 0;
    entry.owner = row.extra;
    entry.answered = tag.refused;
    if (row.client_port > static_cast<uint16_t>(Doubt::kName)) throw Error("a batch has an unknown doubt");
    entry.doubt = static_cast<Doubt>(row.client_port);
    if (row.time != 0 && entry.count != 0)
      entry.connections = ReadConnections(table.bytes, row.time - 1, entry.count, taken);
    return entry;
  });
}

}  // namespace ripplemap
