#include "clients/collector/exported_records.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "formats/records/export_boot.h"
#include "formats/records/unanswered.h"

namespace ripplemap {
namespace {
using testing::ElementsAre;

TEST(ExportedRecords, ConnectionsFromOnePortArePairedOffBetweenPieces) {
  ExportedRecords seen;
  const auto keep_new = [&](const std::vector<Micros>& starts) {
    std::vector<Batch> piece(1);
    for (const Micros start : starts) piece[0].flows.push_back({.start = start});
    seen.KeepNew(piece);
    std::multiset<Micros> kept;
    for (const FlowRecord& flow : piece[0].flows) kept.insert(flow.start);
    return kept;
  };
  EXPECT_THAT(keep_new({10'000, 20'000}), ElementsAre(10'000, 20'000));
  EXPECT_THAT(keep_new({0, 10'000, 20'000}), ElementsAre(0));
  EXPECT_THAT(keep_new({300, 10'300, 20'300}), ElementsAre());
}

TEST(ExportedRecords, OneCollectorsCountsAddUpAndCopiesDoNot) {
  ExportedRecords seen;
  const auto keep_new = [&](uint64_t log, uint64_t share, uint32_t count) {
    std::vector<Batch> piece(1);
    piece[0].header.piece.boot = log * -kBitsOfLog + share * -kBitsOfShare;
    piece[0].census = {{.count = count}};
    return seen.KeepNew(piece) ? piece[0].census.at(0).count : 0;
  };
  EXPECT_EQ(keep_new(1, 1, 100), 100);
  EXPECT_EQ(keep_new(1, 1, 100), 0) << "it was sealed again after a crash";
  EXPECT_EQ(keep_new(1, 2, 60), 60);
  EXPECT_EQ(keep_new(2, 1, 170), 10);
  EXPECT_EQ(keep_new(1, 3, 10), 0);
}

// A count names no connection, so two pieces with one each look the same.
TEST(ExportedRecords, KnownIssueAConnectionThatIsOpenInTwoPiecesOfASpanCountsOnce) {
  ExportedRecords seen;
  std::vector<Batch> piece = {{.census = {{.count = 1}}}};
  seen.KeepNew(piece);
  piece[0].header.piece.boot = -kBitsOfShare;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(seen.KeepNew(piece)), "KeepNew");
}

TEST(ExportedRecords, KnownIssueAFlowThatAnotherCollectorOnlyCountedIsGivenTwice) {
  ExportedRecords seen;
  std::vector<Batch> counted = {{.census = {{.count = 1}}}};
  seen.KeepNew(counted);
  std::vector<Batch> listed = {{.header = {.piece = {.boot = kBitsOfLog}}, .flows = {{}}}};
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(seen.KeepNew(listed)), "KeepNew");
}

TEST(ExportedRecords, NewFlowsKeepTheirDoubt) {
  ExportedRecords seen;
  const auto keep_new = [&](uint16_t port) {
    const FlowRecord flow = {.ends = {.client_port = port}};
    std::vector<Batch> piece = {{.flows = {flow}, .census = {Unanswered::MarkOf(flow.ends, flow.direction)}}};
    return seen.KeepNew(piece) && Unanswered(piece).Has(flow);
  };
  EXPECT_TRUE(keep_new(1));
  EXPECT_TRUE(keep_new(2));
  EXPECT_FALSE(keep_new(2));
}

}  // namespace
}  // namespace ripplemap
