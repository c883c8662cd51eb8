#include "roles/etcd/member/wal.h"

#include <fstream>
#include <optional>
#include <set>

#include "plumbing/base/file.h"
#include "proto/etcd_member.pb.h"

namespace ripplemap {
namespace {
namespace fs = std::filesystem;

constexpr int kEntryRecord = 2;
constexpr int kSnapshotRecord = 5;
// A record's length comes before it, with the count of its padding in the top byte.
constexpr int kPaddingShift = 56;
constexpr uint64_t kLengthMask = (uint64_t{1} << kPaddingShift) - 1;
constexpr uint64_t kMaxRecordBytes = 16 * kMebibyte;
constexpr uint64_t kRecordAlignment = 8;

uint64_t PaddingAfter(uint64_t length) { return -length % kRecordAlignment; }

// A log that can't be opened, as for want of permission, must not pass for an empty one.
void RequireMissing(const fs::path& path, int error) {
  if (error != ENOENT)
    throw Error("can't open {}: {}", path.native(), std::generic_category().message(error));
}

std::set<fs::path> SegmentsIn(const fs::path& wal) {
  std::set<fs::path> segments;
  std::error_code failure;
  for (const fs::path& file : fs::directory_iterator(wal, failure)) {
    if (file.extension() == ".wal") segments.insert(file);
  }
  if (failure) RequireMissing(wal, failure.value());
  return segments;
}

// Nothing at the log's end, which is zeros or a torn record.
std::optional<pb::EtcdWalRecord> ReadRecord(std::istream& segment) {
  uint64_t length = 0;
  segment.read(reinterpret_cast<char*>(&length), sizeof length);
  length &= kLengthMask;
  if (!segment || length == 0 || length > kMaxRecordBytes) return std::nullopt;
  std::string bytes(length + PaddingAfter(length), '\0');
  segment.read(bytes.data(), static_cast<std::streamsize>(bytes.size()));
  pb::EtcdWalRecord record;
  if (!segment || !record.ParseFromArray(bytes.data(), static_cast<int>(length))) return std::nullopt;
  return record;
}

}  // namespace

LogPosition LastPosition(const fs::path& wal) {
  LogPosition last_entry;
  LogPosition last_snapshot;
  for (const fs::path& file : SegmentsIn(wal)) {
    std::ifstream segment(file, std::ios::binary);
    if (!segment) RequireMissing(file, errno);
    while (const std::optional<pb::EtcdWalRecord> record = ReadRecord(segment)) {
      pb::EtcdWalRecord::Entry entry;
      pb::EtcdWalRecord::Snapshot snapshot;
      if (record->type() == kEntryRecord && entry.ParseFromString(record->data())) {
        last_entry = {entry.term(), entry.index()};
      } else if (record->type() == kSnapshotRecord && snapshot.ParseFromString(record->data())) {
        last_snapshot = {snapshot.term(), snapshot.index()};
      }
    }
  }
  return std::max(last_entry, last_snapshot);
}

}  // namespace ripplemap
