#pragma once

#include <atomic>
#include <functional>
#include <optional>

#include "plumbing/base/clock.h"
#include "roles/controller/archive/archive.h"
#include "roles/controller/registry/commands.h"
#include "roles/controller/registry/registry.h"

namespace ripplemap::controller {

// Carries out operators' commands, as Control describes them. etcd orders a change, and it is confirmed once
// it is safe on the replicas. Thread-safe.
class SettingsEditor {
 public:
  struct Hooks {
    std::function<Snapshot()> current;  // reads etcd, and checks it against the collectors
    // Passes safe settings on to the collectors, and returns whether they have synced them in that time.
    std::function<bool(const pb::StoredSettings&, Micros patience)> announce;
    std::function<Micros()> agreed_time;  // the time of day, for dates
    std::function<void(Micros)> sleep = [](Micros time) { SleepFor(time); };
    // The newest on this controller's disk.
    std::function<pb::StoredSettings()> own_settings = [] { return pb::StoredSettings(); };
    // Like `announce`, for a safe pause.
    std::function<bool(const pb::PauseFlag&, Micros patience)> announce_pause = [](const auto&, Micros) {
      return false;
    };
  };

  // All must outlive the editor.
  SettingsEditor(Registry& registry, Archive& archive, Hooks hooks);

  pb::Settings Change(const Basis& basis, const pb::SettingsChange& change);
  pb::Catalog Apply(const Basis& basis, const pb::Catalog& wanted);
  void Revoke(const google::protobuf::RepeatedPtrField<pb::Revocation>& revocations);

  // Makes a version of what `edit` changes in the catalog in force, and returns the one that is then in
  // force. It may call `edit` several times. It outdates no operator's command.
  pb::Catalog Amend(const std::function<void(pb::Catalog&)>& edit);
  // Gives safe settings their third copy, unless they have had one. Throws Unavailable if it can't.
  void CopyAgain(const pb::StoredSettings& stored);

 private:
  pb::Catalog AmendIn(pb::StoredSettings& stored, const std::function<void(pb::Catalog&)>& edit);
  // Runs `edit` on the settings in force until no other change has come in between. Returns those in force,
  // once they are confirmed.
  pb::StoredSettings Edit(const Basis& basis, const Command& command,
                          const std::function<void(pb::StoredSettings&)>& edit);
  pb::StoredSettings Confirm(const pb::StoredSettings& stored);
  pb::Settings Pause(const Basis& basis);
  pb::Settings MakePauseSafe(const Basis& basis, const pb::Motion& motion);
  // Returns what etcd then has, or nothing if it can't take the pause.
  std::optional<pb::StoredSettings> PauseInEtcd(const Basis& basis, const pb::PauseFlag& pause);

  Registry& registry_;
  Archive& archive_;
  const Hooks hooks_;
  std::atomic<int> pauses_ = 0;  // under way here, for which other commands wait
};

}  // namespace ripplemap::controller
