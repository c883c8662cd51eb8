#include "roles/controller/leader/publisher.h"

#include <google/protobuf/util/time_util.h>

#include <algorithm>
#include <array>

#include "plumbing/base/log.h"
#include "plumbing/pki/revocations.h"
#include "questions/source/map_summary.h"
#include "questions/source/packing.h"
#include "roles/controller/archive/blob.h"
#include "roles/controller/registry/commands.h"
#include "roles/controller/registry/settings.h"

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

// Rates move between versions, and the proved share of the traffic with them.
void FollowRates(pb::Head& head) {
  pb::ClusterStatus::MapSummary now;
  for (const pb::SavedShard& shard : head.shards()) AddSummary(shard.summary(), now);
  pb::ClusterStatus::MapSummary& summary = *head.mutable_summary();
  summary.set_requests_per_s(now.requests_per_s());
  summary.clear_proved_share();
  if (now.has_proved_share()) summary.set_proved_share(now.proved_share());
}

}  // namespace

// It plans first, so that a takeover which can't succeed ends nobody's term.
void Publisher::TakeOver(const std::function<Founding()>& found, const Precedent& known) {
  const auto leads = [&](const Snapshot& snapshot) { return snapshot.leader_token == claim_.token; };
  const Snapshot before = registry_.Read();
  if (!leads(before)) throw Unavailable("deposed: etcd changed before the takeover");
  const Estate surveyed = Appraise(before, archive_.SurveyEnough(), known);
  Draft draft = Plan(surveyed, found, known);

  const Micros time = clock_.Now() + known.correction;
  const uint64_t term = NextTerm(surveyed.term, time);
  const Fence fence = EndEarlierTerms(term, before, known, archive_, clock_);
  last_renewed_at_ = fence.last_renewed_at;
  const Estate& estate = fence.estate;
  if (IsOlder(surveyed.head, estate.head)) draft = Plan(estate, found, known);
  if (draft.head.term() > 0) {
    Estate both = estate;  // another replica may have answered the survey, with a later head
    both.head = draft.head;
    Precedent heard = known;
    heard.witnesses_unheard =
        false;  // the plan has weighed that, with replicas that a promise doesn't wait for
    if (const std::string doubt = WhyNotNewest(both, heard, archive_); !doubt.empty())
      throw Unavailable("{}", doubt);
    AdoptSettings(estate, draft);
    if (MayLackASetting(estate, archive_)) draft.head.mutable_settings()->set_in_doubt(true);
  } else {
    draft.head.mutable_settings()->set_founded_term(term);
  }
  TakePauses(estate.pauses, *draft.head.mutable_settings());
  draft.head.set_term(term);
  draft.head.mutable_settings()->set_term(term);
  // A takeover brings no news, so it must not make a map that has stopped look fresh.
  const google::protobuf::Timestamp written = draft.head.written();
  Stamp(time, draft.head);
  if (written.seconds() != 0) *draft.head.mutable_written() = std::min(written, draft.head.written());

  Propose(draft.head, std::move(draft.blobs), before.head.value.version(), archive_, hooks_.reserve);
  head_ = Registered<pb::Head>::Of(draft.head);
  Install(head_, registry_, leads);
}

Draft Publisher::Plan(const Estate& estate, const std::function<Founding()>& found, const Precedent& known) {
  if (estate.head.term() == 0) {
    if (!std::ranges::all_of(estate.records, &Records::value_type::has_value))
      throw Unavailable("etcd is empty, and a controller that is out of reach may hold the map");
    Draft draft = DraftFounding(found());
    if (known.highest_version() == 0) return draft;
  }
  if (const std::string doubt = WhyNotNewest(estate, known, archive_); !doubt.empty())
    throw Unavailable("{}", doubt);
  archive_.Read(estate.settings.catalog());
  return Inherit(estate);
}

// A stray's budgets may go by other names, so an operator must check them.
void Publisher::AdoptSettings(const Estate& estate, Draft& draft) {
  pb::StoredSettings& stored = *draft.head.mutable_settings();
  if (estate.settings.catalog() != stored.catalog())
    draft.blobs.push_back(archive_.Read(estate.settings.catalog()));
  stored = estate.settings;
  for (const pb::StoredSettings& stray : estate.strays) {
    if (stray.commands().empty()) continue;
    pb::Settings& settings = *stored.mutable_settings();
    JoinRevocations(stray.revocations(), *stored.mutable_revocations());
    TightenPolicy(stray.settings().policy(), *settings.mutable_policy());
    settings.set_false_rate(std::min(settings.false_rate(), stray.settings().false_rate()));
    settings.set_revision(std::max(settings.revision(), stray.settings().revision()));
    TakePauses(std::array{PauseForStray(stray)}, stored);
  }
}

// A replica's head is newer than etcd's if its leader failed just before moving the head, or if etcd has been
// founded anew. Either way it descends from etcd's, so it is safe to carry on from, and in the second case a
// must.
Draft Publisher::Inherit(const Estate& estate) {
  const pb::Head& in_etcd = estate.etcd.head.value;
  const pb::Head& newest = estate.head;
  Draft draft;
  if (IsOlder(in_etcd, newest)) {
    try {
      Load(newest, /*known_safe=*/false, draft);
      return draft;
    } catch (const Unavailable& error) {
      const auto has_published_more = [&](const auto& record) {
        return record && record->published_version() > in_etcd.version();
      };
      const bool never_in_force = newest.term() == in_etcd.term() &&
                                  newest.sequence() == in_etcd.sequence() + 1 &&
                                  std::ranges::none_of(estate.records, has_published_more);
      if (!never_in_force) throw;
      LogWarning("passing over an unfinished head", {{"error", error.what()}});
      draft = {};
    }
  }
  Load(in_etcd, /*known_safe=*/true, draft);
  return draft;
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
  const Micros now = clock_.Steady();
  draft.head.set_ran_us(head().ran_us() + now - std::exchange(counted_until_, now));
  if (edition.history_days > 0) draft.head.set_history_days(edition.history_days);
  if (edition.horizon) *draft.head.mutable_horizon() = *std::move(edition.horizon);
  *draft.head.mutable_settings() = std::move(edition.settings);
  draft.head.clear_state();
  draft.head.clear_state_catalog();
  draft.head.mutable_shards()->Assign(edition.shards.begin(), edition.shards.end());
  draft.head.mutable_exempt_addresses()->Assign(edition.exempt_addresses.begin(),
                                                edition.exempt_addresses.end());
  draft.head.set_overruns(edition.overruns);
  pb::SavedSpans saved;
  saved.mutable_spans()->Assign(edition.saved_spans.begin(), edition.saved_spans.end());
  saved.mutable_unread_pasts()->Assign(edition.unread_pasts.begin(), edition.unread_pasts.end());
  edition.sweeps.Store(saved);
  draft.head.set_saved_spans(draft.blobs.emplace_back(MakeBlob(kStateBlob, saved.SerializeAsString())).id());
  FollowRates(draft.head);
  if (edition.changes) {
    AssembleMap(draft);
    draft.head.mutable_map()->mutable_leases()->Assign(edition.leases.begin(), edition.leases.end());
    std::ranges::move(edition.lease_blobs, std::back_inserter(draft.blobs));
  }
  if (edition.changes && head().has_unread_since()) {
    *draft.head.mutable_map()->mutable_unread_since() = head().unread_since();
    draft.head.clear_unread_since();
  }
  draft.head.set_lost_until_us(edition.lost_until);
  if (head().map().has_unread_since() && !edition.caught_up)
    *draft.head.mutable_map()->mutable_unread_since() = head().map().unread_since();
  if (edition.changes && head().has_map() && head().shards_size() != draft.head.shards_size()) {
    // Shards of a new split have no earlier parts to compare theirs with. The draft's other files are not yet
    // stored.
    pb::StoredMap parts;
    *parts.mutable_parts() = draft.head.map().parts();
    parts.set_catalog(draft.head.settings().catalog());
    edition.changes = CompareEdges(ReadNewestMap(archive_, head()), ReadMap(archive_, parts));
  }
  if (edition.changes || !edition.packs.empty())
    AppendRelease(edition.changes, std::move(edition.packs), draft);

  Propose(draft.head, std::move(draft.blobs), head_.value.version(), archive_, hooks_.reserve);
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
      hooks_.sleep(kPauseBetweenAttempts);
    }
  }
  if (!moved) throw Unavailable("deposed: etcd has another leader or another head");
  head_ = next;
}

}  // namespace ripplemap::controller
