#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <string>

#include "clients/collector/listing.h"
#include "plumbing/base/clock.h"
#include "roles/collector/store/disk.h"

namespace ripplemap {

// How many batches the whole site is known to have stored for each span. Only retention deletes any, so a
// reader that finds fewer knows that every copy of some is gone. Thread-safe.
class SpanLedger {
 public:
  // The references must outlive it.
  SpanLedger(Disk& disk, const Clock& clock);

  // Counts the batches that have two copies, and learns what the peers have counted.
  void Count(const pb::Inventory& own, Listing peers);
  // The host's agent says that each span from `first` to `end` - 1 has a batch that was acknowledged. That
  // tells of a loss even when every collector has lost its disk.
  void NoteAcknowledged(const std::string& host, SpanId first, SpanId end);
  // Takes in a peer's ledger, which also covers the spans that this collector did not count.
  void Learn(const pb::LedgerFile& peer);
  // With the counts from that span on.
  pb::LedgerFile Whole(SpanId first = 0) const;
  // The site need not keep the spans before this one. Call it before deleting any. It never goes back, so a
  // longer retention vouches for nothing that a shorter one let go. But one that is still to come, by the
  // site's `agreed_time` and this collector's clock, is from clocks that were ahead, and is dropped.
  void NoteExpired(SpanId first_kept, Micros agreed_time);
  // Any span before `end` may have lost batches, whatever the counts say.
  void NoteDoubt(SpanId end);
  // Saves the ledger if it has changed. Throws Error.
  void Save();

  // Fills in `site_batches` and `first_kept_span`, and lets `next_span` skip only what has expired. Call it
  // after listing the store.
  void Describe(const pb::ListRequest& request, pb::Inventory& inventory) const;
  // Widens the state's bounds to take in the spans that it knows of, and fills in `doubted_end_span`.
  void Describe(pb::CollectorState& state) const;

 private:
  struct Acknowledged {
    SpanId first = 0;
    SpanId end = 0;
    bool counted = true;
  };

  // All need the mutex.
  // Gives each span's number of hosts with an acknowledged batch.
  void CountHosts(SpanId first, SpanId end, const std::function<void(SpanId, uint32_t)>& take) const;
  // Raises the counts to the agents' word, so that it is saved, and reaches the peers.
  void CountAcknowledged();
  bool IsToCome(SpanId span) const;
  void Raise(SpanId span, uint32_t count);
  void RaiseFirstKept(SpanId span);

  Disk& disk_;
  const Clock& clock_;
  mutable std::mutex mutex_;
  std::map<SpanId, uint32_t> batches_;
  std::map<std::string, Acknowledged> acknowledged_;  // by host
  SpanId first_acknowledged_ = kMaxSpan;              // bounds on all those
  SpanId end_acknowledged_ = 0;
  SpanId first_kept_ = 0;
  Micros agreed_time_ = 0;
  SpanId doubted_end_ = 0;
  bool changed_ = false;
};

}  // namespace ripplemap
