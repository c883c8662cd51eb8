#include "roles/controller/archive/replica.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "plumbing/base/log.h"
#include "questions/source/packing.h"
#include "roles/controller/archive/blob.h"
#include "roles/controller/archive/precedence.h"

namespace ripplemap::controller {
namespace {

constexpr size_t kBytesPerFetch = 4 << 20;
// Any one of them keeps the cluster paused.
constexpr size_t kMostPauses = 32;

// A backup's head carries the settings in force, which may change while the head stays.
auto RankOf(const pb::Head& head) {
  return std::tuple(head.term(), head.sequence(), head.settings().settings().revision());
}

// A blob, or what a failed write of one has left.
bool IsOwnFile(std::string_view name) { return IsBlobId(name.substr(0, name.find(".tmp-"))); }

// These two return whether the record has changed.
bool TakeSettings(const pb::StoredSettings& settings, pb::ReplicaRecord& record) {
  if (!IsLater(settings, NewestSettings(record))) return false;
  *record.mutable_settings() = settings;
  return true;
}

bool TakeHead(const pb::Head& head, uint32_t published_version, pb::ReplicaRecord& record) {
  const bool rises = published_version > record.published_version();
  if (rises) record.set_published_version(published_version);
  if (RankOf(record.newest()) >= RankOf(head)) return rises;
  const pb::StoredSettings before = NewestSettings(record);
  *record.mutable_newest() = head;
  record.clear_settings();
  TakeSettings(before, record);
  return true;
}

void RequireTermGoesOn(uint64_t term, const pb::ReplicaRecord& record) {
  if (term < TermOf(record)) throw Error("has seen a newer leader");
}

// Only an etcd that has gone back in time lets one term's settings part.
void RequireOneLine(const pb::StoredSettings& offered, const pb::StoredSettings& own) {
  if (offered.term() == own.term() && !Includes(offered, own) && !Includes(own, offered))
    throw Error("has a change of the settings that etcd has lost");
}

bool Lists(const auto& pauses, const pb::PauseFlag& pause) {
  return std::ranges::count(pauses, pause.id(), &pb::PauseFlag::id) > 0;
}

// Keeps what only the replaced settings could tell: that a flag was taken in long ago, or that a change is
// lost.
void ReviewPauses(const pb::StoredSettings& replaced, pb::ReplicaRecord& record) {
  const pb::StoredSettings& newest = NewestSettings(record);
  std::vector<pb::PauseFlag> pauses;
  GatherPauses(record.pauses(), replaced, newest, pauses);
  if (newest.in_doubt() && !Includes(newest, replaced)) pauses.push_back(PauseForStray(replaced));
  record.mutable_pauses()->Assign(pauses.begin(), pauses.end());
}

}  // namespace

uint64_t TermOf(const pb::ReplicaRecord& record) {
  return std::max({record.promised_term(), record.newest().term(), record.settings().term()});
}

bool IsOlder(const pb::Head& a, const pb::Head& b) {
  return std::pair(a.term(), a.sequence()) < std::pair(b.term(), b.sequence());
}

void CheckFormat(const pb::Head& head) {
  if (head.format() > kHeadFormat) {
    throw Error("the stored map is in format {}, and this program reads up to {}", head.format(),
                kHeadFormat);
  }
}

std::vector<pb::SavedShard> ShardsOf(const pb::Head& head) {
  if (head.state().empty()) return {head.shards().begin(), head.shards().end()};
  pb::SavedShard whole;
  *whole.mutable_state() = head.state();
  whole.set_state_catalog(head.state_catalog());
  return {whole};
}

bool IsGivenUp(const pb::Head& head, const std::string& id) {
  return std::ranges::count(head.given_up(), id) > 0;
}

std::vector<std::string> WorkingBlobsOf(const pb::Head& head) {
  std::vector<std::string> ids;
  for (const pb::SavedShard& shard : ShardsOf(head)) {
    ids.insert(ids.end(), shard.state().begin(), shard.state().end());
    ids.insert(ids.end(), shard.changes().begin(), shard.changes().end());
    ids.insert(ids.end(), shard.health().begin(), shard.health().end());
    if (!shard.rates().empty()) ids.push_back(shard.rates());
    if (std::ranges::count(ids, shard.state_catalog()) == 0) ids.push_back(shard.state_catalog());
  }
  if (!head.saved_spans().empty()) ids.push_back(head.saved_spans());
  if (head.has_settings()) ids.push_back(head.settings().catalog());
  return ids;
}

LocalReplica::LocalReplica(Disk& disk, const Clock& clock)
    : disk_(disk), clock_(clock), renewed_at_(clock.Steady()) {
  const std::optional<std::string> packed = disk_.Read(kRecordFile);
  try {
    if (packed) record_ = UnpackMessage<pb::ReplicaRecord>(*packed);
  } catch (const Error& error) {
    LogWarning("the stored head is damaged", {{"error", error.what()}});
  }
  CheckFormat(record_.newest());
}

void LocalReplica::Store(const pb::ReplicaWrite& write) {
  for (const pb::Blob& blob : write.blobs()) {
    if (!IsIntact(blob)) throw Error("a blob does not match its ID");
    std::unique_lock lock(unused_mutex_);
    unused_since_.erase(blob.id());  // first, so that it isn't removed once written
    lock.unlock();
    disk_.Write(blob.id(), blob.data());
  }
  if (!write.has_proposal()) return;
  const pb::ReplicaRecord& proposal = write.proposal();
  Update([&](pb::ReplicaRecord& record) {
    RequireTermGoesOn(proposal.newest().term(), record);
    return TakeHead(proposal.newest(), proposal.published_version(), record);
  });
}

std::optional<pb::Blob> LocalReplica::Fetch(const std::string& id) {
  std::optional<std::string> data = IsBlobId(id) ? disk_.Read(id) : std::nullopt;
  if (!data) return std::nullopt;
  pb::Blob blob;
  blob.set_id(id);
  blob.set_data(std::move(*data));
  if (IsIntact(blob)) return blob;
  LogWarning("a stored blob is damaged", {{"blob", id}});
  return std::nullopt;
}

pb::ReplicaWrite LocalReplica::FetchSome(const pb::BlobsRequest& request) {
  pb::ReplicaWrite found;
  size_t bytes = 0;
  const auto add = [&](const std::string& id) {
    std::optional<pb::Blob> blob =
        bytes < kBytesPerFetch && found.blobs_size() < kBlobsPerFetch ? Fetch(id) : std::nullopt;
    if (!blob) return false;
    bytes += blob->data().size();
    if (bytes > kBytesPerFetch) return false;
    *found.add_blobs() = std::move(*blob);
    return true;
  };
  bool has_last = false;
  for (const std::string& id : request.ids()) has_last = add(id);
  for (uint32_t i = 0; has_last && i < request.earlier(); ++i)
    has_last = add(UnpackMessage<pb::Release>(found.blobs().rbegin()->data()).previous());
  return found;
}

pb::ReplicaRecord LocalReplica::Describe() {
  const absl::MutexLock lock(&mutex_);
  pb::ReplicaRecord record = record_;
  record.mutable_pauses()->Add(unsaved_.begin(), unsaved_.end());
  return record;
}

void LocalReplica::Hear(const pb::Motion& motion) {
  const absl::MutexLock lock(&mutex_);
  for (const pb::PauseFlag& pause : motion.pauses()) {
    if (motion.hearsay() && HasTaken(NewestSettings(record_), pause)) continue;
    if (!Lists(record_.pauses(), pause) && !Lists(unsaved_, pause)) unsaved_.push_back(pause);
    if (unsaved_.size() > kMostPauses) unsaved_.erase(unsaved_.begin());
  }
}

pb::Standing LocalReplica::Agree(const pb::Motion& motion) {
  Hear(motion);
  if (motion.promise() > 0 || motion.has_settings() || (!motion.pauses().empty() && !motion.hearsay())) {
    Update([&](pb::ReplicaRecord& record) {
      if (motion.promise() > 0) {
        RequireTermGoesOn(motion.promise() - 1, record);
        record.set_promised_term(motion.promise());
        return true;
      }
      if (!motion.has_settings()) return false;
      RequireTermGoesOn(motion.settings().term(), record);
      RequireOneLine(motion.settings(), NewestSettings(record));
      return TakeSettings(motion.settings(), record);
    });
  }
  pb::Standing standing;
  if (motion.promise() > 0) *standing.mutable_record() = Describe();
  const absl::MutexLock lock(&mutex_);
  if (motion.renewal() > 0 && motion.renewal() >= TermOf(record_)) {
    if (std::exchange(renewed_term_, motion.renewal()) != motion.renewal()) rival_renewed_at_ = renewed_at_;
    renewed_at_ = clock_.Steady();
    standing.set_contested(renewed_at_ - rival_renewed_at_ < kRenewalLife);
  }
  standing.set_term(TermOf(record_));
  standing.set_empty(!record_.has_newest());
  *standing.mutable_settings() = OutlineOf(NewestSettings(record_));
  *standing.mutable_pauses() = record_.pauses();
  standing.mutable_pauses()->Add(unsaved_.begin(), unsaved_.end());
  for (const pb::PauseFlag& pause : standing.pauses()) {
    if (HasTaken(NewestSettings(record_), pause)) standing.mutable_settings()->add_pauses(pause.id());
  }
  standing.set_since_renewal_us(clock_.Steady() - renewed_at_);
  return standing;
}

void LocalReplica::NoteInForce(const pb::Head& head) {
  Update([&](pb::ReplicaRecord& record) {
    auto& pauses = *record.mutable_pauses();
    const auto taken = std::remove_if(pauses.begin(), pauses.end(),
                                      [&](const auto& pause) { return HasTaken(head.settings(), pause); });
    const bool drops = taken != pauses.end();
    pauses.erase(taken, pauses.end());
    return TakeHead(head, head.version(), record) || drops;
  });
}

void LocalReplica::Update(const std::function<bool(pb::ReplicaRecord&)>& change) {
  const bool had_file = disk_.Has(kRecordFile);  // first, since a disk that hangs then refuses at once
  const std::scoped_lock writing(write_mutex_);
  absl::ReleasableMutexLock reading(&mutex_);
  pb::ReplicaRecord record = record_;
  const std::vector<pb::PauseFlag> heard = unsaved_;
  reading.Release();
  auto& pauses = *record.mutable_pauses();
  pauses.Add(heard.begin(), heard.end());
  pauses.DeleteSubrange(0, std::max<int>(0, pauses.size() - static_cast<int>(kMostPauses)));
  const pb::StoredSettings before = NewestSettings(record);
  if (!change(record) && heard.empty() && had_file) return;
  ReviewPauses(before, record);
  disk_.Write(kRecordFile, Pack(record.SerializeAsString()));
  const absl::MutexLock lock(&mutex_);
  record_ = std::move(record);
  std::erase_if(unsaved_, [&](const pb::PauseFlag& pause) { return Lists(heard, pause); });
}

void LocalReplica::NoteUnused(const std::string& id) {
  const std::scoped_lock lock(unused_mutex_);
  if (IsBlobId(id)) unused_since_[id] = clock_.Steady();
}

bool LocalReplica::EndUnused(const std::string& id, bool still_unused) {
  const std::scoped_lock lock(unused_mutex_);
  if (unused_since_.erase(id) == 0 || !still_unused) return false;
  disk_.Remove(id);
  return true;
}

void LocalReplica::DropUnused(std::string_view kind, const std::vector<std::string>& in_use, Micros now,
                              Micros grace) {
  const std::vector<std::string> stored = disk_.List(kind);
  const std::scoped_lock lock(unused_mutex_);
  const pb::ReplicaRecord record = Describe();
  std::vector<std::string> newest = WorkingBlobsOf(record.newest());
  newest.push_back(NewestSettings(record).catalog());
  for (const std::string& id : stored) {
    if (!IsOwnFile(id)) continue;
    if (std::ranges::count(in_use, id) + std::ranges::count(newest, id) > 0) {
      unused_since_.erase(id);
    } else if (now - unused_since_.try_emplace(id, now).first->second >= grace) {
      disk_.Remove(id);
      unused_since_.erase(id);
    }
  }
}

}  // namespace ripplemap::controller
