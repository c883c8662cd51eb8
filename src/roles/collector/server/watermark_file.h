#pragma once

#include <mutex>

#include "plumbing/tasks/repeater.h"
#include "proto/collector.pb.h"
#include "roles/collector/store/disk.h"

namespace ripplemap {

// How far the controllers have said that the map and the settings got. It only ever rises, and is saved on a
// thread of its own, so that no caller waits for the disk. Thread-safe.
class WatermarkFile {
 public:
  // `disk` must outlive it. A damaged file counts as none.
  explicit WatermarkFile(Disk& disk);

  // Takes what is new in `news`, but no settings that lack a change of its own. Only then does the answer
  // have its settings.
  pb::Watermark Raise(const pb::Watermark& news);

 private:
  void Save();

  Disk& disk_;
  std::mutex mutex_;
  pb::Watermark mark_;
  uint32_t saved_version_;  // these two are the saver's
  pb::Ancestry saved_ancestry_;
  Repeater saver_;
};

}  // namespace ripplemap
