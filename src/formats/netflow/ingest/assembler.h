#pragma once

#include <deque>
#include <filesystem>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "formats/netflow/ingest/exporter.h"
#include "formats/netflow/ingest/orienter.h"
#include "formats/netflow/ingest/parts.h"
#include "formats/netflow/ingest/piece.h"
#include "formats/netflow/ingest/placement.h"
#include "formats/netflow/ingest/resets.h"
#include "formats/netflow/ingest/waiting_log.h"

namespace ripplemap::netflow {

// Turns exporters' messages into one sealed piece for each watched host and span, with one start for each
// connection. A piece is sealed as complete only if all of its host's exporters prove it. Not thread safe.
class Assembler {
 public:
  static constexpr Micros kDefaultDelay = 90 * kSecond;
  static constexpr Micros kCatalogPeriod = 5 * kSecond;
  // Records that wait for their span's seal take 20 bytes each. Past this many, spans become
  // incomplete.
  static constexpr size_t kMaxWaitingRecords = 64 << 20;

  // `own_ports` are those on which collectors take agents' records and exports.
  // Templates and waiting records are kept in `folder`, and `sink` at once gets those that a crash left
  // there. Throws Error, naming the field, if the config is wrong.
  Assembler(const pb::FlowExports& config, const std::filesystem::path& folder, Metrics& metrics,
            PieceWriter::Sink sink, std::set<uint16_t> own_ports = {});

  // Flows that start from `now` on are resolved by this catalog, and earlier ones by the one before. It may
  // have changed at any time since that was last confirmed, so those spans are incomplete for a host whose
  // addresses or sockets differ. Until the first call, flows wait, up to a limit.
  void SetCatalog(std::shared_ptr<const Catalog> catalog, Micros now);
  // The catalog was still the newest at `time`. Call every kCatalogPeriod: only a span that ended before such
  // a time can be complete.
  void ConfirmCatalog(Micros time) { confirmed_at_ = time; }

  // `exporter` is its position in the config.
  void Receive(size_t exporter, Session session, std::string_view message, Micros now);

  // Call before the first message of a TCP connection.
  void OpenSession(size_t exporter, Session session) { exporters_[exporter].OpenSession(session); }

  // Call many times a second. Seals spans that are due, but few enough at a time that messages don't pile up.
  void Advance(Micros now);

  // Says that all that the sink has got is stored, so the folder need no longer keep it.
  void NoteStored();

  // Stores all that waits, in incomplete spans, and forgets the catalog.
  void Close(Micros now);

  // The names of the hosts that have exporters, all of which are sending.
  std::vector<std::string> ExportedHosts(Micros now) const;

 private:
  struct Host {
    SpanId first_open = 0;
    std::vector<OpenPiece> open;  // from `first_open` on
  };
  struct Way {
    bool from_client = true;
    bool or_back = false;
  };
  struct Era {
    Micros since;
    Placement placement;
  };

  static Half HalfOf(const Flow& flow, bool from_client, Micros now);
  const Placement& PlacementAt(Micros time) const;
  void Add(size_t exporter, Flow& flow, Micros now);
  void AddDecided(size_t exporter, const Flow& flow, Initiator initiator, Micros now);
  void AddOriented(size_t exporter, const Flow& flow, Way way, Micros now);
  void AddUnoriented(size_t exporter, const Flow& flow, Micros now);
  bool AddPart(const Half& half, const Placed& placed, Parts::Part part, bool timed);
  bool Spoil(size_t exporter, const Placed& placed, SpanId span, const char* cause, Micros now);
  bool AddConnection(const Half& half, const Placed& placed, Parts::Part part);
  bool AddStart(const Half& half, const Placed& placed);
  bool AddActive(const Half& half, const Placed& placed, SpanId first, SpanId last, bool untimed);
  void KeepLate(const Half& half, const Placed& placed, Micros from, bool is_start);
  template <typename Change>
  bool ChangePieces(const Placed& placed, SpanId span, Change change);
  OpenPiece* PieceOf(HostId id, SpanId span);
  bool TimesEveryStart(HostId id) const;
  void SealLate();
  void SealWaiting(HostId id);
  void SealFirstSpan(HostId id, bool whole);
  size_t SealDueSpans(HostId id, Micros now);
  void AddWaiting(Micros now, bool all);
  void LogNews(Micros now);
  void Maintain(Micros now);

  const pb::FlowExports config_;
  const std::set<uint16_t> own_ports_;
  uint64_t boot_;
  Metrics& metrics_;
  prometheus::Counter& unoriented_total_;
  PieceWriter::Sink sink_;
  WaitingLog log_;
  std::deque<Exporter> exporters_;
  std::vector<Flow> flows_;                        // of the message at hand
  std::vector<std::pair<size_t, Flow>> unplaced_;  // with their exporters, until there is a catalog
  std::vector<Era> eras_;
  StartSorter sorter_;
  Orienter orienter_;
  std::vector<Host> hosts_;
  Parts parts_;
  Resets resets_;
  std::map<std::pair<HostId, SpanId>, OpenPiece> late_;  // records that came after their span was sealed
  Micros late_sealed_at_ = 0;
  Micros confirmed_at_ = 0;
  HostId next_to_seal_ = 0;
  Micros maintained_at_ = 0;
  SpanId pruned_at_ = 0;
  size_t waiting_records_ = 0;
};

}  // namespace ripplemap::netflow
