#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include "plumbing/base/clock.h"
#include "proto/archive.pb.h"

namespace ripplemap::controller {

// How long each command is sure to have been in force, by steady clocks alone. An age only grows, so one that
// any controller has written down stays true, and serves another that has just started. Thread-safe.
class CommandAges {
 public:
  // `clock` must outlive it. `kernel` names that steady clock, or is empty.
  CommandAges(const Clock& clock, std::string kernel) : clock_(clock), kernel_(std::move(kernel)) {}

  // The settings must have been in force.
  void Note(const pb::StoredSettings& stored);
  void NoteSaved(const pb::StoredAges& saved);
  // Notes them too.
  pb::Revision Describe(const pb::StoredSettings& stored);
  // What to write down, unless that would add little to what has been.
  std::optional<pb::StoredAges> Unsaved();

 private:
  using Key = std::pair<uint64_t, uint64_t>;  // the revision and the ID, since a fork uses revisions again
  struct Known {
    Micros since = 0;  // by the steady clock
    std::optional<Micros> saved_age;
  };

  Known& Learn(const Key& key, Micros since);

  const Clock& clock_;
  const std::string kernel_;
  std::mutex mutex_;
  std::map<Key, Known> known_;
};

}  // namespace ripplemap::controller
