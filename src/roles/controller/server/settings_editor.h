#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "plumbing/base/time.h"
#include "roles/controller/archive/archive.h"
#include "roles/controller/registry/commands.h"
#include "roles/controller/registry/forks.h"
#include "roles/controller/registry/registry.h"

namespace ripplemap::controller {

// Carries out operators' commands, as Control describes them. Thread-safe.
class SettingsEditor {
 public:
  struct Hooks {
    std::function<Snapshot(bool only_pauses)> current;       // reads what the command builds on
    std::function<void(const pb::StoredSettings&)> changed;  // before the command is confirmed
    std::function<Micros()> agreed_time;                     // the time of day, for dates
  };

  // All must outlive the editor.
  SettingsEditor(Registry& registry, Archive& archive, Hooks hooks);

  pb::Settings Change(const Basis& basis, const pb::SettingsChange& change);
  pb::Catalog Apply(const Basis& basis, const pb::Catalog& wanted);

 private:
  // Runs `edit` on the settings in force until no other change has come in between. Returns those in force.
  pb::StoredSettings Edit(const Basis& basis, Command command,
                          const std::function<void(pb::StoredSettings&)>& edit);
  pb::Ancestry::Author PauserOn(const pb::Ancestry& before);

  Registry& registry_;
  Archive& archive_;
  const Hooks hooks_;
  std::mutex mutex_;
  pb::Ancestry::Author pauser_ = DrawAuthor(/*only_pauses=*/true);  // with the last revision that it signed
  const pb::Ancestry::Author author_ = DrawAuthor();
  std::atomic<int> pauses_ = 0;  // under way here, for which other commands wait
};

}  // namespace ripplemap::controller
