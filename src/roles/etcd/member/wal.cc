#include "roles/etcd/member/wal.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <bitset>
#include <fstream>
#include <optional>
#include <set>

#include "plumbing/base/file.h"
#include "plumbing/base/list_folder.h"
#include "proto/etcd_member.pb.h"
#include "roles/etcd/client.h"

namespace ripplemap {
namespace {
namespace fs = std::filesystem;

constexpr int kEntryRecord = 2;
constexpr int kChecksumRecord = 4;  // the first of a segment, with the checksum of those before
constexpr int kSnapshotRecord = 5;
// A record's length comes before it, with the count of its padding in the top byte.
constexpr int kPaddingShift = 56;
constexpr uint64_t kLengthMask = (uint64_t{1} << kPaddingShift) - 1;
constexpr uint64_t kMaxRecordBytes = 16 * kMebibyte;
constexpr uint64_t kRecordAlignment = 8;
constexpr LogPosition kNowhere;

uint64_t PaddingAfter(uint64_t length) { return -length % kRecordAlignment; }

// A log that can't be opened, as for want of permission, must not pass for an empty one.
void RequireMissing(const fs::path& path, int error) {
  if (error != ENOENT)
    throw Error("can't open {}: {}", path.native(), std::generic_category().message(error));
}

// The newest comes first.
auto SegmentsIn(const fs::path& wal) {
  std::set<fs::path, std::greater<>> segments;
  std::error_code failure;
  for (const fs::directory_entry& file : ListFolder(wal, failure)) {
    if (file.path().extension() == ".wal") segments.insert(file.path());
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

// Boost takes the remainder with its bits in the opposite order.
Crc32c ContinuedFrom(uint32_t checksum) {
  std::string bits = std::bitset<32>(~checksum).to_string();
  std::ranges::reverse(bits);
  return Crc32c(std::bitset<32>(bits).to_ulong());
}

// Each is zeros if the segment has none.
struct Landmarks {
  LogPosition first;
  LogPosition last;
  LogPosition last_change;
  LogPosition last_snapshot;
};

Landmarks ReadSegment(const fs::path& file) {
  std::ifstream segment(file, std::ios::binary);
  if (!segment) RequireMissing(file, errno);
  Landmarks found;
  Crc32c crc;
  while (const std::optional<pb::EtcdWalRecord> record = ReadRecord(segment)) {
    if (record->type() == kChecksumRecord) crc = ContinuedFrom(record->crc());
    crc.process_bytes(record->data().data(), record->data().size());
    if (crc.checksum() != record->crc()) break;
    pb::EtcdWalRecord::Entry entry;
    pb::EtcdWalRecord::Snapshot snapshot;
    if (record->type() == kEntryRecord && entry.ParseFromString(record->data())) {
      found.last = {entry.term(), entry.index()};
      if (found.first == kNowhere) found.first = found.last;
      if (!entry.data().empty() && !absl::StrContains(entry.data(), kReadMarker))
        found.last_change = found.last;
    } else if (record->type() == kSnapshotRecord && snapshot.ParseFromString(record->data())) {
      found.last_snapshot = {snapshot.term(), snapshot.index()};
    }
  }
  return found;
}

}  // namespace

LogEnd ReadLogEnd(const fs::path& wal) {
  Landmarks log;
  for (const fs::path& file : SegmentsIn(wal)) {
    const Landmarks segment = ReadSegment(file);
    if (segment.first != kNowhere) log.first = segment.first;
    if (log.last == kNowhere) log.last = segment.last;
    if (log.last_snapshot == kNowhere) log.last_snapshot = segment.last_snapshot;
    log.last_change = segment.last_change;
    if (log.last_change != kNowhere) break;
  }
  if (log.last_snapshot > log.last) return {.last = log.last_snapshot, .last_change = log.last_snapshot};
  // The first entry stands for the segments that etcd has deleted.
  return {.last = log.last, .last_change = log.last_change == kNowhere ? log.first : log.last_change};
}

}  // namespace ripplemap
