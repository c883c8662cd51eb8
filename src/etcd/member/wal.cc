#include "etcd/member/wal.h"

#include <fstream>
#include <optional>
#include <set>
#include <sstream>

#include "base/file.h"
#include "proto/etcd_member.pb.h"

namespace ripplemap {
namespace {
namespace fs = std::filesystem;

constexpr int kEntryRecord = 2;
constexpr int kStateRecord = 3;
constexpr int kChecksumRecord = 4;
constexpr int kSnapshotRecord = 5;
// A record's length comes before it, with the count of its padding in the top byte.
constexpr int kPaddingShift = 56;
constexpr uint64_t kPadded = 0x80;
constexpr uint64_t kLengthMask = (uint64_t{1} << kPaddingShift) - 1;
constexpr uint64_t kMaxRecordBytes = 16 * kMebibyte;
constexpr uint64_t kRecordAlignment = 8;

uint64_t PaddingAfter(uint64_t length) { return -length % kRecordAlignment; }

// Each record's checksum is a CRC-32C that goes on from the one before.
uint32_t ExtendChecksum(uint32_t checksum, std::string_view data) {
  constexpr uint32_t kCastagnoli = 0x82f63b78;
  uint32_t remainder = ~checksum;
  for (const char byte : data) {
    remainder ^= static_cast<uint8_t>(byte);
    for (int bit = 0; bit < 8; ++bit) remainder = (remainder >> 1) ^ (remainder % 2 * kCastagnoli);
  }
  return ~remainder;
}

std::set<fs::path> SegmentsIn(const fs::path& wal) {
  std::set<fs::path> segments;
  std::error_code missing;
  for (const fs::path& file : fs::directory_iterator(wal, missing)) {
    if (file.extension() == ".wal") segments.insert(file);
  }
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

std::string Frame(const pb::EtcdWalRecord& record) {
  const std::string bytes = record.SerializeAsString();
  const uint64_t padding = PaddingAfter(bytes.size());
  const uint64_t length = bytes.size() | (padding == 0 ? 0 : (kPadded | padding) << kPaddingShift);
  return std::string(reinterpret_cast<const char*>(&length), sizeof length) + bytes + std::string(padding, 0);
}

// A segment up to its last sound record.
struct SoundPart {
  size_t bytes = 0;
  uint32_t checksum = 0;
  pb::EtcdWalRecord::State state;  // each segment repeats it
};

SoundPart ReadSoundPart(const fs::path& file) {
  SoundPart part;
  std::ifstream segment(file, std::ios::binary);
  while (const std::optional<pb::EtcdWalRecord> record = ReadRecord(segment)) {
    if (record->type() != kChecksumRecord && record->crc() != ExtendChecksum(part.checksum, record->data()))
      break;
    part.checksum = record->crc();
    part.bytes = segment.tellg();
    if (record->type() == kStateRecord) part.state.ParseFromString(record->data());
  }
  return part;
}

}  // namespace

LogPosition LastPosition(const fs::path& wal) {
  LogPosition last_entry;
  LogPosition last_snapshot;
  for (const fs::path& file : SegmentsIn(wal)) {
    std::ifstream segment(file, std::ios::binary);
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

void CommitWholeLog(const fs::path& wal) {
  const std::set<fs::path> segments = SegmentsIn(wal);
  if (segments.empty()) throw Error("{} has no log", wal.string());
  const fs::path& last = *segments.rbegin();
  SoundPart part = ReadSoundPart(last);
  // A bad record with more behind it than a torn write leaves is damage, and may hide committed entries.
  std::string bytes = ReadFile(last);
  std::istringstream rest(bytes.substr(part.bytes));
  ReadRecord(rest);
  if (ReadRecord(rest)) throw Error("{} is damaged after {} bytes", last.string(), part.bytes);
  bytes.resize(part.bytes);
  WriteFileDurably(last, bytes, kSecretFile);

  const auto [term, index] = LastPosition(wal);
  part.state.set_term(std::max(term, part.state.term()));
  part.state.set_commit(index);
  pb::EtcdWalRecord record;
  record.set_type(kStateRecord);
  record.set_data(part.state.SerializeAsString());
  record.set_crc(ExtendChecksum(part.checksum, record.data()));
  WriteFileDurably(last, bytes + Frame(record), kSecretFile);
}

}  // namespace ripplemap
