#include "roles/collector/server/committer.h"

#include <algorithm>
#include <chrono>
#include <limits>
#include <set>
#include <utility>

namespace ripplemap {
namespace {

constexpr Micros kStalledAfter = 3 * kSecond;
// A commit takes jobs until it is this long, so that a backlog on a disk that works never looks like a stall.
constexpr size_t kCommitBytes = 32 << 20;
// Holds must stop within 2 s of a hang. An agent's permit takes 1.5 s of that, and a peer's word 0.1 s.
constexpr Micros kProofLife = 380 * kMillisecond;
constexpr Micros kProbeAfter = 200 * kMillisecond;
constexpr Micros kNever = std::numeric_limits<Micros>::max();

}  // namespace

Batches CheckAll(google::protobuf::RepeatedPtrField<std::string>& batches) {
  auto checked = std::make_shared<std::vector<CheckedBatch>>();
  for (std::string& bytes : batches) checked->emplace_back(std::move(bytes));
  return checked;
}

size_t BytesOf(const Batches& batches) {
  size_t bytes = 0;
  for (const CheckedBatch& batch : *batches) bytes += batch.bytes.size();
  return bytes;
}

Committer::Committer(BatchStore& store, const Clock& clock, Metrics& metrics, Reprieve reprieve)
    : store_(store),
      clock_(clock),
      reprieve_(std::move(reprieve)),
      durations_(metrics.Durations("collector_sync_seconds", "Time to write and sync on this disk")),
      committing_since_(kNever),
      synced_at_(SystemClock().Steady()),
      thread_([this](const std::stop_token& stop) { Run(stop); }) {}

void Committer::Submit(Batches batches, Done done, std::optional<Micros> kept_until) {
  const std::scoped_lock lock(mutex_);
  jobs_.push_back({std::move(batches), std::move(done), kept_until});
  submitted_.notify_one();
}

std::string Committer::Refusal() const { return Busy() > kStalledAfter ? kDiskStalled : store_.refusal(); }

bool Committer::Proven() const { return SystemClock().Steady() - synced_at_ < kProofLife; }

Micros Committer::Busy() const { return std::max<Micros>(clock_.Steady() - committing_since_, 0); }

Micros Committer::Pace() const { return clock_.Steady() - last_ended_ < kSecond ? last_took_.load() : 0; }

void Committer::Run(const std::stop_token& stop) {
  while (true) {
    ProbeIfDue();
    std::unique_lock lock(mutex_);
    const std::chrono::microseconds until_probe(synced_at_ + kProbeAfter - SystemClock().Steady());
    if (!submitted_.wait_for(lock, stop, until_probe, [this] { return !jobs_.empty(); })) {
      if (stop.stop_requested()) return;
      continue;
    }
    std::vector<Job> jobs;
    for (size_t bytes = 0; !jobs_.empty() && bytes < kCommitBytes; jobs_.pop_front()) {
      bytes += BytesOf(jobs_.front().batches);
      jobs.push_back(std::move(jobs_.front()));
    }
    lock.unlock();
    committing_since_ = clock_.Steady();
    Commit(jobs);
    durations_.Observe(static_cast<double>(Busy()) / kSecond);
    committing_since_ = kNever;
  }
}

void Committer::ProbeIfDue() {
  if (SystemClock().Steady() - synced_at_ < kProbeAfter) return;
  committing_since_ = clock_.Steady();
  store_.Probe();
  NoteSync();
  committing_since_ = kNever;
}

void Committer::NoteSync() {
  last_took_ = Busy();
  last_ended_ = clock_.Steady();
  synced_at_ = SystemClock().Steady();
}

void Committer::Commit(const std::vector<Job>& jobs) {
  std::vector<const CheckedBatch*> batches;
  std::set<SegmentId> arrived;
  std::map<SegmentId, Micros> kept_until;
  for (const Job& job : jobs) {
    for (const CheckedBatch& batch : *job.batches) {
      batches.push_back(&batch);
      const SegmentId segment = SegmentOf(batch.summary.header.piece.span);
      kept_until[segment] = std::max(kept_until[segment], job.kept_until.value_or(0));
      if (!job.kept_until) arrived.insert(segment);
    }
  }
  for (const SegmentId segment : arrived)
    kept_until[segment] = std::max(kept_until[segment], reprieve_(segment));
  std::string failure;
  try {
    const uint64_t stored = store_.counters().batches;
    store_.Append(batches, kept_until);
    if (store_.counters().batches != stored) NoteSync();
  } catch (const Error& error) {
    failure = error.what();
  }
  for (const Job& job : jobs) job.done(failure);
}

}  // namespace ripplemap
