#include "roles/controller/server/controller.h"

#include "plumbing/base/log.h"
#include "plumbing/rpc/rpc.h"
#include "questions/source/map_summary.h"
#include "roles/controller/archive/rate_writer.h"
#include "roles/controller/leader/earlier_catalogs.h"
#include "roles/controller/registry/settings.h"
#include "roles/controller/server/current.h"
#include "roles/controller/server/gather_health.h"

namespace ripplemap::controller {
namespace {

constexpr Micros kKeeperPause = 250 * kMillisecond;
constexpr Micros kLeaderTimeout = 2 * kSecond;
constexpr const char* kSettingsInDoubt = "too few controllers can confirm the last change of the settings";

LeaderParts WithLinks(const Controller::Parts& parts, std::shared_ptr<ShardLink> own,
                      SettingsEditor& editor) {
  LeaderParts leader = parts.leader;
  leader.amend_catalog = [&editor](const auto& edit) { editor.Amend(edit); };
  for (const auto& [name, channel] : parts.peers) leader.links[name] = RemoteShards(channel);
  leader.links[parts.name] = std::move(own);
  return leader;
}

// The commands that a restore brings back are new to the controllers, and must seem older than the next.
pb::RestoreReply Spread(pb::RestoreReply reply) {
  if (reply.replaced()) SleepFor(kCommandSpread);
  return reply;
}

// Those that the replica had before the settings were read, and that they have yet to take in.
void AddPauses(const pb::ReplicaRecord& record, pb::StoredSettings& stored) {
  std::vector<pb::PauseFlag> pauses;
  GatherPauses(record.pauses(), NewestSettings(record), stored, pauses);
  for (const pb::PauseFlag& pause : pauses) {
    if (HasTaken(stored, pause)) continue;
    NoteTaken(pause, stored);
    stored.mutable_settings()->mutable_policy()->set_paused(true);
  }
}

bool HeadLacksOnlyPauses(const Snapshot& snapshot) {
  return std::ranges::all_of(snapshot.settings.value.commands(), [&](const Command& command) {
    return command.revision() <= snapshot.head.value.settings().settings().revision() || OnlyPauses(command);
  });
}

}  // namespace

Controller::Controller(Parts parts)
    : parts_(std::move(parts)),
      registry_(parts_.leader.registry),
      archive_(parts_.leader.archive),
      editor_(registry_, archive_,
              {.current = [this] { return Current(); },
               .announce =
                   [this](const pb::StoredSettings& stored, Micros patience) {
                     elector_.ages().Note(stored);
                     return elector_.witnesses().Announce(stored, patience);
                   },
               .agreed_time = [this] { return elector_.witnesses().clocks().Now(); },
               .own_settings = [this] { return NewestSettings(parts_.replica.Describe()); },
               .announce_pause =
                   [this](const pb::PauseFlag& pause, Micros patience) {
                     return elector_.witnesses().Announce(pause, patience);
                   }}),
      history_(archive_, &parts_.replica.disk()),
      maps_(archive_),
      keeper_(parts_.replica, archive_, history_, parts_.leader.clock),
      shards_(std::make_shared<LocalShards>(archive_, parts_.leader.clock, parts_.leader.metrics,
                                            parts_.own_traffic)),
      elector_(parts_.name, WithLinks(parts_, shards_, editor_)),
      keeper_thread_(kKeeperPause, [this](const std::stop_token&) { KeepReplica(); }) {
  elector_.ages().Note(NewestSettings(parts_.replica.Describe()));
}

Snapshot Controller::Explained(const std::function<Snapshot()>& read) {
  // First, so that nothing in it is newer than the read.
  const Precedent known = elector_.witnesses().Require();
  try {
    Snapshot snapshot = read();
    CheckNotBehind(snapshot, known);
    elector_.witnesses().NoteInForce(snapshot.head.value);
    return snapshot;
  } catch (const NotFounded& error) {
    const std::string failure = elector_.RecentFailure();
    if (failure.empty() && parts_.replica.Describe().newest().version() < known.version)
      CheckNotBehind({}, known);
    throw Unavailable("{}", failure.empty() ? error.what() : failure);
  }
}

Snapshot Controller::Current() {
  return Explained([&] { return ReadCurrent(registry_, parts_.replica); });
}

pb::StoredSettings Controller::LastSettings(Snapshot (Registry::*read)()) {
  try {
    Snapshot snapshot = (registry_.*read)();
    if (snapshot.settings.value.has_settings()) return std::move(snapshot.settings.value);
  } catch (const Unavailable& error) {
    LogDebug("the revision comes from this controller's disk", {{"cause", error.what()}});
  }
  return NewestSettings(parts_.replica.Describe());
}

uint64_t Controller::PeekRevision() { return LastSettings(&Registry::Peek).settings().revision(); }

pb::Revision Controller::GetRevision() { return elector_.ages().Note(LastSettings(&Registry::Read)); }

pb::Settings Controller::ChangeSettingsOn(const Basis& basis, const pb::SettingsChange& change) {
  pb::Settings changed = editor_.Change(basis, change);
  if (change.has_paused()) SleepFor(change.paused() ? kCommandSpread : 2 * kRevisionPoll);
  return changed;
}

pb::Head Controller::ConfirmedHead() {
  return Explained([&] { return ReadConfirmed(registry_, parts_.replica, archive_); }).head.value;
}

// The last controller left can still be backed up. A restore gives its settings a revision of their own.
pb::Head Controller::GetHead() {
  const pb::ReplicaRecord own = parts_.replica.Describe();
  Snapshot snapshot = Current();
  AddPauses(own, snapshot.settings.value);
  *snapshot.head.value.mutable_settings() = snapshot.settings.value;
  return snapshot.head.value;
}

std::shared_ptr<ServedMap> Controller::FindMap(uint32_t version) {
  // A numbered version that etcd has is the same whatever came after it.
  pb::Head head = version == kNewestVersion ? ConfirmedHead() : Current().head.value;
  if (version > head.version()) head = ConfirmedHead();
  if (!head.has_map()) throw NotFound("no version has been published yet");
  if (version == kNewestVersion || version == head.version()) return maps_.Get(head.map());
  const std::optional<pb::StoredMap> stored = history_.FindVersion(head, version);
  if (!stored && version < head.horizon().version())
    throw NotFound("version {} has expired; the oldest that is kept is {}", version,
                   head.horizon().version());
  if (!stored) throw NotFound("there is no version {}; the newest is {}", version, head.version());
  return maps_.Get(*stored);
}

std::shared_ptr<ServedMap> Controller::FindCurrentMap() {
  const pb::Head head = ConfirmedHead();
  return head.has_map() ? maps_.Get(CurrentMapAt(head, elector_.witnesses().clocks().Now()))
                        : FindMap(kNewestVersion);
}

std::shared_ptr<const pb::Map> Controller::GetMap(uint32_t version) { return FindMap(version)->Parsed(); }

pb::VersionList Controller::ListVersions(uint32_t before, uint32_t limit) {
  const pb::Head head = ConfirmedHead();
  pb::VersionList list = history_.ListVersions(head, before, limit);
  list.set_rates_id(RatesId(head, elector_.witnesses().clocks().Now()));
  return list;
}

std::vector<pb::TestRecord> Controller::GetTests(std::span<const std::string> experiments) {
  return history_.GetTests(ConfirmedHead(), experiments);
}

std::vector<pb::TestRecord> Controller::GetHistory(const std::string& from, const std::string& to) {
  return history_.GetHistory(ConfirmedHead(), from, to);
}

template <typename Reply>
Reply Controller::AskLeader(const Snapshot& snapshot, Reply (Leader::*here)() const,
                            LeaderCall<Reply> there) {
  if (snapshot.leader() == parts_.name) return (*leader().*here)();
  const auto peer = parts_.peers.find(snapshot.leader());
  if (peer == parts_.peers.end()) throw Unavailable("no controller leads");
  Reply reply;
  const grpc::Status status =
      (pb::Leader::Stub(peer->second->channel()).*there)(Within(kLeaderTimeout).get(), {}, &reply);
  if (!status.ok()) throw Unavailable("the leader, {}: {}", peer->first, status.error_message());
  return reply;
}

void Controller::DescribeControllers(std::span<const std::optional<pb::ReplicaRecord>> records,
                                     pb::ClusterStatus& status) {
  for (size_t i = 0; i < records.size(); ++i) {
    pb::ClusterStatus::Controller& controller = *status.add_controllers();
    controller.set_name(archive_.members()[i].name);
    controller.set_site(archive_.members()[i].site);
    if (const auto& record = records[i]) {
      controller.set_reachable(true);
      controller.set_version(record->published_version());
      for (const std::string& problem : record->problems())
        AddProblem("controller " + controller.name(), problem, status);
    } else {
      AddProblem("controller " + controller.name(), "out of reach", status);
    }
  }
  for (const auto& [part, problem] : Problems()) AddProblem("controller " + parts_.name, problem, status);
}

pb::ClusterStatus Controller::StatusWithoutLeader(const Snapshot& snapshot, const std::string& why) {
  pb::ClusterStatus status;
  // A leader that this controller can't ask may still be sending plans, for as long as etcd has its lease.
  const bool operator_paused = snapshot.settings.value.settings().policy().paused();
  const bool unknown = !operator_paused && !snapshot.leader().empty();
  if (operator_paused)
    AddProblem("all sites", "experiments paused: " + ReasonForPause(snapshot.settings.value), status);
  AddProblem("all sites", (unknown ? "can't tell whether experiments run: " : "experiments paused: ") + why,
             status);
  const std::string failure = elector_.RecentFailure();
  if (!failure.empty()) AddProblem("controller " + parts_.name, "could not lead: " + failure, status);
  pb::Catalog catalog;
  try {
    catalog = ReadCatalog(archive_, snapshot.settings.value.catalog());
  } catch (const Unavailable& error) {
    AddProblem("all hosts", fmt::format("unknown, for want of the catalog: {}", error.what()), status);
    return status;
  }
  DescribeSitesDirectly(parts_.leader.sites, Catalog(std::move(catalog)), status);
  for (pb::ClusterStatus::Site& site : *status.mutable_sites()) site.set_running_unknown(unknown);
  return status;
}

bool Controller::Secure(Snapshot& snapshot) {
  if (!SecureSettings(snapshot, archive_, editor_)) return false;
  const absl::MutexLock lock(&mutex_);
  if (!Includes(secured_, snapshot.settings.value)) secured_ = snapshot.settings.value;
  return true;
}

bool Controller::WasSecured(const pb::StoredSettings& settings) {
  const absl::MutexLock lock(&mutex_);
  return Includes(secured_, settings);
}

// It must answer while controllers are missing, so it heeds those in reach and needs no quorum.
pb::ClusterStatus Controller::GetStatus() {
  const auto records = archive_.Survey();  // first, so that nothing in them is newer than the read
  const pb::ReplicaRecord own = parts_.replica.Describe();
  Snapshot snapshot = Current();
  for (const auto& record : records) {
    if (record) CheckNotGoneBack(snapshot, *record);
  }
  const pb::StoredSettings newest = snapshot.settings.value;
  const bool lacks_only_pauses = HeadLacksOnlyPauses(snapshot);
  bool secured = false;
  try {
    secured = archive_.AreEnough(records) && Secure(snapshot);
  } catch (const Unavailable&) {
    if (elector_.RecentFailure().empty()) throw;  // or else the status must say why takeovers fail
  }
  // The head's settings are safe, but a reader may have been given later ones.
  const bool known = secured || Includes(snapshot.head.value.settings(), newest) || WasSecured(newest);
  snapshot.settings.value = newest;
  if (!known) FallBackOnHead(snapshot);
  AddPauses(own, snapshot.settings.value);
  const pb::Head& head = snapshot.head.value;
  pb::ClusterStatus status;
  try {
    status = AskLeader(snapshot, &Leader::GetStatus, &pb::Leader::Stub::GetStatus);
  } catch (const Unavailable& error) {
    status = StatusWithoutLeader(snapshot, error.what());
  }
  if (!archive_.AreEnough(records)) {
    AddProblem(
        "this status",
        fmt::format("unconfirmed: too few controllers are in reach to tell that version {} is the newest",
                    head.version()),
        status);
  } else if (!secured) {
    AddProblem("this status", fmt::format("unconfirmed: {}", kSettingsInDoubt), status);
  }
  for (const std::string& warning : ExpiryWarnings(parts_.certificates(), parts_.leader.clock.Now()))
    AddProblem("controller " + parts_.name, warning, status);
  status.set_leader(snapshot.leader());
  status.set_term(head.term());
  *status.mutable_evidence_saved() = head.written();
  *status.mutable_policy() = snapshot.settings.value.settings().policy();
  if (known) {
    status.set_settings_revision(snapshot.settings.value.settings().revision());
  } else if (!lacks_only_pauses) {
    status.mutable_policy()->clear_budget_ppm();
    AddProblem("budgets", "unknown, since the last change of the settings can't be confirmed just now",
               status);
  }
  DescribeControllers(records, status);
  try {
    *status.mutable_map() = maps_.Summary(head);
  } catch (const Unavailable& error) {
    *status.mutable_map() = head.summary();
    AddProblem("this status", fmt::format("may count unexplained flows twice: {}", error.what()), status);
  }
  return status;
}

pb::ExperimentList Controller::GetExperiments() {
  return AskLeader(Current(), &Leader::GetExperiments, &pb::Leader::Stub::GetExperiments);
}

pb::HealthCounts Controller::GetHealth(const pb::HealthRequest& request) {
  return GatherHealth(request, parts_.name, *shards_, parts_.peers);
}

pb::Settings Controller::GetSettings(const pb::SettingsRequest& request) {
  const pb::ReplicaRecord own = parts_.replica.Describe();
  Snapshot snapshot = Current();
  const bool head_will_do = request.earlier_will_do() && HeadLacksOnlyPauses(snapshot);
  if (!Secure(snapshot) && !head_will_do) throw Unavailable("{}", kSettingsInDoubt);
  AddPauses(own, snapshot.settings.value);
  return snapshot.settings.value.settings();
}

pb::StoredSettings Controller::SettingsWithSafeCatalog() {
  Snapshot snapshot = Current();
  pb::StoredSettings settings = snapshot.settings.value;
  if (settings.catalog() != snapshot.head.value.settings().catalog() && !Secure(snapshot))
    throw Unavailable("{}", kSettingsInDoubt);
  return settings;
}

pb::Catalog Controller::GetCatalog() { return ReadCatalog(archive_, SettingsWithSafeCatalog().catalog()); }

pb::CatalogList Controller::GetRecentCatalogs() {
  const pb::StoredSettings settings = SettingsWithSafeCatalog();
  const Catalog newest(ReadCatalog(archive_, settings.catalog()));
  pb::CatalogList list;
  for (pb::Catalog& earlier : ReadEarlierCatalogs(archive_, settings, newest, parts_.leader.clock.Now()))
    *list.add_catalogs() = std::move(earlier);
  *list.add_catalogs() = newest.data();
  return list;
}

RestoreParts Controller::PartsForRestore() {
  return {registry_, archive_, parts_.leader.clock, elector_.witnesses().Require(),
          [this](uint32_t version) { elector_.witnesses().Reserve(version, archive_); }};
}

pb::RestoreReply Controller::Restore(const pb::RestoreRequest& request) {
  RestoreParts parts = PartsForRestore();
  parts.recall_before = [this](const std::string& release) { return history_.RecallBefore(release); };
  parts.disk = &parts_.replica.disk();
  try {
    parts.founding = parts_.leader.found().catalog;
  } catch (const Error& error) {
    LogWarning("the restore can't compare with the config's catalog", {{"cause", error.what()}});
  }
  return Spread(RestoreBackup(request, parts));
}

pb::RestoreReply Controller::StartAfresh(const pb::AfreshRequest& request) {
  return Spread(controller::StartAfresh(request, parts_.leader.found(), PartsForRestore()));
}

void Controller::DeleteExpired() try {
  if (parts_.replica.Describe().newest().horizon().expired().empty()) return;
  if (const size_t files = reaper_.Step(ConfirmedHead()))
    LogInfo("deleted expired files", {{"files", files}});
} catch (const std::exception& error) {
  LogDebug("expired files stay for now", {{"cause", error.what()}});
}

void Controller::KeepReplica() {
  Metrics& metrics = parts_.leader.metrics;
  shards_->Sweep();
  try {
    const Snapshot snapshot =
        Explained([&] { return ReadCurrent(registry_, parts_.replica, &Registry::Peek); });
    const pb::Head& head = snapshot.head.value;
    metrics.Gauge("map_version", "The newest version in force").Set(head.version());
    ShowProgress(head.summary(), metrics);
    metrics.Gauge("head_written_timestamp_seconds", "When the evidence was last saved")
        .Set(static_cast<double>(head.written().seconds()));
    const Keeper::Progress progress = keeper_.Step(head, snapshot.settings.value);
    metrics.Counter("archive_fetched_total", "Blobs that were missing or damaged here, and were fetched")
        .Increment(static_cast<double>(progress.fetched));
    metrics.Gauge("archive_unchecked", "Blobs yet to be checked")
        .Set(static_cast<double>(progress.unchecked));
    metrics.SetProblem(kArchivePart, progress.problem);
  } catch (const std::exception& error) {
    metrics.SetProblem(kArchivePart, error.what());
  }
}

}  // namespace ripplemap::controller
