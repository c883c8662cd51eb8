#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "clients/collector/site_client.h"
#include "plumbing/base/time.h"
#include "roles/collector/server/machines.h"

namespace ripplemap {

inline constexpr const char* kNoSecondCopy = "no collector on another machine can store a second copy";

// What one collector last heard from the others of its site. Times are steady ones. Thread-safe.
class PeerView {
 public:
  struct Own {
    std::string name;
    uint64_t disk = 0;
    Micros retention = kDay;
    Micros message_retention = 0;
  };
  // What decides where the site's copies must be.
  struct Survey {
    // By peer. 0 for one whose copies count as lost, as it has been silent for long or its disk is unsound.
    std::vector<uint64_t> epochs;
    std::vector<Micros> retentions;
    std::vector<size_t> machines;
    // The epochs of collectors that have called, and whose copies don't count. They may still write here.
    std::map<std::string, uint64_t> strangers;
    Micros own_retention = 0;
    // The longest that two machines are set to, whether or not they are in reach, so that all agree on it.
    // A peer that this disk has never heard from may keep records for any time.
    Micros site_retention = 0;

    bool operator==(const Survey&) const = default;
  };

  PeerView(Own own, Machines machines, Micros gone_after, Micros now, const pb::Sharers& saved = {});

  // `own_epoch` is from before the peers were asked. If this disk and another machine's have both been
  // lost, or gone back in time, with records that relied on them, it calls `on_double_loss` before this one
  // can count as restored.
  void Update(
      const std::vector<CollectorStatus>& statuses, uint64_t own_epoch, Micros now,
      const std::function<void()>& on_double_loss = [] {});
  void NoteCaller(const pb::StateRequest::Caller& caller, Micros now);
  const std::string& own_name() const { return own_.name; }

  // It is known to be on another machine, as far as the site has several.
  bool Apart(size_t peer) const;
  // Copies at these two peers are on two machines, and two disks.
  bool Apart(size_t peer, size_t other) const;
  // As in Machines.
  bool InDoubt() const;
  // It is apart, answered last time, takes copies, and has a disk of its own.
  bool CanStore(size_t peer) const;
  // No peer has been able to store for a few seconds.
  bool Alone() const;
  // Some peer is out of reach, or has a disk that is unsound, empty or old.
  bool PeersMayLackCopies() const;
  // This run began on an empty or old disk, in a site that was not new. It is known before it has caught up.
  bool BeganBehind() const;
  Micros gone_after() const { return gone_after_; }
  // Fills in `one_machine` and `unreached`.
  void Describe(pb::CollectorState& state) const;

  // Nothing while some peer is silent but not yet gone.
  std::optional<Survey> TakeSurvey() const;

  // How long this collector must keep messages: for its own setting, and for the longest that two machines
  // are set to. A peer that has never told this disk its setting may keep them for any time.
  Micros MessageRetention() const;

  // Every peer has restored what this collector may have lost before `epoch` began, or another machine says
  // that it is written off. This disk's own word for that may be old.
  bool RestoredFor(uint64_t epoch) const;
  // Says that no record on this disk relies on the peers that are lost in the survey. Once all the others say
  // so too, of disks that are whole, those peers are written off until they return. Those that the config no
  // longer lists are forgotten, as a new collector may be given the name.
  void NoteCopiedAgain(const Survey& survey, uint64_t epoch);
  // Call every few seconds, with a count that rises whenever the disk takes batches.
  void NoteStored(uint64_t batches, uint64_t own_epoch);
  pb::Sharers sharers() const;

  // The latest time of day that two of the site's machines have reached, or 0 if no other answered last time.
  // So one wrong clock can neither hasten it nor hold it back.
  Micros AgreedTime(Micros own_clock) const;

 private:
  struct Peer {
    std::string name;
    pb::CollectorState state;
    bool answering = false;
    Micros answered_at = 0;
    std::optional<Micros> called_at;
    uint64_t restored_for = 0;
    std::set<std::string> done_without;  // by its last answer, less those that have returned since
  };

  // All need the mutex.
  bool CanStoreLocked(size_t peer) const;
  bool RestoredForLocked(uint64_t epoch) const;
  void ReviewSharers(uint64_t own_epoch);
  void NoteReturned(const std::string& name);
  bool IsReliedOn(const std::string& name) const;
  uint64_t HighestGeneration(const std::string& name, uint64_t disk) const;
  bool HasLostBatches(const Peer& peer) const;
  bool HasLostOwnBatches() const;
  bool SharesALoss() const;
  bool IsLost(const Peer& peer) const;
  bool OthersHaveDoneWithout(size_t lost) const;

  const Own own_;
  const Micros gone_after_;
  mutable std::mutex mutex_;
  Machines machines_;
  std::vector<Peer> peers_;
  std::map<std::string, uint64_t> callers_;  // their epochs
  bool refilling_;                           // these six as in pb::Sharers
  std::set<std::string> relied_on_;
  std::set<std::string> written_off_;
  std::map<std::string, pb::Sharers::Retention> retentions_;
  uint64_t generation_;
  std::map<std::string, pb::Sharers::Sighting> generations_;
  uint64_t activity_ = 0;  // changes as the site stores batches
  bool began_behind_ = false;
  Micros updated_at_;
  Micros accompanied_at_;
};

}  // namespace ripplemap
