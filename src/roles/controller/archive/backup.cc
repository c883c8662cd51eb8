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

size_t KeepAll(Archive& archive, const std::vector<std::string>& ids) {
  std::atomic<size_t> copied = 0;
  InParallel(ids.size(), kCopyThreads, [&](size_t i) { copied += archive.Keep(ids[i]) ? 1 : 0; });
  return copied;
}

void Upload(std::span<const std::string> ids, Archive& from, Archive& to) {
  while (!ids.empty()) {
    std::vector<pb::Blob> blobs;
    for (; !ids.empty() && blobs.size() < kBlobsPerUpload; ids = ids.subspan(1)) {
      blobs.push_back(from.Read(ids.front()));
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
  copied += KeepAll(archive, History(archive).Blobs(head));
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
  Upload(History(source).Blobs(head), source, cluster);
  Upload(WorkingBlobsOf(head), source, cluster);
  return head;
}

}  // namespace ripplemap::controller
