#pragma once

#include <deque>
#include <functional>
#include <stop_token>

#include "clients/collector/site_client.h"
#include "plumbing/base/clock.h"
#include "plumbing/tasks/repeater.h"
#include "roles/collector/server/overrun_log.h"
#include "roles/collector/server/peer_view.h"
#include "roles/collector/server/restorer.h"
#include "roles/collector/server/sharers_file.h"
#include "roles/collector/server/thinner.h"
#include "roles/collector/store/batch_store.h"

namespace ripplemap {

// A collector's background work, each kind on its own thread until destruction: watching the peers and the
// disk, restoring copies, keeping the ledger, saving indexes, enforcing the retention, thinning old
// segments, and reading them to find damage.
class Upkeep {
 public:
  // All must outlive the upkeep.
  struct Parts {
    const Clock& clock;
    BatchStore& store;
    SiteClient& peers;
    PeerView& view;
    Restorer& restorer;
    SpanLedger& ledger;
    SharersFile& sharers;
    OverrunLog& overruns;
    LogThinner& thinner;
    std::function<bool()> writes_are_stalled;
  };

  // `report` is called after each look at the peers.
  Upkeep(const Parts& parts, Micros retention, const std::function<void()>& report);

 private:
  void WatchPeers();
  void WatchDisk();
  void Expire();
  void Thin(const std::stop_token& stop);
  void CountNewBatches();
  void Scrub(const std::stop_token& stop);

  const Parts parts_;
  const Micros retention_;
  std::atomic<int64_t> collectors_ = 1;  // that answer, with this one
  std::atomic<int64_t> turn_ = 0;        // this one's place among their names
  int64_t counted_round_ = 0;
  uint64_t looks_ = 0;  // these six are the watching thread's
  size_t looks_to_skip_ = 0;
  bool double_loss_noted_ = false;
  uint64_t upkeep_steps_ = 0;
  int64_t looks_without_upkeep_ = 0;
  int64_t looks_while_stalled_ = 0;
  std::string thinning_failure_;
  std::deque<Repeater> tasks_;
};

}  // namespace ripplemap
