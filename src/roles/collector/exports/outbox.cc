#include "roles/collector/exports/outbox.h"

namespace ripplemap {

Outbox::Outbox(Append append, size_t max_bytes, Metrics& metrics)
    : append_(std::move(append)),
      max_bytes_(max_bytes),
      dropped_(metrics.Counter("export_dropped_batches_total",
                               "Batches of exported flows that could not be stored.")) {}

void Outbox::Send(std::string batch) {
  if (bytes_ + batch.size() > max_bytes_) return dropped_.Increment();
  bytes_ += batch.size();
  Attempt(std::make_shared<const std::string>(std::move(batch)));
}

void Outbox::Attempt(const std::shared_ptr<const std::string>& batch) {
  append_(*batch, [self = shared_from_this(), batch](const std::string& error) {
    if (error.empty()) {
      self->bytes_ -= batch->size();
      return;
    }
    const std::scoped_lock lock(self->mutex_);
    self->failed_.push_back(batch);
  });
}

void Outbox::RetryFailed() {
  std::vector<std::shared_ptr<const std::string>> batches;
  {
    const std::scoped_lock lock(mutex_);
    batches.swap(failed_);
  }
  for (const auto& batch : batches) Attempt(batch);
}

}  // namespace ripplemap
