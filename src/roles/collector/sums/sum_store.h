#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/synchronization/mutex.h>

#include <set>
#include <stop_token>

#include "proto/sums.pb.h"
#include "roles/collector/store/batch_store.h"
#include "roles/collector/sums/block.h"

namespace ripplemap {

// Sums a store's records. Its files only spare it reading them, so a missing or damaged one costs only time.
// A file has 1, 8 or 64 minutes, and its name has a hash of their logs' sizes, so a late batch outdates it.
// Traffic decides how many routes there are, so a sum that outgrows the limits is sent in parts, and is left
// out of a file. Thread-safe.
class SumStore {
 public:
  // On HostSum::weight, for each question and for the writing of a file. One batch may pass them.
  struct Limits {
    size_t of_stint = size_t{1} << 16;
    size_t in_all = size_t{1} << 20;
  };

  // The references must outlive it.
  SumStore(Disk& disk, BatchStore& store, Limits limits);

  // Without sums.
  pb::Holdings Survey(SpanRun spans);
  // Gives `send` the answer in parts. Throws Error if it no longer has a batch that is asked for.
  void Sum(const pb::SumRequest& request, const std::function<void(const pb::SumReply&)>& send);

  // Writes the files of the blocks that have not changed since the last call, newest first, and deletes
  // outdated ones. One thread at a time. Throws Error.
  void Maintain(const std::stop_token& stop);

 private:
  class Surveyor;
  class Summer;

  // Any of the block's files, or with `logs` only one that is up to date.
  std::optional<pb::Holdings> Load(const SumBlock& block, const LogSizes* logs = nullptr);
  void Write(const SumBlock& block, const LogSizes& logs);
  std::set<std::string> Files();

  Disk& disk_;
  BatchStore& store_;
  const Limits limits_;
  std::set<std::string> last_wanted_;  // by Maintain
  absl::Mutex mutex_;
  std::set<std::string> files_ ABSL_GUARDED_BY(mutex_);
};

// The batch with nothing but its flows to the sockets. Throws Error if the bytes are no batch.
std::string SiftBatch(std::string_view bytes, const std::set<std::pair<Address, uint16_t>>& sockets);

}  // namespace ripplemap
