// Reads stored flows back when their turn has come, and makes each watched host's pieces of them: it finds
// the client of each flow, joins a connection's directions and parts, and leaves out repeats.
//
// It has a time of its own, which follows the intake's and may fall far behind without changing any result.
// When it seals a span at that time, it has read every flow that had arrived by then and tells of the span.
// So memory holds the records of about two spans, however long the exporters' delay or its own lag. Each
// of its tables has a limit in bytes.
//
// A step of the clock ends a run, as a stop does: it judges all that came before, and begins afresh.
#pragma once

#include <deque>
#include <memory>
#include <set>
#include <vector>

#include "formats/netflow/ingest/checkpoint.h"
#include "formats/netflow/ingest/exporter.h"
#include "formats/netflow/ingest/filer.h"
#include "formats/netflow/ingest/legacy.h"
#include "formats/netflow/ingest/open_spans.h"
#include "formats/netflow/ingest/orienter.h"
#include "formats/netflow/ingest/shelf.h"

namespace ripplemap::netflow {

// Not thread safe, but the exporters and the shelf may be in use by an Intake on another thread.
class Assembler {
 public:
  static constexpr Micros kCatalogPeriod = OpenSpans::kCatalogPeriod;

  // The references must outlive it.
  struct Parts {
    std::deque<Exporter>& exporters;
    Shelf& shelf;
    Metrics& metrics;
    Drops& drops;
    PieceWriter::Sink sink;  // gets each piece's batches together and in order
  };

  // `own_ports` are those on which collectors take agents' records. Its pieces' boots share their kBitsOfLog
  // with `run`, and its time begins at `now`.
  Assembler(const pb::FlowExports& config, Parts parts, std::set<uint16_t> own_ports, uint64_t run,
            Micros now);

  // Traffic from `now` on is resolved by this catalog, and earlier traffic by the one before. It may
  // have changed at any time since that was last confirmed, so those spans are incomplete for a host whose
  // addresses or sockets differ. So are all spans up to the first catalog.
  void SetCatalog(std::shared_ptr<const Catalog> catalog, Micros now);
  // The catalog was still the newest at `time`. Call every kCatalogPeriod: only a span that ended before such
  // a time can be complete.
  void ConfirmCatalog(Micros time) { spans_.ConfirmCatalog(time); }
  bool has_catalog() const { return !eras_.empty(); }

  // Moves its time towards `until`, by a span at most if flows wait, and seals what is then due. The intake
  // must have advanced to `until`. It needs a catalog. Throws Error if a batch can't be read now.
  void Advance(Micros until);
  Micros time() const { return time_; }
  // No span that it seals from now on is complete, or waits for its exporters.
  void StopWatching() { spans_.StopWatching(); }
  // For an intake that has closed: judges some of the flows that wait, without waiting for their delay, into
  // incomplete spans. Once none is left it seals all, forgets the catalog and returns false. Throws as
  // Advance.
  bool FinishSome();

  Checkpoint checkpoint() const;
  KnownServers& servers() { return orienter_.servers(); }
  netflow::Parts& parts() { return filer_.parts(); }
  // Adds what earlier runs knew.
  void Inherit(const Legacy& legacy);

  // The names of the hosts that can be tested by their exporters: all are sending, and have a declared delay.
  std::vector<std::string> ExportedHosts(Micros now) const;

 private:
  void SealAll();
  void Judge(Micros until);
  void Read(const Shelf::Taken& taken, Micros time);
  void AddMessage(size_t exporter, Micros now, std::span<Flow> flows);
  void Add(size_t exporter, Flow& flow, Micros now);
  void AddDecided(size_t exporter, const Flow& flow, Initiator initiator, Micros now);
  bool AddPair(size_t exporter, Flow& first, Flow& second, Micros now);
  void AddUnoriented(size_t exporter, const Flow& flow, Micros now);
  void AddWaiting(bool all);
  void Count(size_t exporter, Drop cause) { exporters_[exporter].Count(cause); }

  const pb::FlowExports config_;
  std::set<uint16_t> own_ports_;
  std::deque<Exporter>& exporters_;
  Shelf& shelf_;
  Metrics& metrics_;
  Drops& drops_;
  prometheus::Counter& unoriented_total_;
  Eras eras_;
  Orienter orienter_;
  Attempts attempts_;
  OpenSpans spans_;
  Filer filer_;
  Micros time_;
  SpanId pruned_at_ = 0;
  size_t steps_ = 0;
  size_t unweighed_flows_ = 0;  // since it last made room
};

}  // namespace ripplemap::netflow
