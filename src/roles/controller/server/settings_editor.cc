#include "roles/controller/server/settings_editor.h"

#include <absl/cleanup/cleanup.h>
#include <absl/random/random.h>
#include <google/protobuf/util/message_differencer.h>
#include <google/protobuf/util/time_util.h>

#include "plumbing/base/log.h"
#include "plumbing/pki/revocations.h"
#include "roles/controller/archive/release.h"
#include "roles/controller/members/adopter.h"
#include "roles/controller/registry/backing.h"
#include "roles/controller/registry/descent.h"
#include "roles/controller/registry/heirs.h"
#include "roles/controller/registry/settings.h"

namespace ripplemap::controller {
namespace {

constexpr int kAttempts = 50;
constexpr Micros kBackoffStep = 10 * kMillisecond;
constexpr Micros kWaitForCollectors = 2 * kSecond;
constexpr Micros kPausesWaitForCollectors = 500 * kMillisecond;
constexpr Micros kPausesLongestWait = 15 * kSecond;  // clients give up on a call after 20 s

bool HaveSameEffect(const pb::Settings& a, const pb::Settings& b) {
  return google::protobuf::util::MessageDifferencer::Equals(a.policy(), b.policy()) &&
         a.false_rate() == b.false_rate() && a.catalog_version() == b.catalog_version();
}

void RequireNoLaterResume(const pb::StoredSettings& stored, const Basis& basis) {
  Command command;
  command.set_pauses(true);
  if (basis.exact || !stored.settings().policy().paused()) RequireNothingUndone(stored, basis, command);
}

}  // namespace

SettingsEditor::SettingsEditor(Registry& registry, Archive& archive, Hooks hooks)
    : registry_(registry), archive_(archive), hooks_(std::move(hooks)) {}

pb::StoredSettings SettingsEditor::Edit(const Basis& basis, const Command& command,
                                        const std::function<void(pb::StoredSettings&)>& edit) {
  for (int attempt = 1; attempt <= kAttempts; ++attempt) {
    const Standings standings = archive_.Consult();
    const Snapshot snapshot = hooks_.current();
    RequireBacking(standings, snapshot);
    pb::StoredSettings before = snapshot.settings.value;
    if (TakePauses(PausesIn(standings, before), before)) {
      registry_.ChangeSettings(snapshot.settings, before);
      continue;
    }
    if (WasCarriedOut(before, basis)) return Confirm(before);
    pb::StoredSettings after = before;
    edit(after);
    try {
      RequireNothingUndone(before, basis, command);
    } catch (const Outdated&) {
      if (basis.exact || !HaveSameEffect(before.settings(), after.settings())) throw;
      return Confirm(before);  // someone else has just done the same
    }
    NoteCommand(before, basis, command, after);
    if (pauses_ == 0 && registry_.ChangeSettings(snapshot.settings, after)) return Confirm(after);
    hooks_.sleep(absl::Uniform<Micros>(absl::BitGen(), 0, attempt * kBackoffStep));
  }
  throw Unavailable("others kept changing the settings");
}

// A third copy tells a new leader of the change even if one replica is down, and the other's disk is old.
void SettingsEditor::CopyAgain(const pb::StoredSettings& stored) {
  if (hooks_.announce(stored, kWaitForCollectors)) return;
  pb::Motion motion;
  *motion.mutable_settings() = stored;
  archive_.AgreeEverywhere(motion);
}

pb::StoredSettings SettingsEditor::Confirm(const pb::StoredSettings& stored) {
  pb::Motion motion;
  *motion.mutable_settings() = stored;
  archive_.Agree(motion);
  CopyAgain(stored);
  return stored;
}

std::optional<pb::StoredSettings> SettingsEditor::PauseInEtcd(const Basis& basis,
                                                              const pb::PauseFlag& pause) try {
  ++pauses_;
  const absl::Cleanup done = [&] { --pauses_; };
  for (int attempt = 1; attempt <= kAttempts; ++attempt) {
    const Snapshot snapshot = registry_.Read();
    pb::StoredSettings stored = snapshot.settings.value;
    if (!stored.has_settings()) break;
    if (HasTaken(stored, pause)) return stored;
    RequireNoLaterResume(stored, basis);
    TakePauses({&pause, 1}, stored);
    if (registry_.ChangeSettings(snapshot.settings, stored)) return stored;
  }
  return std::nullopt;
} catch (const Outdated&) {
  throw;
} catch (const Unavailable& error) {
  LogWarning("a pause goes to the controllers alone", {{"cause", error.what()}});
  return std::nullopt;
}

// It needs a third copy for the same reason as a change does. It acts meanwhile, so slow collectors are
// waited for if no other copy can be made.
pb::Settings SettingsEditor::Pause(const Basis& basis) {
  pb::Motion motion;
  pb::PauseFlag& pause = *motion.add_pauses();
  pause.set_id(basis.command != 0 ? basis.command : absl::Uniform<uint64_t>(absl::BitGen()));
  pb::Settings paused = MakePauseSafe(basis, motion);
  try {
    if (!hooks_.announce_pause(pause, kPausesWaitForCollectors)) archive_.AgreeEverywhere(motion);
  } catch (const Unavailable& error) {
    if (hooks_.announce_pause(pause, kPausesLongestWait)) return paused;
    throw Unavailable("the pause acts, but has only two copies: {}", error.what());
  }
  return paused;
}

// The flag alone makes it last, and stops any leader. etcd only orders it among the resumes.
pb::Settings SettingsEditor::MakePauseSafe(const Basis& basis, const pb::Motion& motion) {
  const pb::PauseFlag& pause = motion.pauses(0);
  const std::optional<pb::StoredSettings> stored = PauseInEtcd(basis, pause);
  if (stored) {
    pb::Motion both = motion;
    *both.mutable_settings() = *stored;
    try {
      archive_.Agree(both);
      return stored->settings();
    } catch (const Unavailable& error) {
      LogDebug("a pause is confirmed without a revision, if at all", {{"cause", error.what()}});
    }
  } else if (const pb::StoredSettings own = hooks_.own_settings(); !HasTaken(own, pause)) {
    RequireNoLaterResume(own, basis);
  }
  try {
    archive_.Agree(motion);
  } catch (const Unavailable& error) {
    throw Unavailable("the pause may not outlive a crash: {}", error.what());
  }
  pb::Settings paused;
  paused.mutable_policy()->set_paused(true);
  return paused;
}

pb::Settings SettingsEditor::Change(const Basis& basis, const pb::SettingsChange& change) {
  const Command command = CommandFor(change);
  if (OnlyPauses(command) && change.retire_hosts().empty()) return Pause(basis);
  std::string catalog_id;
  std::optional<Catalog> catalog(std::in_place, pb::Catalog());
  const pb::StoredSettings changed = Edit(basis, command, [&](pb::StoredSettings& stored) {
    if ((command.has_budget() || change.has_test()) && stored.catalog() != catalog_id) {
      catalog.emplace(ReadCatalog(archive_, stored.catalog()));
      catalog_id = stored.catalog();
    }
    ApplyChange(change, *catalog, *stored.mutable_settings());
    if (change.has_test())
      AskForTest(change.test(), *catalog, hooks_.agreed_time(), *stored.mutable_settings()->mutable_policy());
    if (change.retire_hosts().empty()) return;
    const pb::Catalog without_them = AmendIn(stored, [&](pb::Catalog& amended) {
      for (const std::string& host : change.retire_hosts()) RetireHost(host, amended);
    });
    NoteOrder(without_them, stored);
  });
  return changed.settings();
}

pb::Catalog SettingsEditor::AmendIn(pb::StoredSettings& stored,
                                    const std::function<void(pb::Catalog&)>& edit) {
  const pb::Catalog current = ReadCatalog(archive_, stored.catalog());
  pb::Catalog amended = current;
  edit(amended);
  if (google::protobuf::util::MessageDifferencer::Equals(amended, current)) return amended;
  amended = NextVersion(current, ListedCatalog(amended).data());
  *amended.mutable_applied() =
      google::protobuf::util::TimeUtil::MicrosecondsToTimestamp(hooks_.agreed_time());
  archive_.Write({SetCatalog(amended, stored)});
  return amended;
}

pb::Catalog SettingsEditor::Amend(const std::function<void(pb::Catalog&)>& edit) {
  pb::Catalog amended;
  Edit({}, Command(), [&](pb::StoredSettings& stored) { amended = AmendIn(stored, edit); });
  return amended;
}

void SettingsEditor::Revoke(const RevocationList& revocations) {
  Edit({}, Command(),
       [&](pb::StoredSettings& stored) { JoinRevocations(revocations, *stored.mutable_revocations()); });
}

pb::Catalog SettingsEditor::Apply(const Basis& basis, const pb::Catalog& wanted) {
  std::string current_id;
  pb::Catalog current;
  pb::Catalog merged;
  std::optional<std::string> merged_id;  // once it is stored
  const pb::StoredSettings changed = Edit(basis, CatalogCommand(), [&](pb::StoredSettings& stored) {
    if (stored.catalog() != current_id) {
      current = ReadCatalog(archive_, stored.catalog());
      merged = MergeCatalog(current, wanted);
      current_id = stored.catalog();
      merged_id.reset();
    }
    if (merged.version() == current.version()) return;
    Bequeath(current, merged, basis.bequests, stored);
    if (merged_id) {
      PointAtCatalog(*merged_id, merged.version(), stored);
    } else {
      *merged.mutable_applied() =
          google::protobuf::util::TimeUtil::MicrosecondsToTimestamp(hooks_.agreed_time());
      archive_.Write({SetCatalog(merged, stored)});
      merged_id = stored.catalog();
    }
    NoteOrder(merged, stored);
  });
  return changed.catalog() == merged_id ? merged : ReadCatalog(archive_, changed.catalog());
}

}  // namespace ripplemap::controller
