#include "formats/netflow/ingest/shelf.h"

#include "formats/records/codec.h"

namespace ripplemap::netflow {

void Shelf::Put(const IntakeBatch& batch, FlowRowsHead head,
                const std::shared_ptr<const std::string>& bytes) {
  const absl::MutexLock lock(&mutex_);
  const bool keeps = bytes && kept_bytes_ + bytes->size() <= max_kept_bytes_;
  entries_.emplace(head.due, Entry{batch, head.flows, bytes, keeps ? bytes : nullptr});
  if (keeps) kept_bytes_ += bytes->size();
  flows_ += head.flows;
}

std::optional<Shelf::Taken> Shelf::Take(SpanId span) {
  absl::ReleasableMutexLock finding(&mutex_);
  const auto first = entries_.begin();
  if (first == entries_.end() || first->first > span) return std::nullopt;
  finding.Release();
  const Entry& entry = first->second;
  const std::shared_ptr<const std::string> bytes = entry.bytes.lock();
  Taken taken = {entry.flows, bytes ? TakeApartBatch(*bytes).notes : store_.Read(entry.batch)};
  const absl::MutexLock lock(&mutex_);
  if (entry.kept) kept_bytes_ -= entry.kept->size();
  flows_ -= entry.flows;
  entries_.erase(first);
  return taken;
}

std::optional<SpanId> Shelf::FirstDue() const {
  const absl::MutexLock lock(&mutex_);
  return entries_.empty() ? std::nullopt : std::optional(entries_.begin()->first);
}

size_t Shelf::flows() const {
  const absl::MutexLock lock(&mutex_);
  return flows_;
}

bool Shelf::full() const {
  const absl::MutexLock lock(&mutex_);
  return entries_.size() >= kMaxBatches;
}

}  // namespace ripplemap::netflow
