#include "roles/collector/store/batch_store.h"

#include <gtest/gtest.h>

#include <optional>
#include <set>

#include "formats/records/testing/sample_batch.h"
#include "plumbing/base/file.h"
#include "plumbing/base/testing.h"
#include "roles/collector/store/log_scan.h"
#include "roles/collector/store/small_file.h"
#include "roles/collector/testing/memory_disk.h"

namespace ripplemap {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr SegmentId kSegment = 1000;
const PieceId kPiece = {.span = FirstSpanOf(kSegment), .host = "h0", .boot = 1};
const std::string kLog = Segment::LogName(kSegment);
const std::string kIndex = Segment::IndexName(kSegment);

std::string Bytes(uint32_t index, const PieceId& piece = kPiece) {
  return EncodeBatch(SampleBatch({.piece = piece, .index = index}, 100));
}

class BatchStoreTest : public testing::Test {
 protected:
  void Append(const std::vector<std::string>& batches) {
    const std::vector<CheckedBatch> checked(batches.begin(), batches.end());
    std::vector<const CheckedBatch*> pointers;
    for (const CheckedBatch& batch : checked) pointers.push_back(&batch);
    store_->Append(pointers);
  }

  void AppendThree() { Append({Bytes(0), Bytes(1), Bytes(2)}); }
  static size_t OffsetOfSecond() { return Bytes(0).size() + 2 * kMarkerBytes; }

  void LosePower(std::mt19937_64* random = nullptr) {
    disk_.PowerOff(random);
    store_.reset();
    disk_.PowerOn();
  }

  void Start() { store_.emplace(disk_); }

  // The indexes of the batches that are listed, and read back as they were written.
  std::vector<uint32_t> Intact() {
    std::vector<uint32_t> intact;
    const pb::Inventory inventory = store_->List(kSegment);
    for (const pb::Piece& piece : inventory.pieces()) {
      for (const uint32_t index : piece.batches()) {
        const std::optional<std::string> bytes = store_->Read(kPiece, index);
        if (!bytes) continue;
        EXPECT_EQ(*bytes, Bytes(index));
        intact.push_back(index);
      }
    }
    return intact;
  }

  MemoryDisk disk_;
  std::optional<BatchStore> store_{std::in_place, disk_};
};

TEST_F(BatchStoreTest, AppendedBatchesSurviveAPowerLoss) {
  const uint64_t disk_id = store_->disk_id();
  const uint64_t epoch = store_->epoch();
  AppendThree();
  LosePower();
  Start();
  EXPECT_THAT(Intact(), ElementsAre(0, 1, 2));
  EXPECT_EQ(store_->disk_id(), disk_id);
  EXPECT_NE(store_->epoch(), epoch);
}

TEST_F(BatchStoreTest, AGroupTakesOneSync) {
  Append({Bytes(9)});
  const uint64_t syncs = disk_.syncs();
  AppendThree();
  EXPECT_EQ(disk_.syncs(), syncs + 1);
}

TEST_F(BatchStoreTest, ARetryIsStoredOnceEvenAfterARestart) {
  Append({Bytes(0), Bytes(0)});
  LosePower();
  Start();
  Append({Bytes(0)});
  EXPECT_EQ(store_->Segments().at(kSegment), kMarkerBytes + Bytes(0).size());
  EXPECT_EQ(store_->counters().duplicates, 1);
}

TEST_F(BatchStoreTest, AnotherBootIsAnotherPiece) {
  Append({Bytes(0), Bytes(0, {kPiece.span, kPiece.host, 2})});
  EXPECT_EQ(store_->List(kSegment).pieces_size(), 2);
}

TEST_F(BatchStoreTest, ASavedIndexSparesReadingTheLog) {
  AppendThree();
  const uint64_t read = disk_.bytes_read();
  Start();
  EXPECT_LT(disk_.bytes_read() - read, Bytes(0).size());
  EXPECT_THAT(Intact(), ElementsAre(0, 1, 2));
}

TEST_F(BatchStoreTest, TornTailIsSkippedAndLaterBatchesAreKept) {
  AppendThree();
  LosePower();
  disk_.Damage(kLog, [](std::string& log) { log.resize(log.size() - 100); });
  Start();
  Append({Bytes(3)});
  LosePower();
  Start();
  EXPECT_THAT(Intact(), ElementsAre(0, 1, 3));
}

TEST_F(BatchStoreTest, FlippedBitIsFoundOnReadingAndTheBatchCanBeStoredAgain) {
  AppendThree();
  const uint64_t epoch = store_->epoch();
  disk_.Damage(kLog, [](std::string& log) { log[OffsetOfSecond() + 500] ^= 1; });
  EXPECT_THAT(Intact(), ElementsAre(0, 2));
  EXPECT_NE(store_->epoch(), epoch);
  AppendThree();
  EXPECT_THAT(Intact(), ElementsAre(0, 1, 2));
}

TEST_F(BatchStoreTest, FlippedBitIsFoundByAScrub) {
  AppendThree();
  disk_.Damage(kLog, [](std::string& log) { log.back() ^= 1; });
  store_->Scrub(kSegment, [](size_t) { return true; });
  EXPECT_EQ(store_->counters().damage, 1);
  EXPECT_THAT(store_->List(kSegment).pieces(0).batches(), ElementsAre(0, 1));
}

TEST_F(BatchStoreTest, ZeroedLengthCostsOnlyItsOwnBatch) {
  AppendThree();
  LosePower();
  disk_.Damage(kLog, [](std::string& log) { log.replace(OffsetOfSecond(), 64, 64, '\0'); });
  Start();
  EXPECT_THAT(Intact(), ElementsAre(0, 2));
}

TEST_F(BatchStoreTest, MisdirectedWriteIsNotTakenForTheBatchItReplaced) {
  const auto empty = [](uint32_t index) {
    return EncodeBatch({.header = {.piece = kPiece, .index = index}});
  };
  Append({empty(0)});
  disk_.Damage(kLog, [&](std::string& log) { log.replace(kMarkerBytes, std::string::npos, empty(1)); });
  EXPECT_EQ(store_->Read(kPiece, 0), std::nullopt);
}

TEST_F(BatchStoreTest, UnreadableSectorCostsOnlyItsOwnBatch) {
  AppendThree();
  disk_.MakeUnreadable(kLog, OffsetOfSecond() + 10);
  EXPECT_THAT(Intact(), ElementsAre(0, 2));
}

constexpr uint64_t kNowhere = UINT64_MAX;
bool Always() { return true; }

TEST_F(BatchStoreTest, ABatchWhoseReadFailedIsReportedAndComesBack) {
  AppendThree();
  disk_.MakeUnreadable(kLog, OffsetOfSecond() + 10);
  Intact();
  store_->Reread(Always);
  EXPECT_THAT(store_->unread(), HasSubstr(kLog));
  const uint64_t epoch = store_->epoch();
  disk_.MakeUnreadable(kLog, kNowhere);
  store_->Reread(Always);
  EXPECT_THAT(Intact(), ElementsAre(0, 1, 2));
  EXPECT_THAT(store_->unread(), IsEmpty());
  EXPECT_NE(store_->epoch(), epoch);
}

TEST_F(BatchStoreTest, NoSavedIndexForgetsWhatCouldNotBeRead) {
  AppendThree();
  disk_.MakeUnreadable(kLog, OffsetOfSecond() + 10);
  Intact();
  Start();
  EXPECT_THAT(store_->unread(), HasSubstr(kLog));
  disk_.MakeUnreadable(kLog, kNowhere);
  Start();
  EXPECT_THAT(Intact(), ElementsAre(0, 1, 2));
}

TEST_F(BatchStoreTest, ANewCopyEndsTheWaitForABadSector) {
  AppendThree();
  disk_.MakeUnreadable(kLog, OffsetOfSecond() + 10);
  Intact();
  Append({Bytes(1)});
  store_->Reread(Always);
  Start();
  EXPECT_THAT(Intact(), ElementsAre(0, 1, 2));
  EXPECT_THAT(store_->unread(), IsEmpty());
}

TEST_F(BatchStoreTest, NothingConfirmedIsLostWhicheverCallsToTheDiskFail) {
  const PieceId expired = {.span = kPiece.span - kSegmentSpans, .host = "h0", .boot = 1};
  Append({Bytes(0), Bytes(0, expired)});
  store_->Maintain();
  disk_.Open(kIndex)->Sync();
  Append({Bytes(1)});
  SaveNumber(disk_, "fence", 1);
  const uint64_t disk_id = store_->disk_id();
  LosePower();
  const MemoryDisk::Image image = disk_.Snapshot();
  for (const uint64_t failing : {1, 3, 1000}) {
    for (uint64_t sound = 0, unused = 0; unused < failing; ++sound) {
      SCOPED_TRACE(fmt::format("{} calls fail after {}", failing, sound));
      store_.reset();
      disk_.Restore(image);
      disk_.FailCalls(sound, failing);
      std::vector<uint32_t> confirmed = {0, 1};
      uint64_t fence = 1;
      const std::vector<std::function<void()>> steps = {
          [&] { EXPECT_EQ(LoadNumber(disk_, "fence"), 1); },
          [&] { Intact(); },
          [&] { Append({Bytes(2)}), confirmed.push_back(2); },
          [&] { SaveNumber(disk_, "fence", 2), fence = 2; },
          [&] { store_->Scrub(kSegment, [](size_t) { return true; }); },
          [&] { store_->Maintain(); },
          [&] { store_->Expire(kPiece.span, 0); },
          [&] { store_->Reread(Always); }};
      for (const auto& step : steps) {
        try {
          if (!store_) Start();
          step();
        } catch (const Error& error) {
          EXPECT_THAT(error.what(), HasSubstr("Input/output error"));
        }
      }
      unused = disk_.FailCalls(0, 0);
      Start();
      EXPECT_THAT(Intact(), testing::IsSupersetOf(confirmed));
      EXPECT_GE(LoadNumber(disk_, "fence"), fence);
      EXPECT_EQ(store_->disk_id(), disk_id);
    }
  }
}

TEST_F(BatchStoreTest, DamagedIndexIsRebuiltFromTheLog) {
  AppendThree();
  store_.reset();
  disk_.Damage(kIndex, [](std::string& index) { index[index.size() / 2] ^= 1; });
  Start();
  EXPECT_THAT(Intact(), ElementsAre(0, 1, 2));
}

TEST_F(BatchStoreTest, LogShorterThanItsIndexIsScanned) {
  AppendThree();
  store_.reset();
  disk_.Damage(kLog, [](std::string& log) { log.resize(OffsetOfSecond()); });
  Start();
  EXPECT_THAT(store_->List(kSegment).pieces(0).batches(), ElementsAre(0));
}

TEST_F(BatchStoreTest, LogDeletedUnderTheRunningStoreIsNoticed) {
  AppendThree();
  const uint64_t epoch = store_->epoch();
  disk_.Remove(kLog);
  store_->Maintain();
  EXPECT_NE(store_->epoch(), epoch);
  EXPECT_THAT(Intact(), IsEmpty());
  AppendThree();
  LosePower();
  Start();
  EXPECT_THAT(Intact(), ElementsAre(0, 1, 2));
}

TEST_F(BatchStoreTest, DamagedIdentityMakesANewDiskThatKeepsItsBatches) {
  AppendThree();
  const uint64_t disk_id = store_->disk_id();
  LosePower();
  disk_.Damage("identity", [](std::string& identity) { identity.back() ^= 1; });
  Start();
  EXPECT_NE(store_->disk_id(), disk_id);
  EXPECT_THAT(Intact(), ElementsAre(0, 1, 2));
}

TEST_F(BatchStoreTest, ABatchHiddenInsideADamagedOneIsNeverFound) {
  const std::string forged = std::string(kMarkerBytes, 'x') + Bytes(0, {kPiece.span, "victim", 1});
  Append({AssembleBatch({.piece = kPiece}, {.flow_table = forged})});
  LosePower();
  disk_.Damage(kLog, [](std::string& log) { log[kMarkerBytes + 5] ^= 1; });
  Start();
  EXPECT_THAT(store_->List(kSegment).pieces(), IsEmpty());
}

TEST_F(BatchStoreTest, FullDiskRefusesKeepsWhatItHasAndRecovers) {
  Append({Bytes(0)});
  disk_.SetCapacity(2 * Bytes(0).size() + 500);
  EXPECT_THROW(AppendThree(), Exhausted);
  store_->Maintain();
  EXPECT_THAT(store_->refusal(), HasSubstr("full"));
  EXPECT_THAT(Intact(), ElementsAre(0));

  disk_.SetCapacity(kMebibyte);
  store_->Maintain();
  Append({Bytes(2)});
  LosePower();
  Start();
  EXPECT_THAT(Intact(), testing::IsSupersetOf({0, 2}));
}

TEST_F(BatchStoreTest, AFolderAtItsLimitRefusesThroughARestartUntilRecordsExpire) {
  const size_t limit = Bytes(0).size() + Bytes(1).size() + Bytes(2).size();
  store_.emplace(disk_, limit);
  Append({Bytes(0)});
  Append({Bytes(1), Bytes(2)});
  EXPECT_THROW(Append({Bytes(3)}), Exhausted);
  store_.emplace(disk_, limit);
  EXPECT_THAT(store_->refusal(), HasSubstr("collector.max_mib"));
  EXPECT_THAT(Intact(), ElementsAre(0, 1, 2));

  store_->Expire(FirstSpanOf(kSegment + 1), 0);
  disk_.Open("sums")->Write(0, std::array<std::string_view, 1>{std::string(limit, 'x')});
  store_->Maintain();
  EXPECT_NE(store_->refusal(), "") << "other files count too";
  disk_.Remove("sums");
  store_->Maintain();
  Append({Bytes(3)});
  EXPECT_THAT(Intact(), ElementsAre(3));
}

TEST_F(BatchStoreTest, FailedSyncRefusesAllLaterWritesButNotReads) {
  Append({Bytes(0)});
  disk_.FailSyncs(true);
  EXPECT_THAT([&] { Append({Bytes(1)}); }, FailsWith("sync failed"));
  disk_.FailSyncs(false);
  store_->Maintain();
  EXPECT_THAT([&] { Append({Bytes(2)}); }, FailsWith("restart the collector"));
  EXPECT_THAT(Intact(), ElementsAre(0));
}

TEST_F(BatchStoreTest, FailedSyncLeavesNothingInTheCacheThatARestartWouldTrust) {
  Append({Bytes(0)});
  disk_.FailSyncs(true);
  EXPECT_THROW(Append({Bytes(1)}), Error);
  disk_.FailSyncs(false);
  Start();
  Append({Bytes(1)});
  LosePower();
  Start();
  EXPECT_THAT(Intact(), ElementsAre(0, 1));
}

TEST_F(BatchStoreTest, LogThatCannotBeOpenedIsListedAsEmpty) {
  AppendThree();
  LosePower();
  disk_.FailSyncs(true);
  Start();
  EXPECT_THAT(Intact(), IsEmpty());
  EXPECT_THAT(store_->refusal(), HasSubstr("the disk failed"));
}

TEST_F(BatchStoreTest, ExpiryDeletesOnlyWholeSegmentsThatArePast) {
  AppendThree();
  store_->Expire(FirstSpanOf(kSegment + 1) - 1, 0);
  EXPECT_THAT(Intact(), ElementsAre(0, 1, 2));
  store_->Expire(FirstSpanOf(kSegment + 1), 0);
  store_->Maintain();
  EXPECT_THAT(Intact(), IsEmpty());
  EXPECT_EQ(disk_.List().size(), 1);
}

TEST_F(BatchStoreTest, AReprieveOutlastsAPowerCutAndThenLeavesNoFile) {
  AppendThree();
  for (const Micros until : {kHour, 2 * kHour, kMinute}) store_->Append({}, {{kSegment, until}});
  disk_.PowerOff();
  store_.reset();
  disk_.PowerOn();
  Start();
  store_->Expire(kMaxSpan, 2 * kHour - 1);
  EXPECT_THAT(Intact(), ElementsAre(0, 1, 2));
  store_->Expire(kMaxSpan, 2 * kHour);
  EXPECT_EQ(disk_.List().size(), 1);
}

TEST(Reprieve, IsShortWhileTheLogMayHaveTheWholeSitesRecords) {
  const auto kept_for = [](Micros lateness) {
    const Micros now = SpanStart(FirstSpanOf(kSegment + 1)) + lateness;
    return std::max<Micros>(ReprieveFor(kSegment, now, kDay) - now, 0);
  };
  EXPECT_EQ(kept_for(kDay - kHour), 0);
  EXPECT_EQ(kept_for(kDay - kHour + 1), kHour);
  EXPECT_EQ(kept_for(kDay + kHour), kHour);
  EXPECT_EQ(kept_for(kDay + kHour + 1), kDay);
}

TEST_F(BatchStoreTest, ADayOfSegmentsKeepsFewIndexesInMemory) {
  const auto piece = [](int minute) { return PieceId{FirstSpanOf(kSegment + minute), "h0", 1}; };
  for (int minute = 0; minute < kDay / kMinute; ++minute) {
    Append({Bytes(0, piece(minute))});
    store_->Maintain();
    ASSERT_LE(store_->open_segments(), BatchStore::kOpenSegments);
  }
  EXPECT_EQ(store_->Read(piece(5), 0), Bytes(0, piece(5)));
}

TEST_F(BatchStoreTest, RandomTornWritesNeverLoseAnAppendedBatch) {
  std::mt19937_64 random(1);
  std::set<uint32_t> appended;
  for (int round = 0; round < 150; ++round) {
    const uint32_t index = random() % 300;
    if (random() % 3 == 0) store_->Maintain();
    // Running out of room stops a write part of the way, before its sync.
    if (random() % 2 == 0) disk_.SetCapacity(store_->Segments()[kSegment] + random() % 20'000);
    try {
      Append({Bytes(index), Bytes(index + 1)});
      appended.insert({index, index + 1});
    } catch (const Error&) {
      LosePower(&random);
      disk_.SetCapacity(100 * kMebibyte);
      Start();
      const std::vector<uint32_t> intact = Intact();
      ASSERT_TRUE(std::ranges::includes(intact, appended)) << round;
    }
  }
  EXPECT_GT(appended.size(), 50);
}

TEST(RealDisk, ARestartedStoreKnowsWhichOldMinutesHaveLatelyChanged) {
  const TemporaryFolder folder;
  const std::unique_ptr<Disk> disk = OpenDisk(folder.path());
  std::optional<BatchStore> store(*disk);
  for (SegmentId id = kSegment; id < kSegment + 20; ++id) {
    const CheckedBatch batch(Bytes(0, {.span = FirstSpanOf(id), .host = "h0", .boot = 1}));
    store->Append(std::vector{&batch});
  }
  store.reset();
  std::filesystem::last_write_time(folder.path() / Segment::LogName(kSegment + 1),
                                   std::filesystem::file_time_type::clock::now() - std::chrono::hours(2));
  store.emplace(*disk);
  pb::ListRequest request;
  request.set_changed_within_us(kHour);
  const pb::Inventory inventory = store->List(request);
  EXPECT_THAT(inventory.changed_minutes(), testing::Contains(FirstSpanOf(kSegment)));
  EXPECT_THAT(inventory.changed_minutes(), testing::Not(testing::Contains(FirstSpanOf(kSegment + 1))));
}

TEST(RealDisk, KeepsManyBatchesFromOneAppend) {
  const TemporaryFolder folder;
  const std::unique_ptr<Disk> disk = OpenDisk(folder.path() / "flows");
  std::deque<CheckedBatch> batches;
  std::vector<const CheckedBatch*> pointers;
  for (uint32_t index = 0; index < 1500; ++index) pointers.push_back(&batches.emplace_back(Bytes(index)));
  BatchStore(*disk).Append(pointers);
  disk->Remove(kIndex);
  BatchStore store(*disk);
  for (uint32_t index = 0; index < 1500; ++index) ASSERT_EQ(store.Read(kPiece, index), batches[index].bytes);
}

}  // namespace
}  // namespace ripplemap
