#include <gmock/gmock.h>

#include <random>

#include "formats/records/codec.h"
#include "formats/records/outline.h"
#include "formats/records/piece_writer.h"
#include "formats/records/route_keys.h"
#include "formats/records/test_records.h"
#include "formats/records/testing/sample_batch.h"
#include "formats/records/trace_table.h"
#include "plumbing/base/error.h"

namespace ripplemap {
namespace {

using namespace test_records;

const PieceId kPiece = {.span = kSpan, .host = "h0"};
const OwnerRecord kServer = {.command = "web", .listeners = {{.port = 8001}}};
const OwnerRecord kMailer = {.unit = "mailer"};

// A server that makes one call for each of its requests, and was followed.
Batch FollowedServer(uint32_t requests) {
  Batch batch = WithOwners({kServer}, {Request("10.0.0.1", 8001, 1), Call("10.0.0.2", 8002, 1)});
  batch.header.piece = kPiece;
  batch.followed = {{1, kWholeSpan}};
  std::mt19937 random(1);  // NOLINT(cert-msc51-cpp): the test must repeat
  const auto about = [&](Offset most) { return static_cast<Offset>(random() % most); };
  for (uint32_t i = 0; i < requests; ++i) {
    const Offset replied = static_cast<Offset>(i * (kWholeSpan / requests)) + about(50);
    const Message& reply = batch.channels[1].replies.emplace_back(Message{replied, uint32_t(random())});
    const Message& answer =
        batch.channels[0].replies.emplace_back(Message{replied + 900, uint32_t(random())});
    const Offset called = replied - about(4000);
    batch.traces.push_back({.owner = 1,
                            .reply = reply.name,
                            .answer = answer.name,
                            .called = called,
                            .replied = replied + about(20),
                            .resumed = replied + 20 + about(200),
                            .answered = answer.at - about(20),
                            .witness = Witness::kReleased,
                            .closed = true});
  }
  return batch;
}

TEST(TraceTable, AnyRowsSurvive) {
  std::mt19937 random(2);  // NOLINT(cert-msc51-cpp): the test must repeat
  const auto any = [&] { return static_cast<uint32_t>(random()) >> random() % 32; };
  const auto time = [&] { return random() % 8 == 0 ? CallTrace::kNever : static_cast<Offset>(any()); };
  Batch batch = FollowedServer(300);
  for (CallTrace& trace : batch.traces) {
    trace = {.owner = static_cast<uint32_t>(random() % 2),
             .unix_server = static_cast<uint32_t>(random() % 2),
             .reply = random() % 2 == 0 ? trace.reply : any(),
             .answer = random() % 2 == 0 ? trace.answer : any(),
             .called = time(),
             .replied = time(),
             .resumed = time(),
             .answered = time(),
             .patience = time(),
             .call = static_cast<Carrier>(random() % 3),
             .request = static_cast<Carrier>(random() % 3),
             .witness = static_cast<Witness>(random() % 4),
             .closed = random() % 2 == 0,
             .unasked = random() % 2 == 0,
             .bypassed = random() % 2 == 0,
             .mingled = random() % 2 == 0,
             .worked_through = random() % 2 == 0,
             .after_hint = static_cast<Witness>(random() % 4)};
  }
  const std::string bytes = EncodeBatch(batch);
  EXPECT_THAT(DecodeForAnalysis(bytes).traces, testing::UnorderedElementsAreArray(batch.traces));
  EXPECT_TRUE(SameBatch(batch, DecodeBatch(AssembleBatch(batch.header, TakeApartBatch(bytes)))));
  EXPECT_EQ(DecodeOutline(bytes).batch.channels.size(), 2);
}

TEST(TraceTable, ARowOfListedMessagesTakesUnderSixBytes) {
  Batch batch = FollowedServer(2000);
  const size_t with_rows = EncodeBatch(batch).size();
  batch.traces.clear();
  EXPECT_LT(with_rows - EncodeBatch(batch).size(), 6 * 2000);
}

TEST(TraceTable, OnlyABatchOfAnAgentThatFollowsNeedsTheNewFormat) {
  Batch batch = FollowedServer(0);
  EXPECT_THAT(EncodeBatch(batch), testing::StartsWith("RMB4"));
  batch.followed.clear();
  EXPECT_THAT(EncodeBatch(batch), testing::StartsWith("RMB2"));
}

TEST(TraceTable, ARowMustNameTheBatchsOwners) {
  Batch batch = FollowedServer(1);
  batch.traces[0].unix_server = 2;
  EXPECT_THROW(EncodeBatch(batch), Error);
}

TEST(Traces, KeepBothOwnersHoweverThePieceIsCut) {
  std::vector<Batch> batches;
  PieceWriter writer(
      kPiece, Source::kAgent, [&](const std::string& bytes) { batches.push_back(DecodeForAnalysis(bytes)); },
      Sensor::kOwners);
  writer.SetOwners({kMailer, kServer});
  writer.Add(FollowedRecord{2, kSecond});
  constexpr Offset kRows = 3 * kMaxBatchTraces;
  for (Offset at = kRows; at > 0; --at)
    writer.Add(CallTrace{.owner = 2, .unix_server = 1, .replied = at, .call = Carrier::kUnix});
  writer.Close({});
  ASSERT_GT(batches.size(), 3);
  const HostSpan span = Resolve(batches);
  ASSERT_EQ(span.traces.size(), kRows);
  EXPECT_TRUE(std::ranges::is_sorted(span.traces, {}, &CallTrace::replied));
  for (const CallTrace& trace : span.traces) {
    ASSERT_EQ(span.owners[trace.owner].name, "web");
    ASSERT_THAT(span.owners[trace.unix_server].services, testing::ElementsAre(kWorker));
  }
  EXPECT_THAT(span.owners[span.traces[0].owner].keys, testing::ElementsAre(KeyOfOwner(&kServer)));
}

TEST(Traces, EndWhereTheFirstOfAnOwnersPartsWasNoLongerFollowed) {
  Batch batch = FollowedServer(100);
  batch.owners.push_back({.command = "worker", .listeners = kServer.listeners});
  batch.followed.push_back({2, kSecond});
  batch.traces[0].owner = 0;
  const HostSpan span = Resolve({batch});
  EXPECT_EQ(OwnerOf(span, 0).followed_until, kSecond);
  EXPECT_EQ(span.traces.size(), 19);
}

}  // namespace
}  // namespace ripplemap
