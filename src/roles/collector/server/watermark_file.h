#pragma once

#include <absl/synchronization/mutex.h>

#include "plumbing/tasks/repeater.h"
#include "proto/collector.pb.h"
#include "roles/collector/store/disk.h"

namespace ripplemap {

// How far the controllers have said that the map and the settings got. It only ever rises, and is saved on a
// thread of its own, so that a disk which hangs keeps no caller. Thread-safe.
class WatermarkFile {
 public:
  // `disk` must outlive it. A damaged file counts as none.
  explicit WatermarkFile(Disk& disk);

  // Takes what is later in `news`, and waits a moment for that to be synced. Answers as pb::Watermark says.
  pb::Watermark Raise(const pb::Watermark& news);

 private:
  bool HasNewSettings() const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  bool IsSynced() const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  void Save();

  Disk& disk_;
  absl::Mutex mutex_;
  pb::Watermark mark_ ABSL_GUARDED_BY(mutex_);
  uint32_t saved_version_ ABSL_GUARDED_BY(mutex_);
  pb::Watermark::Stamp saved_stamp_ ABSL_GUARDED_BY(mutex_);
  google::protobuf::RepeatedField<uint64_t> saved_pauses_ ABSL_GUARDED_BY(mutex_);
  Repeater saver_;
};

}  // namespace ripplemap
