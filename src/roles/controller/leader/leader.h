#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "plumbing/tasks/repeater.h"
#include "roles/controller/leader/rounds.h"
#include "roles/controller/leader/site_relay.h"
#include "roles/controller/leader/witnesses.h"
#include "roles/controller/sources/running_sources.h"

namespace ripplemap::controller {

// What a controller lends to each of its terms as leader. All must outlive the term.
struct LeaderParts {
  Registry& registry;
  Archive& archive;
  std::map<std::string, SiteClient>& sites;
  const Clock& clock;
  Metrics& metrics;
  std::vector<std::string> detectors;  // those that the config lists
  std::function<Founding()> found;
  ShardLinks links;     // to every controller, this one included
  uint32_t shards = 0;  // 0 for the default
  NodePlace place;
  std::vector<LeaseSource> sources;
  AmendCatalog amend_catalog;  // needed only with sources
  uint32_t history_days = 0;   // 0 to leave it
};

// One term as leader, from the takeover on, on threads of its own. Thread-safe.
class Leader {
 public:
  // `witnesses` must outlive it.
  Leader(const LeaderParts& parts, Claim claim, Witnesses& witnesses, Precedent known = {});
  ~Leader();

  // Passes on a snapshot in which the claim still leads, which was asked for at `asked_at` by the steady
  // clock. Its plans are then fresh, if the replicas have `backed` that. Throws Error, with the reason, if
  // the term must end. For one thread only.
  void Vouch(const Snapshot& snapshot, Micros asked_at, bool backed);

  bool has_taken_over() const { return ready_; }
  // 0 until then.
  uint64_t term() const { return term_; }

  // Each throws Unavailable until the takeover is done.
  pb::SyncReply Sync(const std::string& detector, pb::SyncRequest request);
  // The sites, the detectors and their problems.
  pb::ClusterStatus GetStatus() const;
  pb::ExperimentList GetExperiments() const;

 private:
  void Work();
  void WakeWorker();
  Rounds& Ready() const;
  bool ReachesCollector() const;
  void PushPlansNow();
  pb::StoredSettings settings() const;
  SiteRelay::Limits LimitsOf(const std::string& site) const;
  void GatherClocks(ClockVote& clocks) const;
  std::string WhyAllPaused() const;
  std::string WhyUnread(const std::string& site) const;
  std::string WhyPaused(const std::string& site) const;
  void DescribeShards(pb::ClusterStatus& status) const;
  void DescribeDetectors(pb::ClusterStatus& status) const;

  const LeaderParts& parts_;
  const Claim claim_;
  Witnesses& witnesses_;
  const Precedent known_;
  mutable std::mutex mutex_;
  pb::StoredSettings settings_;
  std::string failure_;
  absl::Mutex waking_;
  bool ended_ ABSL_GUARDED_BY(waking_) = false;  // the shards' threads outlast the worker
  PlanBoard board_;
  mutable OverrunBook overruns_{parts_.clock};
  std::unique_ptr<Rounds> rounds_;  // the worker's alone until ready_
  std::atomic<bool> ready_ = false;
  std::atomic<uint64_t> term_ = 0;
  std::atomic<Micros> worked_at_;
  Micros contact_due_;  // Vouch's alone
  Micros vouched_at_ = 0;
  Micros stood_still_for_ = 0;  // as far as it was awake to see
  std::map<std::string, std::unique_ptr<SiteRelay>> relays_;
  std::list<Repeater> sources_;  // the worker's alone
  Repeater worker_;
};

}  // namespace ripplemap::controller
