#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "clients/collector/site_client.h"
#include "roles/collector/server/ledger.h"
#include "roles/collector/server/peer_view.h"
#include "roles/collector/store/batch_store.h"

namespace ripplemap {

// Finds the batches of which this machine has the only copy that counts, and stores each on another. A copy
// counts if its disk is sound and will keep it for the site's retention. It compares a segment with the
// peers' after it has grown, and whenever a peer's copies of it may have changed or ceased to count. It keeps
// no record of placement to go stale.
class Restorer {
 public:
  // All must outlive the restorer.
  struct Parts {
    const Clock& clock;
    BatchStore& store;
    SiteClient& client;
    PeerView& view;
    SpanLedger& ledger;
  };

  // The client reaches `peers`, in the same order.
  Restorer(const Parts& parts, CollectorSet peers);

  // Does what is due. One thread at a time; any may call the rest.
  void Pass(const std::stop_token& stop);

  // Whether the last finished pass began with the peers as they are now.
  bool Settled() const;
  // The agreed time at which that pass began. All that this collector would have deleted by then had two
  // copies elsewhere, if the site keeps it for longer.
  Micros passed_at() const { return passed_at_; }
  // Fills in `restored_for`, `done_without`, `settled` and `restored_batches`.
  void Describe(pb::CollectorState& state) const;

 private:
  using Epochs = std::vector<uint64_t>;  // by peer; 0 if its copies don't count

  // Where a segment's batches must be, apart from here.
  struct Need {
    Epochs epochs;
    std::map<std::string, uint64_t> strangers;  // as in the survey
    size_t copies = 1;                          // two if this collector's own is about to go
    bool urgent = false;                        // even an acknowledged batch may lack one

    bool operator==(const Need&) const = default;
  };

  struct Progress {
    Need need;  // at the last comparison
    uint64_t compared_bytes = 0;
    uint64_t seen_bytes = 0;
    std::optional<Micros> send_at;  // for copies that may still be in flight
  };

  Need NeedOf(SegmentId segment, const PeerView::Survey& survey, Micros now) const;
  // Each throws Error if it can't finish.
  void RestoreAll(const PeerView::Survey& survey, Micros now, const std::stop_token& stop);
  bool Restore(SegmentId segment, Need need, const PeerView::Survey& survey, bool may_send,
               const std::stop_token& stop);
  void DropUnlisted(const Listing& listing, Epochs& epochs);
  size_t ChoosePeer(const std::string& host, const Epochs& epochs, const std::set<size_t>& used,
                    const PeerView::Survey& survey) const;
  void Send(size_t peer, SegmentId segment, pb::StoreRequest& request);

  const Parts parts_;
  const CollectorSet peers_;
  std::map<SegmentId, Progress> progress_;
  uint64_t compared_epoch_ = 0;              // the store's, for which the progress holds
  std::map<size_t, Micros> unlisted_since_;  // by peer
  std::string last_failure_;
  std::atomic<uint64_t> restored_ = 0;
  std::atomic<Micros> passed_at_ = 0;

  mutable std::mutex mutex_;
  std::optional<PeerView::Survey> finished_;
};

}  // namespace ripplemap
