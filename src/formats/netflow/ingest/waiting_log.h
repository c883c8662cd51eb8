#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/container/btree_map.h>
#include <absl/synchronization/mutex.h>

#include <atomic>
#include <deque>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "formats/netflow/ingest/log_files.h"
#include "formats/netflow/ingest/news.h"
#include "formats/netflow/ingest/waiting_tally.h"
#include "plumbing/base/descriptor.h"
#include "plumbing/base/file.h"
#include "plumbing/metrics/metrics.h"

namespace ripplemap::netflow {

// Where one piece's records are in the log. Each entry names the one before it, so this is all that memory
// keeps of a piece, however many records it has.
struct Chain {
  uint64_t first = 0;  // the positions of two entries
  uint64_t last = 0;
  uint64_t last_bytes = 0;
  uint64_t bytes = 0;  // of all its entries
  uint64_t records = 0;

  bool empty() const { return bytes == 0; }
};

// Keeps exported records on disk from their arrival until their piece is stored. All pieces share one log, so
// one write and one sync cover all that has arrived. Thread safe, but one thread makes all the calls of
// Recover, Read, NoteUnreadable and Release.
class WaitingLog {
 public:
  static constexpr size_t kFileBytes = 64 * kMebibyte;
  static constexpr size_t kMaxUnwrittenBytes = 64 * kMebibyte;
  static constexpr size_t kMaxUnsyncedBytes = 1024 * kMebibyte;

  // A piece that an earlier run did not store.
  struct Leftover {
    PieceId id;
    Chain chain;
    bool untimed = false;
  };

  struct Recovered {
    std::vector<Leftover> leftovers;
    // Lost records that Read won't report, since no intact entry of their piece follows them. Where the
    // damage hides whether a record was stored already, it counts.
    uint64_t damaged = 0;
    uint64_t torn = 0;  // they were not synced yet, so a crash explains it
  };

  struct Mark {
    uint64_t position = 0;
    int64_t record = 0;  // the number of the next, as in `next_record_`
  };

  // Takes over the files of the first format. Throws Error if it can't make or list its folder in `parent`.
  // `saved_tally` is what Tally last gave, if that was saved elsewhere.
  WaitingLog(const std::filesystem::path& parent, Metrics& metrics,
             std::optional<WaitingTally> saved_tally = {});

  // Adds an entry in memory, and moves `chain` on. A leftover is untimed if its last entry was.
  void Append(const PieceId& id, const News& news, bool untimed, Chain& chain);
  // Once Write has succeeded the entries outlast the process, and after a later Sync a power cut. A failure
  // is the node's problem, and the next call tries again. A failed sync may have lost what it covered, so all
  // that is written again before another is believed.
  bool Write();
  bool Sync();
  // For a stop, which would lose what waits in memory: writes may take the room that is kept free.
  void UseReserve() { uses_reserve_ = true; }
  // So much that is still needed can't be written or synced that nothing more should be appended.
  bool full() const {
    return unwritten_bytes_ > kMaxUnwrittenBytes ||
           unsynced_bytes_ > (sync_failed_ ? kMaxUnwrittenBytes : kMaxUnsyncedBytes);
  }
  // Of the pieces that are not stored.
  uint64_t records() const { return records_; }
  // Of all that has been appended, written or not.
  WaitingTally Tally();
  bool IsWritten(const Chain& chain) const { return chain.last + chain.last_bytes <= written_; }

  // These five are for copying what this run appends.
  // Where the entries of the pieces that are not stored may be. The last part has no end.
  LogParts Needed();
  // The end of what Write has taken, even if it has failed.
  Mark Taken();
  // The first few MiB of entries from one's position on, or none. Throws Error if a read fails.
  Stretch EntriesFrom(uint64_t position);
  uint64_t RecordsAfter(const Mark& mark);
  // The end of the last entry of all the chains that NoteUnreadable got, or 0.
  uint64_t unreadable_end() const { return unreadable_end_; }

  // Reads all the files of earlier runs. Throws Error if one is there but can't be read. Call it until it
  // succeeds: nothing is deleted before then.
  Recovered Recover();
  // Visits the entries of a chain in order. Returns how many records damage has put out of reach.
  // Throws Error if a file is there but can't be read.
  uint64_t Read(const Chain& chain, const std::function<void(const News&)>& visit);
  // Says that reads of the chain keep failing, so that only its copy can be stored.
  void NoteUnreadable(const Chain& chain);
  // Notes that the pieces are stored, and deletes the files that no other piece needs.
  void Release(std::span<const Chain> chains);

 private:
  using File = std::shared_ptr<const Descriptor>;

  struct Written {
    File file;
    uint64_t offset = 0;
    Stretch stretch;
  };
  struct Unwritten {
    Stretch stretch;
    int64_t end_record = 0;
  };
  struct Unstored {
    int64_t first_record = 0;
    uint64_t end = 0;  // of its last entry
  };
  class Scan;

  std::filesystem::path PathOf(uint64_t position) const;
  void Migrate(const std::filesystem::path& file);
  uint64_t AppendEntry(const PieceId& id, const News& news, uint32_t flags, const Chain& before)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void WriteTally() ABSL_EXCLUSIVE_LOCKS_REQUIRED(writing_);
  void WriteTaken() ABSL_EXCLUSIVE_LOCKS_REQUIRED(writing_);
  Stretch ReadWritten(uint64_t position, uint64_t written);
  bool ReadUnwritten(uint64_t position, std::span<char> bytes);
  bool ReadAt(uint64_t position, std::span<char> bytes);
  LogParts NeededFrom(uint64_t position);
  bool HasUnneededFile();
  bool Attempt(const std::string& part, const std::function<void()>& step);

  const std::filesystem::path folder_;
  const std::filesystem::path tally_path_;
  const std::optional<WaitingTally> earlier_tally_;
  Metrics& metrics_;
  prometheus::Gauge& waiting_bytes_;
  std::atomic<uint64_t> end_ = 0;  // positions count the bytes of all files, deleted ones too
  std::atomic<uint64_t> written_ = 0;
  std::atomic<uint64_t> unwritten_bytes_ = 0;
  std::atomic<uint64_t> unsynced_bytes_ = 0;  // those too
  std::atomic<bool> write_failed_ = false;
  std::atomic<uint64_t> records_ = 0;
  std::atomic<uint64_t> unreadable_end_ = 0;
  std::atomic<bool> uses_reserve_ = false;
  std::atomic<bool> sync_failed_ = false;
  std::atomic<bool> tally_in_doubt_ = false;
  std::set<uint64_t> second_format_;  // those of `files_`. It never changes

  absl::Mutex syncing_ ABSL_ACQUIRED_BEFORE(mutex_);
  std::vector<Written> syncs_owed_ ABSL_GUARDED_BY(syncing_);
  absl::Mutex writing_ ABSL_ACQUIRED_BEFORE(mutex_);
  // While writes fail, those that no piece needs are dropped, which leaves holes in the log.
  std::deque<Unwritten> taken_ ABSL_GUARDED_BY(writing_);
  File newest_ ABSL_GUARDED_BY(writing_);
  uint64_t newest_start_ ABSL_GUARDED_BY(writing_) = 0;
  File tally_file_ ABSL_GUARDED_BY(writing_);
  WaitingTally tally_ ABSL_GUARDED_BY(writing_);

  absl::Mutex mutex_;
  std::string appended_ ABSL_GUARDED_BY(mutex_);      // the bytes after `taken_`
  std::set<uint64_t> files_ ABSL_GUARDED_BY(mutex_);  // by their first position
  // Records are numbered in the log's order. This run's first is 0, so those of earlier runs are negative.
  int64_t next_record_ ABSL_GUARDED_BY(mutex_) = 0;
  absl::btree_map<uint64_t, Unstored> unstored_ ABSL_GUARDED_BY(mutex_);  // by Chain::first
  Mark taken_mark_ ABSL_GUARDED_BY(mutex_);
  Mark written_mark_ ABSL_GUARDED_BY(mutex_);
  Mark synced_mark_ ABSL_GUARDED_BY(mutex_);
  bool recovered_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<Written> unsynced_ ABSL_GUARDED_BY(mutex_);
  File unsynced_tally_ ABSL_GUARDED_BY(mutex_);
  bool has_new_name_ ABSL_GUARDED_BY(mutex_) = false;

  Mark earlier_end_;  // it never changes

  // The reading thread's.
  uint64_t unmigrated_bytes_ = 0;
  std::map<uint64_t, Chain> bridges_;  // from a damaged entry to the intact part of its chain before it
  std::map<uint64_t, Descriptor> readers_;
  std::string read_;
};

}  // namespace ripplemap::netflow
