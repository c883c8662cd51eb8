#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>

#include "engine/catalog/catalog.h"
#include "plumbing/base/time.h"
#include "proto/analysis.pb.h"
#include "proto/leader.pb.h"

namespace ripplemap::detector {

// How far back a host's past could be read. Both are as in pb::DividedReport.
struct PastBounds {
  SpanId first_kept = 0;
  SpanId first_held = 0;
};

// Reports that are out of their host's order. A leader saves reports in the order in which it took them, so
// one is saved once a later report's position is. Until then a new leader gets it again, and for some minutes
// more if there is room. Times are by the steady clock. Not thread-safe.
class LateReports {
 public:
  // Traffic decides a report's size. Saved ones make room beyond this, and unsaved ones make it full.
  static constexpr size_t kMostBytes = size_t{64} << 20;

  void Add(HostId host, SpanId span, pb::HostSummary sightings);
  // Tells that the reports so far have all that is left of the host's past.
  void EndPast(HostId host, PastBounds bounds);
  // Tells that they have all that had come out of turn to the site by that time of day.
  void EndSweep(HostId host, const std::string& site, Micros swept_at);
  // Whether too many are waiting for a leader to take them, or to save them.
  bool full() const;

  void AddTo(pb::SyncRequest& request, uint32_t shards) const;
  void Follow(const pb::SyncReply& reply, bool new_term, Micros now);
  void clear();

 private:
  struct Entry {
    std::string report;  // a HostReport, whose bytes take a small part of a message's memory
    bool ends_past = false;
    PastBounds bounds;
    Micros swept_at = 0;
    std::string swept_site;
    uint64_t serial = 0;
    std::optional<Micros> first_taken_at;
  };

  void FollowSaves(const pb::SyncReply& reply);

  std::deque<Entry> entries_;
  size_t bytes_ = 0;  // of their reports
  uint64_t last_serial_ = 0;
  // The rest are of this term.
  uint64_t taken_serial_ = 0;
  uint64_t saved_serial_ = 0;
  uint64_t awaited_serial_ = 0;
  std::map<HostId, SpanId> awaited_positions_;  // those that the leader had received, once it had that report
};

}  // namespace ripplemap::detector
