#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/synchronization/mutex.h>

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "clients/collector/overrun_book.h"
#include "plumbing/base/file.h"
#include "plumbing/metrics/metrics.h"
#include "roles/controller/archive/expiry.h"
#include "roles/controller/leader/dispatcher.h"
#include "roles/controller/leader/plan_board.h"
#include "roles/controller/leader/plan_merger.h"
#include "roles/controller/leader/publisher.h"
#include "roles/controller/leader/shard_driver.h"
#include "roles/controller/sources/lease_layers.h"

namespace ripplemap::controller {

// Drives the shards for one term: deals out reports, asks for a round each span, joins their plans, and
// publishes what they save. It waits at most a second for a slow one. Step is for one thread, and the rest
// is thread-safe.
class Rounds {
 public:
  // All must outlive the rounds.
  struct Parts {
    Registry& registry;
    Archive& archive;
    PlanBoard& board;
    OverrunBook& overruns;
    const Clock& clock;
    Metrics& metrics;
    const ShardLinks& links;
    uint32_t shards = 0;        // 0 for the default
    uint32_t history_days = 0;  // 0 to leave it
    std::function<void()> on_new_plans;
    std::function<void()> wake;  // asks for a Step soon, from any thread
    // Enters the leader's place and the collectors' clocks. It may wait until they have first been asked.
    std::function<void(ClockVote&)> gather_clocks = [](ClockVote&) {};
    Precedent known;
    // As in Witnesses. No version is begun while the second is false.
    Reserve reserve = [](uint32_t) {};
    std::function<bool()> can_reserve = [] { return true; };
    // Of reports that some shard has yet to save. Beyond it, those that are minutes old are let go.
    size_t backlog_bytes = 512 * kMebibyte;
  };
  struct Progress {
    pb::Head head;
    Micros head_moved_at = 0;  // by the steady clock
  };

  // Takes over, and throws if it can't.
  Rounds(Parts parts, const Claim& claim, const std::function<Founding()>& found);

  // Does what is due; call it many times a second. `settings` are the newest seen in etcd. After an exception
  // the term is over.
  void Step(const pb::StoredSettings& settings);

  Dispatcher& dispatcher() { return *dispatcher_; }
  LeaseDesk& leases() { return *leases_; }
  Progress progress() const;
  Micros last_renewed_at() const { return publisher_.last_renewed_at(); }
  // By shard.
  std::vector<ShardDriver::Status> shards() const;

 private:
  // The reports that were dealt out together.
  struct Batch {
    uint64_t number = 0;
    Micros sent_at = 0;
    size_t bytes = 0;
    std::vector<std::pair<HostId, SpanId>> spans;
    std::vector<HostId> ended_pasts;
    std::vector<Sweeps::Sweep> sweeps;
  };

  void StartShards(uint32_t count, const std::string& leader);
  void Adopt(const pb::StoredSettings& settings);
  void FollowLeases();
  void DealOut(std::span<pb::DividedReport> reports);
  bool RoundIsDue(SpanId span) const;
  void PostPlans(std::span<const ShardDriver::Status> shards);
  void CollectSaves();
  void SettleBatches();
  void NoteLosses(const pb::DividedReport& end_of_past);
  void FollowRestore();
  void KeepOverruns();
  bool PublishingIsDue(std::span<const ShardDriver::Status> shards) const;
  void Publish();
  void NoteHead();

  Parts parts_;
  uint64_t kept_overruns_ = 0;  // the book's revision in `next_`
  Publisher publisher_;
  Expiry expiry_{parts_.archive};
  Edition next_;  // what the next head will have
  std::optional<Micros> unpublished_since_;
  std::optional<Micros> oldest_save_;  // when the oldest one that is not in force was asked for
  Micros published_at_ = 0;
  std::shared_ptr<const Catalog> catalog_;
  std::unique_ptr<Dispatcher> dispatcher_;
  std::unique_ptr<LeaseDesk> leases_;
  LeaseLayers lease_layers_;
  std::deque<Batch> batches_;  // that some shard has yet to save
  size_t backlog_bytes_ = 0;
  uint64_t last_batch_ = 0;
  uint64_t last_dropped_batch_ = 0;      // before every shard had saved it
  std::vector<uint64_t> saved_batches_;  // by shard
  std::optional<uint64_t>
      caught_up_batch_;                  // with which the detectors had read all that a restore left unread
  std::vector<SpanId> inherited_spans_;  // by host, the last that was saved before this term
  SpanId first_kept_span_ = 0;           // the detectors may have missed earlier records, which are gone
  std::optional<PlanMerger> merger_;
  SpanId last_span_ = -1;  // the last one that a round has covered
  uint64_t round_revision_ = 0;
  Micros last_round_at_ = 0;
  Micros next_rebalance_ = 0;
  std::optional<Micros> round_opened_at_;  // rounds that run into each other count as one
  mutable absl::Mutex mutex_;
  Progress progress_ ABSL_GUARDED_BY(mutex_);
  std::optional<ShardPlacement> placement_;
  std::vector<std::unique_ptr<ShardDriver>> drivers_;
};

}  // namespace ripplemap::controller
