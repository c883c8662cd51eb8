#include "formats/records/testing/sample_batch.h"

#include <algorithm>
#include <random>
#include <tuple>

namespace ripplemap {
namespace {

auto Fields(const Coin& coin) { return std::tuple(coin.odds, coin.hold_us, coin.marked); }
auto Fields(const CensusRecord& entry) { return entry; }

auto Fields(const FlowRecord& flow) {
  return std::tuple(flow.ends, flow.start, flow.duration_us, flow.direction, flow.kind, Fields(flow.coin),
                    flow.round_trip.units);
}

auto Fields(const ReplyRecord& reply) {
  return std::tuple(reply.ends, reply.start, reply.reply_after_us, Fields(reply.coin));
}

auto Fields(const BatchHeader& header) {
  const Seal seal = header.seal.value_or(Seal{});
  return std::tuple(header.piece, header.index, header.source, header.seal.has_value(), seal.dropped,
                    seal.gap);
}

template <typename Record>
bool SameRecords(std::vector<Record>& a, std::vector<Record>& b) {
  const auto fields = [](const Record& record) { return Fields(record); };
  std::ranges::sort(a, {}, fields);
  std::ranges::sort(b, {}, fields);
  return std::ranges::equal(a, b, {}, fields, fields);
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

bool SameBatch(Batch a, Batch b) {
  return Fields(a.header) == Fields(b.header) && SameRecords(a.flows, b.flows) &&
         SameRecords(a.replies, b.replies) && SameRecords(a.census, b.census);
}

}  // namespace ripplemap
