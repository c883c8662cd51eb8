#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "plumbing/base/clock.h"
#include "plumbing/metrics/metrics.h"
#include "roles/collector/store/batch_store.h"

namespace ripplemap {

using Batches = std::shared_ptr<const std::vector<CheckedBatch>>;
// The error is empty on success.
using Done = std::function<void(const std::string& error)>;

inline constexpr const char* kDiskStalled = "the disk is stalled";

// Takes the bytes out of `batches`. Throws Error if one isn't an intact batch.
Batches CheckAll(google::protobuf::RepeatedPtrField<std::string>& batches);
size_t BytesOf(const Batches& batches);

// Group commit: as soon as the disk is free, one thread stores what has been submitted since its last sync.
// When there is nothing, it probes the disk. Thread-safe.
class Committer {
 public:
  // Until when a batch that arrives now must keep its segment, as ReprieveFor says.
  using Reprieve = std::function<Micros(SegmentId)>;

  Committer(BatchStore& store, const Clock& clock, Metrics& metrics, Reprieve reprieve);

  // `done` runs on the committer's thread. The destructor finishes all that was submitted.
  // `kept_until` is as in pb::StoreRequest.
  void Submit(Batches batches, Done done, std::optional<Micros> kept_until = std::nullopt);

  // Why it would be no use to submit now; empty if it would be.
  std::string Refusal() const;
  // Whether the disk has just finished a sync. Only then may a heartbeat be answered.
  bool Proven() const;
  // How long the present commit has taken so far; 0 between commits.
  Micros Busy() const;
  // How long the last commit or probe that synced took; 0 if it ended over a second ago.
  Micros Pace() const;

 private:
  struct Job {
    Batches batches;
    Done done;
    std::optional<Micros> kept_until;
  };

  void Run(const std::stop_token& stop);
  void ProbeIfDue();
  void NoteSync();
  void Commit(const std::vector<Job>& jobs);

  BatchStore& store_;
  const Clock& clock_;
  const Reprieve reprieve_;
  prometheus::Histogram& durations_;
  std::atomic<Micros> committing_since_;
  std::atomic<Micros> last_took_ = 0;
  std::atomic<Micros> last_ended_ = 0;
  std::atomic<Micros> synced_at_;
  std::mutex mutex_;
  std::condition_variable_any submitted_;
  std::deque<Job> jobs_;
  std::jthread thread_;
};

}  // namespace ripplemap
