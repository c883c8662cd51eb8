#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/synchronization/mutex.h>

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "formats/netflow/ingest/drops.h"
#include "formats/netflow/ingest/waiting_log.h"
#include "proto/netflow.pb.h"

namespace ripplemap::netflow {

// The files that tell a collector's next run what this one knew. Counters end with their process, so that run
// counts what the stop or the crash has cost. Thread safe.
class Account {
 public:
  using Places = google::protobuf::RepeatedPtrField<pb::ExportAccount::Place>;

  // For the log's next run. What came before a saved place is in this tally, even if the log's own files
  // never got it. Throws Unreadable.
  static std::optional<WaitingTally> SavedTally(const std::filesystem::path& folder);

  // Counts what the last run left untold. The references must outlive it. Throws Unreadable.
  Account(const std::filesystem::path& folder, WaitingLog& log, Drops& drops, Metrics& metrics);

  // Differs from that of any folder which the collector has lost.
  uint64_t log() const { return earlier_.log(); }
  const Places& earlier_places() const { return earlier_.places(); }

  // `untold` is what would be dropped, and never shown, if the run ended now. It goes by Drops::NameOf.
  void Note(Places places, const std::map<std::string, uint64_t>& untold);
  void NoteMemory(const std::filesystem::path& file, std::string_view content);
  // A peer says that so many records waited in that log. They count once, unless it may be this one.
  void NoteLostLog(uint64_t log, uint64_t records);
  // This run began on an empty or old disk, so it can't tell from the sequence numbers what it has missed.
  void NoteLostDisk();

  // Syncs what has changed. A failure is the node's problem, and the next call tries again. One thread at a
  // time may call it.
  void Save();

 private:
  const std::filesystem::path file_;
  const pb::ExportAccount earlier_;
  WaitingLog& log_;
  Drops& drops_;
  Metrics& metrics_;
  absl::Mutex mutex_;
  pb::ExportAccount account_ ABSL_GUARDED_BY(mutex_);
  bool lost_disk_ ABSL_GUARDED_BY(mutex_) = false;
  std::string noted_ ABSL_GUARDED_BY(mutex_);
  std::map<std::filesystem::path, std::string> unsaved_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace ripplemap::netflow
