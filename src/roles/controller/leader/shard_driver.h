#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/synchronization/mutex.h>

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "plumbing/tasks/repeater.h"
#include "roles/controller/leader/shard_placement.h"
#include "roles/controller/shard/shard_link.h"
#include "roles/controller/sources/lease_desk.h"

namespace ripplemap::controller {

using ShardLinks = std::map<std::string, std::shared_ptr<ShardLink>>;  // by controller

// Keeps one shard running on some controller, from a thread of its own. It alone hears that shard's answers,
// and only those of its newest grant. When a call fails it grants the shard afresh, from the last save that
// it heard of, and sends the reports since the last checkpoint again. Thread-safe, and no method blocks.
class ShardDriver {
 public:
  // A shard that has not worked for this long is stopped: its experiments must pause.
  static constexpr Micros kLongestSilence = 10 * kSecond;
  // A version needs only the changed conclusions. All the evidence is saved this often.
  static constexpr Micros kCheckpointPeriod = 30 * kSecond;

  // The references must outlive the driver.
  struct Parts {
    const ShardLinks& links;
    ShardPlacement& placement;
    const Clock& clock;
    std::function<Micros()> time_of_day;
    std::function<void()> on_news;
    uint64_t term = 0;
    uint32_t shard = 0;
    const LeaseDesk& leases;
  };
  struct Saved {
    pb::ShardRelease release;
    uint64_t last_batch = 0;  // that the state includes, or 0 if only its changes were saved
    Micros asked_at = 0;      // by the steady clock
  };
  struct Status {
    bool concluding = false;  // a round is wanted or under way
    bool saving = false;
    bool stopped = false;
    std::string failure;  // the last, unless it has worked since
    std::shared_ptr<const std::string> experiments;
    std::string controller;  // that runs it, if any does
  };

  // Starts with a round.
  ShardDriver(Parts parts, pb::ShardRequest::Opening opening, pb::StoredSettings settings);

  // `number` rises by one from 1. `batch` is a serialized Pieces.
  void Send(uint64_t number, std::string batch);
  // Gives up the batches up to that one, whether or not they have been saved.
  void Forget(uint64_t number);
  // It follows all that has been sent.
  void RequestRound(const pb::StoredSettings& settings);
  // Lets a checkpoint that is due begin now. Otherwise it waits until it is late.
  void NoteLull();

  // The replies since the last call, for their plans and briefings.
  std::vector<pb::ShardReply> TakeReplies();
  // Oldest first. The caller must put them in force, or end the term.
  std::vector<Saved> TakeSaves();
  Status status() const;

 private:
  struct Batch {
    uint64_t number = 0;
    std::string bytes;
  };
  struct Grant {
    std::string controller;
    uint64_t number = 0;
    uint64_t lease_serial = 0;
    bool opened = false;
    uint64_t last_batch = 0;
    std::optional<uint64_t> revision;  // of the settings that it has
    bool has_saved = false;
    Micros next_checkpoint = 0;
  };

  void Work(const std::stop_token& stop);
  // Returns whether more is due at once.
  bool Exchange(Grant& grant, const std::stop_token& stop);
  pb::ShardRequest MakeRequest(Grant& grant);
  bool TakeReply(Grant& grant, pb::ShardReply reply, Micros asked_at);
  bool Answers(const std::string& controller, const std::stop_token& stop);

  const Parts parts_;
  // The thread's alone.
  pb::ShardRequest::Opening opening_;
  std::optional<Grant> grant_;
  uint64_t grants_ = 0;

  mutable absl::Mutex mutex_;
  std::deque<Batch> batches_ ABSL_GUARDED_BY(mutex_);  // since the last checkpoint
  pb::StoredSettings settings_ ABSL_GUARDED_BY(mutex_);
  bool round_wanted_ ABSL_GUARDED_BY(mutex_) = true;
  enum class Checkpoint { kNotDue, kDue, kWanted } checkpoint_ ABSL_GUARDED_BY(mutex_) = Checkpoint::kNotDue;
  Status status_ ABSL_GUARDED_BY(mutex_);
  Micros worked_at_ ABSL_GUARDED_BY(mutex_);
  std::vector<pb::ShardReply> replies_ ABSL_GUARDED_BY(mutex_);
  std::vector<Saved> saves_ ABSL_GUARDED_BY(mutex_);
  Repeater thread_;
};

}  // namespace ripplemap::controller
