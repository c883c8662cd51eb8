#include "roles/collector/exports/outbox.h"

#include <vector>

#include "plumbing/base/clock.h"

namespace ripplemap {
namespace {

// With its entry, which is larger than the batch of an idle host.
size_t BytesOf(const std::string& batch) {
  constexpr size_t kEntryBytes = 256;
  return batch.size() + kEntryBytes;
}

}  // namespace

void Outbox::Send(const std::shared_ptr<const std::string>& batch, const std::optional<Seal>& seal) {
  absl::ReleasableMutexLock lock(&mutex_);
  const uint64_t number = sent_++;
  entries_[number] = {batch, piece_};
  bytes_ += BytesOf(*batch);
  ++off_disk_;
  ++piece_->unstored;
  if (seal) std::exchange(piece_, std::make_shared<Piece>())->seal = seal;
  lock.Release();
  Attempt(number, *batch);
}

void Outbox::Attempt(uint64_t number, const std::string& batch) {
  append_(
      batch,
      [self = shared_from_this(), number](const std::string& error) { self->NoteResult(number, error); },
      [self = shared_from_this(), number] {
        const absl::MutexLock lock(&self->mutex_);
        const auto found = self->entries_.find(number);
        if (found != self->entries_.end() && !std::exchange(found->second.on_own_disk, true))
          --self->off_disk_;
      });
}

void Outbox::NoteResult(uint64_t number, const std::string& error) {
  const absl::MutexLock lock(&mutex_);
  error_ = error;
  if (!error.empty()) {
    entries_.at(number).failed = true;
    return;
  }
  const Entry entry = std::move(entries_.extract(number).mapped());
  bytes_ -= BytesOf(*entry.batch);
  if (!entry.on_own_disk) --off_disk_;
  if (--entry.piece->unstored > 0 || !entry.piece->seal) return;
  metrics_
      .Counter("export_spans_total", "Hosts' spans sealed from exports, and stored.",
               {{"complete", entry.piece->seal->lossy() ? "no" : "yes"}})
      .Increment();
}

void Outbox::RetryFailed() {
  std::vector<std::pair<uint64_t, std::shared_ptr<const std::string>>> again;
  absl::ReleasableMutexLock lock(&mutex_);
  for (auto next = entries_.begin(); next != entries_.end();) {
    auto& [number, entry] = *next;
    if (entry.failed && entry.on_own_disk && sole_ == Sole::kForget && bytes_ > kMostBytes / 2) {
      bytes_ -= BytesOf(*entry.batch);
      next = entries_.erase(next);
      continue;
    }
    if ((error_.empty() || again.empty()) && std::exchange(entry.failed, false))
      again.emplace_back(number, entry.batch);
    ++next;
  }
  metrics_.SetProblem(part_, again.empty() || error_.empty() ? "" : "they lack a second copy: " + error_);
  lock.Release();
  for (const auto& [number, batch] : again) Attempt(number, *batch);
}

void Outbox::AwaitStored(const std::stop_token& stop, const std::function<bool()>& enough) {
  constexpr Micros kPoll = 20 * kMillisecond;
  for (Micros waited = kPoll; !empty(); waited += kPoll) {
    if (enough && enough()) return;
    if (!SleepFor(kPoll, stop)) throw Error("the collector is stopping");
    if (waited % kSecond == 0) RetryFailed();
  }
  metrics_.SetProblem(part_, "");
}

bool Outbox::empty() const {
  const absl::MutexLock lock(&mutex_);
  return entries_.empty();
}

bool Outbox::full() const {
  const absl::MutexLock lock(&mutex_);
  return bytes_ >= kMostBytes;
}

bool Outbox::alone() const {
  const absl::MutexLock lock(&mutex_);
  return !entries_.empty() && off_disk_ == 0 && !error_.empty();
}

uint64_t Outbox::sent() const {
  const absl::MutexLock lock(&mutex_);
  return sent_;
}

uint64_t Outbox::on_disk() const {
  const absl::MutexLock lock(&mutex_);
  const auto first =
      std::ranges::find_if(entries_, [](const auto& entry) { return !entry.second.on_own_disk; });
  return first == entries_.end() ? sent_ : first->first;
}

}  // namespace ripplemap
