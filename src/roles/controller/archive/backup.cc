#include "roles/controller/archive/backup.h"

#include <absl/container/btree_set.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <span>

#include "plumbing/base/log.h"
#include "plumbing/tasks/in_parallel.h"
#include "questions/source/packing.h"
#include "roles/controller/archive/blob.h"
#include "roles/controller/archive/chain.h"
#include "roles/controller/archive/release.h"

namespace ripplemap::controller {
namespace {

constexpr size_t kCopyThreads = 8;
constexpr size_t kBlobsPerUpload = 64;
constexpr int kMostGivenUp = 1000;  // the head lists them, and must fit in etcd

std::vector<std::string> BlobsOfNewestMap(const pb::Head& head) {
  pb::Release newest;
  *newest.mutable_map() = head.map();
  return BlobsOf(newest);
}

std::vector<std::string> ChainOf(const pb::Head& head, Archive& archive) {
  absl::btree_set<std::string> ids;
  WalkChain(archive, head, head.release(), "", [&](const std::string& id, const pb::Release& release) {
    ids.insert(id);
    for (std::string& blob : BlobsOf(release)) {
      if (!IsGivenUp(head, blob)) ids.insert(std::move(blob));
    }
  });
  return {ids.begin(), ids.end()};
}

void GiveUp(const std::string& id, pb::Head& head) {
  if (head.given_up_size() >= kMostGivenUp)
    throw Error("over {} of its files are damaged or missing", kMostGivenUp);
  head.add_given_up(id);
}

// Returns how many it copied. A lost one is given up in `losses`, and without that is an error.
size_t KeepAll(Archive& archive, const std::vector<std::string>& ids, pb::Head* losses = nullptr) {
  std::atomic<size_t> copied = 0;
  std::mutex mutex;
  InParallel(ids.size(), kCopyThreads, [&](size_t i) {
    try {
      copied += archive.Keep(ids[i]) ? 1 : 0;
    } catch (const BlobLost&) {
      if (losses == nullptr) throw;
      const std::scoped_lock lock(mutex);
      GiveUp(ids[i], *losses);
    }
  });
  return copied;
}

// The map is needed now, and another restore brings back a file of the past that can be read by then.
std::optional<pb::Blob> ReadOrGiveUp(Archive& backup, const std::string& id, pb::Head& head) try {
  return backup.Read(id);
} catch (const Unavailable& error) {
  LogWarning("the restore goes on without a file; run it again if that can be mended",
             {{"cause", error.what()}});
  GiveUp(id, head);
  return std::nullopt;
}

void Upload(std::span<const std::string> ids, Archive& from, Archive& to, pb::Head& head) {
  while (!ids.empty()) {
    std::vector<pb::Blob> blobs;
    for (; !ids.empty() && blobs.size() < kBlobsPerUpload; ids = ids.subspan(1)) {
      if (std::optional<pb::Blob> blob = ReadOrGiveUp(from, ids.front(), head))
        blobs.push_back(*std::move(blob));
    }
    to.Write(std::move(blobs));
  }
}

// They name the records that detectors read again after a restore. Nothing repairs them, so any may be lost.
void CopyEarlierCatalogs(const pb::Head& head, const std::function<void(const std::string&)>& copy) {
  for (const std::string& id : head.settings().earlier_catalogs()) {
    try {
      copy(id);
    } catch (const Unavailable&) {
      continue;
    }
  }
}

void CheckReplaceable(const pb::Head& earlier, const pb::Head& head, Disk& backup) {
  if (!earlier.has_map()) {
    if (!backup.Read(kRecordFile)) return;
    throw Error("its file `{}` is damaged, or is not a backup's; move it away, or use a new folder",
                kRecordFile);
  }
  if (earlier.lineage() != head.lineage())
    throw Error("holds a backup of another cluster, or of this one before a restore; use a new folder");
  if (IsOlder(head, earlier) || head.version() < earlier.version() ||
      head.settings().settings().revision() < earlier.settings().settings().revision()) {
    throw Error("holds more than the cluster has, which must have lost it; restore it, or use a new folder");
  }
  if (earlier.version() < head.horizon().version())
    throw Error("holds only versions that have expired in the cluster; keep it, and use a new folder");
}

void GiveUpLostReleases(Archive& archive, pb::Head& head) {
  SearchChain(head, /*disk=*/nullptr, "", [&](const std::string& id) -> std::optional<pb::Release> {
    try {
      return ReadRelease(archive, id);
    } catch (const BlobLost&) {
      GiveUp(id, head);
      return std::nullopt;
    }
  });
}

// Releases up to 0.4.0 name only the one before them, so the loss of one would break the chain. A backup's
// head therefore has a bridge for each, whether or not it is lost.
void AddSpareBridges(Archive& archive, pb::Head& head) {
  WalkChain(archive, head, head.release(), "", [&](const std::string& id, const pb::Release& release) {
    if (release.earlier().empty() && !release.previous().empty())
      (*head.mutable_bridges())[id] = release.previous();
  });
}

// A cluster's head must fit in etcd.
void DropSpareBridges(pb::Head& head) {
  auto& bridges = *head.mutable_bridges();
  for (auto bridge = bridges.begin(); bridge != bridges.end();)
    bridge = IsGivenUp(head, bridge->first) ? std::next(bridge) : bridges.erase(bridge);
}

}  // namespace

BackupCounts WriteBackup(const pb::Head& head, std::vector<ArchiveMember> controllers, Disk& backup) {
  if (!head.has_map()) throw Error("no version has been published yet");
  LocalReplica replica(backup);
  const pb::Head earlier = replica.Describe().newest();
  CheckReplaceable(earlier, head, backup);
  Archive archive(std::move(controllers), &replica);
  size_t copied = KeepAll(archive, WorkingBlobsOf(head));  // first, since controllers soon drop an old state
  copied += KeepAll(archive, BlobsOfNewestMap(head));
  pb::Head lossy = head;  // not stored, so that each run and each restore looks for the lost blobs again
  lossy.mutable_bridges()->insert(earlier.bridges().begin(), earlier.bridges().end());
  GiveUpLostReleases(archive, lossy);
  AddSpareBridges(archive, lossy);
  const std::vector<std::string> chain = ChainOf(lossy, archive);
  if (earlier.has_map() && lossy.given_up_size() > head.given_up_size() &&
      !IsGivenUp(lossy, earlier.release()) && std::ranges::count(chain, earlier.release()) == 0) {
    throw Error("holds versions that the cluster has lost its link to; keep it, and use a new folder");
  }
  copied += KeepAll(archive, chain, &lossy);
  std::vector<std::string> in_use = WorkingBlobsOf(head);
  CopyEarlierCatalogs(head, [&](const std::string& id) {
    in_use.push_back(id);
    copied += archive.Keep(id) ? 1 : 0;
  });
  // The folder keeps what expires in the cluster, and a restore brings that back until the next review.
  pb::Head whole = head;
  whole.mutable_bridges()->swap(*lossy.mutable_bridges());
  if (earlier.has_map() && earlier.horizon().version() < head.horizon().version()) {
    *whole.mutable_horizon() = earlier.horizon();
    whole.mutable_horizon()->set_reviewed_at_us(head.ran_us());
  }
  replica.NoteInForce(whole);
  for (const std::string_view kind : {kStateBlob, kCatalogBlob})
    replica.DropUnused(kind, in_use, /*now=*/0, /*grace=*/0);
  return {.copied = copied, .lost = static_cast<size_t>(lossy.given_up_size() - head.given_up_size())};
}

pb::Head UploadBackup(Disk& backup, std::vector<ArchiveMember> controllers) {
  LocalReplica replica(backup);
  pb::Head head = replica.Describe().newest();
  if (!head.has_map()) throw Error("holds no finished backup");
  Archive source({}, &replica);
  Archive cluster(std::move(controllers), nullptr);
  for (const std::string& id : WorkingBlobsOf(head)) source.Read(id);
  ReadNewestMap(source, head);
  SearchChain(head, &backup, "", [&](const std::string& id) {
    const std::optional<pb::Blob> blob = ReadOrGiveUp(source, id, head);
    return blob ? std::optional(UnpackMessage<pb::Release>(blob->data())) : std::nullopt;
  });
  Upload(ChainOf(head, source), source, cluster, head);
  if (IsGivenUp(head, head.release())) Upload(BlobsOfNewestMap(head), source, cluster, head);
  CopyEarlierCatalogs(head, [&](const std::string& id) { cluster.Write({source.Read(id)}); });
  Upload(WorkingBlobsOf(head), source, cluster, head);
  DropSpareBridges(head);
  return head;
}

}  // namespace ripplemap::controller
