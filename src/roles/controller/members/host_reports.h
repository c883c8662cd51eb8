#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/synchronization/mutex.h>

#include <map>
#include <string>

#include "plumbing/base/clock.h"
#include "proto/membership.pb.h"

namespace ripplemap::controller {

// What the agents that check in at one controller last said, until the leader fetches it. Thread-safe.
class HostReports {
 public:
  explicit HostReports(const Clock& clock);

  // Throws Error if the report is too long.
  void Note(const std::string& host, const pb::HostSurvey& report);
  // The hosts that have checked in since an earlier answer's cursor. Any other cursor gets all.
  pb::HostNews Since(const pb::HostNews::Cursor& cursor) const;

 private:
  struct Entry {
    std::string host;
    pb::HostSurvey report;
    Micros heard_at = 0;
  };

  const Clock& clock_;
  const uint64_t run_;
  mutable absl::Mutex mutex_;
  uint64_t serial_ ABSL_GUARDED_BY(mutex_) = 0;
  std::map<uint64_t, Entry> entries_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<std::string, uint64_t> serials_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace ripplemap::controller
