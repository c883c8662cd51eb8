#include "mesh/faults/check/statistic.h"

#include <gtest/gtest.h>

#include <cmath>

namespace ripplemesh {
namespace {

using Record = ripplemap::pb::TestRecord;

// Or the checker rejects the first claim that rests on a new bet, which a short run may never make.
TEST(StatisticTest, HasAFormulaForEveryBet) {
  Record::Part part;
  part.set_margin(0.5);
  part.mutable_tally()->add_cells(0x800029);
  part.mutable_tally()->add_counts(1);
  for (int i = 0; i < Record::Bet_descriptor()->value_count(); ++i) {
    const auto* bet = Record::Bet_descriptor()->value(i);
    part.set_bet(static_cast<Record::Bet>(bet->number()));
    EXPECT_TRUE(std::isfinite(Recompute(part))) << bet->name();
  }
}

}  // namespace
}  // namespace ripplemesh
