#include "roles/controller/server/restore.h"

#include <google/protobuf/util/time_util.h>

#include <algorithm>
#include <limits>
#include <set>

#include "questions/source/map_summary.h"
#include "roles/controller/archive/backup.h"
#include "roles/controller/archive/blob.h"
#include "roles/controller/leader/publisher.h"
#include "roles/controller/registry/forks.h"
#include "roles/controller/registry/settings.h"
#include "roles/controller/server/recovered_settings.h"

namespace ripplemap::controller {
namespace {

using google::protobuf::util::TimeUtil;

// If all else is lost, only time bounds how many versions there have been. The margin is for wrong clocks and
// for changes of leader.
constexpr int64_t kVersionsPerSecond = 2;
constexpr int64_t kVersionMargin = 1000;
constexpr int64_t kVersionsKeptFree = 1 << 30;
constexpr int kAttempts = 5;

// What is left of the cluster.
struct Remains {
  Snapshot etcd;
  pb::Head head;                // the newest in etcd or on any replica
  pb::StoredSettings settings;  // the newest there or on any collector
  bool has_map = false;         // all that a leader needs of `head` is there
  bool sound = false;           // a leader can take over without an operator
};

template <typename Read>
bool IsWhole(const Read& read) {
  try {
    read();
    return true;
  } catch (const BlobLost&) {
    return false;
  }
}

// Every replica must answer.
Remains Survey(const RestoreParts& parts) {
  Archive& archive = parts.archive;
  Remains remains{.etcd = parts.registry.Read()};
  pb::Head& head = remains.head = remains.etcd.head.value;
  const auto records = archive.Survey();
  for (size_t i = 0; i < records.size(); ++i) {
    const auto& record = records[i];
    if (!record)
      throw Unavailable("this needs every controller, and {} is out of reach", archive.members()[i].name);
    if (IsOlder(head, record->newest())) head = record->newest();
  }
  remains.settings = LaterSettings(Join(head.settings(), remains.etcd.settings.value), parts.known);
  remains.has_map = head.term() > 0 && IsWhole([&] {
                      for (const std::string& id : WorkingBlobsOf(head)) archive.Read(id);
                      ReadNewestMap(archive, head);
                    });
  remains.sound = remains.has_map && remains.settings.origin() == head.settings().origin() &&
                  WhyNotNewest(head, remains.etcd, parts.known, archive, records).empty() &&
                  IsWhole([&] { archive.Read(remains.settings.catalog()); });
  return remains;
}

// False also if a release between the two is lost.
bool Descends(const pb::Head& head, const pb::Head& from, Archive& archive) {
  std::string id = head.release();
  IsWhole([&] {
    while (!id.empty() && id != from.release()) id = ReadRelease(archive, id).previous();
  });
  return !id.empty() && id == from.release();
}

// Whether to go on from the cluster's own map, and not from the backup's.
bool KeepsOwnMap(const pb::RestoreRequest& request, const Remains& remains, Archive& archive) {
  if (!request.has_head()) {
    if (remains.has_map && remains.head.has_map()) return true;
    throw Error("the controllers have no map left; name a backup, or run `ripplemap start-afresh`");
  }
  const pb::Head& backup = request.head();
  const pb::Head& own = remains.head;
  if (!remains.has_map) return false;
  const bool backup_is_later = backup.lineage() == own.lineage() && IsOlder(own, backup);
  if (!backup_is_later && Descends(own, backup, archive)) return true;
  const int edges = ReadNewestMap(archive, own).edges_size();
  if (edges > 0 && !request.replace() && !Descends(backup, own, archive))
    throw Error("the cluster has a map of its own, with {} edges; add --replace to discard it", edges);
  return false;
}

// A file that no controller has would keep them unhealthy for ever, so it is given up. One that has turned up
// again is taken back. Returns whether either happened.
bool ReviewLosses(const pb::Head& backup, pb::Head& head, Archive& archive) {
  const auto losses = [](const pb::Head& of) { return std::set(of.given_up().begin(), of.given_up().end()); };
  const std::set<std::string> before = losses(head);
  std::set<std::string> doubted = losses(backup);
  doubted.insert(before.begin(), before.end());
  head.clear_given_up();
  for (const std::string& id : doubted) {
    if (!IsWhole([&] { archive.Read(id); })) head.add_given_up(id);
  }
  EndChainAtLostRelease(archive, head);
  return losses(head) != before;
}

// Counted from the first version too, so that all of a cluster's backups give about the same number at one
// time, and a second restore passes the first even if nothing remembers it.
uint32_t HighestPossibleVersion(const pb::Head& saved, const Remains& remains, const RestoreParts& parts) {
  const auto after = [&](uint32_t version, const google::protobuf::Timestamp& time) {
    return version + std::max<int64_t>(0, parts.clock.Now() / kSecond - time.seconds()) * kVersionsPerSecond;
  };
  int64_t highest = std::max<int64_t>(
      {remains.head.version(), parts.known.version, after(saved.version(), saved.written())});
  IsWhole([&] {
    const pb::VersionSummary first = History(parts.archive).FirstVersion(saved);
    if (first.has_published()) highest = std::max(highest, after(first.version(), first.published()));
  });
  if (highest > std::numeric_limits<uint32_t>::max() - kVersionsKeptFree)
    throw Error("by this controller's clock, too many years have passed since the map began");
  return highest + kVersionMargin;
}

Draft DraftRestored(const pb::Head& saved, const Remains& remains, const RestoreParts& parts,
                    pb::RestoreReply& reply) {
  Archive& archive = parts.archive;
  Draft draft{.head = saved};
  draft.head.set_version(HighestPossibleVersion(saved, remains, parts));
  if (!saved.has_summary()) *draft.head.mutable_summary() = SummarizeMap(ReadNewestMap(archive, saved));
  draft.head.set_format(kHeadFormat);
  draft.head.set_lineage(DrawLineage());
  draft.head.set_term(NextTerm(std::max({saved.term(), remains.head.term(), parts.known.term}), parts.clock));
  *draft.head.mutable_written() = TimeUtil::MicrosecondsToTimestamp(parts.clock.Now());
  reply.set_catalog_lost(
      !RecoverSettings(remains.settings, archive, ReadCatalog(archive, saved.settings().catalog()), draft));
  // Written again, so that no replica takes them for unused before the head has moved.
  for (const std::string& id : WorkingBlobsOf(saved)) draft.blobs.push_back(archive.Read(id));
  AppendRelease(pb::VersionSummary(), {}, draft);
  reply.set_replaced(true);
  reply.set_restored_version(saved.version());
  reply.set_version(draft.head.version());
  return draft;
}

}  // namespace

pb::RestoreReply RestoreBackup(const pb::RestoreRequest& request, const RestoreParts& parts) {
  const pb::Head& backup = request.head();
  CheckFormat(backup);
  if (request.has_head() && (!backup.has_map() || !backup.has_settings()))
    throw Error("the backup has no map");
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    Remains remains = Survey(parts);
    const bool keeps_map = KeepsOwnMap(request, remains, parts.archive);
    if (keeps_map && backup.settings().origin() == remains.settings.origin() &&
        !Includes(remains.settings, backup.settings())) {
      remains.settings = Join(remains.settings, backup.settings());
      remains.sound = false;
    }
    pb::Head saved = keeps_map ? remains.head : backup;
    const bool losses_differ = ReviewLosses(backup, saved, parts.archive);
    pb::RestoreReply reply;
    reply.set_version(remains.head.version());
    reply.set_files_lost(saved.given_up_size());
    if (keeps_map && remains.sound && !losses_differ) return reply;
    Draft draft = DraftRestored(saved, remains, parts, reply);
    parts.archive.Write(std::move(draft.blobs));
    if (parts.registry.Overthrow(remains.etcd, draft.head)) return reply;
  }
  throw Unavailable("the cluster kept changing during the restore");
}

pb::RestoreReply StartAfresh(const pb::AfreshRequest& request, const Founding& founding,
                             const RestoreParts& parts) {
  const Remains remains = Survey(parts);
  if (remains.sound)
    throw Error("the cluster has its map, at version {}, so nothing was changed", remains.head.version());
  Draft draft = DraftFounding(founding);
  draft.head.set_format(kHeadFormat);
  draft.head.set_term(NextTerm(std::max(remains.head.term(), parts.known.term), parts.clock));
  draft.head.set_version(std::max({remains.head.version(), parts.known.version, request.after_version()}));
  if (remains.settings.has_settings()) draft.head.mutable_settings()->set_origin(remains.settings.origin());
  pb::RestoreReply reply;
  reply.set_catalog_lost(
      !RecoverSettings(remains.settings, parts.archive, MergeCatalog({}, founding.catalog), draft));
  parts.archive.Write(std::move(draft.blobs));
  if (!parts.registry.Overthrow(remains.etcd, draft.head)) throw Unavailable("the cluster changed meanwhile");
  reply.set_replaced(true);
  reply.set_version(draft.head.version() + 1);
  return reply;
}

}  // namespace ripplemap::controller
