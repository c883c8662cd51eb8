#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "plumbing/base/clock.h"
#include "plumbing/node/node.h"
#include "plumbing/rpc/rpc.h"
#include "roles/collector/server/upkeep.h"
#include "roles/collector/server/watermark_file.h"
#include "roles/collector/server/write_service.h"

namespace ripplemap {

// One running collector. docs/internals/collector.md says how it keeps records. Thread-safe.
class Collector {
 public:
  struct Options {
    std::string name;
    std::string listen;
    NodePlace place;
    bool may_share_host = false;  // as from MayShareAHost
    CollectorSet peers;           // the site's other collectors
    Micros retention = kDay;
    Micros message_retention = 15 * kMinute;  // longer than a detector's tests ever look back
    // A peer that is silent for this long counts as lost, and its copies are made again elsewhere.
    Micros restore_after = 30 * kSecond;
    uint64_t max_bytes = UINT64_MAX;   // of its folder
    size_t backlog_limit = 512 << 20;  // with more bytes waiting for the disks, agents are slowed down
  };

  // Serves until it is destroyed. The references must outlive it. Throws Error if it can't start.
  Collector(const Options& options, const Credentials& credentials, Disk& disk, const Clock& clock,
            Metrics& metrics);
  ~Collector();

  // Stores a batch that was made in this process, such as one of an exporter's flows, on two machines.
  // Returns at once. The functions run on the collector's own thread, so they must be quick, and aren't
  // called if the collector stops first. `on_own_disk` says that this disk has the batch, whatever comes of
  // the other copy. After an error the same bytes may be appended again. Throws Error if they aren't a batch.
  void Append(
      std::string batch, const Done& done, const std::function<void()>& on_own_disk = [] {});

  // These three are as in ExportHost.
  bool ReportExports(std::vector<std::string> hosts);
  void ReportUnlistedExports(std::optional<SpanId> first) { unlisted_exports_ = first.value_or(kMaxSpan); }
  pb::Inventory ListOwn(const pb::ListRequest& request) { return store_.List(request); }

  pb::CollectorState State(const pb::StateRequest& request = {}) const;

 private:
  bool CaughtUp() const { return view_.RestoredFor(store_.epoch()); }
  pb::CollectorState Answer(const pb::StateRequest& request);
  Micros Reprieve(SegmentId segment) const;
  void RelayPlans();
  void PublishMetrics();

  const std::string name_;
  const std::string kernel_;
  const Micros retention_;
  const Micros message_retention_;
  const Clock& clock_;
  Metrics& metrics_;
  std::atomic<SpanId> unlisted_exports_ = kMaxSpan;
  mutable std::mutex mutex_;
  std::vector<std::string> exported_hosts_;  // guarded by mutex_
  SharersFile sharers_;                      // before the store, to see whether the disk is new
  BatchStore store_;
  LogThinner thinner_;
  SpanLedger ledger_;
  PlanBoard plans_;
  WatermarkFile watermark_;
  OverrunLog overruns_;
  AgentTable agents_;
  SiteClient peers_;
  PeerView view_;
  Restorer restorer_;
  CollectorService service_;
  std::unique_ptr<grpc::Service> sums_;
  std::optional<WriteService> writes_;
  RpcServer server_;
  std::optional<Upkeep> upkeep_;
};

// The collector's role, from a node's config.
void RunCollector(const Node& node);

}  // namespace ripplemap
