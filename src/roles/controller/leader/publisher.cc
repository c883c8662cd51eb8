#include "roles/controller/leader/publisher.h"

#include <google/protobuf/util/time_util.h>

#include <algorithm>

#include "plumbing/base/log.h"
#include "questions/source/map_summary.h"
#include "questions/source/packing.h"
#include "roles/controller/archive/blob.h"
#include "roles/controller/registry/forks.h"

namespace ripplemap::controller {
namespace {

// Enough for etcd to elect a leader of its own.
constexpr int kHeadAttempts = 8;
constexpr Micros kPauseBetweenAttempts = 250 * kMillisecond;

void Stamp(Micros now, pb::Head& head) {
  head.set_format(kHeadFormat);
  head.set_sequence(head.sequence() + 1);
  *head.mutable_written() = google::protobuf::util::TimeUtil::MicrosecondsToTimestamp(now);
}

}  // namespace

uint64_t NextTerm(uint64_t term, Micros now) { return std::max<uint64_t>(term + 1, now / kSecond); }

void Publisher::TakeOver(const std::function<Founding()>& found, const Precedent& known) {
  const Snapshot before = registry_.Read();
  const auto answers = archive_.SurveyEnough();
  std::vector<pb::ReplicaRecord> records;
  for (const auto& answer : answers) {
    if (answer) records.push_back(*answer);
  }
  if (!before.head.exists() && records.size() < archive_.members().size()) {
    throw Unavailable("etcd is empty, and a controller that is out of reach may hold the map");
  }
  uint64_t term = before.head.value.term();
  for (const pb::ReplicaRecord& record : records) term = std::max(term, record.newest().term());

  Draft draft;
  if (term == 0) {
    draft = DraftFounding(found());
  } else {
    Inherit(records, before.head.value, draft);
  }
  if (term > 0 || known.version > 0) {
    const std::string doubt = WhyNotNewest(draft.head, before, known, archive_, answers);
    if (!doubt.empty()) throw Unavailable("{}", doubt);
  }
  if (!draft.blobs.empty()) archive_.Write(std::move(draft.blobs));
  const Micros time = clock_.Now() + known.correction;
  draft.head.set_term(NextTerm(std::max(term, known.term), time));
  Stamp(time, draft.head);
  Install(draft.head, before.head, known);
}

// Any controller may change the settings meanwhile, and that is no reason to give up the lead.
void Publisher::Install(const pb::Head& drafted, const Registered<pb::Head>& replaced,
                        const Precedent& known) {
  constexpr int kMostTries = 100;
  for (int i = 0; i < kMostTries; ++i) {
    const Snapshot now = registry_.Read();
    if (now.leader_token != claim_.token || now.head.bytes != replaced.bytes) break;
    pb::Head head = drafted;
    const bool forked = HaveForked(head.settings(), now.settings.value);
    *head.mutable_settings() = Join(head.settings(), now.settings.value);
    if (forked) Renumber(*head.mutable_settings());
    AdoptSettings(known, head);
    CarryJoinedBudgets(archive_, *head.mutable_settings());
    if (now.early_pause) AddEarlyPause(*head.mutable_settings());
    head_ = Registered<pb::Head>::Of(head);
    if (registry_.Install(now, head_)) return;
  }
  throw Unavailable("etcd changed during the takeover");
}

// A change that only etcd's lost disks and the collectors had.
void Publisher::AdoptSettings(const Precedent& known, pb::Head& head) {
  if (Includes(head.settings(), *known.settings)) return;
  if (known.settings->origin() != head.settings().origin())
    throw Unavailable("the collectors have the settings of an earlier cluster; run `ripplemap restore`");
  *head.mutable_settings() = LaterSettings(head.settings(), known);
  archive_.Write({archive_.Read(head.settings().catalog())});
}

// A replica's head is newer than etcd's if its leader failed just before moving the head, or if etcd has been
// restored. Either way it descends from etcd's, so it is safe to carry on from, and in the second case a
// must.
void Publisher::Inherit(const std::vector<pb::ReplicaRecord>& records, const pb::Head& in_etcd,
                        Draft& draft) {
  pb::Head newest = in_etcd;
  uint32_t published = 0;
  for (const pb::ReplicaRecord& record : records) {
    if (IsOlder(newest, record.newest())) newest = record.newest();
    published = std::max(published, record.published_version());
  }
  if (!IsOlder(in_etcd, newest)) return Load(in_etcd, /*known_safe=*/true, draft);
  try {
    Load(newest, /*known_safe=*/false, draft);
  } catch (const Unavailable& error) {
    const bool never_in_force = newest.term() == in_etcd.term() &&
                                newest.sequence() == in_etcd.sequence() + 1 && published <= in_etcd.version();
    if (!never_in_force) throw;
    LogWarning("passing over an unfinished head", {{"error", error.what()}});
    draft = {};
    Load(in_etcd, /*known_safe=*/true, draft);
  }
}

void Publisher::Load(const pb::Head& head, bool known_safe, Draft& draft) {
  CheckFormat(head);
  draft.head = head;
  std::vector<std::string> ids = WorkingBlobsOf(head);
  if (!head.release().empty()) {
    std::ranges::copy(BlobsOf(ReadRelease(archive_, head.release())), std::back_inserter(ids));
    ids.push_back(head.release());
  }
  for (const std::string& id : ids) {
    pb::Blob blob = archive_.Read(id);
    if (!known_safe) draft.blobs.push_back(std::move(blob));
  }
}

pb::SavedSpans Publisher::ReadSavedSpans() const {
  if (head().saved_spans().empty()) return {};
  return UnpackMessage<pb::SavedSpans>(archive_.Read(head().saved_spans()).data());
}

// A catalog's own blob is deleted in time, so versions share a copy that is kept like a map.
void Publisher::AssembleMap(Draft& draft) {
  pb::Head& head = draft.head;
  const std::string& catalog = head.settings().catalog();
  pb::StoredMap map;
  map.set_catalog(fmt::format("{}{}", kMapBlob, catalog.substr(kCatalogBlob.size())));
  uint32_t services = head.summary().services();
  if (map.catalog() != head.map().catalog()) {
    pb::Blob& copy = draft.blobs.emplace_back(archive_.Read(catalog));
    copy.set_id(map.catalog());
    services = std::ranges::count(UnpackMessage<pb::Catalog>(copy.data()).services(), false,
                                  &pb::Catalog::Service::retired);
  }
  head.clear_summary();
  for (const pb::SavedShard& shard : head.shards()) {
    *map.add_parts() = shard.map();
    AddSummary(shard.summary(), *head.mutable_summary());
  }
  head.mutable_summary()->set_services(services);
  *head.mutable_map() = std::move(map);
}

void Publisher::Publish(Edition edition) {
  Draft draft{.head = head_.value};
  Stamp(edition.time, draft.head);
  *draft.head.mutable_settings() = std::move(edition.settings);
  draft.head.clear_state();
  draft.head.clear_state_catalog();
  draft.head.mutable_shards()->Assign(edition.shards.begin(), edition.shards.end());
  draft.head.mutable_exempt_addresses()->Assign(edition.exempt_addresses.begin(),
                                                edition.exempt_addresses.end());
  pb::SavedSpans saved;
  saved.mutable_spans()->Assign(edition.saved_spans.begin(), edition.saved_spans.end());
  saved.mutable_unread_pasts()->Assign(edition.unread_pasts.begin(), edition.unread_pasts.end());
  saved.mutable_swept_at_us()->Assign(edition.swept_at.begin(), edition.swept_at.end());
  draft.head.set_saved_spans(draft.blobs.emplace_back(MakeBlob(kStateBlob, saved.SerializeAsString())).id());
  if (edition.changes) AssembleMap(draft);
  if (edition.changes && head().has_map() && head().shards_size() != draft.head.shards_size()) {
    // Shards of a new split have no earlier parts to compare theirs with.
    pb::StoredMap parts = draft.head.map();
    parts.set_catalog(draft.head.settings().catalog());
    edition.changes = CompareEdges(ReadNewestMap(archive_, head()), ReadMap(archive_, parts));
  }
  if (edition.changes || !edition.packs.empty())
    AppendRelease(edition.changes, std::move(edition.packs), draft);

  pb::ReplicaRecord proposal;
  *proposal.mutable_newest() = draft.head;
  proposal.set_published_version(head_.value.version());
  archive_.Write(std::move(draft.blobs), proposal);
  MoveHead(Registered<pb::Head>::Of(draft.head));
}

// An attempt that gets no answer may have worked, and the next one then finds its own head in force.
void Publisher::MoveHead(const Registered<pb::Head>& next) {
  bool moved = false;
  for (int attempt = 1;; ++attempt) {
    try {
      moved = registry_.MoveHead(claim_, head_, next) || registry_.Read().head.bytes == next.bytes;
      break;
    } catch (const Unavailable&) {
      if (attempt == kHeadAttempts) throw;
      SleepFor(kPauseBetweenAttempts);
    }
  }
  if (!moved) throw Unavailable("deposed: etcd has another leader or another head");
  head_ = next;
}

}  // namespace ripplemap::controller
