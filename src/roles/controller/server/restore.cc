#include "roles/controller/server/restore.h"

#include <google/protobuf/util/time_util.h>

#include <algorithm>
#include <limits>
#include <optional>
#include <set>

#include "questions/source/map_summary.h"
#include "roles/controller/archive/blob.h"
#include "roles/controller/archive/chain.h"
#include "roles/controller/registry/commands.h"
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
struct Remains : Estate {
  bool has_map = false;  // all that a leader needs of `head` is there
  bool sound = false;    // a leader can take over without an operator

  std::vector<pb::StoredSettings> AllSettings() const {
    std::vector<pb::StoredSettings> all = {settings};
    for (const pb::StoredSettings& stray : strays) {
      (stray.origin() == all[0].origin() && Includes(stray, all[0]) ? all[0] : all.emplace_back()) = stray;
    }
    return all;
  }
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
  Snapshot etcd = parts.registry.Read();
  Remains remains{Appraise(std::move(etcd), archive.Survey(), parts.known)};
  for (size_t i = 0; i < remains.records.size(); ++i) {
    if (!remains.records[i])
      throw Unavailable("this needs every controller, and {} is out of reach", archive.members()[i].name);
  }
  const pb::Head& head = remains.head;
  remains.has_map = head.term() > 0 && IsWhole([&] {
                      for (const std::string& id : WorkingBlobsOf(head)) archive.Read(id);
                      ReadNewestMap(archive, head);
                    });
  remains.sound = remains.has_map && WhyNotNewest(remains, parts.known, archive).empty() &&
                  IsWhole([&] { archive.Read(remains.settings.catalog()); });
  return remains;
}

// A history may take longer to read than a live cluster takes to move its head, so each is read only once.
struct Chains {
  Chain own;
  Chain backup;
};

// What the map has found out, or "".
std::string DescribeFindings(const pb::Map& map) {
  const int others = map.unresolved_size() + map.unexplained_size() + map.removed_size();
  if (map.edges().empty() && others == 0) return {};
  return fmt::format("{} edges and {} other calls", map.edges_size(), others);
}

// Whether to go on from the cluster's own map, and not from the backup's.
bool KeepsOwnMap(const pb::RestoreRequest& request, const Remains& remains, Archive& archive,
                 Chains& chains) {
  if (!request.has_head()) {
    if (remains.has_map && remains.head.has_map()) return true;
    throw Error("the controllers have no map left; name a backup, or run `ripplemap start-afresh`");
  }
  const pb::Head& backup = request.head();
  const pb::Head& own = remains.head;
  if (!remains.has_map) return false;
  const bool backup_is_later = backup.lineage() == own.lineage() && IsOlder(own, backup);
  const auto has_outlived = [](const pb::Head& later, const pb::Head& earlier) {
    return later.lineage() == earlier.lineage() && earlier.version() < later.horizon().version();
  };
  if (has_outlived(own, backup) || has_outlived(backup, own)) return !backup_is_later;
  if (!backup_is_later) {
    const Chain& chain = chains.own.Follow(own);
    const bool cut_short = backup.lineage() == own.lineage() && !chain.lost().empty();
    if (cut_short || chain.Reaches(backup.release())) return true;
  }
  const std::string findings = DescribeFindings(ReadNewestMap(archive, own));
  if (!findings.empty() && !request.replace() && !chains.backup.Follow(backup).Reaches(own.release()))
    throw Error("the cluster has a map of its own, with {}; add --replace to discard it", findings);
  return false;
}

// A file that no controller has would keep them unhealthy for ever, so it is given up. One that has turned up
// again is taken back. Returns whether either happened.
bool ReviewLosses(const pb::Head& backup, pb::Head& head, const Chain& chain, Archive& archive) {
  const auto losses = [](const pb::Head& of) { return std::set(of.given_up().begin(), of.given_up().end()); };
  const std::set<std::string> before = losses(head);
  std::set<std::string> doubted = losses(backup);
  doubted.insert(before.begin(), before.end());
  head.clear_bridges();
  for (const auto& [lost, earlier] : chain.lost()) {
    doubted.insert(lost);
    if (!earlier.empty()) (*head.mutable_bridges())[lost] = earlier;
  }
  head.clear_given_up();
  for (const std::string& id : doubted) {
    if (!IsWhole([&] { archive.Read(id); })) head.add_given_up(id);
  }
  return losses(head) != before;
}

// Counted from the first version too, so that all of a cluster's backups give about the same number at one
// time, and a second restore passes the first even if nothing remembers it.
uint32_t HighestPossibleVersion(const pb::Head& saved, const Chain& chain, const Remains& remains,
                                const RestoreParts& parts) {
  const Micros now = parts.clock.Now() + parts.known.latest_correction;
  const auto after = [&](uint32_t version, const google::protobuf::Timestamp& time) {
    return version + std::max<int64_t>(0, now / kSecond - time.seconds()) * kVersionsPerSecond;
  };
  int64_t highest = std::max<int64_t>(
      {remains.head.version(), parts.known.highest_version(), after(saved.version(), saved.written())});
  const pb::VersionSummary& first = chain.first_version();
  if (first.has_published()) highest = std::max(highest, after(first.version(), first.published()));
  if (highest > std::numeric_limits<uint32_t>::max() - kVersionsKeptFree)
    throw Error("by the cluster's clocks, too many years have passed since the map began");
  return highest + kVersionMargin;
}

uint64_t TermAfter(uint64_t term, const RestoreParts& parts) {
  return NextTerm(term, parts.clock.Now() + parts.known.latest_correction);
}

google::protobuf::Timestamp AgreedTime(const RestoreParts& parts) {
  return TimeUtil::MicrosecondsToTimestamp(parts.clock.Now() + parts.known.correction);
}

Draft DraftRestored(const pb::Head& saved, const Chain& chain, const Remains& remains,
                    const RestoreParts& parts, pb::RestoreReply& reply) {
  Archive& archive = parts.archive;
  Draft draft{.head = saved};
  draft.head.set_version(HighestPossibleVersion(saved, chain, remains, parts));
  if (!saved.has_summary()) *draft.head.mutable_summary() = SummarizeMap(ReadNewestMap(archive, saved));
  draft.head.set_format(kHeadFormat);
  draft.head.set_lineage(DrawLineage());
  if (!saved.map().has_unread_since()) *draft.head.mutable_map()->mutable_unread_since() = saved.written();
  draft.head.clear_lost_until_us();
  draft.head.set_term(TermAfter(std::max(saved.term(), remains.term), parts));
  *draft.head.mutable_written() = AgreedTime(parts);
  RecoverSettings(remains.AllSettings(), archive, ReadCatalog(archive, saved.settings().catalog()), draft,
                  reply, parts.founding);
  // Written again, so that no replica takes them for unused before the head has moved.
  for (const std::string& id : WorkingBlobsOf(saved)) draft.blobs.push_back(archive.Read(id));
  AppendRelease(pb::VersionSummary(), {}, draft);
  reply.set_replaced(true);
  reply.set_restored_version(saved.version());
  reply.set_version(draft.head.version());
  return draft;
}

// Fails if the cluster has moved on since the survey. Its leader's term may have ended even so, and it then
// stands still for the next attempt.
bool PutInForce(Draft& draft, const Remains& remains, const RestoreParts& parts) {
  pb::Head& head = draft.head;
  parts.archive.Write(std::move(draft.blobs));
  const auto has_passed = [&](const auto& record) { return record && TermOf(*record) >= head.term(); };
  if (std::ranges::any_of(parts.archive.Survey(), has_passed)) return false;
  const Estate now =
      EndEarlierTerms(head.term(), remains.etcd, parts.known, parts.archive, parts.clock).estate;
  if (IsOlder(remains.head, now.head) || IsLater(now.settings, remains.settings)) return false;
  TakePauses(now.pauses, *head.mutable_settings());
  head.mutable_settings()->set_term(head.term());
  Propose(head, {}, remains.etcd.head.value.version(), parts.archive, parts.reserve);
  Install(Registered<pb::Head>::Of(head), parts.registry, [](const Snapshot&) { return true; });
  return true;
}

}  // namespace

pb::RestoreReply RestoreBackup(const pb::RestoreRequest& request, const RestoreParts& parts) {
  const pb::Head& backup = request.head();
  CheckFormat(backup);
  if (request.has_head() && (!backup.has_map() || !backup.has_settings()))
    throw Error("the backup has no map");
  Chains chains{.own = Chain(parts.archive, parts.disk, parts.recall_before),
                .backup = Chain(parts.archive, parts.disk, parts.recall_before)};
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    Remains remains = Survey(parts);
    const bool keeps_map = KeepsOwnMap(request, remains, parts.archive, chains);
    const bool settings_went_back = keeps_map && backup.settings().origin() == remains.settings.origin() &&
                                    !Includes(remains.AllSettings()[0], backup.settings());
    if (settings_went_back) {
      remains.strays.push_back(backup.settings());
      remains.sound = false;
    }
    pb::Head saved = keeps_map ? remains.head : backup;
    const Chain& chain = (keeps_map ? chains.own : chains.backup).Follow(saved);
    const bool losses_differ = ReviewLosses(backup, saved, chain, parts.archive);
    pb::RestoreReply reply;
    reply.set_version(remains.head.version());
    reply.set_files_lost(saved.given_up_size());
    const bool went_back = remains.head.version() < request.after_version();
    if (keeps_map && remains.sound && !losses_differ && !went_back) return reply;
    RestoreParts told = parts;
    told.known.version = std::max(parts.known.version, request.after_version());
    Draft draft = DraftRestored(saved, chain, remains, told, reply);
    if (settings_went_back) PauseForLostSettings(draft, reply);
    if (PutInForce(draft, remains, parts)) return reply;
  }
  throw Unavailable("the cluster kept changing during the restore");
}

pb::RestoreReply StartAfresh(const pb::AfreshRequest& request, const Founding& founding,
                             const RestoreParts& parts) {
  const Remains remains = Survey(parts);
  if (remains.sound) {
    throw Error(
        "the cluster has its map, at version {}, so nothing was changed{}", remains.head.version(),
        remains.head.version() < request.after_version()
            ? "; if a command line has seen a higher one, run `ripplemap restore --without-backup` there"
            : "");
  }
  Draft draft = DraftFounding(founding);
  draft.head.set_format(kHeadFormat);
  draft.head.set_term(TermAfter(remains.term, parts));
  draft.head.set_version(
      std::max({remains.head.version(), parts.known.highest_version(), request.after_version()}));
  *draft.head.mutable_written() = AgreedTime(parts);
  draft.head.mutable_unread_since()->set_seconds(draft.head.written().seconds() - kDay / kSecond);
  if (remains.settings.has_settings()) draft.head.mutable_settings()->set_origin(remains.settings.origin());
  pb::RestoreReply reply;
  RecoverSettings(remains.AllSettings(), parts.archive, MergeCatalog({}, founding.catalog), draft, reply);
  if (!PutInForce(draft, remains, parts)) throw Unavailable("the cluster changed meanwhile");
  reply.set_replaced(true);
  reply.set_version(draft.head.version() + 1);
  return reply;
}

}  // namespace ripplemap::controller
