#pragma once

#include <deque>

#include "formats/netflow/ingest/attempts.h"
#include "formats/netflow/ingest/eras.h"
#include "formats/netflow/ingest/open_spans.h"
#include "formats/netflow/ingest/parts.h"
#include "formats/netflow/ingest/resets.h"

namespace ripplemap::netflow {

// Files each record whose client is known under its watched hosts and spans, or counts why it doesn't. Not
// thread safe.
class Filer {
 public:
  struct Way {
    bool from_client = true;
    bool or_back = false;
    bool guessed = false;  // from the ports
  };

  // The references must outlive it.
  Filer(std::deque<Exporter>& exporters, const Eras& eras, Attempts& attempts, OpenSpans& spans)
      : exporters_(exporters), eras_(eras), attempts_(attempts), spans_(spans) {}

  // `now` is when the flow arrived.
  void Add(size_t exporter, const Flow& flow, Way way, Micros now);
  // All that Add would do with the client's record of a short connection and with its answer, if both ends
  // are certain and their spans open. Otherwise it does nothing, and returns false.
  bool AddWhole(size_t exporter, const Placement& placement, const Flow& flow);
  // A connection's start can't be recorded without its client, so this makes its span incomplete.
  void AddUnknownStart(size_t exporter, const Flow& flow, const Placed& placed, Micros now);

  // Forgets the connections of which no more can come. `delay` is the longest of any exporter.
  void Prune(Micros now, Micros delay);
  // A clock that has stepped forward may be wrong, so the step makes no record too old.
  void NoteStep(Micros step) { stepped_ += step; }

  Parts& parts() { return parts_; }

 private:
  uint8_t WatcherOf(HostId host, size_t exporter) const;
  StartMarks MarksOf(const Half& half, HostId host) const;
  void AddAttempt(const Flow& flow, const Half& half, const Placed& placed, Micros now);
  void AddWithoutData(const Half& half, const Placed& placed);
  void AddByEachCatalog(const Flow& flow, bool from_client, const Half& half, Parts::Part part, Micros now);
  void NoteLate(size_t exporter, const Placed& placed, Micros from, Micros end, Micros now);
  bool AddPart(const Half& half, const Placed& placed, Parts::Part part, bool may_start);
  bool Spoil(size_t exporter, const Placed& placed, SpanId span, const char* cause, Micros now);
  bool AddConnection(const Half& half, const Placed& placed, Parts::Part part);
  bool AddStart(const Half& half, const Placed& placed);
  bool AddActive(const Half& half, const Placed& placed, SpanId first, SpanId last);
  Micros DayBefore(Micros time) const { return time - std::max<Micros>(stepped_, 0) - kDay; }
  bool IsTooOld(const Half& half, HostId host) const;
  bool KeepLate(const Half& half, const Placed& placed, Micros from, bool is_start);
  void Count(size_t exporter, Drop cause) { exporters_[exporter].Count(cause); }

  std::deque<Exporter>& exporters_;
  const Eras& eras_;
  Attempts& attempts_;
  OpenSpans& spans_;
  Parts parts_;
  Resets resets_;
  Micros stepped_ = 0;
};

}  // namespace ripplemap::netflow
