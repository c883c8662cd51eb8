#pragma once

#include <absl/synchronization/mutex.h>

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <string>

#include "plumbing/tasks/repeater.h"
#include "roles/controller/archive/archive.h"
#include "roles/controller/leader/clock_vote.h"
#include "roles/controller/leader/testimony.h"

namespace ripplemap::controller {

// Carries the Testimony to and from all collectors, with a thread for each site. Thread-safe.
class Witnesses {
 public:
  // `sites` and `clock` must outlive it. `place` is this controller's.
  Witnesses(std::map<std::string, SiteClient>& sites, const Archive& archive, const Clock& clock,
            NodePlace place);

  // The vote of this controller's clock and the collectors'. Each site has been asked once Find succeeds.
  const ClockVote& clocks() const { return clocks_; }

  // These three are as in Testimony, and don't wait.
  std::optional<Precedent> Find();
  std::vector<pb::PauseFlag> Objections();
  bool AreAnswering();
  // Whether a Reserve is likely to succeed.
  bool CanReserve(const Archive& archive);
  // A Find that throws Unavailable.
  Precedent Require();

  void NoteInForce(const pb::Head& head);

  // These pass on what is safe on the replicas, and wait until the collectors have synced it, as in
  // Testimony. The first two return false if they don't in time, and the last throws Unavailable. For a
  // version that every replica has, one site will do.
  bool Announce(const pb::StoredSettings& settings, Micros patience);
  bool Announce(const pb::PauseFlag& pause, Micros patience);
  void Reserve(uint32_t version, Archive& archive);

 private:
  // Returns whether it is witnessed.
  bool AwaitVersion(uint32_t version);
  bool Await(const std::function<bool()>& synced, Micros patience) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Exchange(const std::string& site, SiteClient& collectors);
  void WakeAll();

  const Clock& clock_;
  ClockVote clocks_{clock_};
  absl::Mutex mutex_;
  Testimony testimony_ ABSL_GUARDED_BY(mutex_);
  std::list<Repeater> threads_;
};

}  // namespace ripplemap::controller
