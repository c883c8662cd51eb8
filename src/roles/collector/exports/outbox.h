#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "plumbing/metrics/metrics.h"

namespace ripplemap {

// Keeps batches until the collector has stored them. Thread safe.
class Outbox : public std::enable_shared_from_this<Outbox> {
 public:
  // Stores a batch, and later calls back from any thread, with an error that is empty on success.
  using Append = std::function<void(std::string batch, std::function<void(const std::string& error)>)>;

  // Must be owned by a shared_ptr. A batch that would take it past `max_bytes` is dropped, so its span is
  // never complete.
  Outbox(Append append, size_t max_bytes, Metrics& metrics);

  void Send(std::string batch);
  void RetryFailed();

 private:
  void Attempt(const std::shared_ptr<const std::string>& batch);

  const Append append_;
  const size_t max_bytes_;
  prometheus::Counter& dropped_;
  std::atomic<size_t> bytes_ = 0;
  std::mutex mutex_;
  std::vector<std::shared_ptr<const std::string>> failed_;  // guarded by mutex_
};

}  // namespace ripplemap
