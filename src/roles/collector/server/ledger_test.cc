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

TEST(SpanLedger, AnAgentsWordOutlastsItsNextRunAndARestart) {
  MemoryDisk disk;
  const ManualClock clock(kHour);
  SpanLedger ledger(disk, clock);
  ledger.NoteAcknowledged("a", 10, 12);
  ledger.NoteAcknowledged("a", 10, 12);
  ledger.NoteAcknowledged("b", 11, 12);
  ledger.NoteAcknowledged("a", 14, 15);
  ledger.Save();
  const pb::LedgerFile file = SpanLedger(disk, clock).Whole();
  using Counts = std::map<SpanId, uint32_t>;
  EXPECT_EQ(Counts(file.site_batches().begin(), file.site_batches().end()),
            (Counts{{10, 1}, {11, 2}, {14, 1}}));
}

}  // namespace
}  // namespace ripplemap
