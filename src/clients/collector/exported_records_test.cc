#include "clients/collector/exported_records.h"

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace ripplemap
