#include "roles/collector/server/ledger.h"

#include <gtest/gtest.h>

#include "roles/collector/testing/memory_disk.h"

namespace ripplemap {
namespace {

TEST(SpanLedger, ASaveThatFailsIsTriedAgain) {
  MemoryDisk disk;
  const ManualClock clock(kHour);
  SpanLedger ledger(disk, clock);
  ledger.NoteDoubt(7);
  disk.PowerOff();
  EXPECT_THROW(ledger.Save(), Error);
  disk.PowerOn();
  ledger.Save();
  EXPECT_EQ(SpanLedger(disk, clock).Whole().doubted_end_span(), 7);
}

}  // namespace
}  // namespace ripplemap
