#include "formats/records/testing/sample_batch.h"

#include <algorithm>
#include <random>
#include <tuple>

namespace ripplemap {
namespace {

auto Fields(const Coin& coin) { return std::tuple(coin.odds, coin.hold_us, coin.marked, coin.held_us); }
auto Fields(const Message& message) {
  return std::tuple(message.at, message.name, message.connection, uint32_t{message.handshake_us},
                    TurnKind{message.turn});
}
auto Fields(const Trial& trial) { return std::tuple(trial.at, trial.name, Fields(trial.coin)); }
auto Fields(const CensusRecord& entry) { return entry; }
auto Fields(const CallTrace& trace) {
  return std::tuple(trace.owner, trace.unix_server, trace.reply, trace.answer, trace.called, trace.patience,
                    trace.replied, trace.resumed, trace.answered, trace.call, trace.request, trace.witness,
                    trace.closed, trace.unasked, trace.bypassed, trace.mingled, trace.worked_through,
                    trace.after_hint);
}

auto Fields(const FlowRecord& flow) {
  return std::tuple(flow.ends, flow.start, flow.duration_us, flow.direction, flow.kind, Fields(flow.coin),
                    flow.refused);
}

auto Fields(const ReplyRecord& reply) {
  return std::tuple(reply.ends, reply.start, reply.reply_after_us, Fields(reply.coin), reply.name);
}

template <typename Item>
auto EachOnesFields(const std::vector<Item>& list) {
  std::vector<decltype(Fields(Item()))> fields;
  for (const Item& item : list) fields.push_back(Fields(item));
  return fields;
}

auto Fields(const ChannelRecord& channel) {
  return std::tuple(channel.client, channel.server, channel.server_port, channel.inbound, channel.udp,
                    channel.owner, channel.request_count, channel.extra_turns, channel.doubtful,
                    channel.pings, channel.redirected, channel.recorded_until,
                    EachOnesFields(channel.requests), EachOnesFields(channel.replies),
                    EachOnesFields(channel.trials));
}

auto Fields(const BatchHeader& header) {
  const Seal seal = header.seal.value_or(Seal{});
  return std::tuple(header.piece, header.index, header.source, header.seal.has_value(), seal.dropped,
                    seal.gap, header.sensor, header.clock_error);
}

template <typename Record>
bool SameRecords(const std::vector<Record>& a, const std::vector<Record>& b) {
  const auto sorted_fields = [](const std::vector<Record>& records) {
    std::vector<decltype(Fields(records.front()))> fields;
    fields.reserve(records.size());
    for (const Record& record : records) fields.push_back(Fields(record));
    std::sort(fields.begin(), fields.end());
    return fields;
  };
  return sorted_fields(a) == sorted_fields(b);
}

}  // namespace

Batch SampleBatch(const BatchHeader& header, size_t flows) {
  std::mt19937_64 random(std::hash<std::string>()(header.piece.host) + header.piece.boot +
                         header.piece.span * kMaxPieceBatches + header.index);
  const auto below = [&](uint32_t limit) { return static_cast<uint32_t>(random() % limit); };
  const Address own = Address::FromV4(0x0a000001);
  Batch batch{.header = header};
  for (size_t i = 0; i < flows; ++i) {
    const Address peer = Address::FromV4(0x0a000002 + below(8));
    const bool inbound = below(2) == 0;
    const Coin coin = {.odds = 2048, .hold_us = 3500, .marked = below(32) == 0};
    batch.flows.push_back(
        {.ends = {inbound ? peer : own, inbound ? own : peer, static_cast<uint16_t>(32768 + below(28000)),
                  static_cast<uint16_t>(8000 + below(4))},
         .start = SpanStart(header.piece.span) + below(kSpanLength),
         .duration_us = below(20000),
         .direction = inbound ? Direction::kInbound : Direction::kOutbound,
         .coin = inbound ? coin : Coin{}});
    const FlowRecord& flow = batch.flows.back();
    if (inbound && below(4) == 0) batch.replies.push_back({flow.ends, flow.start, below(5000), coin});
  }
  if (header.seal)
    batch.census.push_back({own, Address::FromV4(0x0a000002), 5432, Direction::kOutbound, false, 3});
  return batch;
}

bool SameBatch(const Batch& a, const Batch& b) {
  return Fields(a.header) == Fields(b.header) && SameRecords(a.flows, b.flows) &&
         SameRecords(a.replies, b.replies) && SameRecords(a.census, b.census) && a.owners == b.owners &&
         SameRecords(a.channels, b.channels) && SameRecords(a.traces, b.traces) && a.followed == b.followed;
}

}  // namespace ripplemap
