#include "roles/controller/server/restore.h"

#include <google/protobuf/util/time_util.h>

#include <algorithm>

#include "questions/source/map_summary.h"
#include "roles/controller/leader/publisher.h"
#include "roles/controller/registry/settings.h"

namespace ripplemap::controller {
namespace {

using google::protobuf::util::TimeUtil;

// If all else is lost, only the time since the backup bounds how many versions followed it. A leader
// publishes at most one a second; the margin is for wrong clocks and for changes of leader.
constexpr int64_t kVersionsPerSecond = 2;
constexpr int64_t kVersionMargin = 1000;
constexpr int kAttempts = 5;

// The newest that etcd or any replica knows of. Every replica must answer.
pb::Head NewestHead(const Snapshot& snapshot, Archive& archive) {
  pb::Head newest = snapshot.head.value;
  const auto records = archive.Survey();
  for (size_t i = 0; i < records.size(); ++i) {
    const auto& record = records[i];
    if (!record)
      throw Unavailable("this needs every controller, and {} is out of reach", archive.members()[i].name);
    if (IsOlder(newest, record->newest())) newest = record->newest();
  }
  if (snapshot.settings.value.settings().revision() > newest.settings().settings().revision()) {
    *newest.mutable_settings() = snapshot.settings.value;
  }
  return newest;
}

bool CanLeadFrom(const pb::Head& head, Archive& archive) {
  try {
    for (const std::string& id : WorkingBlobsOf(head)) archive.Read(id);
    ReadNewestMap(archive, head);
    return head.term() > 0;
  } catch (const BlobLost&) {
    return false;
  }
}

bool NeedsRestoring(const pb::RestoreRequest& request, const pb::Head& current, Archive& archive) {
  if (!CanLeadFrom(current, archive)) return true;
  try {
    if (History(archive).HasRelease(current, request.head().release())) return false;
  } catch (const BlobLost&) {
    return true;
  }
  const int edges = ReadNewestMap(archive, current).edges_size();
  if (edges > 0 && !request.replace())
    throw Error("the cluster has a map of its own, with {} edges; add --replace to discard it", edges);
  return true;
}

// The backup's IDs, with the cluster's present catalog and policy if it still has them.
void MergeSettings(const pb::Head& current, Archive& archive, Draft& draft) {
  pb::StoredSettings& stored = *draft.head.mutable_settings();
  pb::Catalog catalog = ReadCatalog(archive, stored.catalog());
  const pb::Settings& present = current.settings().settings();
  try {
    if (current.has_settings())
      catalog = MergeCatalog(catalog, ReadCatalog(archive, current.settings().catalog()));
  } catch (const BlobLost&) {
    catalog.set_version(catalog.version() + 1);
  }
  catalog.set_version(std::max(catalog.version(), present.catalog_version() + 1));
  pb::Settings& settings = *stored.mutable_settings();
  settings.mutable_policy()->MergeFrom(present.policy());
  settings.set_revision(std::max(settings.revision(), present.revision()));
  draft.blobs.push_back(SetCatalog(catalog, stored));
}

Draft DraftRestored(const pb::Head& backup, const pb::Head& current, Archive& archive, const Clock& clock) {
  Draft draft{.head = backup};
  const int64_t age = std::max<int64_t>(0, clock.Now() / kSecond - backup.written().seconds());
  draft.head.set_version(std::max<int64_t>(current.version(), backup.version() + age * kVersionsPerSecond) +
                         kVersionMargin);
  if (!backup.has_summary()) *draft.head.mutable_summary() = SummarizeMap(ReadNewestMap(archive, backup));
  draft.head.set_format(kHeadFormat);
  draft.head.set_lineage(DrawLineage());
  draft.head.set_term(NextTerm(std::max(backup.term(), current.term()), clock));
  *draft.head.mutable_written() = TimeUtil::MicrosecondsToTimestamp(clock.Now());
  MergeSettings(current, archive, draft);
  // Written again, so that no replica takes them for unused before the head has moved.
  for (const std::string& id : WorkingBlobsOf(backup)) draft.blobs.push_back(archive.Read(id));
  AppendRelease(pb::VersionSummary(), {}, draft);
  return draft;
}

}  // namespace

pb::RestoreReply RestoreBackup(const pb::RestoreRequest& request, Registry& registry, Archive& archive,
                               const Clock& clock) {
  CheckFormat(request.head());
  if (!request.head().has_map() || !request.head().has_settings()) throw Error("the backup has no map");
  pb::RestoreReply reply;
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    const Snapshot snapshot = registry.Read();
    const pb::Head current = NewestHead(snapshot, archive);
    reply.set_version(current.version());
    if (!NeedsRestoring(request, current, archive)) return reply;
    Draft draft = DraftRestored(request.head(), current, archive, clock);
    archive.Write(std::move(draft.blobs));
    if (!registry.Overthrow(snapshot, draft.head)) continue;
    reply.set_replaced(true);
    reply.set_version(draft.head.version());
    return reply;
  }
  throw Unavailable("the cluster kept changing during the restore");
}

pb::RestoreReply StartAfresh(const pb::AfreshRequest& request, const Founding& founding, Registry& registry,
                             Archive& archive, const Clock& clock) {
  const Snapshot snapshot = registry.Read();
  const pb::Head current = NewestHead(snapshot, archive);
  if (CanLeadFrom(current, archive))
    throw Error("the cluster has its map, at version {}, so nothing was changed", current.version());
  Draft draft = DraftFounding(founding);
  draft.head.set_format(kHeadFormat);
  draft.head.set_term(NextTerm(current.term(), clock));
  draft.head.set_version(std::max(current.version(), request.after_version()));
  const pb::Settings& present = current.settings().settings();
  pb::Settings& settings = *draft.head.mutable_settings()->mutable_settings();
  *settings.mutable_policy() = present.policy();
  // Above any revision of the lost settings, so that no request that was meant for them can succeed.
  settings.set_revision(std::max(present.revision() + 1, draft.head.term()));
  archive.Write(std::move(draft.blobs));
  if (!registry.Overthrow(snapshot, draft.head)) throw Unavailable("the cluster changed meanwhile");
  pb::RestoreReply reply;
  reply.set_replaced(true);
  reply.set_version(draft.head.version() + 1);
  return reply;
}

}  // namespace ripplemap::controller
