#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "formats/records/codec.h"
#include "roles/collector/store/disk.h"
#include "roles/collector/store/log_scan.h"
#include "roles/collector/store/segment_index.h"

namespace ripplemap {

// A segment holds the batches of one minute's spans, whenever they arrive.
using SegmentId = int64_t;
inline constexpr SpanId kSegmentSpans = 12;
constexpr SegmentId SegmentOf(SpanId span) { return span / kSegmentSpans; }
constexpr SpanId FirstSpanOf(SegmentId segment) { return segment * kSegmentSpans; }
constexpr SegmentId FirstKeptSegment(Micros now, Micros retention) {
  return now > retention ? SegmentOf(SpanOf(now - retention)) : 0;
}

// A batch whose checksums have been checked.
struct CheckedBatch {
  explicit CheckedBatch(std::string batch) : bytes(std::move(batch)), summary(CheckBatch(bytes)) {}

  std::string bytes;
  BatchSummary summary;
};

// One open segment: an append-only log, and an index of the batches in it that are synced. The index file
// only saves reading the log. Thread-safe, but for one Append at a time.
class Segment {
 public:
  static std::string LogName(SegmentId id);
  static std::string IndexName(SegmentId id);
  static std::optional<SegmentId> IdOfLog(const std::string& name);

  // Why it lists less than before: bytes are lost, or a read of them has failed.
  enum class Fault : uint8_t { kDamaged, kUnread };

  // Opens or creates the log.
  Segment(Disk& disk, SegmentId id, uint64_t marker, std::function<void(Fault)> on_fault);

  // Writes and syncs the batches that it doesn't have yet, and returns those. If it throws, none is listed.
  std::vector<const CheckedBatch*> Append(std::span<const CheckedBatch* const> batches);

  void List(const pb::ListRequest& request, pb::Inventory& inventory) const;
  std::optional<SegmentIndex::Entry> Find(const PieceId& piece, uint32_t index) const;
  std::vector<std::pair<PieceId, uint32_t>> InLogOrder() const;
  // Nothing if the batch isn't here. One that turns out damaged is forgotten. One whose read fails is
  // unlisted until Reread finds it, or it is appended again.
  std::optional<std::string> Read(const PieceId& piece, uint32_t index, bool head_only);
  // Tries again where reads have failed, for as long as `go_on` says. Returns whether it found a batch. One
  // thread at a time.
  bool Reread(const std::function<bool()>& go_on);
  bool has_unread() const;

  void SaveIndex();
  bool index_saved() const { return index_saved_; }
  uint64_t bytes() const { return end_; }
  void DropCache() { log_->DropCache(); }

 private:
  struct Unread {
    uint64_t end = 0;
    std::optional<std::pair<PieceId, uint32_t>> batch;  // if it is known to have just this one
  };

  void LoadIndex();

  Disk& disk_;
  const SegmentId id_;
  const uint64_t marker_;
  const std::function<void(Fault)> on_fault_;
  const std::unique_ptr<DiskFile> log_;
  std::atomic<bool> index_saved_ = true;

  mutable std::mutex mutex_;
  SegmentIndex index_;
  std::map<uint64_t, Unread> unread_;  // by where each begins
  std::atomic<uint64_t> end_ = 0;      // changes with the index
};

}  // namespace ripplemap
