#pragma once

#include <atomic>

#include "proto/collector.pb.h"
#include "roles/collector/store/disk.h"

namespace ripplemap {

// Keeps a PeerView's sharers through restarts.
class SharersFile {
 public:
  // `disk` must outlive it. A disk that no store has used is marked as being refilled, so make this first.
  // Throws Error if it can't be marked.
  explicit SharersFile(Disk& disk);

  // These two are for one thread. A failure is left for the next call to mend.
  const pb::Sharers& saved() const { return saved_; }
  void Save(pb::Sharers sharers);

  // What a restart would find. Thread-safe.
  bool refilling() const { return refilling_; }
  uint64_t generation() const { return generation_; }

 private:
  Disk& disk_;
  pb::Sharers saved_;
  std::atomic<bool> refilling_;
  std::atomic<uint64_t> generation_;
};

}  // namespace ripplemap
