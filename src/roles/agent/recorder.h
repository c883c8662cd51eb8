#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "formats/records/piece_writer.h"
#include "plumbing/base/kernel_clocks.h"
#include "roles/agent/kernel/bpf/shared.h"
#include "roles/agent/kernel/open_connections.h"

namespace ripplemap {

// Turns the kernel's events into one sealed piece for every span. A seal claims completeness only if nothing
// at all went missing. It has no clock, socket or disk of its own, and is not thread-safe.
class Recorder {
 public:
  // Connections that have not been seen to end. Each takes about 100 bytes.
  static constexpr size_t kMaxOpenConnections = 200000;

  struct Totals {
    uint64_t records = 0;
    uint64_t dropped = 0;
    uint64_t incomplete_spans = 0;
  };

  // `first` names the span in which watching began, which is therefore incomplete.
  Recorder(PieceId first, Source source, PieceWriter::Sink sink);

  // Ignores events that are not about flows. `clocks` should be recent.
  void Add(const Event& event, const ClockReading& clocks);
  // Takes the connections that are open now. A span's census is those that were open at both its ends, so
  // call it as each span begins.
  void AddCensus(OpenConnections open, const ClockReading& clocks);
  // Something went unseen at an unknown time since the last seal: `events` of them, or 0 if uncounted.
  void AddLoss(uint64_t events, const ClockReading& clocks);
  // While the spool is full, records are dropped and counted.
  void set_spool_full(bool full) { spool_full_ = full; }

  // Whether SealNext is due. Every event up to the reading must have been added before it is called.
  bool SealIsDue(const ClockReading& clocks) const;
  void SealNext();
  // Seals what is open as incomplete, and goes on as another boot: for a stop, or a jump of the span clock.
  void Restart(uint64_t boot, SpanId span);

  uint64_t boot() const { return next_seal_.boot; }
  const Totals& totals() const { return totals_; }

 private:
  struct OpenSpan {
    PieceWriter writer;
    Seal seal;
    std::map<CensusRecord, uint32_t> census;  // keys have a count of 0
  };
  // Kept past its span's seal for a while, so that a late repeat of its SYN is known.
  struct OpenFlow {
    FlowRecord record;
    uint64_t start_ns = 0;
    SpanId span = 0;
    uint32_t sequence = 0;
  };
  struct EndsHash {
    size_t operator()(const Endpoints& ends) const;
  };

  void AddStart(const Event& event, const ClockReading& clocks);
  void AddHandshake(const Event& event);
  void AddEnd(const Event& event, const ClockReading& clocks);
  void AddReply(const Event& event, const ClockReading& clocks);
  void Count(SpanId span, CensusRecord record);
  template <typename Record>
  void Write(SpanId span, const Record& record);
  void Drop(SpanId span, uint64_t records);
  OpenSpan& SpanFor(SpanId span);

  PieceId next_seal_;
  Source source_;
  PieceWriter::Sink sink_;
  std::map<SpanId, OpenSpan> spans_;
  absl::flat_hash_map<Endpoints, OpenFlow, EndsHash> flows_;
  OpenConnections last_census_;
  SpanId last_census_span_;
  bool spool_full_ = false;
  Totals totals_;
};

}  // namespace ripplemap
