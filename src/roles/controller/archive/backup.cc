#include "roles/controller/archive/backup.h"

#include <atomic>
#include <span>

#include "plumbing/tasks/in_parallel.h"
#include "roles/controller/archive/blob.h"
#include "roles/controller/archive/history.h"
#include "roles/controller/archive/release.h"

namespace ripplemap::controller {
namespace {

constexpr size_t kCopyThreads = 8;
constexpr size_t kBlobsPerUpload = 64;
constexpr int kMostGivenUp = 1000;  // the head lists them, and must fit in etcd

size_t KeepAll(Archive& archive, const std::vector<std::string>& ids) {
  std::atomic<size_t> copied = 0;
  InParallel(ids.size(), kCopyThreads, [&](size_t i) { copied += archive.Keep(ids[i]) ? 1 : 0; });
  return copied;
}

std::vector<std::string> ChainOf(const pb::Head& head, Archive& archive) {
  std::vector<std::string> ids = History(archive).Blobs(head);
  std::erase_if(ids, [&](const std::string& id) { return IsGivenUp(head, id); });
  return ids;
}

void GiveUp(const std::string& id, pb::Head& head) {
  if (head.given_up_size() == kMostGivenUp)
    throw Error("over {} of its files are damaged or missing", kMostGivenUp);
  head.add_given_up(id);
}

void EndChainAtLostRelease(Archive& archive, pb::Head& head) {
  std::string id = head.release();
  try {
    while (!id.empty() && !IsGivenUp(head, id)) id = ReadRelease(archive, id).previous();
  } catch (const BlobLost&) {
    GiveUp(id, head);
  }
}

void Upload(std::span<const std::string> ids, Archive& from, Archive& to, pb::Head& head) {
  while (!ids.empty()) {
    std::vector<pb::Blob> blobs;
    for (; !ids.empty() && blobs.size() < kBlobsPerUpload; ids = ids.subspan(1)) {
      try {
        blobs.push_back(from.Read(ids.front()));
      } catch (const BlobLost&) {
        GiveUp(ids.front(), head);
      }
    }
    to.Write(std::move(blobs));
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
}

}  // namespace

size_t WriteBackup(const pb::Head& head, std::vector<ArchiveMember> controllers, Disk& backup) {
  if (!head.has_map()) throw Error("no version has been published yet");
  LocalReplica replica(backup);
  CheckReplaceable(replica.Describe().newest(), head, backup);
  Archive archive(std::move(controllers), &replica);
  size_t copied = KeepAll(archive, WorkingBlobsOf(head));  // first, since controllers soon drop an old state
  copied += KeepAll(archive, ChainOf(head, archive));
  replica.NoteInForce(head);
  for (const std::string_view kind : {kStateBlob, kCatalogBlob})
    replica.DropUnused(kind, WorkingBlobsOf(head), /*now=*/0, /*grace=*/0);
  return copied;
}

pb::Head UploadBackup(Disk& backup, std::vector<ArchiveMember> controllers) {
  LocalReplica replica(backup);
  pb::Head head = replica.Describe().newest();
  if (!head.has_map()) throw Error("holds no finished backup");
  Archive source({}, &replica);
  Archive cluster(std::move(controllers), nullptr);
  for (const std::string& id : WorkingBlobsOf(head)) source.Read(id);
  ReadNewestMap(source, head);
  pb::Release newest;  // in case its own is lost
  *newest.mutable_map() = head.map();
  EndChainAtLostRelease(source, head);
  Upload(ChainOf(head, source), source, cluster, head);
  if (IsGivenUp(head, head.release())) Upload(BlobsOf(newest), source, cluster, head);
  Upload(WorkingBlobsOf(head), source, cluster, head);
  return head;
}

}  // namespace ripplemap::controller
