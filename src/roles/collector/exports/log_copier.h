#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/synchronization/mutex.h>

#include <deque>
#include <functional>
#include <memory>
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

// Keeps a copy of the log of waiting exports at one peer's CopyKeeper, and at another if that one fails. It
// tells all of them what is still needed. Thread safe.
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
  struct Lane {
    std::unique_ptr<pb::LogCopies::Stub> stub;
    uint64_t end = 0;                // of its copy
    netflow::WaitingLog::Mark mark;  // it has all that is needed up to here
    std::string failure;             // of the last round
    bool too_old = false;            // to keep copies, as in the middle of an upgrade
  };

  void Round(size_t peer, const std::stop_token& stop, Micros timeout);
  bool IsChosen(size_t peer);
  bool Send(size_t peer, bool with_entries, Micros timeout, const std::stop_token& stop);
  void ShowProblem() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  netflow::WaitingLog& log_;
  const CopyPeers peers_;
  Metrics& metrics_;
  const uint64_t run_;
  absl::Mutex mutex_;
  std::vector<Lane> lanes_;  // each lane's thread changes it, under the mutex
  size_t chosen_ ABSL_GUARDED_BY(mutex_);
  Micros copied_at_ ABSL_GUARDED_BY(mutex_);
  Micros caught_up_at_ ABSL_GUARDED_BY(mutex_) = 0;
  std::deque<Repeater> threads_;
};

}  // namespace ripplemap
