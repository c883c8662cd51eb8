#include "roles/controller/archive/replica.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "plumbing/base/log.h"
#include "questions/source/packing.h"
#include "roles/controller/archive/blob.h"

namespace ripplemap::controller {
namespace {

constexpr size_t kBytesPerFetch = 4 << 20;

// A backup's head carries the settings in force, which may change while the head stays.
auto RankOf(const pb::Head& head) {
  return std::tuple(head.term(), head.sequence(), head.settings().settings().revision());
}

// A blob, or what a failed write of one has left.
bool IsOwnFile(std::string_view name) { return IsBlobId(name.substr(0, name.find(".tmp-"))); }

}  // namespace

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
    if (std::ranges::count(ids, shard.state_catalog()) == 0) ids.push_back(shard.state_catalog());
  }
  if (!head.saved_spans().empty()) ids.push_back(head.saved_spans());
  if (head.has_settings()) ids.push_back(head.settings().catalog());
  return ids;
}

LocalReplica::LocalReplica(Disk& disk) : disk_(disk) {
  try {
    if (const auto packed = disk_.Read(kRecordFile)) record_ = UnpackMessage<pb::ReplicaRecord>(*packed);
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
  const std::scoped_lock lock(write_mutex_);
  if (write.proposal().newest().term() < Describe().newest().term()) throw Error("has seen a newer leader");
  Merge(write.proposal());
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
  const std::scoped_lock lock(mutex_);
  return record_;
}

void LocalReplica::NoteInForce(const pb::Head& head) {
  pb::ReplicaRecord news;
  *news.mutable_newest() = head;
  news.set_published_version(head.version());
  const std::scoped_lock lock(write_mutex_);
  Merge(news);
}

void LocalReplica::Merge(const pb::ReplicaRecord& news) {
  pb::ReplicaRecord merged = Describe();
  const bool newer = RankOf(merged.newest()) < RankOf(news.newest());
  if (!newer && news.published_version() <= merged.published_version() && disk_.Has(kRecordFile)) return;
  if (newer) *merged.mutable_newest() = news.newest();
  merged.set_published_version(std::max(merged.published_version(), news.published_version()));
  disk_.Write(kRecordFile, Pack(merged.SerializeAsString()));
  const std::scoped_lock lock(mutex_);
  record_ = std::move(merged);
}

void LocalReplica::DropUnused(std::string_view kind, const std::vector<std::string>& in_use, Micros now,
                              Micros grace) {
  const std::vector<std::string> stored = disk_.List(kind);
  const std::scoped_lock lock(unused_mutex_);
  const std::vector<std::string> newest = WorkingBlobsOf(Describe().newest());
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
