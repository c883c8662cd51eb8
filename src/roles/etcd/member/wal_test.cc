#include "roles/etcd/member/wal.h"

#include <gtest/gtest.h>

#include "plumbing/base/file.h"
#include "proto/etcd_member.pb.h"
#include "roles/etcd/client.h"

namespace ripplemap {
namespace {
namespace fs = std::filesystem;

// Term 2, from index 1: a change, a change, a read and an empty entry.
class Segment : public testing::Test {
 protected:
  Segment() {
    crc_.process_bytes("earlier segments", 16);
    Append(4, "");
    uint64_t index = 0;
    for (const char* data : {"first", "second", kReadMarker, ""}) AppendEntry(++index, data);
  }

  void AppendEntry(uint64_t index, const std::string& data) {
    pb::EtcdWalRecord::Entry entry;
    entry.set_term(2);
    entry.set_index(index);
    entry.set_data(data);
    Append(2, entry.SerializeAsString());
  }

  void Append(int type, const std::string& data) {
    crc_.process_bytes(data.data(), data.size());
    pb::EtcdWalRecord record;
    record.set_type(type);
    record.set_crc(crc_.checksum());
    record.set_data(data);
    const uint64_t length = record.ByteSizeLong();
    bytes_.append(reinterpret_cast<const char*>(&length), sizeof length);
    bytes_ += record.SerializeAsString() + std::string(-length % 8, '\0');
  }

  LogEnd Read() const {
    WriteFile(folder_.path() / "1.wal", bytes_);
    return ReadLogEnd(folder_.path());
  }

  TemporaryFolder folder_;
  Crc32c crc_;
  std::string bytes_;
};

TEST_F(Segment, ReadsAndEmptyEntriesAreNoChanges) {
  EXPECT_EQ(Read().last, LogPosition(2, 4));
  EXPECT_EQ(Read().last_change, LogPosition(2, 2));
}

TEST_F(Segment, ItCountsOnlyUpToDamage) {
  ++bytes_[bytes_.find("second")];
  EXPECT_EQ(Read().last, LogPosition(2, 1));
}

// The log may have gigabytes, and the other members wait only 2 s for the answer.
TEST_F(Segment, ThoseBeforeTheLastChangeAreNotRead) {
  const fs::path unreadable = folder_.path() / "0.wal";
  fs::create_symlink(unreadable, unreadable);
  EXPECT_EQ(Read().last, LogPosition(2, 4));
}

TEST_F(Segment, LaterOnesWithoutAnEntryOrAChangeHideNothing) {
  WriteFile(folder_.path() / "0.wal", std::exchange(bytes_, ""));
  Append(4, "");
  EXPECT_EQ(Read().last, LogPosition(2, 4));
  AppendEntry(5, kReadMarker);
  AppendEntry(6, "");
  EXPECT_EQ(Read().last, LogPosition(2, 6));
  EXPECT_EQ(Read().last_change, LogPosition(2, 2));
  fs::remove(folder_.path() / "0.wal");
  EXPECT_EQ(Read().last_change, LogPosition(2, 5));
}

// A link to itself can't be opened even by root.
TEST(Wal, ALogThatCannotBeOpenedIsNotTakenForAnEmptyOne) {
  const TemporaryFolder folder;
  EXPECT_EQ(ReadLogEnd(folder.path() / "missing").last, LogPosition());
  const fs::path loop = folder.path() / "0.wal";
  fs::create_symlink(loop, loop);
  EXPECT_THROW(ReadLogEnd(loop), Error);
  EXPECT_THROW(ReadLogEnd(folder.path()), Error);
}

}  // namespace
}  // namespace ripplemap
