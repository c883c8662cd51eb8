#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "proto/collector.pb.h"
#include "roles/collector/store/disk.h"
#include "roles/collector/store/reprieves.h"
#include "roles/collector/store/segment.h"

namespace ripplemap {

// The batches on one collector's disk, each at most once. It lists a batch only after syncing it, and checks
// every byte that it reads back. Memory holds the indexes of a few recently used segments, so it doesn't grow
// with the retention. Thread-safe.
class BatchStore {
 public:
  static constexpr size_t kOpenSegments = 8;

  struct Counters {
    std::atomic<uint64_t> batches = 0;
    std::atomic<uint64_t> records = 0;
    std::atomic<uint64_t> duplicates = 0;
    std::atomic<uint64_t> damage = 0;
  };

  // `disk` must outlive the store. Throws Error if it can't be used at all. It counts as full while its files
  // take `max_bytes`.
  explicit BatchStore(Disk& disk, uint64_t max_bytes = UINT64_MAX);
  ~BatchStore();
  // Whether a store has been opened on the disk before, even if it holds no records.
  static bool HasUsed(const Disk& disk);

  // Returns once all the batches are synced, with one sync for each segment that they touch. Throws Error if
  // the disk is full. After any other failure the state of the files is unknown, and every call throws.
  // Each segment in `kept_until` outlasts Expire until then.
  void Append(std::span<const CheckedBatch* const> batches,
              const std::map<SegmentId, Micros>& kept_until = {});
  // 0 if only its own time keeps it.
  Micros KeptUntil(SegmentId id) const { return reprieves_.EndOf(id); }
  // Writes and syncs a byte, so it hangs if the disk does. One thread at a time. A failure shows in
  // refusal().
  void Probe();
  // Why Append would throw; empty if it wouldn't.
  std::string refusal() const;

  // What the disk fails to open or read is left out, so that peers restore it, and shows in unread(). These
  // may throw Exhausted.
  pb::Inventory List(const pb::ListRequest& request);
  pb::Inventory List(SegmentId segment);
  std::optional<std::string> Read(const PieceId& piece, uint32_t index, bool head_only = false);
  // Empty, unless the logs may have batches that List leaves out because reads have failed. Then it says so.
  std::string unread() const;
  // Tries those reads again, for as long as `go_on` says. One thread at a time.
  void Reread(const std::function<bool()>& go_on);

  // Saves changed indexes, and notices room on the disk and logs that have shrunk. Call it every few seconds.
  void Maintain();
  // Deletes the segments whose spans are all before `span`, unless they are to be kept until after `now`.
  void Expire(SpanId span, Micros now);
  // Reads all of a segment from the disk to find damage. After each batch it calls `pace`, and stops on
  // false.
  void Scrub(SegmentId id, const std::function<bool(size_t bytes)>& pace);

  // Gives a batch's new bytes, which must keep its name and seal, or nothing to leave it as it is.
  using Rewriter = std::function<std::optional<std::string>(const std::string& batch)>;
  // Replaces a segment's log, if that makes it shorter, and returns its size. A crash leaves the old log or
  // the new. It gives up, and returns nothing, if the log no longer has `bytes`, if a read fails, or if
  // `go_on` says so, which it asks after each few MiB. Throws Error if it can't write. One thread at a time.
  std::optional<uint64_t> Rewrite(SegmentId id, uint64_t bytes, const Rewriter& rewrite,
                                  const std::function<bool()>& go_on);
  // The time since the segment last got a batch. After a day it is the longest that there is.
  Micros UnchangedFor(SegmentId id) const;

  // The size of each segment's log.
  std::map<SegmentId, uint64_t> Segments() const;
  // Fills in the bounds on the spans, and `stored_bytes`.
  void Describe(pb::CollectorState& state) const;
  size_t open_segments() const;
  uint64_t disk_id() const { return disk_id_; }
  // Changes whenever the store may have lost batches that it once listed, or has found some again.
  uint64_t epoch() const { return epoch_; }
  // False while the disk fails or hangs. It may list batches all the same, but they must not count as copies.
  bool sound() const;
  // For whoever watches the store's calls from outside. While it is hung, List throws Error at once.
  void SetHung(bool hung);
  // Rises as Maintain and Expire get on.
  uint64_t upkeep_steps() const { return upkeep_steps_; }
  const Counters& counters() const { return counters_; }

 private:
  // The slot of an open segment. Opening can be slow, so it happens outside the store's lock.
  struct Slot {
    std::mutex opening;
    std::optional<Segment> segment;
    uint64_t last_used = 0;
  };

  std::shared_ptr<Segment> Acquire(SegmentId id, bool create = false);
  void CloseIdleSegments();
  std::optional<uint64_t> WriteDraft(Segment& segment, const Rewriter& rewrite,
                                     const std::function<bool()>& go_on);
  void AppendTo(SegmentId id, std::span<const CheckedBatch* const> batches);
  void SaveIndexes();
  void CheckLogSizes();
  // Empty if there is room.
  std::string WhyFull() const;
  void SetFault(std::atomic<bool>& fault, bool present);
  void OnFault(SegmentId id, Segment::Fault fault);
  void Refuse(const std::string& why, bool for_good);

  Disk& disk_;
  const uint64_t max_bytes_;
  std::atomic<uint64_t> other_bytes_ = 0;  // of all files but the logs, when Maintain last looked
  const uint64_t disk_id_;
  std::atomic<uint64_t> epoch_;
  Reprieves reprieves_;  // extended under writing_
  std::unique_ptr<DiskFile> probe_;
  Counters counters_;
  std::atomic<uint64_t> upkeep_steps_ = 0;
  std::atomic<bool> hung_ = false;
  std::atomic<bool> unreadable_ = false;  // the folder, when Maintain last looked
  std::mutex writing_;                    // held by whoever adds to the logs or removes them
  std::mutex maintaining_;                // taken before writing_

  mutable std::mutex unread_mutex_;  // taken last
  std::set<SegmentId> unread_;

  mutable std::mutex mutex_;
  std::map<SegmentId, uint64_t> sizes_;
  std::map<SegmentId, Micros> changed_at_;  // by the steady clock; only the last day's changes
  std::map<SegmentId, std::shared_ptr<Slot>> open_;
  uint64_t uses_ = 0;
  std::string refusal_;
  bool failed_ = false;
};

}  // namespace ripplemap
