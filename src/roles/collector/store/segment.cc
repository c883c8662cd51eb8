#include "roles/collector/store/segment.h"

#include <absl/strings/numbers.h>

#include <set>
#include <tuple>
#include <utility>

#include "plumbing/base/log.h"
#include "roles/collector/store/log_scan.h"
#include "roles/collector/store/small_file.h"

namespace ripplemap {

std::string Segment::LogName(SegmentId id) { return fmt::format("{:012}.log", id); }

std::string Segment::IndexName(SegmentId id) { return fmt::format("{:012}.index", id); }

std::optional<SegmentId> Segment::IdOfLog(const std::string& name) {
  SegmentId id = 0;
  const bool numbered = absl::SimpleAtoi(name.substr(0, name.find('.')), &id);
  if (!numbered || id < 0 || id > SegmentOf(kMaxSpan) || name != LogName(id)) return std::nullopt;
  return id;
}

Segment::Segment(Disk& disk, SegmentId id, uint64_t marker, std::function<void(Fault)> on_fault)
    : disk_(disk), id_(id), marker_(marker), on_fault_(std::move(on_fault)), log_(disk.Open(LogName(id))) {
  LoadIndex();
  const uint64_t size = log_->Size();
  if (size > 0 && size == end_) return;
  // A process that was killed may have left the log or its name unsynced.
  if (size > 0) log_->Sync();
  disk_.SyncNames();
  log_->DropCache();
  const SkippedBytes skipped =
      ScanLog(*log_, {end_, size}, marker_, [this](const BatchSummary& batch, uint64_t offset) {
        if (SegmentOf(batch.header.piece.span) == id_) index_.Add(batch, offset);
      });
  for (const LogStretch& stretch : skipped.unread) unread_[stretch.begin].end = stretch.end;
  if (skipped.damage) on_fault_(Fault::kDamaged);
  if (!unread_.empty()) on_fault_(Fault::kUnread);
  index_saved_ = size == end_;
  end_ = size;
}

void Segment::LoadIndex() try {
  pb::SegmentIndex saved;
  const std::optional<std::string> content = LoadSmallFile(disk_, IndexName(id_));
  if (!content || !saved.ParseFromString(*content)) return;
  if (saved.log_bytes() > log_->Size()) {
    // The log was cut short, and the index would seem to fit again once it had grown.
    disk_.Remove(IndexName(id_));
    disk_.SyncNames();
    return on_fault_(Fault::kDamaged);
  }
  index_ = SegmentIndex(saved);
  end_ = saved.log_bytes();
} catch (const Unreadable& error) {
  LogWarning("an index can't be read, so its log is scanned", {{"cause", error.what()}});
}

std::vector<const CheckedBatch*> Segment::Append(std::span<const CheckedBatch* const> batches) {
  std::vector<const CheckedBatch*> fresh;
  std::vector<std::string_view> parts;
  std::set<std::tuple<const PieceId&, const uint32_t&>> seen;
  for (const CheckedBatch* batch : batches) {
    const BatchHeader& header = batch->summary.header;
    if (Find(header.piece, header.index) || !seen.emplace(header.piece, header.index).second) continue;
    fresh.push_back(batch);
    parts.emplace_back(reinterpret_cast<const char*>(&marker_), kMarkerBytes);
    parts.emplace_back(batch->bytes);
  }
  if (fresh.empty()) return fresh;
  log_->Write(end_, parts);
  log_->Sync();

  const std::scoped_lock lock(mutex_);
  for (const CheckedBatch* batch : fresh) {
    index_.Add(batch->summary, end_ + kMarkerBytes);
    end_ += kMarkerBytes + batch->bytes.size();
  }
  index_saved_ = false;
  return fresh;
}

void Segment::List(const pb::ListRequest& request, pb::Inventory& inventory) const {
  const std::scoped_lock lock(mutex_);
  index_.List(request, inventory);
}

std::optional<SegmentIndex::Entry> Segment::Find(const PieceId& piece, uint32_t index) const {
  const std::scoped_lock lock(mutex_);
  return index_.Find(piece, index);
}

std::vector<std::pair<PieceId, uint32_t>> Segment::InLogOrder() const {
  pb::ListRequest request;
  request.set_first_span(FirstSpanOf(id_));
  request.set_end_span(FirstSpanOf(id_ + 1));
  pb::Inventory inventory;
  List(request, inventory);
  std::map<uint64_t, std::pair<PieceId, uint32_t>> by_offset;
  for (const pb::Piece& piece : inventory.pieces()) {
    const PieceId id = {piece.span(), piece.host(), piece.boot()};
    for (const uint32_t index : piece.batches()) {
      if (const auto entry = Find(id, index)) by_offset[entry->offset] = {id, index};
    }
  }
  std::vector<std::pair<PieceId, uint32_t>> batches;
  for (auto& [offset, batch] : by_offset) batches.push_back(std::move(batch));
  return batches;
}

std::optional<std::string> Segment::Read(const PieceId& piece, uint32_t index, bool head_only) {
  const std::optional<SegmentIndex::Entry> entry = Find(piece, index);
  if (!entry) return std::nullopt;
  Fault fault = Fault::kUnread;
  try {
    std::string bytes = log_->Read(entry->offset, head_only ? entry->head_bytes : entry->bytes);
    fault = Fault::kDamaged;
    if ((head_only ? CheckHead(bytes) : CheckBatch(bytes)).checksum != entry->checksum) {
      throw Error("another batch is in its place");
    }
    return bytes;
  } catch (const Error&) {
    std::unique_lock lock(mutex_);
    if (!index_.Remove(piece, index, entry->offset)) return std::nullopt;
    if (fault == Fault::kUnread)
      unread_[entry->offset - kMarkerBytes] = {entry->offset + entry->bytes, std::pair(piece, index)};
    index_saved_ = false;
    lock.unlock();
    on_fault_(fault);
    return std::nullopt;
  }
}

bool Segment::Reread(const std::function<bool()>& go_on) {
  std::unique_lock lock(mutex_);
  index_saved_ = index_saved_ && unread_.empty();
  std::erase_if(unread_, [&](const auto& entry) {
    const auto& batch = entry.second.batch;
    return batch && index_.Find(batch->first, batch->second);
  });
  const std::map<uint64_t, Unread> wanted = unread_;
  lock.unlock();
  bool found = false;
  const auto add = [&](const BatchSummary& batch, uint64_t offset) {
    if (SegmentOf(batch.header.piece.span) != id_) return;
    const std::scoped_lock adding(mutex_);
    index_.Add(batch, offset);
    found = true;
  };
  for (const auto& [begin, unread] : wanted) {
    if (!go_on()) break;
    const SkippedBytes skipped = ScanLog(*log_, {begin, unread.end}, marker_, add);
    lock.lock();
    unread_.erase(begin);
    for (const LogStretch& rest : skipped.unread) unread_[rest.begin] = {rest.end, unread.batch};
    index_saved_ = false;
    lock.unlock();
    if (skipped.damage) on_fault_(Fault::kDamaged);
  }
  return found;
}

bool Segment::has_unread() const {
  const std::scoped_lock lock(mutex_);
  return !unread_.empty();
}

// It vouches for the log only up to the first failed read, so whoever opens it next scans on from there.
void Segment::SaveIndex() {
  std::unique_lock lock(mutex_);
  if (index_saved_.exchange(true)) return;
  const SegmentIndex snapshot = index_;
  const uint64_t log_bytes = unread_.empty() ? end_.load() : unread_.begin()->first;
  lock.unlock();
  pb::SegmentIndex saved = snapshot.ToProto();
  saved.set_log_bytes(log_bytes);
  SaveCache(disk_, IndexName(id_), saved.SerializeAsString());
}

}  // namespace ripplemap
