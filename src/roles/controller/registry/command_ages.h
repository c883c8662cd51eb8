#pragma once

#include <map>
#include <mutex>

#include "plumbing/base/clock.h"
#include "proto/archive.pb.h"

namespace ripplemap::controller {

// How long one controller has known of each command. One that it finds at its start, or after a restore, may
// be much older, so its date counts too. Thread-safe.
class CommandAges {
 public:
  // `clock` must outlive it.
  explicit CommandAges(const Clock& clock) : clock_(clock) {}

  // The settings must have been in force.
  void Note(const pb::StoredSettings& stored);
  // Notes them too. `now` is for the dates, and had better be early than late.
  pb::Revision Describe(const pb::StoredSettings& stored, Micros now);

 private:
  // When it first saw a revision, and so all those since the sighting before.
  struct Sighting {
    Micros time = 0;       // by the steady clock
    bool in_step = false;  // only commands came between the two, and no start or restore
  };

  const Clock& clock_;
  std::mutex mutex_;
  std::map<uint64_t, Sighting> sightings_;  // by revision
};

}  // namespace ripplemap::controller
