#pragma once

#include <deque>
#include <set>
#include <string>
#include <vector>

#include "plumbing/base/clock.h"
#include "roles/controller/archive/history.h"

namespace ripplemap::controller {

// Keeps the local replica whole. It fetches what the replica missed while it was away, and reads every blob
// at the start and every few hours, replacing the damaged ones. In between it looks for files that have
// vanished. It deletes states and catalogs that nothing uses any more. After a restart it is healthy once it
// has read the blobs that no earlier run has checked. Not thread-safe.
class Keeper {
 public:
  struct Progress {
    size_t fetched = 0;    // in this step
    size_t unchecked = 0;  // left for later steps
    size_t missing = 0;    // could not be fetched; tried again at each step
    std::string problem;   // empty once the replica is known to hold everything, so that another may go
  };

  // `archive` must have `replica` as its local one. All must outlive the keeper.
  Keeper(LocalReplica& replica, Archive& archive, History& history, const Clock& clock)
      : replica_(replica), archive_(archive), history_(history), clock_(clock) {}

  // Works for about a second at most, newest blobs first. `head` and `settings` are those in force. Throws
  // Error if the disk fails, or if the head's state or the chain of releases is out of reach.
  Progress Step(const pb::Head& head, const pb::StoredSettings& settings);

 private:
  void KeepSettings(const pb::StoredSettings& settings);
  void Doubt();
  void BeginFullCheck();
  bool FindsVanishedFile(const pb::Head& head);
  void KeepWorkingBlobs(const std::vector<std::string>& ids, Progress& progress);
  void CheckChain(const pb::Head& head, Progress& progress);
  void Queue(const pb::Head& head, size_t first, size_t end);

  LocalReplica& replica_;
  Archive& archive_;
  History& history_;
  const Clock& clock_;
  Micros next_full_check_ = 0;
  std::optional<uint64_t> lineage_;
  bool in_doubt_ = true;    // the unchecked blobs may not all be here
  History::Extent extent_;  // of the blobs that it knows of. Its checked ones count as here until one is not
  size_t unqueued_ = 0;     // how many of the oldest are yet to be put in unchecked_
  size_t glanced_ = 0;      // how many have been looked for again in this round
  std::set<std::string> working_;
  std::deque<std::string> unchecked_;
};

}  // namespace ripplemap::controller
