#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/synchronization/mutex.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>

#include "formats/records/batch.h"
#include "plumbing/base/file.h"
#include "plumbing/metrics/metrics.h"

namespace ripplemap {

// Keeps batches until two machines have them. It must be owned by a shared_ptr. Thread safe.
class Outbox : public std::enable_shared_from_this<Outbox> {
 public:
  static constexpr size_t kMostBytes = 128 * kMebibyte;

  // As Collector::Append.
  using Append = std::function<void(std::string batch, std::function<void(const std::string& error)> done,
                                    std::function<void()> on_own_disk)>;
  // What to do with a batch that only the collector's own disk has, once half the room is taken.
  enum class Sole : uint8_t {
    kKeep,
    kForget,  // collectors copy such batches again when a peer returns
  };

  // Failures show as the node's problem with `part`.
  Outbox(Append append, Metrics& metrics, std::string part, Sole sole = Sole::kKeep)
      : append_(std::move(append)), metrics_(metrics), part_(std::move(part)), sole_(sole) {}

  // It takes a batch even when it is full. Batches up to one with a `seal` are a piece, whose span is counted
  // once all of them are stored.
  void Send(const std::shared_ptr<const std::string>& batch, const std::optional<Seal>& seal = {});
  // Call it about once a second. While the last attempt has failed, it tries only one batch.
  void RetryFailed();
  // Retries until it is empty, or until `enough` says so. Throws Error if it is stopped first.
  void AwaitStored(const std::stop_token& stop, const std::function<bool()>& enough = nullptr);

  bool empty() const;
  bool full() const;
  // It is not empty, and the collector's own disk has all that it holds, but no peer takes them.
  bool alone() const;
  // How many batches it has been given, and how many of the first ones are on at least one disk.
  uint64_t sent() const;
  uint64_t on_disk() const;

 private:
  struct Piece {
    size_t unstored = 0;
    std::optional<Seal> seal;
  };
  struct Entry {
    std::shared_ptr<const std::string> batch;
    std::shared_ptr<Piece> piece;
    bool failed = false;
    bool on_own_disk = false;
  };

  void Attempt(uint64_t number, const std::string& batch);
  void NoteResult(uint64_t number, const std::string& error);

  const Append append_;
  Metrics& metrics_;
  const std::string part_;
  const Sole sole_;
  mutable absl::Mutex mutex_;
  std::map<uint64_t, Entry> entries_ ABSL_GUARDED_BY(mutex_);  // by their number in the order of sending
  std::shared_ptr<Piece> piece_ ABSL_GUARDED_BY(mutex_) = std::make_shared<Piece>();  // of the next batch
  uint64_t sent_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t off_disk_ ABSL_GUARDED_BY(mutex_) = 0;  // entries
  std::string error_ ABSL_GUARDED_BY(mutex_);    // of the last attempt that has ended
};

}  // namespace ripplemap
