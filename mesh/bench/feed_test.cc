#include "mesh/bench/feed.h"

#include <gtest/gtest.h>

#include "formats/records/piece_writer.h"
#include "formats/records/seal_time.h"

namespace ripplemesh::bench {
namespace {

using namespace ripplemap;

TEST(Feed, HasTheBatchesThatAnAgentWouldSend) {
  Batch host{.header = {.piece = {1000, "busy"}}};
  std::vector<uint32_t> agents_sizes;
  PieceWriter writer(host.header.piece, Source::kAgent,
                     [&](const std::string& bytes) { agents_sizes.push_back(CheckBatch(bytes).flows); });
  for (Micros time = 0; time < kSpanLength; time += 100)
    writer.Add(host.flows.emplace_back(FlowRecord{.start = SpanStart(1000) + time}));
  writer.Close({});

  const SpanFeed feed = EncodeFeed({host});
  std::vector<uint32_t> sizes;
  for (const SpanFeed::Part& part : feed.parts) {
    EXPECT_EQ(part.index, sizes.size());
    EXPECT_EQ(part.sealed, &part == &feed.parts.back());
    sizes.push_back(part.records.counts.flows);
  }
  EXPECT_EQ(sizes, agents_sizes);
  EXPECT_EQ(feed.parts.back().due, kSpanLength + SealDelay("busy"));
}

}  // namespace
}  // namespace ripplemesh::bench
