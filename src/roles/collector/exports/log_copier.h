#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/synchronization/mutex.h>

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "clients/collector/collector_set.h"
#include "formats/netflow/ingest/waiting_log.h"
#include "plumbing/tasks/repeater.h"
#include "proto/log_copies.grpc.pb.h"

namespace ripplemap {

// The site's other collectors.
struct CopyPeers {
  CollectorSet links;
  std::function<bool(size_t)> can_store;  // as in PeerView
};

// Keeps a copy of the log of waiting exports at one peer's CopyKeeper, and at another if that one fails or is
// slow. It tells all of them what is still needed, and has them store their copies if the log can't be read.
// Thread safe.
class LogCopier {
 public:
  // The references must outlive it.
  LogCopier(netflow::WaitingLog& log, CopyPeers peers, Metrics& metrics);
  // Tells the peers once more.
  ~LogCopier();

  // That wait in the log alone.
  uint64_t UncopiedRecords();
  // Whether some of those may be over a second old.
  bool Lags();

 private:
  // Peers store the copy of one run once they hear of the next.
  struct Run {
    uint64_t id = 0;
    uint64_t start = 0;  // in the log. What lies before is in the copies of earlier runs
  };
  struct Lane {
    std::unique_ptr<pb::LogCopies::Stub> stub;
    uint64_t run = 0;                  // of its copy
    uint64_t end = 0;                  // of its copy
    netflow::WaitingLog::Mark mark;    // it has all that is needed up to here
    std::string failure;               // of the last round
    bool too_old = false;              // to keep copies, as in the middle of an upgrade
    std::optional<Micros> busy_since;  // the start of its first call with entries since the last quick one

    bool IsSlow() const;
  };

  void Round(size_t peer, const std::stop_token& stop, Micros timeout);
  bool GetsEntries(size_t peer);
  Run JoinRun(Lane& lane);
  bool Send(size_t peer, bool with_entries, Micros timeout, const std::stop_token& stop);
  void NoteCaughtUp(size_t peer) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void ShowProblem() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  netflow::WaitingLog& log_;
  const CopyPeers peers_;
  Metrics& metrics_;
  absl::Mutex mutex_;
  std::vector<Lane> lanes_;  // each lane's thread changes it, under the mutex
  Run run_ ABSL_GUARDED_BY(mutex_);
  size_t chosen_ ABSL_GUARDED_BY(mutex_);
  Micros copied_at_ ABSL_GUARDED_BY(mutex_);
  Micros caught_up_at_ ABSL_GUARDED_BY(mutex_) = 0;
  std::deque<Repeater> threads_;
};

}  // namespace ripplemap
