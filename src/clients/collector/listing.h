#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "formats/records/batch.h"
#include "proto/collector.pb.h"

namespace ripplemap {

// One piece, as all the collectors that answered hold it together.
struct PieceCopies {
  PieceId id;
  Source source = Source::kAgent;
  uint32_t sealed_batches = 0;  // 0 until the seal is found
  bool lossy = false;
  uint64_t content = 0;  // as in pb::Piece; 0 if unknown
  // By batch index, the positions of the collectors that hold it.
  std::map<uint32_t, std::vector<size_t>> holders;

  // Sealed with no drops, and every batch in the seal is stored.
  bool complete() const;
};

enum class SpanState : uint8_t {
  kPending,   // not sealed, or some batch is out of reach; it may yet become complete
  kComplete,  // safe to test
  kLost,      // its source dropped records or didn't watch all of it; it must never be tested
};

// All that is known about one host in one span.
struct HostSpanCopies {
  std::vector<PieceCopies> pieces;  // by boot

  SpanState state() const;
  // Whether its exported pieces have turned out to lack records. They are then all lossy.
  bool retracted() const;
  // The complete piece with the host's flows, or null.
  const PieceCopies* flows() const;
  // The source that tells best who called.
  Source recorder() const;
  // The source's pieces that tell who called, complete or not.
  std::vector<const PieceCopies*> recorded(Source source) const;
};

// What one site's collectors held for some spans at one moment. A collector that is down, stale or damaged
// can only make a span look pending: completeness is proved from seals, never taken from a collector's word.
struct Listing {
  std::map<std::pair<SpanId, std::string>, HostSpanCopies> host_spans;  // by span, then host name
  std::vector<std::string> unreachable;                                 // collectors, by name
  std::vector<std::string> catching_up;
  std::set<std::string> written_off;  // by collectors that have caught up
  bool may_lack_batches = true;       // as MayLackBatches says, so that a batch's absence proves nothing
  bool worth_waiting = true;          // likewise, of those that are unreachable and not written off
  std::map<SpanId, uint32_t> site_batches;  // the most that any collector knows the site to have stored
  std::map<SpanId, uint32_t> seals;         // copies on all collectors, even of hosts that were not asked for
  SpanId first_kept_span = 0;               // earlier ones have expired
  SpanId doubted_end_span = 0;              // as in pb::LedgerFile
  SpanId next_span = kMaxSpan;              // no later listing finds anything before it
  std::set<SpanId> changed_minutes;         // as in pb::Inventory

  // The collectors that are out of reach or catching up.
  std::set<std::string> Absent() const;

  // Adds what the collector at `position` holds.
  void Merge(size_t position, const pb::Inventory& inventory);

  // By span, how many batches have at least so many holders.
  std::map<SpanId, uint32_t> CountBatches(size_t least_copies) const;

  SpanState StateOf(SpanId span, const std::string& host) const;
};

}  // namespace ripplemap
