#include "formats/records/codec.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <random>

#include "formats/records/packed.h"
#include "formats/records/piece_writer.h"
#include "formats/records/testing/sample_batch.h"
#include "formats/records/unanswered.h"
#include "plumbing/base/testing.h"

namespace ripplemap {
namespace {

const BatchHeader kHeader = {.piece = {.span = 360'000'000, .host = "web-1", .boot = 7}, .index = 3};

// Draws each field from all its values, with every width equally likely.
class WildRecords {
 public:
  explicit WildRecords(uint64_t seed) : random_(seed) {}

  Batch Make(size_t count) {
    Batch batch{.header = kHeader};
    batch.header.sensor = Sensor::kOwners;
    batch.header.clock_error = Any<Micros>();
    for (size_t i = 0; i < count; ++i) {
      const auto direction = static_cast<Direction>(random_() % 3);
      const Endpoints ends = {AnyAddress(), AnyAddress(), Any<uint16_t>(), Any<uint16_t>()};
      const auto owner = static_cast<uint32_t>(random_() % (batch.owners.size() + 1));
      if (i % 5 == 0) {
        batch.flows.push_back({.ends = ends,
                               .start = Any<Micros>(),
                               .duration_us = Any<uint32_t>(),
                               .direction = direction,
                               .kind = static_cast<StartKind>(random_() % 3),
                               .coin = AnyCoin(),
                               .refused = Flip()});
        if (FlowRecord& flow = batch.flows.back(); flow.refused && flow.kind == StartKind::kPooledRequest)
          flow.kind = StartKind::kFailure;
      } else if (i % 5 == 1) {
        batch.replies.push_back({ends, Any<Micros>(), Any<uint32_t>(), AnyCoin(), Any<uint32_t>()});
      } else if (i % 5 == 2) {
        batch.census.push_back(
            {ends.client, ends.server, ends.server_port, direction, Flip(), Any<uint32_t>(), owner});
        if (i % 2 == 0) continue;
        batch.census.back().count = 2;
        batch.census.back().connections = {{ends.client_port, -1}, {ends.server_port}};
      } else if (i % 5 == 3) {
        batch.owners.push_back({.unit = std::string(random_() % 9, Any<char>()),
                                .command = "sh",
                                .listeners = {{ends.server, ends.server_port, Flip()}, {.port = 1}}});
      } else {
        batch.channels.push_back(AnyChannel(random_() % 40));
        batch.channels.back().owner = owner;
      }
    }
    return batch;
  }

  ChannelRecord AnyChannel(size_t messages) {
    ChannelRecord channel = {.client = AnyAddress(),
                             .server = AnyAddress(),
                             .server_port = Any<uint16_t>(),
                             .inbound = Flip(),
                             .udp = Flip(),
                             .request_count = Any<uint32_t>(),
                             .recorded_until = Any<Offset>()};
    for (size_t i = 0; i < messages; ++i) {
      const Message message = {.at = Any<Offset>(), .name = Any<uint32_t>(), .connection = Any<uint16_t>()};
      if (random_() % 8 != 0) (Flip() ? channel.requests : channel.replies).push_back(message);
      if (Flip()) channel.trials.push_back({.at = message.at, .name = message.name, .coin = AnyCoin()});
    }
    return channel;
  }

 private:
  bool Flip() { return random_() % 2 == 0; }

  template <typename T>
  T Any() {
    const uint64_t value = random_() >> random_() % 64;
    return static_cast<T>(random_() % 4 == 0 ? ~value : value);
  }

  Address AnyAddress() {
    Address address = Address::FromV4(random_() % 3);
    if (random_() % 2 == 0) std::ranges::generate(address.bytes, [this] { return random_(); });
    return address;
  }

  Coin AnyCoin() {
    Coin coin = {.odds = Any<uint16_t>(), .hold_us = Any<uint16_t>(), .marked = Flip()};
    if (coin.marked) coin.held_us = Any<uint16_t>();
    return coin.flipped() ? coin : Coin{};
  }

  std::mt19937_64 random_;
};

TEST(Codec, RoundTripsOrdinaryTraffic) {
  for (const size_t flows : {0, 1, 2, 100, 10'000}) {
    const Batch batch = SampleBatch(kHeader, flows);
    EXPECT_TRUE(SameBatch(batch, DecodeBatch(EncodeBatch(batch)))) << flows;
  }
}

TEST(Codec, RoundTripsAnyValues) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    const Batch batch = WildRecords(seed).Make(seed);
    ASSERT_TRUE(SameBatch(batch, DecodeBatch(EncodeBatch(batch)))) << seed;
  }
}

TEST(Codec, RoundTripsTheSeal) {
  Batch batch = SampleBatch(kHeader);
  batch.header.source = Source::kExporter;
  batch.header.seal = Seal{.dropped = 4'000'000'000, .gap = true};
  EXPECT_TRUE(SameBatch(batch, DecodeBatch(EncodeBatch(batch))));
}

TEST(Codec, ReadsBytesWrittenByTheFirstVersion) {
  const Endpoints ends = {*Address::Parse("10.0.0.2"), *Address::Parse("fd00::1"), 40000, 443};
  const Micros start = SpanStart(kHeader.piece.span) + 5;
  const Batch batch = {
      .header = kHeader,
      .flows = {{ends, start, 900, Direction::kInbound, StartKind::kConnection, {2048, 3500, true}},
                {ends, start + 70, FlowRecord::kStillOpen, Direction::kInbound}},
      .replies = {{ends, start + 70, 300, {32768, 3500, false}}},
      .census = {{ends.client, ends.server, 53, Direction::kOutbound, true, 9}}};
  const std::string stored =
      "524d4231b15f1ef5c05218dc70000000d1000000a649f8c0bd40b60f057765622d310700000000000000002a75150003000001"
      "8000800000c30e20010201000000000000fa00c204000014feff0081fffffff50000ff7f1c01d80d400d5a229db40684007102"
      "2658023088b50100108020010201000000000000fa00c204000014feff0081fffffff50000ff7f1c09d80d4031a88074d21a10"
      "02c4097830020c50140e00e6b0360020002420010201000000000000fa00c204000014feff0081fffffff50000ff7fec20a801"
      "a89a900005";
  const std::string bytes = absl::HexStringToBytes(stored);
  EXPECT_TRUE(SameBatch(batch, DecodeBatch(bytes)));
  EXPECT_EQ(CheckBatch(bytes).header.format, BatchFormat::kRmb1);
  EXPECT_TRUE(RepliesByClient(bytes).empty());
}

// Requests of a few hundred bytes on a pool of 8 connections, about 1,000 a second, with a trial on every
// tenth.
ChannelRecord PooledChannel(uint32_t requests) {
  std::mt19937 random(1);
  ChannelRecord channel = {.server_port = 5432, .inbound = true, .request_count = requests};
  std::array<uint32_t, 8> sent{};
  Offset at = 0;
  for (uint32_t i = 0; i < requests; ++i) {
    const uint16_t connection = random() % sent.size();
    at += static_cast<Offset>(random() % 2000);
    sent[connection] += 100 + random() % 200;
    channel.requests.push_back({.at = at, .name = sent[connection], .connection = connection});
    channel.replies.push_back({.at = at + 300, .name = 5 * sent[connection], .connection = connection});
    if (i % 10 == 0) channel.trials.push_back({at, sent[connection], {.odds = 4096, .hold_us = 1750}});
  }
  return channel;
}

TEST(Codec, APooledMessageTakesUnderFourBytes) {
  const Batch batch = {.header = kHeader, .channels = {PooledChannel(5000)}};
  const std::string bytes = EncodeBatch(batch);
  EXPECT_LT(bytes.size(), 4 * 2 * 5000);
  EXPECT_TRUE(SameBatch(batch, DecodeBatch(bytes)));
}

TEST(Codec, KeepsTheMarksOfRequestsAndKnowsAnAgentThatWroteNone) {
  Batch batch = {.header = kHeader, .channels = {PooledChannel(50)}};
  batch.channels[0].inbound = false;
  batch.channels[0].requests[0].handshake_us = 499'000;
  batch.channels[0].requests[20].turn = TurnKind::kGoodbye;
  EXPECT_TRUE(SameBatch(batch, DecodeBatch(EncodeBatch(batch))));
  EncodedRecords records = EncodeRecords({.header = kHeader});
  EXPECT_FALSE(DecodeBatch(AssembleBatch(kHeader, records)).old_agent);
  records.channel_table.pop_back();
  EXPECT_TRUE(DecodeBatch(AssembleBatch(kHeader, records)).old_agent);
}

TEST(Codec, KeepsAChannelsMarginsAndDoubtsEveryRequestOfOlderAgents) {
  Batch batch = {.header = kHeader, .channels = {PooledChannel(50)}};
  ChannelRecord& channel = batch.channels[0];
  channel.doubtful = 7;
  channel.pings = 300;
  channel.redirected = true;
  EXPECT_TRUE(SameBatch(batch, DecodeBatch(EncodeBatch(batch))));

  channel = PooledChannel(50);
  EncodedRecords records = EncodeRecords(batch);
  PackedWriter marks;
  for (size_t i = 0; i < channel.requests.size() + 3; ++i) marks.Put(0);
  records.channel_table.resize(records.channel_table.size() - 1 - std::move(marks).Finish().size());
  channel.doubtful = channel.request_count - channel.extra_turns;
  for (const bool has_version_1 : {false, true}) {
    if (has_version_1) records.channel_table += '\1';
    const Batch old = DecodeBatch(AssembleBatch(kHeader, records));
    EXPECT_EQ(old.old_agent, !has_version_1);
    EXPECT_TRUE(SameBatch(batch, old));
  }
}

TEST(Codec, CountsCompletedFlowsForAnalysisWhereThereAreRequests) {
  Batch batch = {.header = kHeader, .flows = {{.start = 1}, {.start = 2}, {.refused = true}}};
  EXPECT_EQ(DecodeForAnalysis(EncodeBatch(batch)).flows.size(), 3);
  batch.header.sensor = Sensor::kRequests;
  const Batch read = DecodeForAnalysis(EncodeBatch(batch));
  EXPECT_TRUE(read.flows.empty());
  EXPECT_EQ(read.counted_flows, std::vector<CensusRecord>{{.count = 2}});
}

TEST(Codec, ShamsOnEveryRequestCostUnderAByteEach) {
  Batch batch = SampleBatch(kHeader, 2000);
  const size_t with_trials = EncodeBatch(batch).size();
  size_t trials = 0;
  for (FlowRecord& flow : batch.flows) trials += std::exchange(flow.coin, Coin{}).flipped();
  EXPECT_LT(with_trials - EncodeBatch(batch).size(), trials);
  EXPECT_LT(with_trials, 12 * batch.flows.size());
}

TEST(Codec, RefusesBatchesPastTheLimits) {
  Batch batch{.header = kHeader};
  batch.flows.resize(kMaxBatchRecords + 1);
  EXPECT_THAT([&] { EncodeBatch(batch); }, FailsWith("limit is 16384"));
  EXPECT_THAT([] { EncodeBatch({.header = {.piece = {.host = ""}}}); }, FailsWith("host name"));
  EXPECT_THAT([] { EncodeBatch({.header = {.piece = {.span = -1, .host = "h"}}}); },
              FailsWith("out of range"));
}

TEST(Codec, NoticesEveryFlippedBitAndEveryCut) {
  const std::string bytes = EncodeBatch(SampleBatch(kHeader));
  for (size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    std::string damaged = bytes;
    damaged[bit / 8] ^= 1 << bit % 8;
    ASSERT_THROW(CheckBatch(damaged), Error) << bit;
    ASSERT_THROW(CheckBatch(bytes.substr(0, bit / 8)), Error) << bit;
  }
  EXPECT_THROW(CheckBatch(bytes + "x"), Error);
}

TEST(Codec, MalformedTablesUnderGoodChecksumsThrowOrDecodeInFull) {
  std::mt19937_64 random(1);
  const EncodedRecords good = EncodeRecords(WildRecords(1).Make(20));
  int refused = 0;
  for (int round = 0; round < 20'000; ++round) {
    EncodedRecords records = good;
    std::string& table = *std::array{&records.reply_tables, &records.flow_table, &records.census_table,
                                     &records.owner_table, &records.channel_table}[round % 5];
    table[random() % table.size()] = static_cast<char>(random());
    if (round % 8 == 0) records.counts.flows = random() % 1000;
    try {
      ASSERT_EQ(DecodeBatch(AssembleBatch(kHeader, records)).flows.size(), records.counts.flows);
    } catch (const Error&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 0);
}

TEST(Codec, TheHeadAloneGivesTheReplyTrials) {
  Batch batch = SampleBatch(kHeader, 200);
  const std::string bytes = EncodeBatch(batch);
  const std::string head = bytes.substr(0, CheckBatch(bytes).head_bytes);
  EXPECT_LT(head.size(), bytes.size() / 2);
  Batch read = {.header = CheckHead(head).header};
  for (const ClientReplies& entry : RepliesByClient(head)) {
    for (const ReplyRecord& reply : DecodeReplyTrials(entry.table)) {
      EXPECT_EQ(read.replies.emplace_back(reply).ends.client, entry.client);
    }
  }
  batch.flows.clear();
  EXPECT_TRUE(SameBatch(batch, read));
}

TEST(PieceWriter, NumbersItsBatchesAndSealsTheLast) {
  std::vector<BatchSummary> sent;
  PieceWriter writer(kHeader.piece, Source::kAgent,
                     [&](const std::string& b) { sent.push_back(CheckBatch(b)); });
  writer.Flush();
  for (size_t i = 0; i <= kMaxBatchRecords; ++i) writer.Add(FlowRecord{});
  writer.Flush();
  writer.Close({});
  ASSERT_EQ(sent.size(), 3);
  EXPECT_EQ(sent[0].flows, kMaxBatchRecords);
  EXPECT_EQ(sent[1].flows, 1);
  EXPECT_FALSE(sent[1].header.seal);
  EXPECT_EQ(sent[2].header.index, 2);
  EXPECT_FALSE(sent[2].header.seal.value().lossy());
}

TEST(PieceWriter, CutsAChannelAcrossBatchesBesideOtherFlows) {
  const Endpoints ends = {Address::FromV4(1), Address::FromV4(2), 0, 443};
  Batch expected{.header = kHeader, .flows = {{.ends = ends, .start = 5}}};
  std::vector<FlowChannel::Start> starts;
  for (uint16_t i = 0; i < kMaxBatchRecords + 9; ++i) {
    starts.push_back({SpanStart(kHeader.piece.span) + i, i % 2 == 0 ? i : FlowRecord::kStillOpen, i});
    expected.flows.push_back({{ends.client, ends.server, i, ends.server_port},
                              starts.back().time,
                              starts.back().duration_us,
                              Direction::kInbound});
  }
  Batch read{.header = kHeader};
  PieceWriter writer(kHeader.piece, Source::kExporter, [&](const std::string& bytes) {
    std::ranges::copy(DecodeBatch(bytes).flows, std::back_inserter(read.flows));
  });
  writer.Add(expected.flows[0]);
  writer.Add(FlowChannel{ends.client, ends.server, ends.server_port, Direction::kInbound, starts});
  writer.Close({});
  EXPECT_TRUE(SameBatch(expected, read));
}

TEST(PieceWriter, EachBatchOfAnUnansweredChannelHasItsMark) {
  const FlowRecord flow;
  size_t marked = 0;
  PieceWriter writer({0, "h0", 1}, Source::kExporter, [&](const std::string& bytes) {
    const Batch batch = DecodeBatch(bytes);
    marked += Unanswered(std::span(&batch, 1)).Has(flow) ? batch.flows.size() : 0;
  });
  writer.Add(Unanswered::MarkOf(flow.ends, flow.direction));
  for (size_t i = 0; i < 2 * kMaxBatchRecords; ++i) writer.Add(flow);
  writer.Close({});
  EXPECT_EQ(marked, 2 * kMaxBatchRecords);
}

TEST(PieceWriter, KeepsTheWildestRecordsWithinTheLimits) {
  WildRecords wild(1);
  const Batch batch = wild.Make(5 * kMaxBatchRecords);
  size_t channels = 0;
  PieceWriter writer(kHeader.piece, Source::kAgent,
                     [&](const std::string& bytes) { channels += DecodeBatch(bytes).channels.size(); });
  writer.SetOwners(batch.owners);
  for (const FlowRecord& flow : batch.flows) writer.Add(flow);
  for (const ReplyRecord& reply : batch.replies) writer.Add(reply);
  for (const CensusRecord& entry : batch.census) writer.Add(entry);
  for (const ChannelRecord& channel : batch.channels) writer.Add(channel);
  writer.Close({});
  EXPECT_EQ(channels, batch.channels.size());
}

TEST(PieceWriter, KeepsACountWholeThoughItsConnectionsDoNotFit) {
  std::vector<size_t> told_apart;
  PieceWriter writer(kHeader.piece, Source::kExporter, [&](const std::string& bytes) {
    for (const CensusRecord& record : DecodeBatch(bytes).census) {
      EXPECT_GE(record.count, kMaxCountedConnections);
      told_apart.push_back(record.connections.size());
    }
  });
  for (const uint32_t count : {kMaxCountedConnections, kMaxCountedConnections, kMaxCountedConnections + 1})
    writer.Add(CensusRecord{.count = count, .connections = std::vector<CountedConnection>(count)});
  writer.Close({});
  std::ranges::sort(told_apart);
  EXPECT_EQ(told_apart, (std::vector<size_t>{0, kMaxCountedConnections, kMaxCountedConnections}));
}

TEST(PieceWriter, CutsALongChannelAndGivesEachBatchItsOwner) {
  ChannelRecord channel = PooledChannel(100'000);
  channel.request_count += 7;
  channel.owner = 2;
  std::vector<Batch> sent;
  PieceWriter writer(
      kHeader.piece, Source::kAgent, [&](const std::string& bytes) { sent.push_back(DecodeBatch(bytes)); },
      Sensor::kOwners);
  writer.SetOwners({{.command = "idle"}, {.command = "busy"}});
  writer.Add(channel);
  writer.Close({});
  ChannelRecord joined = {.server_port = 5432, .inbound = true, .owner = 2};
  for (const Batch& batch : sent) {
    for (const ChannelRecord& part : batch.channels) {
      EXPECT_EQ(batch.owners.at(part.owner - 1).command, "busy");
      joined.request_count += part.request_count;
      std::ranges::copy(part.requests, std::back_inserter(joined.requests));
      std::ranges::copy(part.replies, std::back_inserter(joined.replies));
      std::ranges::copy(part.trials, std::back_inserter(joined.trials));
    }
  }
  EXPECT_GT(sent.size(), 1);
  EXPECT_EQ(sent.back().owners.back().command, "idle");
  EXPECT_TRUE(SameBatch({.channels = {channel}}, {.channels = {joined}}));
}

TEST(PieceWriter, CountsWhatDoesNotFitAsDropped) {
  BatchSummary last;
  PieceWriter writer(kHeader.piece, Source::kAgent, [&](const std::string& b) { last = CheckBatch(b); });
  for (size_t i = 0; i < kMaxPieceBatches - 1 + kMaxBatchRecords + 5; ++i) {
    writer.Add(FlowRecord{});
    writer.Flush();
  }
  writer.Close({.dropped = 1});
  EXPECT_EQ(last.header.index, kMaxPieceBatches - 1);
  EXPECT_EQ(last.header.seal.value().dropped, 6);
}

}  // namespace
}  // namespace ripplemap
