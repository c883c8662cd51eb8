#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/synchronization/mutex.h>

#include <map>
#include <string>

#include "plumbing/base/clock.h"
#include "proto/collector.pb.h"

namespace ripplemap {

// Counts the holds of over 5 ms that agents have reported. Each run of an agent counts from 0, and its count
// only rises, so books can be merged in any order and no hold is counted twice. A run is kept for a day after
// it was last heard. Each collector has a book for its site, and the leader has one for all sites.
// Thread-safe.
class OverrunBook {
 public:
  static constexpr uint32_t kFormat = 1;

  // The clock must outlive the book.
  explicit OverrunBook(const Clock& clock) : clock_(clock) {}

  void Note(const std::string& host, const pb::AgentHealth& health);
  // Takes in the list of another book.
  void Learn(const pb::Overruns& list);
  // Those that were heard last come first.
  pb::Overruns List();
  std::map<std::string, uint64_t> ByHost();
  // It rises whenever the book has something new to save.
  uint64_t revision() const;

 private:
  void Raise(const pb::Overruns::Run& heard);

  const Clock& clock_;
  mutable absl::Mutex mutex_;
  std::map<std::pair<std::string, uint64_t>, pb::Overruns::Run> runs_
      ABSL_GUARDED_BY(mutex_);  // by host and boot
  uint64_t revision_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace ripplemap
