#include "roles/collector/store/batch_store.h"

#include <absl/cleanup/cleanup.h>
#include <absl/random/random.h>

#include <algorithm>
#include <array>
#include <limits>
#include <utility>
#include <vector>

#include "plumbing/base/clock.h"
#include "plumbing/base/file.h"
#include "plumbing/base/log.h"
#include "roles/collector/store/small_file.h"

namespace ripplemap {
namespace {

constexpr const char* kIdentityFile = "identity";
constexpr const char* kProbeFile = "probe";
constexpr const char* kDraftFile = "draft";
// A draft is synced in parts of this size, since one long sync would hold up the agents' own.
constexpr size_t kDraftPartBytes = 2 * kMebibyte;
// A step of the clock can age the files, so at a start this many of the newest count as just changed.
constexpr size_t kChangedAtStart = 15;

uint64_t RandomId() { return absl::Uniform<uint64_t>(absl::BitGen()) | 1; }

uint64_t LoadOrMakeIdentity(Disk& disk) {
  if (const std::optional<uint64_t> id = LoadNumber(disk, kIdentityFile)) return *id;
  const uint64_t id = RandomId();
  SaveNumber(disk, kIdentityFile, id);
  return id;
}

std::map<SegmentId, uint64_t> FindLogs(const std::vector<Disk::Entry>& files) {
  std::map<SegmentId, uint64_t> sizes;
  for (const Disk::Entry& file : files) {
    if (const std::optional<SegmentId> id = Segment::IdOfLog(file.name)) sizes[*id] = file.size;
  }
  return sizes;
}

}  // namespace

BatchStore::BatchStore(Disk& disk, uint64_t max_bytes)
    : disk_(disk),
      max_bytes_(max_bytes),
      disk_id_(LoadOrMakeIdentity(disk)),
      epoch_(RandomId()),
      reprieves_(disk),
      sizes_(FindLogs(disk.List())) {
  // The newest logs have tails to scan, which should not hold up the first writes.
  const std::map<SegmentId, uint64_t> logs = sizes_;
  auto newest = logs.rbegin();
  for (int i = 0; i < 2 && newest != logs.rend(); ++i, ++newest) Acquire(newest->first);
  for (auto log = logs.rbegin(); log != logs.rend() && changed_at_.size() < kChangedAtStart; ++log)
    changed_at_[log->first] = SystemClock().Steady();
  for (const Disk::Entry& file : disk.List()) {
    if (const std::optional<SegmentId> id = Segment::IdOfLog(file.name))
      changed_at_.try_emplace(*id, SystemClock().Steady() - std::max<Micros>(file.age, 0));
  }
  Maintain();
}

BatchStore::~BatchStore() { SaveIndexes(); }

bool BatchStore::HasUsed(const Disk& disk) {
  return std::ranges::any_of(disk.List(), [](const Disk::Entry& file) {
    return (file.name == kIdentityFile && file.size > 0) || Segment::IdOfLog(file.name);
  });
}

std::shared_ptr<Segment> BatchStore::Acquire(SegmentId id, bool create) {
  std::unique_lock lock(mutex_);
  if (!create && !sizes_.contains(id)) return nullptr;
  sizes_.try_emplace(id, 0);
  std::shared_ptr<Slot>& place = open_[id];
  if (!place) place = std::make_shared<Slot>();
  const std::shared_ptr<Slot> slot = place;
  slot->last_used = ++uses_;
  CloseIdleSegments();
  lock.unlock();

  try {
    const std::scoped_lock opening(slot->opening);
    if (!slot->segment)
      slot->segment.emplace(disk_, id, disk_id_, std::bind_front(&BatchStore::OnFault, this, id));
  } catch (const Exhausted&) {
    throw;
  } catch (const Unreadable&) {
    OnFault(id, Segment::Fault::kUnread);
    if (create) throw;
    return nullptr;
  } catch (const Error& error) {
    Refuse(error.what(), true);
    if (create) throw;
    return nullptr;
  }
  return {slot, &*slot->segment};
}

// A segment whose index isn't saved yet would need a scan to open again, so it is kept within reason.
void BatchStore::CloseIdleSegments() {
  while (open_.size() > kOpenSegments) {
    auto oldest = open_.end();
    for (auto item = open_.begin(); item != open_.end(); ++item) {
      Slot& slot = *item->second;
      if (item->second.use_count() > 1) continue;
      const std::scoped_lock opening(slot.opening);
      const bool needs_scan = slot.segment && (!slot.segment->index_saved() || slot.segment->has_unread());
      if (needs_scan && open_.size() <= 4 * kOpenSegments) continue;
      if (oldest == open_.end() || slot.last_used < oldest->second->last_used) oldest = item;
    }
    if (oldest == open_.end()) return;
    open_.erase(oldest);
  }
}

std::string BatchStore::WhyFull() const {
  if (!disk_.HasRoom()) return DiskFull().what();
  uint64_t bytes = other_bytes_;
  const std::scoped_lock lock(mutex_);
  for (const auto& [id, size] : sizes_) bytes += size;
  if (bytes < max_bytes_) return "";
  return fmt::format("its folder is full, at the {} MiB of collector.max_mib", max_bytes_ / kMebibyte);
}

void BatchStore::Append(std::span<const CheckedBatch* const> batches,
                        const std::map<SegmentId, Micros>& kept_until) {
  std::map<SegmentId, std::vector<const CheckedBatch*>> by_segment;
  for (const CheckedBatch* batch : batches)
    by_segment[SegmentOf(batch->summary.header.piece.span)].push_back(batch);
  const std::scoped_lock writing(writing_);
  if (const std::string why = refusal(); !why.empty()) throw Error("{}", why);
  try {
    if (const std::string why = WhyFull(); !why.empty()) throw Exhausted("{}", why);
    for (const auto& [id, until] : kept_until) reprieves_.Extend(id, until);
    for (const auto& [id, group] : by_segment) AppendTo(id, group);
  } catch (const Exhausted& error) {
    Refuse(error.what(), false);
    throw;
  } catch (const Error& error) {
    Refuse(error.what(), true);
    throw;
  }
}

void BatchStore::AppendTo(SegmentId id, std::span<const CheckedBatch* const> batches) {
  const std::shared_ptr<Segment> segment = Acquire(id, true);
  const std::vector<const CheckedBatch*> added = segment->Append(batches);
  counters_.batches += added.size();
  counters_.duplicates += batches.size() - added.size();
  for (const CheckedBatch* batch : added) counters_.records += batch->summary.records();
  const std::scoped_lock lock(mutex_);
  sizes_[id] = segment->bytes();
  if (!added.empty()) changed_at_[id] = SystemClock().Steady();
}

void BatchStore::Probe() try {
  if (!probe_) probe_ = disk_.Open(kProbeFile);
  probe_->Write(0, std::array<std::string_view, 1>{"\n"});
  probe_->Sync();
} catch (const Exhausted& error) {
  Refuse(error.what(), false);
} catch (const Error& error) {
  Refuse(error.what(), true);
}

void BatchStore::Refuse(const std::string& why, bool for_good) {
  const std::scoped_lock lock(mutex_);
  if (failed_) return;
  if (refusal_.empty() || for_good) LogError("refusing new records", {{"cause", why}});
  refusal_ = for_good ? fmt::format("the disk failed ({}); check it and restart the collector", why) : why;
  failed_ = for_good;
  if (for_good) epoch_ = RandomId();
}

std::string BatchStore::refusal() const {
  const std::scoped_lock lock(mutex_);
  return refusal_;
}

bool BatchStore::sound() const {
  const std::scoped_lock lock(mutex_);
  return !failed_ && !hung_ && !unreadable_;
}

void BatchStore::SetHung(bool hung) { SetFault(hung_, hung); }

void BatchStore::SetFault(std::atomic<bool>& fault, bool present) {
  if (fault.exchange(present) != present) epoch_ = RandomId();
}

void BatchStore::OnFault(SegmentId id, Segment::Fault fault) {
  if (fault == Segment::Fault::kDamaged) {
    LogWarning("stored records are damaged; peers will restore them", {{"file", Segment::LogName(id)}});
  } else if (const std::scoped_lock lock(unread_mutex_); unread_.insert(id).second) {
    LogError("stored records can't be read; trying again", {{"file", Segment::LogName(id)}});
  }
  ++counters_.damage;
  epoch_ = RandomId();
}

std::string BatchStore::unread() const {
  const std::scoped_lock lock(unread_mutex_);
  if (unread_.empty()) return "";
  return fmt::format("its disk fails to read stored records, as in {}", Segment::LogName(*unread_.begin()));
}

void BatchStore::Reread(const std::function<bool()>& go_on) {
  std::unique_lock lock(unread_mutex_);
  const std::set<SegmentId> ids = unread_;
  lock.unlock();
  for (const SegmentId id : ids) {
    if (!go_on()) return;
    const std::shared_ptr<Segment> segment = Acquire(id);
    if (segment && segment->Reread(go_on)) epoch_ = RandomId();
    if (!segment && Segments().contains(id)) continue;
    const std::scoped_lock ending(unread_mutex_);
    if (segment && segment->has_unread()) continue;
    epoch_ = RandomId();
    unread_.erase(id);
  }
}

pb::Inventory BatchStore::List(const pb::ListRequest& request) {
  if (hung_) throw Error("the disk hangs");
  pb::Inventory inventory;
  for (SegmentId id = SegmentOf(request.first_span()); FirstSpanOf(id) < request.end_span(); ++id) {
    if (const std::shared_ptr<Segment> segment = Acquire(id)) segment->List(request, inventory);
  }
  const std::scoped_lock lock(mutex_);
  const auto next = sizes_.lower_bound(SegmentOf(request.end_span()));
  inventory.set_next_span(next == sizes_.end() ? kMaxSpan : FirstSpanOf(next->first));
  if (request.changed_within_us() <= 0) return inventory;
  for (const auto& [id, changed_at] : changed_at_) {
    if (SystemClock().Steady() - changed_at <= request.changed_within_us())
      inventory.add_changed_minutes(FirstSpanOf(id));
  }
  return inventory;
}

pb::Inventory BatchStore::List(SegmentId segment) {
  pb::ListRequest request;
  request.set_first_span(FirstSpanOf(segment));
  request.set_end_span(FirstSpanOf(segment + 1));
  return List(request);
}

std::optional<std::string> BatchStore::Read(const PieceId& piece, uint32_t index, bool head_only) {
  const std::shared_ptr<Segment> segment = Acquire(SegmentOf(piece.span));
  return segment ? segment->Read(piece, index, head_only) : std::nullopt;
}

void BatchStore::Maintain() {
  const std::scoped_lock maintaining(maintaining_);
  ++upkeep_steps_;
  SaveIndexes();
  try {
    CheckLogSizes();
    const std::string why_full = WhyFull();
    SetFault(unreadable_, false);
    if (!why_full.empty()) return Refuse(why_full, false);
  } catch (const Error& error) {
    SetFault(unreadable_, true);
    return Refuse(error.what(), false);
  }
  const std::scoped_lock lock(mutex_);
  if (!failed_) refusal_.clear();
  std::erase_if(changed_at_, [](const auto& entry) { return SystemClock().Steady() - entry.second > kDay; });
}

void BatchStore::SaveIndexes() {
  std::unique_lock lock(mutex_);
  const auto slots = open_;
  lock.unlock();
  for (const auto& [id, slot] : slots) {
    std::unique_lock opening(slot->opening);
    if (!slot->segment) continue;
    opening.unlock();
    try {
      slot->segment->SaveIndex();
    } catch (const Error& error) {
      LogWarning("an index can't be saved; its log will be scanned instead", {{"cause", error.what()}});
    }
  }
}

// Finds logs that were deleted or cut short under the running store. They are opened afresh on next use.
void BatchStore::CheckLogSizes() {
  const std::map<SegmentId, uint64_t> expected = Segments();
  const std::vector<Disk::Entry> files = disk_.List();
  uint64_t other_bytes = 0;
  for (const Disk::Entry& file : files) other_bytes += Segment::IdOfLog(file.name) ? 0 : file.size;
  other_bytes_ = other_bytes;
  std::map<SegmentId, uint64_t> found = FindLogs(files);
  for (const auto& [id, size] : expected) {
    if (found[id] >= size) continue;
    {
      const std::scoped_lock lock(writing_, mutex_);
      open_.erase(id);
      sizes_[id] = found[id];
    }
    OnFault(id, Segment::Fault::kDamaged);
  }
}

void BatchStore::Expire(SpanId span, Micros now) {
  const std::scoped_lock maintaining(maintaining_);
  reprieves_.RemoveEnded(now);
  for (const auto& [id, size] : Segments()) {
    if (FirstSpanOf(id + 1) > span) return;
    if (KeptUntil(id) > now) continue;
    // Freeing a large file's blocks takes long. While it is open here, that waits until writes can go on.
    const std::unique_ptr<DiskFile> log = disk_.Open(Segment::LogName(id));
    const std::scoped_lock writing(writing_);
    if (KeptUntil(id) > now) continue;  // a batch has just come
    {
      const std::scoped_lock lock(mutex_);
      sizes_.erase(id);
      open_.erase(id);
    }
    disk_.Remove(Segment::IndexName(id));
    disk_.Remove(Segment::LogName(id));
    ++upkeep_steps_;
  }
}

void BatchStore::Scrub(SegmentId id, const std::function<bool(size_t)>& pace) {
  const std::shared_ptr<Segment> segment = Acquire(id);
  if (!segment) return;
  segment->DropCache();
  for (const auto& [piece, index] : segment->InLogOrder()) {
    if (!pace(segment->Read(piece, index, false).value_or("").size())) break;
  }
  segment->DropCache();
}

std::optional<uint64_t> BatchStore::WriteDraft(Segment& segment, const Rewriter& rewrite,
                                               const std::function<bool()>& go_on) {
  disk_.Remove(kDraftFile);
  const std::unique_ptr<DiskFile> draft = disk_.Open(kDraftFile);
  uint64_t written = 0;
  std::string part;
  const auto write_part = [&] {
    draft->Write(written, std::array<std::string_view, 1>{part});
    draft->Sync();
    written += part.size();
    part.clear();
  };
  for (const auto& [piece, index] : segment.InLogOrder()) {
    const std::optional<std::string> batch = segment.Read(piece, index, false);
    if (!batch) return std::nullopt;
    const std::optional<std::string> changed = rewrite(*batch);
    part.append(reinterpret_cast<const char*>(&disk_id_), kMarkerBytes).append(changed ? *changed : *batch);
    if (part.size() < kDraftPartBytes) continue;
    write_part();
    if (!go_on()) return std::nullopt;
  }
  write_part();
  return written;
}

// The index goes first, for good, since it would misplace the new log's batches. Whoever opens that log then
// syncs its name and scans it. Reads that have begun go on in the old log, and its blocks are freed by the
// last of them, outside the locks.
std::optional<uint64_t> BatchStore::Rewrite(SegmentId id, uint64_t bytes, const Rewriter& rewrite,
                                            const std::function<bool()>& go_on) {
  const uint64_t epoch = epoch_;
  const std::shared_ptr<Segment> segment = Acquire(id);
  if (!segment || segment->has_unread() || !sound()) return std::nullopt;
  const absl::Cleanup tidy = [this] {
    try {
      disk_.Remove(kDraftFile);
    } catch (const Error& error) {
      LogDebug("a draft is left until the next", {{"cause", error.what()}});
    }
  };
  const std::optional<uint64_t> size = WriteDraft(*segment, rewrite, go_on);
  if (!size) return std::nullopt;
  if (*size >= bytes) return bytes;
  {
    const std::scoped_lock maintaining(maintaining_);
    if (Acquire(id) != segment) return std::nullopt;
    disk_.Remove(Segment::IndexName(id));
    disk_.SyncNames();
    const std::scoped_lock writing(writing_);
    if (Segments().at(id) != bytes || segment->has_unread() || epoch_ != epoch) return std::nullopt;
    disk_.Rename(kDraftFile, Segment::LogName(id));
    const std::scoped_lock lock(mutex_);
    open_.erase(id);
    sizes_[id] = *size;
  }
  Acquire(id);
  return size;
}

Micros BatchStore::UnchangedFor(SegmentId id) const {
  const std::scoped_lock lock(mutex_);
  const auto found = changed_at_.find(id);
  return found == changed_at_.end() ? std::numeric_limits<Micros>::max()
                                    : SystemClock().Steady() - found->second;
}

std::map<SegmentId, uint64_t> BatchStore::Segments() const {
  const std::scoped_lock lock(mutex_);
  return sizes_;
}

void BatchStore::Describe(pb::CollectorState& state) const {
  const std::scoped_lock lock(mutex_);
  if (sizes_.empty()) return;
  state.set_first_span(FirstSpanOf(sizes_.begin()->first));
  state.set_end_span(FirstSpanOf(sizes_.rbegin()->first + 1));
  for (const auto& [id, size] : sizes_) state.set_stored_bytes(state.stored_bytes() + size);
}

size_t BatchStore::open_segments() const {
  const std::scoped_lock lock(mutex_);
  return open_.size();
}

}  // namespace ripplemap
