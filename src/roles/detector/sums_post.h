// The sums' own way to their shards, past the leader. Losing any costs power and biases nothing, so none is
// kept or sent twice.
#pragma once

#include <absl/synchronization/mutex.h>

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "plumbing/base/clock.h"
#include "proto/analysis.pb.h"
#include "proto/leader.pb.h"

namespace ripplemap::detector {

// Thread-safe.
class SumsPost {
 public:
  // Shards bet a round later, so sums wait until the controllers have published what their reports showed.
  static constexpr Micros kDelay = 2500 * kMillisecond;

  struct Letter {
    std::string controller;
    pb::SumsParcel parcel;
  };

  // The clock must outlive it.
  explicit SumsPost(const Clock& clock) : clock_(clock) {}

  void Follow(const pb::SyncReply& reply);
  // Takes the sums out of the report.
  void Collect(pb::HostReport& report);
  // Those that are due.
  std::vector<Letter> Take();

 private:
  struct Waiting {
    Micros due = 0;
    pb::SumsParcel::Instance instance;
  };

  const Clock& clock_;
  absl::Mutex mutex_;
  uint64_t term_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t lineage_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<std::string> controllers_ ABSL_GUARDED_BY(mutex_);  // by shard
  std::deque<Waiting> waiting_ ABSL_GUARDED_BY(mutex_);
  size_t bytes_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace ripplemap::detector
