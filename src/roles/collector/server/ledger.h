#pragma once

#include <map>
#include <mutex>
#include <string>

#include "plumbing/base/clock.h"
#include "roles/collector/client/listing.h"
#include "roles/collector/store/disk.h"

namespace ripplemap {

// How many batches the whole site is known to have stored for each span. Only retention deletes any, so a
// reader that finds fewer knows that every copy of some is gone. Thread-safe.
class SpanLedger {
 public:
  // The references must outlive it.
  SpanLedger(Disk& disk, const Clock& clock, Micros retention);

  // Counts the batches that have two copies, and learns what the peers have counted.
  void Count(const pb::Inventory& own, Listing peers);
  // The host's agent says that each span from `first` to `end` - 1 has a batch that was acknowledged. That
  // tells of a loss even when every collector has lost its disk.
  void NoteAcknowledged(const std::string& host, SpanId first, SpanId end);
  // Forgets what is about to expire, and saves the counts if they have changed. Throws Error.
  void Save();

  // Fills in `site_batches`.
  void Describe(const pb::ListRequest& request, pb::Inventory& inventory) const;
  // Widens the state's bounds to take in the spans that it knows of.
  void Describe(pb::CollectorState& state) const;

 private:
  SpanId FirstVouched() const;

  Disk& disk_;
  const Clock& clock_;
  const Micros retention_;
  mutable std::mutex mutex_;
  std::map<SpanId, uint32_t> batches_;
  std::map<std::string, std::pair<SpanId, SpanId>> acknowledged_;  // by host
  bool changed_ = false;
};

}  // namespace ripplemap
