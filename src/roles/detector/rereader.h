#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "roles/detector/window.h"
#include "roles/detector/workload.h"

namespace ripplemap::detector {

// Finds one site's records that get no turn, and reads them for who called: an exporter's late records, a
// second collector's piece, the spans that a host passes again after its clock was set back, those that are
// dated ahead, those that it sent to another site than the catalog's, and its day before the map began.
// It does the same for spans whose turn is overdue, as they or earlier ones may lack batches.
// Collectors tell which minutes have changed, and those are listed again. Not thread-safe.
class Rereader {
 public:
  static constexpr Micros kPeriod = 30 * kSecond;
  // A host's new detector looks into all changes since the last sweep of this site that the leader was told
  // of, and at least into those of this long.
  static constexpr Micros kLookBack = 15 * kMinute;
  static constexpr Micros kSweepPeriod = 5 * kMinute;

  // The references must outlive it. `name` is the site's.
  Rereader(std::string name, Site& site, Workload& workload, const Clock& clock);

  // Looks into one minute, if any is due; call it several times a second.
  void Step();

 private:
  // A host, as of the last look.
  struct Position {
    std::weak_ptr<HostAnalyzer> analyzer;
    std::string site;
    SpanId next = 0;
    bool unplaced = false;
  };
  // Each host, as it was when it joined.
  using Group = std::map<HostId, Position>;

  void FindDueMinutes(const Workload::View& view);
  void ReadHistory(Workload::View view);
  void FinishPasts(const Workload::View& view);
  void FinishSweep(const Workload::View& view);
  // Returns the next span after the minute in which the site may have any record, or nothing if the rest of
  // the minute must wait until the workload takes late reports again.
  std::optional<SpanId> Reread(const Workload::View& view, SpanId first);
  // The host's spans in that minute from this one on may yet get their turn.
  SpanId EndOutOfTurn(const Workload::Cursor& cursor, SpanId minute) const;
  // As far as the host's spans in that minute may be out of turn or overdue.
  SpanId EndListed(const Workload::Cursor& cursor, SpanId minute) const;
  // An older span, and the one after it, have had time to be sealed and read in turn.
  SpanId EndOverdue() const;
  // An older span may get no turn.
  SpanId Horizon() const;
  // From where the host may have old records that nothing else looks for, or kMaxSpan.
  SpanId FirstUnsought(const Workload::Cursor& cursor) const;

  const std::string name_;
  Site& site_;
  Workload& workload_;
  const Clock& clock_;
  Micros next_look_ = 0;  // by the steady clock, like the next two
  Micros known_until_;    // every earlier change has been found
  Micros next_sweep_ = 0;
  bool was_whole_ = true;  // the last look
  std::map<HostId, Position> positions_;
  std::set<SpanId> due_;  // minutes, by their first span
  std::set<SpanId> failed_;
  std::set<SpanId> partly_seen_;  // due again when a missed collector answers, or has caught up
  std::set<std::string> missed_;
  std::set<std::string> unreached_;  // some of those
  SpanId horizon_ = 0;               // at the last look, like the next
  SpanId end_overdue_ = 0;
  PastBounds bounds_;
  // Hosts that came with unsought spans. Up to a day is read, for one group of them at a time.
  Group newcomers_;
  Group history_hosts_;
  Group gone_through_;  // but for the minutes that must be listed again
  SpanId history_next_ = 0;
};

}  // namespace ripplemap::detector
