#include <gmock/gmock.h>

#include <functional>
#include <optional>

#include "plumbing/base/testing.h"
#include "roles/collector/server/ledger.h"
#include "roles/collector/server/overrun_log.h"
#include "roles/collector/server/sharers_file.h"
#include "roles/collector/server/watermark_file.h"
#include "roles/collector/store/batch_store.h"
#include "roles/collector/testing/memory_disk.h"
#include "roles/collector/testing/test_site.h"

namespace ripplemap {
namespace {

class SmallFiles : public testing::Test {
 protected:
  // Fails each call of `run` in turn, once and for a while, and then cuts the power.
  void Sweep(const std::function<void()>& run, const std::function<void()>& check) {
    const MemoryDisk::Image image = disk_.Snapshot();
    for (const uint64_t failing : {1, 5}) {
      for (uint64_t sound = 0, unused = 0; unused < failing; ++sound) {
        SCOPED_TRACE(testing::Message() << failing << " calls fail after " << sound);
        disk_.Restore(image);
        disk_.FailCalls(sound, failing);
        Retry(run);
        unused = disk_.FailCalls(0, 0);
        disk_.Restore(disk_.Snapshot());
        check();
      }
    }
  }

  static void Retry(const std::function<void()>& step) {
    while (testing::Value(step, FailsWith("Input/output error"))) continue;
  }

  MemoryDisk disk_;
  ManualClock clock_{kDay};
};

TEST_F(SmallFiles, TheLedgerKeepsAllThatItSaved) {
  SpanLedger first(disk_, clock_);
  first.NoteDoubt(7);
  first.Save();
  Sweep(
      [&] {
        SpanLedger ledger(disk_, clock_);
        ledger.NoteExpired(3, kDay);
        Retry([&] { ledger.Save(); });
      },
      [&] {
        const pb::LedgerFile file = SpanLedger(disk_, clock_).Whole();
        EXPECT_EQ(file.doubted_end_span(), 7);
        EXPECT_EQ(file.first_kept_span(), 3);
      });
}

TEST_F(SmallFiles, NoOverrunIsForgotten) {
  const auto note = [&](const std::string& host) {
    pb::AgentHealth health;
    health.set_overruns(1);
    OverrunLog log(disk_, clock_);
    log.Note(host, health);
    for (int i = 0; i < 10; ++i) log.Save();
  };
  note("h0");
  Sweep([&] { note("h1"); }, [&] { EXPECT_EQ(OverrunLog(disk_, clock_).List().runs_size(), 2); });
}

TEST_F(SmallFiles, TheWatermarkKeepsAllThatItCalledSynced) {
  const auto raise = [&](uint32_t number) {
    pb::Watermark news;
    news.set_next_version(number);
    news.add_pauses(number);
    WatermarkFile file(disk_);
    ASSERT_TRUE(Eventually([&] { return !file.Raise(news).unsynced(); }));
  };
  raise(1);
  Sweep([&] { raise(2); },
        [&] {
          const pb::Watermark mark = WatermarkFile(disk_).Raise({});
          EXPECT_EQ(mark.next_version(), 2);
          EXPECT_THAT(mark.pauses(), testing::ElementsAre(1, 2));
        });
}

TEST_F(SmallFiles, AnEmptyDiskIsMarkedAsRefillingBeforeAStoreUsesIt) {
  Sweep(
      [&] {
        const SharersFile sharers(disk_);
        const BatchStore store(disk_);
      },
      [&] { EXPECT_TRUE(SharersFile(disk_).refilling()); });
}

}  // namespace
}  // namespace ripplemap
