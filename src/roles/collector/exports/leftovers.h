#pragma once

#include <absl/base/thread_annotations.h>
#include <absl/synchronization/mutex.h>

#include <atomic>
#include <set>

#include "formats/netflow/ingest/drops.h"
#include "formats/netflow/ingest/legacy.h"
#include "roles/collector/exports/ended_runs.h"
#include "roles/collector/exports/exports.h"
#include "roles/collector/exports/site_intake.h"

namespace ripplemap {

// Those on which the collectors take agents' records.
std::set<uint16_t> CollectorPorts(const pb::Config& config);

// Stores what earlier releases, earlier runs and lost peers have left, and finds what the collector's earlier
// runs knew. One thread at a time may call Step, and any may call the rest.
class Leftovers {
 public:
  // The references must outlive it. `report` is as in EndedRuns.
  Leftovers(const Node& node, const ExportHost& host, uint64_t run, netflow::Drops& drops,
            std::function<void(std::optional<SpanId>)> report);

  // Call it every few seconds. A failure is the node's problem, and the next call tries again.
  void Step(const std::stop_token& stop);

  std::vector<netflow::Legacy> TakeLegacies();
  // Whether a step has found all of those.
  bool has_looked() const { return has_looked_; }

 private:
  bool Try(const std::string& part, const std::function<void()>& job);
  void Send(std::string batch);
  void Finish(uint64_t run, SpanId last);
  void Bequeath(netflow::Legacy legacy);

  const Node& node_;
  const uint64_t run_;
  const SpanId began_in_ = SpanOf(SystemClock().Now());
  netflow::Drops& drops_;
  const std::shared_ptr<Outbox> outbox_;
  SiteIntake site_;
  EndedRuns runs_;
  std::stop_token stop_;
  bool converted_ = false;
  bool recalled_;
  // The runs, with their last spans, whose pieces are made but may lack a second copy.
  std::set<std::pair<uint64_t, SpanId>> judged_;
  std::atomic<bool> has_looked_ = false;
  absl::Mutex mutex_;
  std::vector<netflow::Legacy> legacies_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace ripplemap
