#include "formats/netflow/ingest/shelf.h"

#include "formats/records/codec.h"
#include "proto/intake.pb.h"

namespace ripplemap::netflow {

std::string JoinFlowRows(std::span<const std::string> parts) {
  pb::IntakeRows rows;
  rows.mutable_parts()->Assign(parts.begin(), parts.end());
  return rows.SerializeAsString();
}

std::vector<std::string> SplitFlowRows(const std::string& content) {
  pb::IntakeRows rows;
  if (!rows.ParseFromString(content)) throw Error("stored flows have an unknown format");
  return {std::move_iterator(rows.mutable_parts()->begin()), std::move_iterator(rows.mutable_parts()->end())};
}

void Shelf::Put(const IntakeBatch& batch, std::span<const std::string> parts,
                const std::shared_ptr<const std::string>& bytes) {
  const absl::MutexLock lock(&mutex_);
  for (size_t part = 0; part < parts.size(); ++part) {
    const FlowRowsHead head = ReadFlowRowsHead(parts[part]);
    const bool keeps = part + 1 == parts.size() && kept_bytes_ + bytes->size() <= max_kept_bytes_;
    entries_.emplace(std::pair(passed_steps_ + steps_.size(), head.due),
                     Entry{batch, part, head.flows, bytes, keeps ? bytes : nullptr});
    if (keeps) kept_bytes_ += bytes->size();
    flows_ += head.flows;
  }
}

std::optional<Shelf::Taken> Shelf::Take(SpanId span) {
  absl::ReleasableMutexLock finding(&mutex_);
  const auto first = entries_.begin();
  if (first == entries_.end() || first->first > std::pair(passed_steps_, span)) return std::nullopt;
  finding.Release();
  const Entry& entry = first->second;
  const std::shared_ptr<const std::string> bytes = entry.bytes.lock();
  std::vector<std::string> parts =
      SplitFlowRows(bytes ? TakeApartBatch(*bytes).notes : store_.Read(entry.batch).value_or(""));
  Taken taken = {.flows = entry.flows};
  if (entry.part < parts.size()) taken.rows = std::move(parts[entry.part]);
  const absl::MutexLock lock(&mutex_);
  if (entry.kept) kept_bytes_ -= entry.kept->size();
  flows_ -= entry.flows;
  entries_.erase(first);
  return taken;
}

std::optional<SpanId> Shelf::FirstDue() const {
  const absl::MutexLock lock(&mutex_);
  if (entries_.empty() || entries_.begin()->first.first > passed_steps_) return std::nullopt;
  return entries_.begin()->first.second;
}

void Shelf::NoteTime(Micros time) {
  const absl::MutexLock lock(&mutex_);
  time_ = time;
}

Micros Shelf::time() const {
  const absl::MutexLock lock(&mutex_);
  return time_;
}

void Shelf::NoteStep(Step step) {
  const absl::MutexLock lock(&mutex_);
  steps_.push_back(step);
  time_ = step.to;
}

bool Shelf::has_step() const {
  const absl::MutexLock lock(&mutex_);
  return !steps_.empty();
}

std::optional<Shelf::Step> Shelf::PassStep() {
  const absl::MutexLock lock(&mutex_);
  if (steps_.empty()) return std::nullopt;
  const Step step = steps_.front();
  steps_.pop_front();
  ++passed_steps_;
  return step;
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
