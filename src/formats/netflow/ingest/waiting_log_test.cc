#include "formats/netflow/ingest/waiting_log.h"

#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <xxhash.h>

#include <random>

#include "formats/netflow/ingest/log_copy.h"
#include "plumbing/base/test_readdir.h"

namespace {
thread_local bool syncs_fail = false;
}

// It stands in for the C library's throughout the program.
extern "C" int FailingSync(int file) asm("fdatasync");
extern "C" int FailingSync(int file) {
  if (!syncs_fail) return static_cast<int>(syscall(SYS_fdatasync, file));
  errno = EIO;
  return -1;
}

namespace ripplemap::netflow {
namespace {
namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class Log : public testing::Test {
 protected:
  // An entry with one record, all of whose bytes are `filler`.
  void Append(const std::string& host, char filler, size_t records = 1) {
    log_->Append({1, host, 2}, {.starts = std::string(records * sizeof(PackedStart), filler)}, false,
                 chains_[host]);
    ASSERT_TRUE(log_->Write());
  }

  std::string Read(const Chain& chain) {
    std::string fillers;
    lost_ += log_->Read(chain, [&](const News& news) { fillers += news.starts.front(); });
    return fillers;
  }

  // Each leftover, as its host and its entries' fillers.
  std::vector<std::string> Restart() {
    log_.emplace(folder_.path(), metrics_);
    std::vector<std::string> found;
    const WaitingLog::Recovered recovered = log_->Recover();
    lost_ += recovered.damaged;
    torn_ += recovered.torn;
    for (const WaitingLog::Leftover& leftover : recovered.leftovers)
      found.push_back(leftover.id.host + Read(chains_[leftover.id.host] = leftover.chain));
    return found;
  }

  std::set<fs::path> Files() const { return {fs::directory_iterator(folder_.path() / "waiting"), {}}; }

  TemporaryFolder folder_;
  Metrics metrics_;
  std::optional<WaitingLog> log_{std::in_place, folder_.path(), metrics_};
  std::map<std::string, Chain> chains_;
  uint64_t lost_ = 0;
  uint64_t torn_ = 0;
};

TEST_F(Log, APieceThatWasStoredDoesNotComeBack) {
  Restart();
  Append("a", '1');
  Append("b", '2');
  Append("a", '3');
  Append("b", '4');
  EXPECT_EQ(Read(chains_["b"]), "24");
  log_->Release({{chains_["b"]}});
  log_->Write();
  EXPECT_THAT(Restart(), ElementsAre("a13"));
  log_->Release({{chains_["a"]}});
  EXPECT_THAT(Files(), IsEmpty());
  Append("c", '5');
  EXPECT_THAT(Restart(), ElementsAre("c5"));
}

TEST_F(Log, AFileGoesOnceNoPieceNeedsIt) {
  Restart();
  Append("a", '1', WaitingLog::kFileBytes / sizeof(PackedStart));
  Append("b", '2');
  Append("a", '3');
  ASSERT_THAT(Files(), SizeIs(2));
  log_->Release({{chains_["a"]}});
  EXPECT_THAT(Files(), SizeIs(1));
  EXPECT_THAT(Restart(), ElementsAre("b2"));
  EXPECT_EQ(lost_, 0);
}

TEST_F(Log, NothingIsDeletedBeforeItIsRecovered) {
  Append("a", '1');
  log_.emplace(folder_.path(), metrics_);
  log_->Release({});
  EXPECT_THAT(Restart(), ElementsAre("a1"));
}

TEST_F(Log, ACutAtAnyByteKeepsTheEntriesBeforeIt) {
  for (const char filler : {'1', '2'}) Append("a", filler);
  const fs::path file = *Files().begin();
  const uint64_t first_bytes = chains_["a"].last;
  for (uint64_t size = file_size(file) - 1; size >= first_bytes; --size) {
    resize_file(file, size);
    ASSERT_THAT(Restart(), ElementsAre("a1")) << size;
  }
  Append("b", '3');
  EXPECT_THAT(Restart(), ElementsAre("a1", "b3"));
}

TEST_F(Log, DamageAtAnyByteCostsOnlyItsEntryWhichIsCounted) {
  Append("a", '1');
  Append("b", '2');
  Append("a", '3');
  const Chain damaged = chains_["a"];
  Append("a", '4');
  Append("b", '5');
  const fs::path file = *Files().begin();
  const std::string intact = ReadFile(file);
  for (uint64_t at = damaged.last; at < damaged.last + damaged.last_bytes; ++at) {
    std::string content = intact;
    content[at] ^= 1;
    WriteFile(file, content);
    ASSERT_THAT(Restart(), ElementsAre("a14", "b25")) << at;
    ASSERT_EQ(std::exchange(lost_, 0), 1);
  }
}

TEST_F(Log, ALostEndIsDamageIfItWasSyncedAndTornIfNot) {
  Restart();
  Append("a", '1');
  const uint64_t kept = chains_["a"].bytes;
  Append("a", '2', 20);
  log_->Sync();
  Append("b", '3', 300);
  resize_file(*Files().begin(), kept);
  EXPECT_THAT(Restart(), ElementsAre("a1"));
  log_->Write();
  Restart();  // and does not count them again
  EXPECT_EQ(lost_, 20);
  EXPECT_EQ(torn_, 300);
}

TEST_F(Log, WithoutATallyDamagedBytesCountAsTheMostThatTheyCouldHold) {
  Append("a", '1', 100);
  resize_file(*Files().begin(), chains_["a"].bytes - 1);
  fs::remove(folder_.path() / "waiting.tally");
  EXPECT_THAT(Restart(), IsEmpty());
  EXPECT_EQ(lost_, 105);
}

class HarmedLog : public Log, public testing::WithParamInterface<int> {
 protected:
  size_t Below(size_t end) { return random_() % end; }

  void Overwrite(const fs::path& file, size_t bytes) {
    std::string content = ReadFile(file);
    for (size_t at = Below(content.size()); at < content.size() && bytes-- > 0; ++at)
      content[at] = static_cast<char>(random_());
    WriteFile(file, content);
  }

  // Each restart begins a file.
  void Fill(bool stores) {
    Restart();
    for (int step = 0; step < 60; ++step) {
      const std::string host(1, static_cast<char>('a' + Below(6)));
      if (Below(15) == 0) Restart();
      Append(host, 'x', 1 + Below(9));
      if (!stores || Below(8) > 0) continue;
      stored_ += chains_[host].records;
      log_->Release({{chains_.extract(host).mapped()}});
      log_->Write();
    }
  }

  void Harm() {
    for (const fs::path& file : Files()) {
      for (size_t times = Below(3); times > 0; --times) Overwrite(file, 1 + Below(400));
      if (Below(4) == 0) resize_file(file, Below(file_size(file)));
      if (Below(6) == 0) fs::remove(file);
    }
    Overwrite(folder_.path() / "waiting.tally", 1 + Below(4000));
  }

  std::mt19937 random_{static_cast<uint32_t>(GetParam())};
  uint64_t stored_ = 0;
};

TEST_P(HarmedLog, EveryWaitingRecordIsKeptOrCounted) {
  for (int round = 0; round < 50; ++round) {
    Fill(/*stores=*/round % 2 == 1);
    ASSERT_EQ(lost_ + torn_, 0) << round;
    std::map<uint64_t, uint64_t> missing;
    for (const auto& [host, chain] : std::exchange(chains_, {})) missing[chain.first] = chain.records;
    Harm();

    log_.emplace(folder_.path(), metrics_);
    const WaitingLog::Recovered recovered = log_->Recover();
    uint64_t counted = recovered.damaged + recovered.torn;
    std::vector<Chain> chains;
    for (const WaitingLog::Leftover& leftover : recovered.leftovers) {
      counted += log_->Read(chains.emplace_back(leftover.chain), [&](const News& news) {
        EXPECT_EQ(news.starts.find_first_not_of('x'), std::string::npos);
        if (missing.contains(leftover.chain.first)) missing[leftover.chain.first] -= news.records();
      });
    }
    uint64_t lost = 0;
    for (const auto& [first, records] : missing) lost += records;
    ASSERT_GE(counted, lost) << round;
    ASSERT_LE(counted, lost + std::exchange(stored_, 0)) << round;
    log_->Release(chains);
    log_->Write();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, HarmedLog, testing::Range(0, 4));

TEST_F(Log, WhatCannotBeWrittenWaitsForTheNextTry) {
  fs::remove(folder_.path() / "waiting");
  log_->Append({1, "a", 2}, {.starts = std::string(sizeof(PackedStart), '1')}, false, chains_["a"]);
  EXPECT_FALSE(log_->Write());
  EXPECT_FALSE(log_->IsWritten(chains_["a"]));
  EXPECT_THAT(metrics_.Problems(), SizeIs(1));
  fs::create_directory(folder_.path() / "waiting");
  Append("a", '2');
  EXPECT_THAT(metrics_.Problems(), IsEmpty());
  EXPECT_THAT(Restart(), ElementsAre("a12"));
}

TEST_F(Log, WhatAFailedSyncMayHaveLostIsWrittenAgain) {
  Restart();
  Append("a", '1');
  syncs_fail = true;
  EXPECT_FALSE(log_->Sync());
  Append("a", '2');
  EXPECT_FALSE(log_->Sync());
  syncs_fail = false;
  EXPECT_THAT(metrics_.Problems(), SizeIs(1));
  resize_file(*Files().begin(), 0);
  EXPECT_TRUE(log_->Sync());
  EXPECT_THAT(Restart(), ElementsAre("a12"));
}

TEST_F(Log, ItTakesNoMoreOnceMuchCannotBeSynced) {
  Append("a", '1', WaitingLog::kMaxUnwrittenBytes / sizeof(PackedStart));
  syncs_fail = true;
  log_->Sync();
  syncs_fail = false;
  EXPECT_TRUE(log_->full());
  log_->Sync();
  EXPECT_FALSE(log_->full());
}

TEST_F(Log, WhatIsStoredWhileTheDiskFailsFreesItsMemory) {
  constexpr size_t kRecords = WaitingLog::kMaxUnwrittenBytes / sizeof(PackedStart) / 4;
  for (const bool writes_fail : {true, false}) {
    Restart();
    const fs::path folder = folder_.path() / "waiting";
    if (writes_fail) rename(folder, folder_.path() / "away");
    syncs_fail = true;
    const auto append = [&](char filler, size_t records, Chain& chain) {
      log_->Append({1, "a", 2}, {.starts = std::string(records * sizeof(PackedStart), filler)}, false, chain);
      EXPECT_EQ(log_->Write(), !writes_fail);
      log_->Sync();
      EXPECT_FALSE(log_->full());
    };
    std::vector<Chain> kept(2);
    append('1', 1, kept[0]);
    for (int i = 0; i < 5; ++i) {
      Chain stored;
      append('x', kRecords, stored);
      EXPECT_EQ(Read(stored), "x");
      log_->Release({&stored, 1});
    }
    append('2', 1, kept[1]);
    append('3', 1, kept[1]);
    EXPECT_EQ(Read(kept[0]) + Read(kept[1]), "123");
    syncs_fail = false;
    if (writes_fail) rename(folder_.path() / "away", folder);
    EXPECT_TRUE(log_->Write() && log_->Sync());
    EXPECT_EQ(Read(kept[0]) + Read(kept[1]), "123");
    EXPECT_THAT(Restart(), ElementsAre("a1", "a23"));
    log_->Release(kept);
  }
}

TEST_F(Log, ItsCopyIsCutBetweenEntries) {
  Restart();
  for (const char filler : {'1', '2', '3', '4'}) Append("a", filler, filler == '3' ? 500'000 : 100'000);
  const TemporaryFolder other;
  for (LogCopy copy(other.path()); copy.end() < log_->Taken().position;)
    copy.Add(log_->EntriesFrom(copy.end()));
  log_.emplace(other.path(), metrics_);
  EXPECT_EQ(Read(log_->Recover().leftovers.at(0).chain), "1234");
}

TEST_F(Log, AReadThatFailsLosesNothing) {
  Append("a", '1');
  Append("a", '2');
  const fs::path file = *Files().begin();
  fs::rename(file, folder_.path() / "away");
  fs::create_directory(file);  // which can be opened, but not read
  EXPECT_THROW(Read(chains_["a"]), Error);
  fs::remove(file);
  fs::rename(folder_.path() / "away", file);
  EXPECT_EQ(Read(chains_["a"]), "12");
  EXPECT_EQ(lost_, 0);
}

TEST_F(Log, FilesAndATallyOfTheSecondFormatAreRead) {
  Append("a", '1');
  const fs::path file = *Files().begin();
  fs::rename(file, fs::path(file).replace_extension(".v2"));
  const WaitingTally tally = {.synced = 1000, .end = 1000, .records = 8};
  const std::string_view bytes(reinterpret_cast<const char*>(&tally), sizeof tally);
  WriteFile(folder_.path() / "waiting.tally", fmt::format("{0}RMX1{1:016x}{2}{0}", std::string(10, '\xff'),
                                                          XXH3_64bits(bytes.data(), bytes.size()), bytes));
  EXPECT_THAT(Restart(), ElementsAre("a1"));
  EXPECT_EQ(lost_, 7);
  Append("a", '2');
  EXPECT_THAT(Restart(), ElementsAre("a12"));
  log_->Release({{chains_["a"]}});
  EXPECT_THAT(Files(), IsEmpty());
}

// It could otherwise write over a file that it has not seen.
TEST_F(Log, AListingThatFailsHalfWayIsAnError) {
  for (const char* name : {"a", "b", "c"}) WriteFile(folder_.path() / "waiting" / name, "");
  entries_until_failure = 3;
  EXPECT_THROW(WaitingLog(folder_.path(), metrics_), Error);
}

}  // namespace
}  // namespace ripplemap::netflow
