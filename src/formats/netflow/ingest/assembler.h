#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <filesystem>
#include <memory>
#include <vector>

#include "formats/netflow/ingest/exporter.h"
#include "formats/netflow/ingest/orienter.h"
#include "formats/netflow/ingest/piece.h"
#include "formats/netflow/ingest/placement.h"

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

  // Templates are kept in `folder`. Throws Error, naming the field, if the config is wrong.
  Assembler(const pb::FlowExports& config, const std::filesystem::path& folder, Metrics& metrics,
            PieceWriter::Sink sink);

  // Flows that start from `now` on are resolved by this catalog, and earlier ones by the one before. It may
  // have changed up to kCatalogPeriod ago, so those spans are incomplete for a host whose addresses differ.
  // Until the first call, flows are decoded and dropped.
  void SetCatalog(std::shared_ptr<const Catalog> catalog, Micros now);

  // `exporter` is its position in the config.
  void Receive(size_t exporter, Session session, std::string_view message, Micros now);

  // Call many times a second. Seals spans that are due, but few enough at a time that messages don't pile up.
  void Advance(Micros now);

  // The names of the hosts that have exporters, all of which are sending.
  std::vector<std::string> ExportedHosts(Micros now) const;

 private:
  struct Host {
    SpanId first_open = 0;
    std::vector<OpenPiece> open;  // from `first_open` on
  };
  struct Era {
    Micros since;
    Placement placement;
  };
  struct Interval {
    Micros start;
    Micros end;
  };
  enum class Part { kFirst, kFirstAgain, kLater };
  // The direction of a record that tells most: the client's, if the record has it.
  struct Half {
    bool of_client = false;
    uint8_t flags = 0;
    Interval time;
    bool has_end = false;
  };

  static Half HalfOf(const Flow& flow, bool from_client, Micros now);
  const Placement& PlacementAt(Micros time) const;
  void Add(size_t exporter, const Flow& flow, Micros now);
  void AddOriented(size_t exporter, const Flow& flow, Initiator initiator, Micros now);
  void LeaveOut(const Flow& flow, const Placed& placed, SpanId span);
  Part PartOf(const Half& half, Endpoints ends, Micros delay);
  bool AddStart(const Half& half, const Placed& placed);
  void AddActive(const Flow& flow, const Placed& placed, SpanId first, SpanId last);
  template <typename Change>
  bool ChangePieces(const Placed& placed, SpanId span, Change change);
  OpenPiece* PieceOf(HostId id, SpanId span);
  void SealFirstSpan(HostId id, bool whole);
  size_t SealDueSpans(HostId id, Micros now);
  void Maintain(Micros now);

  const pb::FlowExports config_;
  const uint64_t boot_;
  Metrics& metrics_;
  prometheus::Counter& unoriented_total_;
  PieceWriter::Sink sink_;
  std::deque<Exporter> exporters_;
  std::vector<Flow> flows_;  // of the message at hand
  std::vector<Era> eras_;
  StartSorter sorter_;
  Orienter orienter_;
  std::vector<Host> hosts_;
  // Connections that no record has shown to be closed, so that their later records are not taken for starts.
  absl::flat_hash_map<Endpoints, Interval> unfinished_;
  HostId next_to_seal_ = 0;
  Micros maintained_at_ = 0;
  SpanId pruned_at_ = 0;
  size_t waiting_records_ = 0;
};

}  // namespace ripplemap::netflow
