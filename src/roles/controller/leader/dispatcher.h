#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "engine/catalog/catalog.h"
#include "plumbing/base/clock.h"
#include "proto/leader.pb.h"
#include "roles/controller/leader/clock_vote.h"
#include "roles/controller/leader/sweeps.h"

namespace ripplemap::controller {

// The leader's side of its detectors: which analyses which host, the reports that they have handed in, and
// the briefings that they have yet to get. It takes each (host, span) once, unless the clocks are set far
// back. Thread-safe, and never blocks.
class Dispatcher {
 public:
  static constexpr Micros kDetectorTimeout = 5 * kSecond;
  // A detector that is silent for this long vouches for no host. That leaves 2 s for the plans to get out.
  static constexpr Micros kLongestSilence = 3 * kSecond;
  // A new leader waits this long for the detectors to say which hosts they already have.
  static constexpr Micros kRollCall = 3 * kSecond;

  // `saved` has the last span of each host in the state that the leader starts from. The last two are as
  // in pb::SavedSpans.
  Dispatcher(const Clock& clock, uint64_t term, uint64_t lineage, std::shared_ptr<const Catalog> catalog,
             const std::vector<SpanId>& saved, uint32_t shards = 1, const std::set<HostId>& unread_pasts = {},
             Sweeps sweeps = {});

  pb::SyncReply Sync(const std::string& detector, pb::SyncRequest request);

  // Gives out the hosts of detectors that are silent or can't read them, and evens out the load. Voids the
  // positions that lie in the future.
  void Rebalance();
  // `earlier` is as in pb::SyncReply.
  void SetCatalog(std::shared_ptr<const Catalog> catalog, std::vector<pb::Catalog> earlier = {});
  void AddBriefings(std::map<HostId, std::string> briefings);
  void SetSaved(const std::vector<SpanId>& saved);

  // Each host's come in the order of their spans.
  std::vector<pb::DividedReport> TakeReports();
  // Whether the span has come in for some host, and for all those for which the one before did.
  bool HasWholeSpan(SpanId span) const;
  // Whether every host's past has been read, and its detector is up to date.
  bool HasCaughtUp() const;
  // False once the roll call is over and all detectors are silent.
  bool HasDetectors() const;
  // Why some of the site's hosts are with a detector that can't read their records, or "".
  std::string WhyUnread(const std::string& site) const;
  // Whether it says that it can't read some site, so that its lag is that site's and not its own.
  bool WaitsForASite(const std::string& detector) const;
  // The site's hosts that may hold nothing, as no detector vouches that it is analysing their records.
  std::set<HostId> UnreadHosts(const std::string& site) const;
  std::vector<pb::ClusterStatus::Detector> Detectors() const;
  // The detectors' votes are entered as they come.
  ClockVote& clocks() { return clocks_; }
  Micros Now() const { return clocks_.Now(); }

 private:
  struct Host {
    std::string detector;
    double records_per_s = 0;
    SpanId received = -1;
    SpanId saved = -1;
    bool past_unread = true;
    Micros read_until = 0;  // by the steady clock
    std::string briefing;
    uint64_t briefing_serial = 0;  // unique; 0 while there is no briefing
  };
  struct Outage {
    std::string reason;
    Micros since = 0;
  };
  struct Detector {
    std::string site;
    Micros heard_at = 0;
    double lag_s = 0;
    double shed = 0;
    std::map<std::string, Outage> outages;  // by the site that it can't read
  };

  bool IsHeard(const Detector& detector) const;
  void VoidPositionsAhead();
  void NoteHeld(const std::string& detector, const pb::SyncRequest& request);
  void Receive(const std::string& detector, pb::SyncRequest& request);
  void Brief(const std::string& detector, pb::SyncReply& reply) const;
  void Assign(Host& host, const std::string& detector);

  const Clock& clock_;
  const uint64_t term_;
  const uint64_t lineage_;
  const uint32_t shards_;
  const Micros roll_call_end_;
  ClockVote clocks_{clock_};
  mutable std::mutex mutex_;
  std::shared_ptr<const Catalog> catalog_;
  std::vector<pb::Catalog> earlier_catalogs_;
  std::vector<Host> hosts_;
  Sweeps sweeps_;
  std::map<std::string, Detector> detectors_;
  std::vector<pb::DividedReport> reports_;
  uint64_t last_serial_ = 0;
};

}  // namespace ripplemap::controller
