#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/synchronization/mutex.h>

#include <filesystem>
#include <map>
#include <string>

#include "formats/netflow/ingest/exporter.h"

namespace ripplemap::netflow {

// The files that tell a collector's next run what this one knew of its exporters: their templates, and how
// far their streams had got. Counters end with their process, so that run counts what the stop or the crash
// has cost. Thread safe.
class Account {
 public:
  // The content of some files, by path.
  using Files = std::map<std::filesystem::path, std::string>;

  // Makes the folder, and counts what the last run left untold. The references must outlive it. Throws
  // Unreadable.
  Account(std::filesystem::path folder, Drops& drops, Metrics& metrics);

  // As the last run left them. Throws Unreadable, or Error that names the field if the config is wrong.
  std::deque<Exporter> RecallExporters(const pb::FlowExports& config) const;

  // The files as they should be once all that the exporters have decoded is on a disk. Without `thorough`, it
  // looks at few of their memories. `untold` is what has been dropped and will never be shown, by
  // Drops::NameOf. Only a run that `goes_on` may crash.
  Files Describe(std::deque<Exporter>& exporters, bool thorough, bool goes_on = true,
                 const std::map<std::string, uint64_t>& untold = {});
  // They are written by the next Save.
  void Note(Files files);
  // This run began on an empty or old disk, so it can't tell from the sequence numbers what it has missed.
  void NoteLostDisk();

  // Syncs what has changed. A failure is the node's problem, and the next call tries again. One thread at a
  // time may call it.
  void Save();

 private:
  const std::filesystem::path folder_;
  Drops& drops_;
  Metrics& metrics_;
  pb::ExportAccount earlier_;  // it never changes
  absl::Mutex mutex_;
  bool lost_disk_ ABSL_GUARDED_BY(mutex_) = false;
  std::string described_ ABSL_GUARDED_BY(mutex_);
  Files unsaved_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace ripplemap::netflow
