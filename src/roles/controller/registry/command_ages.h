#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include "plumbing/base/clock.h"
#include "proto/archive.pb.h"
#include "roles/controller/registry/registry.h"

namespace ripplemap::controller {

// Tells this process's steady clock from others that its machine has had. Empty if the boot ID is.
std::string NameSteadyClock(const std::string& boot_id,
                            const std::filesystem::path& offsets = "/proc/self/timens_offsets");

// How long each command is sure to have been in force, by steady clocks alone. An age only grows, so one that
// any controller has written down stays true, and serves another that has just started. Thread-safe.
class CommandAges {
 public:
  // `clock` must outlive it. `name` is the controller's, and `clock_name` is from NameSteadyClock.
  CommandAges(const Clock& clock, std::string name, std::string clock_name)
      : clock_(clock), name_(std::move(name)), clock_name_(std::move(clock_name)) {}

  // The settings must have been in force.
  void Note(const pb::StoredSettings& stored);
  void NoteSaved(const SavedAges& all);
  // Notes them too.
  pb::Revision Describe(const pb::StoredSettings& stored);
  // What to write down, unless that would add little to what this controller has.
  std::optional<pb::StoredAges> Unsaved();

 private:
  using Key = std::pair<uint64_t, uint64_t>;  // the revision and the ID, since a fork uses revisions again
  struct Known {
    Micros since = 0;  // by the steady clock
    std::optional<Micros> saved_age;
  };

  Known& Learn(const Key& key, Micros since);

  const Clock& clock_;
  const std::string name_;
  const std::string clock_name_;
  std::mutex mutex_;
  std::map<Key, Known> known_;
  uint64_t oldest_ = 0;  // the first revision that the settings still list
};

}  // namespace ripplemap::controller
