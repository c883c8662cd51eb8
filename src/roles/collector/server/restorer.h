#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <stop_token>
#include <string>
#include <vector>

#include "roles/collector/client/site_client.h"
#include "roles/collector/server/ledger.h"
#include "roles/collector/server/peer_view.h"
#include "roles/collector/store/batch_store.h"

namespace ripplemap {

// Finds the batches of which this machine has the only copy, and stores each on another. It compares a
// segment with the peers' after it has grown, and compares all of them again when any peer's epoch changes or
// a peer is gone. It keeps nothing on disk, so there is no record of placement to go stale.
class Restorer {
 public:
  // `client` reaches `peers`, in the same order.
  Restorer(BatchStore& store, CollectorSet peers, SiteClient& client, const PeerView& view,
           SpanLedger& ledger);

  // Does what is due for the segments that have spans from `first_kept` on. One thread at a time.
  void Pass(SpanId first_kept, const std::stop_token& stop);

  // By peer name, the epoch that it had when the last finished pass began. Any thread may call these two.
  std::map<std::string, uint64_t> RestoredFor() const;
  uint64_t restored_batches() const { return restored_; }

 private:
  struct Progress {
    std::vector<uint64_t> epochs;  // at the last comparison
    uint64_t compared_bytes = 0;
    uint64_t seen_bytes = 0;
  };

  // Each throws Error if it can't finish.
  void Restore(SegmentId segment, const std::vector<uint64_t>& epochs, const std::stop_token& stop);
  size_t ChoosePeer(const std::string& host) const;
  void Send(size_t peer, pb::StoreRequest& request);

  BatchStore& store_;
  const CollectorSet peers_;
  SiteClient& client_;
  const PeerView& view_;
  SpanLedger& ledger_;
  std::map<SegmentId, Progress> progress_;
  std::string last_failure_;
  std::atomic<uint64_t> restored_ = 0;

  mutable std::mutex mutex_;
  std::map<std::string, uint64_t> restored_for_;
};

}  // namespace ripplemap
